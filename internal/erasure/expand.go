package erasure

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/storekit"
)

// keyDigest is an element of StoreControl.erased_key_digests.
type keyDigest [16]byte

func computeDigest(key []byte) keyDigest {
	digest := sha256.Sum256(key)
	return keyDigest(digest[:len(keyDigest{})])
}

// Expand replaces the erasures in batch by deletes. backend is a shard of store that has committed exactly the generations
// before batch, and control is that of its state. A batch needs the call if it has an erasure, or control has erased keys.
//
// It replaces elements of batch.Slices, and modifies none. For a graph shard, a batch with erasures costs one scan,
// unless watchlist has all their keys.
func Expand(
	ctx context.Context, store genpinv1.Store, backend storekit.Backend, watchlist *Watchlist,
	control *genpinv1.StoreControl, batch *genpinv1.CommitBatch,
) error {
	tracker, err := loadRows(ctx, store, backend, watchlist, batch)
	if err != nil {
		return fmt.Errorf("find the rows of erased keys: %w", err)
	}
	e := expander{rowTracker: tracker, control: control, digests: slices.Clip(control.GetErasedKeyDigests())}
	for index, slice := range batch.Slices {
		if batch.Slices[index], err = e.expandSlice(slice); err != nil {
			return err
		}
	}
	return nil
}

// expander rewrites consecutive slices.
type expander struct {
	*rowTracker
	// control is in effect for the next slice.
	control *genpinv1.StoreControl
	// digests are those of the keys that were erased during the open backfill. digestSet is nil until it is needed.
	digests   [][]byte
	digestSet map[keyDigest]bool
}

func (e *expander) expandSlice(slice *genpinv1.GenerationSlice) (*genpinv1.GenerationSlice, error) {
	backfillGeneration := e.control.GetBackfillGeneration()
	previousDigestCount := len(e.digests)
	var live, backfill genpinv1.MutationList
	addMutation := func(mutation storekit.Mutation) {
		e.recordWrite(&mutation, slice.Generation, backfillGeneration)
		list := &live
		if mutation.Backfill {
			list = &backfill
		}
		list.Mutations = append(list.Mutations, &genpinv1.Mutation{
			Key: mutation.Key, Subkey: mutation.Subkey, Value: mutation.Value, Delete: mutation.Delete,
		})
	}
	err := storekit.VisitMutations(slice, func(mutation storekit.Mutation) error {
		if !storewire.IsErasure(mutation.Subkey) {
			if mutation.Backfill && e.isErasedDuringBackfill(&mutation) {
				mutation.Value = nil
				mutation.Delete = true
			}
			addMutation(mutation)
			return nil
		}
		for _, row := range e.listOwnedRows(string(mutation.Key)) {
			addMutation(storekit.Mutation{Key: []byte(row.key), Subkey: []byte(row.subkey), Delete: true})
		}
		if backfillGeneration != 0 {
			e.addDigest(computeDigest(mutation.Key))
		}
		return nil
	})
	expanded := &genpinv1.GenerationSlice{Generation: slice.Generation, Control: slice.Control}
	// MarshalVT cannot fail for this message.
	expanded.LiveMutations, _ = live.MarshalVT()
	expanded.BackfillMutations, _ = backfill.MarshalVT()

	e.control = cmp.Or(slice.Control, e.control)
	if e.control.GetBackfillGeneration() != backfillGeneration {
		e.digests = nil
		e.digestSet = nil
	}
	if isControlChanged := slice.Control != nil || len(e.digests) > previousDigestCount; isControlChanged && len(e.digests) > 0 {
		expanded.Control = proto.CloneOf(e.control)
		expanded.Control.ErasedKeyDigests = slices.Clip(e.digests)
	}
	return expanded, err
}

// listOwnedRows returns the rows that an erasure of key deletes now, in ascending order.
func (e *expander) listOwnedRows(key string) (rows []rowKey) {
	for row := range e.rowsByOwner[key] {
		if slices.Contains(row.owners[:], key) {
			rows = append(rows, row.rowKey)
		}
	}
	slices.SortFunc(rows, func(a, b rowKey) int { return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.subkey, b.subkey)) })
	return rows
}

func (e *expander) hasDigest(digest keyDigest) bool {
	if e.digestSet == nil {
		e.digestSet = make(map[keyDigest]bool, len(e.digests))
		for _, stored := range e.digests {
			e.digestSet[keyDigest(stored)] = true
		}
	}
	return e.digestSet[digest]
}

func (e *expander) addDigest(digest keyDigest) {
	if !e.hasDigest(digest) {
		e.digestSet[digest] = true
		e.digests = append(e.digests, digest[:])
	}
}

// isErasedDuringBackfill reports whether an owner of the row that mutation writes was erased since the backfill began.
func (e *expander) isErasedDuringBackfill(mutation *storekit.Mutation) bool {
	if len(e.digests) == 0 {
		return false
	}
	owners := findOwners(e.store, mutation)
	return slices.ContainsFunc(owners[:], func(owner []byte) bool { return owner != nil && e.hasDigest(computeDigest(owner)) })
}
