package local

import (
	"context"

	"github.com/bilmora/genpin/internal/cluster"
)

// beginServing makes the loaded data readable, and fills the cache of a disk engine in the background. It belongs to the writer.
func (b *Backend) beginServing(ctx context.Context) {
	data := b.data
	data.prepareSearches(ctx)
	b.readable.Store(data)
	if data.diskEngine == nil {
		return
	}
	ctx, data.cancelWarmUp = context.WithCancel(context.Background())
	data.warmingUp.Go(func() {
		// The shards take turns, so each gets a share of the cache, and together they use one processor at most.
		err := data.diskEngine.WarmCache(func(step func() error) error {
			select {
			case b.disk.warmUpPermit <- struct{}{}:
				defer func() { <-b.disk.warmUpPermit }()
				return step()
			case <-ctx.Done():
				return ctx.Err()
			}
		})
		if err != nil && ctx.Err() == nil {
			b.disk.options.Logger.Warn("cannot fill the cache", "shard", cluster.GetShardID(b.shard), "error", err)
		}
	})
}

// stopWarmUp belongs to the writer.
func (d *dataset) stopWarmUp() {
	if d.cancelWarmUp != nil {
		d.cancelWarmUp()
		d.warmingUp.Wait()
	}
}
