package node

import (
	"context"
	"errors"

	"github.com/bilmora/genpin/internal/cluster"
)

// RunProcess runs a role on a new Node until ctx ends or the role fails, and again on another Node after ErrRestart.
func RunProcess(ctx context.Context, config *cluster.Config, name string, options Options, run RunFunc) error {
	for {
		n, err := New(config, name, options)
		if err != nil {
			return err
		}
		if err = n.Run(ctx, run); !errors.Is(err, ErrRestart) {
			return err
		}
		n.Logger.Warn("restarting", "cause", err)
	}
}
