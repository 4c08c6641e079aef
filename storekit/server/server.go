// Package server runs a store replica on a storekit.Backend. It speaks the whole store protocol: subscriptions,
// progress reports, reads, the floor, the history budget, restores and backups.
package server

import (
	"context"
	"fmt"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/store"
	"github.com/bilmora/genpin/storekit"
)

// Options names the replica to run.
type Options struct {
	// ClusterFile is the path of the cluster file. Its engine setting is ignored.
	ClusterFile string
	// NodeName is the name of a store replica in ClusterFile.
	NodeName string
	// Insecure permits addresses outside loopback without TLS.
	Insecure bool
}

// Run runs the replica until ctx ends, which is not an error. It calls newBackend for each shard that the node holds or
// is given later. A backend should store its shard, so that Load can refuse the data of another. Run closes the backends.
func Run(ctx context.Context, options Options, newBackend func(*genpinv1.ShardIdentity) (storekit.Backend, error)) error {
	config, err := cluster.Load(options.ClusterFile)
	if err != nil {
		return err
	}
	if spec := config.FindNode(options.NodeName); spec == nil || spec.Role != cluster.RoleStore {
		return fmt.Errorf("%s has no store replica named %q", options.ClusterFile, options.NodeName)
	}
	n, err := node.New(config, options.NodeName, node.Options{Insecure: options.Insecure})
	if err != nil {
		return err
	}
	return n.Run(ctx, func(ctx context.Context, n *node.Node) error {
		return store.RunAdapter(ctx, n, newBackend)
	})
}
