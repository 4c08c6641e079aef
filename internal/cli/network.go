package cli

import (
	"cmp"
	"context"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node"
)

type networkKey struct{}

// WithNetwork returns a context for Run whose commands reach a running cluster over network.
func WithNetwork(ctx context.Context, network node.Network) context.Context {
	return context.WithValue(ctx, networkKey{}, network)
}

// findNetwork returns nil unless ctx is from WithNetwork.
func findNetwork(ctx context.Context) node.Network {
	network, _ := ctx.Value(networkKey{}).(node.Network)
	return network
}

// newNodeDialer returns a dialer for the internal services of the nodes in config.
func newNodeDialer(ctx context.Context, config *cluster.Config) (*node.Dialer, error) {
	return node.NewDialerOn(cmp.Or[node.Network](findNetwork(ctx), node.SystemNetwork{}), config)
}
