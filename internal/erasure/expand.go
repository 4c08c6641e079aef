package erasure

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/storekit"
)

// DependsOnExclusions reports whether batch, which follows a state with control, needs Expand even without an erasure.
func DependsOnExclusions(control *genpinv1.StoreControl, batch *genpinv1.CommitBatch) bool {
	return control.GetBackfillGeneration() != 0 && slices.ContainsFunc(batch.Slices, func(slice *genpinv1.GenerationSlice) bool {
		return len(slice.BackfillMutations) > 0 || slice.Control != nil
	})
}

func hasErasure(batch *genpinv1.CommitBatch) (isFound bool) {
	visitMutations(func(mutation *storekit.Mutation) { isFound = isFound || storewire.IsErasure(mutation.Subkey) }, batch.Slices...)
	return isFound
}

// Expand replaces the erasures in batch by deletes, and keeps a backfill from undoing them. backend is a shard of store
// that has committed exactly the generations before batch, and control is that of its state. A batch needs the call if it
// has an erasure, or if DependsOnExclusions holds.
//
// It replaces elements of batch.Slices, and modifies none. For a graph shard, a batch with erasures costs one scan,
// unless watchlist has all their keys.
func Expand(
	ctx context.Context, store genpinv1.Store, backend storekit.Backend, watchlist *Watchlist,
	control *genpinv1.StoreControl, batch *genpinv1.CommitBatch,
) error {
	if err := applyExclusions(ctx, store, backend, control, batch); err != nil {
		return fmt.Errorf("find the keys that were erased during the backfill: %w", err)
	}
	if !hasErasure(batch) {
		return nil
	}
	tracker := newRowTracker(store, watchlist, batch)
	if err := tracker.loadRows(ctx, backend, batch); err != nil {
		return fmt.Errorf("find the rows of erased keys: %w", err)
	}
	for index, slice := range batch.Slices {
		var builder sliceBuilder
		visitMutations(func(mutation *storekit.Mutation) {
			if storewire.IsErasure(mutation.Subkey) {
				tracker.deleteOwnedRows(mutation.Key, slice.Generation, &builder.live)
				return
			}
			tracker.recordWrite(mutation, slice.Generation, control.GetBackfillGeneration())
			builder.addMutation(mutation)
		}, slice)
		batch.Slices[index] = builder.buildSlice(slice)
		control = cmp.Or(slice.Control, control)
	}
	return nil
}
