package erasure

import (
	"cmp"
	"context"
	"crypto/sha256"
	"slices"

	"google.golang.org/protobuf/reflect/protoreflect"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/storekit"
)

// keyDigest stands for an erased key in an exclusion.
type keyDigest [16]byte

func computeDigest(key []byte) keyDigest {
	digest := sha256.Sum256(key)
	return keyDigest(digest[:len(keyDigest{})])
}

// excluder keeps the open backfill from writing the rows of erased keys, through the slices of one batch.
type excluder struct {
	store genpinv1.Store
	// control is in effect for the next slice.
	control *genpinv1.StoreControl
	// excluded has the exclusions of the open backfill, or at least those that the batch depends on.
	excluded map[keyDigest]bool
	// hasRows reports whether any exclusion of the open backfill is a row.
	hasRows bool
	// controlDigests are the exclusions that are in the control instead, before format.V5.
	controlDigests [][]byte
	// isControlOutdated reports whether the batch would commit a control with other digests than controlDigests.
	isControlOutdated bool
}

// applyExclusions adds an exclusion for each erasure during a backfill, removes the backfill's puts that one forbids, and
// adds an erasure of the exclusions where the backfill ends. Its parameters are those of Expand.
func applyExclusions(
	ctx context.Context, store genpinv1.Store, backend storekit.Backend, control *genpinv1.StoreControl, batch *genpinv1.CommitBatch,
) error {
	e := excluder{store: store, control: control, excluded: map[keyDigest]bool{}, controlDigests: slices.Clip(control.GetErasedKeyDigests())}
	if err := e.loadExclusions(ctx, backend, batch); err != nil {
		return err
	}
	if !e.hasRows && len(e.controlDigests) == 0 && !hasErasure(batch) {
		return nil
	}
	for index, slice := range batch.Slices {
		batch.Slices[index] = e.rewriteSlice(slice)
	}
	if e.isControlOutdated {
		// A backend stores only the last control of a batch.
		last := batch.Slices[len(batch.Slices)-1]
		batch.Slices[len(batch.Slices)-1] = &genpinv1.GenerationSlice{
			Generation: last.Generation, LiveMutations: last.LiveMutations, BackfillMutations: last.BackfillMutations,
			Control: copyWithDigests(e.control, e.controlDigests),
		}
	}
	return nil
}

// loadExclusions finds the stored exclusions of the keys that batch erases, or whose rows its backfill writes.
func (e *excluder) loadExclusions(ctx context.Context, backend storekit.Backend, batch *genpinv1.CommitBatch) error {
	if e.control.GetBackfillGeneration() == 0 {
		return nil
	}
	key := storewire.GetExclusionKey(e.control.BackfillGeneration)
	if e.control.FormatVersion >= format.V5 {
		result, err := runLookup(ctx, backend, storekit.Lookup{Generation: batch.AfterGeneration, Key: key, ScanLimit: 1})
		if err != nil {
			return err
		}
		e.hasRows = len(result.Rows) > 0
	}
	if !e.hasRows && len(e.controlDigests) == 0 {
		return nil
	}
	candidates := map[keyDigest]bool{}
	visitMutations(func(mutation *storekit.Mutation) {
		if mutation.Backfill {
			for _, owner := range FindOwners(e.store, mutation) {
				if owner != nil {
					candidates[computeDigest(owner)] = true
				}
			}
		} else if storewire.IsErasure(mutation.Subkey) {
			candidates[computeDigest(mutation.Key)] = true
		}
	}, batch.Slices...)
	for _, digest := range e.controlDigests {
		if candidates[keyDigest(digest)] {
			e.excluded[keyDigest(digest)] = true
		}
	}
	if !e.hasRows {
		return nil
	}
	lookups := func(yield func(storekit.Lookup) bool) {
		for digest := range candidates {
			if !yield(storekit.Lookup{Key: key, Subkeys: [][]byte{storewire.GetExclusionSubkey(digest[:])}}) {
				return
			}
		}
	}
	return readRows(ctx, backend, batch.AfterGeneration, lookups, func(version *storekit.Version) {
		e.excluded[keyDigest(version.Subkey[len(version.Subkey)-len(keyDigest{}):])] = true
	})
}

func (e *excluder) rewriteSlice(slice *genpinv1.GenerationSlice) *genpinv1.GenerationSlice {
	previous := e.control
	e.control = cmp.Or(slice.Control, previous)
	e.isControlOutdated = e.isControlOutdated || slice.Control != nil && len(e.controlDigests) > 0
	if previous.GetBackfillGeneration() == 0 {
		return slice
	}
	key := storewire.GetExclusionKey(previous.BackfillGeneration)
	var builder sliceBuilder
	visitMutations(func(mutation *storekit.Mutation) {
		switch {
		case storewire.IsErasure(mutation.Subkey):
			e.addExclusion(computeDigest(mutation.Key), previous.FormatVersion, key, &builder)
		case !mutation.Backfill || !e.isExcluded(mutation):
		case previous.FormatVersion >= format.V5:
			return
		default:
			// The replicas of format.V4 do this, although it deletes a unique key that names another entity.
			mutation.Value = nil
			mutation.Delete = true
		}
		builder.addMutation(mutation)
	}, slice)

	if e.control.BackfillGeneration != previous.BackfillGeneration {
		if e.hasRows {
			builder.addMutation(&storekit.Mutation{Key: key, Subkey: []byte(storewire.ErasureSubkey), Delete: true})
		}
		*e = excluder{store: e.store, control: e.control, excluded: map[keyDigest]bool{}}
	} else if e.control.FormatVersion >= format.V5 && len(e.controlDigests) > 0 {
		for _, digest := range e.controlDigests {
			e.addRow(key, digest, &builder)
		}
		e.controlDigests = nil
		e.isControlOutdated = true
	}
	return builder.buildSlice(slice)
}

// addExclusion stores digest as formatVersion does. key is that of the open backfill's exclusions.
func (e *excluder) addExclusion(digest keyDigest, formatVersion uint32, key []byte, builder *sliceBuilder) {
	if e.excluded[digest] {
		return
	}
	e.excluded[digest] = true
	if formatVersion >= format.V5 {
		e.addRow(key, digest[:], builder)
		return
	}
	e.controlDigests = append(e.controlDigests, digest[:])
	e.isControlOutdated = true
}

func (e *excluder) addRow(key, digest []byte, builder *sliceBuilder) {
	builder.addMutation(&storekit.Mutation{Key: key, Subkey: storewire.GetExclusionSubkey(digest)})
	e.hasRows = true
}

// isExcluded reports whether an owner of the row that mutation writes was erased since the backfill began.
func (e *excluder) isExcluded(mutation *storekit.Mutation) bool {
	if len(e.excluded) == 0 {
		return false
	}
	owners := FindOwners(e.store, mutation)
	return slices.ContainsFunc(owners[:], func(owner []byte) bool { return owner != nil && e.excluded[computeDigest(owner)] })
}

// copyWithDigests returns a shallow copy of control, with other erased_key_digests.
func copyWithDigests(control *genpinv1.StoreControl, digests [][]byte) *genpinv1.StoreControl {
	copied := &genpinv1.StoreControl{}
	control.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		copied.ProtoReflect().Set(field, value)
		return true
	})
	copied.ErasedKeyDigests = digests
	return copied
}
