package node

import (
	"context"

	"github.com/bilmora/genpin/internal/cluster"
)

// RunProcess runs a role on a new Node until ctx ends or the role fails.
func RunProcess(ctx context.Context, config *cluster.Config, name string, options Options, run RunFunc) error {
	n, err := New(config, name, options)
	if err != nil {
		return err
	}
	return n.Run(ctx, run)
}
