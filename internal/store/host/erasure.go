package host

import (
	"context"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/bilmora/genpin/internal/erasure"
	"github.com/bilmora/genpin/storekit"
)

// processorsPerScan leaves half of the processors to reads while graph shards are scanned for an erased entity.
const processorsPerScan = 2

// expandErasures replaces the erasures in batches, which is indexed like f.members, by deletes. A member for which that
// fails is loaded again, and the result is errRegroup.
func (f *follower) expandErasures(ctx context.Context, batches []shardBatch) error {
	var expansions *errgroup.Group
	for index, m := range f.members {
		batch := batches[index]
		control := m.GetView().Control
		hasErasedKeys := len(control.GetErasedKeyDigests()) > 0 && len(batch.Slices) > 0
		if !batch.hasErasure && !hasErasedKeys {
			continue
		}
		if expansions == nil {
			expansions = &errgroup.Group{}
			expansions.SetLimit(max(runtime.GOMAXPROCS(0)/processorsPerScan, 1))
		}
		expansions.Go(func() error {
			if err := erasure.Expand(ctx, f.host.store, m.Backend, control, batch.CommitBatch); err != nil {
				m.err = fmt.Errorf("%w: %w", storekit.ErrUnavailable, err)
				return errRegroup
			}
			return nil
		})
	}
	if expansions == nil {
		return nil
	}
	return expansions.Wait()
}
