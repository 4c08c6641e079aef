package backfill

import (
	"context"
	"slices"

	"golang.org/x/sync/semaphore"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/erasure"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/storekit"
)

// ReadLog passes visit consecutive responses with all shards of store in one outbox set, from the generation after
// afterGeneration until one covers throughGeneration.
type ReadLog func(
	ctx context.Context, set int, store genpinv1.Store, afterGeneration, throughGeneration uint64, visit func(*genpinv1.SubscribeResponse) error,
) error

// earlierWrites has the rows that live events have changed, and the keys that they have erased, after a backfill's
// source marker and up to its begin generation. A store protects only the later ones, so these are left out of the chunks.
//
// It is derived from the log, so each leader of the bulk partition reads it again.
type earlierWrites struct {
	backfill *outboxpb.BackfillRecord
	rowHasher

	// lock guards the other fields until readLog has succeeded. They are constant from then on.
	lock *semaphore.Weighted
	// readGenerations has, for each outbox set, the generation through which digests is complete.
	readGenerations []uint64
	// digests has an erased key with storewire.ErasureSubkey.
	digests map[rowDigest]struct{}
}

func newEarlierWrites(backfill *outboxpb.BackfillRecord, setCount int) *earlierWrites {
	return &earlierWrites{
		backfill: backfill, rowHasher: newRowHasher(), lock: semaphore.NewWeighted(1),
		readGenerations: slices.Repeat([]uint64{backfill.SourceMarker}, setCount), digests: map[rowDigest]struct{}{},
	}
}

// loadSkipFunction returns the function that selects the mutations to leave out of the chunks of backfill, or nil.
func (s *Service) loadSkipFunction(ctx context.Context, backfill *outboxpb.BackfillRecord) (func(*genpinv1.Mutation) bool, error) {
	if !backfill.HasEarlierWrites || backfill.EndGeneration != 0 {
		return nil, nil
	}
	cached := &s.earlierWritesByStore[backfill.Store]
	writes := cached.Load()
	for writes == nil || writes.backfill.BeginGeneration != backfill.BeginGeneration {
		cached.CompareAndSwap(writes, newEarlierWrites(backfill, s.config.SetCount))
		writes = cached.Load()
	}
	err := writes.readLog(ctx, s.config.ReadLog, s.config.Cuts.GetHead().SchemaIndex)
	switch reason := apierror.GetReason(err); {
	case reason == apierror.HistoryTrimmed && s.config.Cuts.GetHead().TrimGeneration <= backfill.SourceMarker:
		// The archive retains those generations, so its location is unavailable.
		err = apierror.New(apierror.OutboxUnavailable, "cannot read the live writes after source_marker %d: %s",
			backfill.SourceMarker, apierror.FromError(err).Message)
	case reason == apierror.HistoryTrimmed || reason == apierror.HistoryMismatch:
		err = apierror.NewInvalidField("source_marker", backfill.SourceMarker, "the live writes from then until begin_generation %d are "+
			"no longer known, and the backfill could overwrite them: %s", backfill.BeginGeneration, apierror.FromError(err).Message)
	}
	return writes.overrides, err
}

// readLog continues where an earlier call has failed. current is the schema of the begin generation or of a later one.
func (w *earlierWrites) readLog(ctx context.Context, read ReadLog, current *schema.Index) error {
	if err := w.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer w.lock.Release(1)
	for set, afterGeneration := range w.readGenerations {
		if afterGeneration >= w.backfill.BeginGeneration {
			continue
		}
		err := read(ctx, set, w.backfill.Store, afterGeneration, w.backfill.BeginGeneration, func(response *genpinv1.SubscribeResponse) error {
			for _, slice := range response.Slices {
				if err := w.addSlice(slice, current); err != nil {
					return err
				}
			}
			w.readGenerations[set] = response.ThroughGeneration
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *earlierWrites) addSlice(slice *genpinv1.GenerationSlice, current *schema.Index) error {
	if slice.Generation > w.backfill.BeginGeneration {
		return nil
	}
	return storekit.VisitMutations(&genpinv1.GenerationSlice{LiveMutations: slice.LiveMutations}, func(mutation storekit.Mutation) error {
		subkey := mutation.Subkey
		if w.backfill.Store == genpinv1.Store_STORE_FEATURE && !storewire.IsErasure(subkey) {
			group, _ := current.FindSlot(subkey)
			if group == nil || w.backfill.ReplacedGroup != "" || isReplacedSince(group, slice.Generation) {
				return nil
			}
			// A chunk's rows get their slot later.
			subkey = []byte(group.Name)
		}
		if count := len(w.digests); count > limits.MaxRowsChangedBeforeBackfill {
			return apierror.NewLimitExceeded("source_marker", count, limits.MaxRowsChangedBeforeBackfill, "rows that live events have changed before begin_generation")
		}
		w.digests[w.computeDigest(mutation.Key, subkey)] = struct{}{}
		return nil
	})
}

// isReplacedSince reports whether a replacement has removed the live writes of generation from group.
func isReplacedSince(group *schema.Group, generation uint64) bool {
	return slices.ContainsFunc(group.Replacements, func(r *genpinv1.GroupReplacement) bool { return r.SwitchGeneration >= generation })
}

// overrides reports whether the row of mutation has changed, or one of its owners was erased.
func (w *earlierWrites) overrides(mutation *genpinv1.Mutation) bool {
	contains := func(key, subkey []byte) bool {
		_, exists := w.digests[w.computeDigest(key, subkey)]
		return exists
	}
	owners := erasure.FindOwners(w.backfill.Store, &storekit.Mutation{
		Key: mutation.Key, Subkey: mutation.Subkey, Value: mutation.Value, Delete: mutation.Delete,
	})
	return contains(mutation.Key, mutation.Subkey) ||
		slices.ContainsFunc(owners[:], func(owner []byte) bool { return owner != nil && contains(owner, []byte(storewire.ErasureSubkey)) })
}
