package erasure

import (
	"bytes"
	"context"
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/storekit"
)

// FindOwners returns the keys whose erasure deletes the row that mutation writes. An element is nil if there are fewer.
func FindOwners(store genpinv1.Store, mutation *storekit.Mutation) [2][]byte {
	subkey := mutation.Subkey
	switch {
	case mutation.Delete:
		return [2][]byte{}
	case hasOnlyOwnRows(store, mutation.Key) || len(subkey) == 0:
		return [2][]byte{mutation.Key}
	case schema.IsKeySubkey(subkey):
		return [2][]byte{schema.FindKeyEntity(mutation.Value)}
	}
	// An edge and a reverse edge both end with the id of the other node.
	return [2][]byte{mutation.Key, subkey[bytes.IndexByte(subkey, 0)+1:]}
}

// hasOnlyOwnRows reports whether an erasure of key deletes exactly the rows that have that key.
func hasOnlyOwnRows(store genpinv1.Store, key []byte) bool {
	return store != genpinv1.Store_STORE_GRAPH || storewire.IsExclusionKey(key)
}

type rowKey struct{ key, subkey string }

// trackedRow is the newest version of a row that the batch writes, or that two of its erasures can delete.
type trackedRow struct {
	rowKey
	// owners has the rows of each erased key that owns the version. An element is nil if there are fewer.
	owners [2]*ownedRows
	// liveGeneration is the version's generation, or 0 if a backfill has written it.
	liveGeneration uint64
}

// ownedRows are the rows that the next erasure of one key deletes.
type ownedRows struct {
	// deletes are those of the stored rows that nothing else in the batch can change.
	deletes mutationList
	// tracked has the other rows. It may repeat one, and may have some that the key no longer owns.
	tracked []*trackedRow
}

// rowTracker follows, through one batch, the rows that belong to one of its erased keys at any point.
type rowTracker struct {
	store genpinv1.Store
	rows  map[rowKey]*trackedRow
	// rowsByOwner has an entry for each erased key, unless that is known to own no row.
	rowsByOwner map[string]*ownedRows
	// watchedRows is the result of Watchlist.listRows for a graph shard, and is otherwise empty but not nil.
	watchedRows map[string][]rowKey
}

func newRowTracker(store genpinv1.Store, watchlist *Watchlist, batch *genpinv1.CommitBatch) *rowTracker {
	t := &rowTracker{store: store, rows: map[rowKey]*trackedRow{}, rowsByOwner: map[string]*ownedRows{}, watchedRows: map[string][]rowKey{}}
	if store == genpinv1.Store_STORE_GRAPH {
		t.watchedRows = watchlist.listRows(batch)
	}
	isWrittenOwner := map[string]bool{}
	visitMutations(func(mutation *storekit.Mutation) {
		if storewire.IsErasure(mutation.Subkey) {
			return
		}
		t.trackRow(mutation)
		for _, owner := range FindOwners(store, mutation) {
			isWrittenOwner[string(owner)] = true
		}
	}, batch.Slices...)
	// Every graph shard gets every erasure, and most have no row of its key.
	visitMutations(func(mutation *storekit.Mutation) {
		key := mutation.Key
		isWatched := t.watchedRows != nil && !hasOnlyOwnRows(store, key)
		if storewire.IsErasure(mutation.Subkey) && (!isWatched || t.watchedRows[string(key)] != nil || isWrittenOwner[string(key)]) {
			t.rowsByOwner[string(key)] = &ownedRows{}
		}
	}, batch.Slices...)
	return t
}

// loadRows adds the versions that backend has before batch.
//
// A lookup shows neither a delete nor whether a backfill has written a row, so the tracker may misjudge whether a backfill's
// mutation is skipped. That only causes the delete of an absent row, unless the row is a unique key, whose owner can change.
func (t *rowTracker) loadRows(ctx context.Context, backend storekit.Backend, batch *genpinv1.CommitBatch) error {
	switch {
	case batch.AfterGeneration == 0:
		return nil
	case t.watchedRows == nil || t.hasBackfilledOwnedKey(batch):
		return scanShard(ctx, backend, t.addStoredVersion)
	}
	return readRows(ctx, backend, batch.AfterGeneration, t.iterateLookups, t.addStoredVersion)
}

func (t *rowTracker) addStoredVersion(version *storekit.Version) {
	owners := t.findErasedOwners(&version.Mutation)
	if owners[1] != nil {
		t.trackRow(&version.Mutation)
	}
	if isTracked := t.recordWrite(&version.Mutation, version.Generation, 0); !isTracked && owners[0] != nil {
		owners[0].deletes.addMutation(&storekit.Mutation{Key: version.Key, Subkey: version.Subkey, Delete: true})
	}
}

// iterateLookups yields lookups that find the stored rows of the erased keys.
func (t *rowTracker) iterateLookups(yield func(storekit.Lookup) bool) {
	for key := range t.rowsByOwner {
		if hasOnlyOwnRows(t.store, []byte(key)) && !yield(storekit.Lookup{Key: []byte(key), ScanLimit: lookupRowLimit}) {
			return
		}
		for _, row := range t.watchedRows[key] {
			if !yield(storekit.Lookup{Key: []byte(row.key), Subkeys: [][]byte{[]byte(row.subkey)}}) {
				return
			}
		}
	}
}

// hasBackfilledOwnedKey reports whether a backfill in batch writes a unique key that is in watchedRows, or that batch gives
// to an erased entity.
func (t *rowTracker) hasBackfilledOwnedKey(batch *genpinv1.CommitBatch) (isFound bool) {
	isBackfilled := map[rowKey]bool{}
	visitMutations(func(mutation *storekit.Mutation) {
		if mutation.Backfill && !hasOnlyOwnRows(t.store, mutation.Key) && schema.IsKeySubkey(mutation.Subkey) {
			isBackfilled[rowKey{string(mutation.Key), string(mutation.Subkey)}] = true
		}
	}, batch.Slices...)
	if len(isBackfilled) == 0 {
		return false
	}
	visitMutations(func(mutation *storekit.Mutation) {
		if isBackfilled[rowKey{string(mutation.Key), string(mutation.Subkey)}] && t.findErasedOwners(mutation)[0] != nil {
			isFound = true
		}
	}, batch.Slices...)
	for _, rows := range t.watchedRows {
		isFound = isFound || slices.ContainsFunc(rows, func(row rowKey) bool { return isBackfilled[row] })
	}
	return isFound
}

// findErasedOwners returns the rows of each erased key that owns the row which mutation writes. Nil elements come last.
func (t *rowTracker) findErasedOwners(mutation *storekit.Mutation) (owners [2]*ownedRows) {
	count := 0
	for _, owner := range FindOwners(t.store, mutation) {
		if rows := t.rowsByOwner[string(owner)]; rows != nil {
			owners[count] = rows
			count++
		}
	}
	return owners
}

func (t *rowTracker) trackRow(mutation *storekit.Mutation) {
	if t.rows[rowKey{string(mutation.Key), string(mutation.Subkey)}] == nil {
		key := rowKey{string(mutation.Key), string(mutation.Subkey)}
		t.rows[key] = &trackedRow{rowKey: key}
	}
}

// recordWrite applies mutation as a backend does, if its row is tracked. backfillGeneration is that of the open backfill.
func (t *rowTracker) recordWrite(mutation *storekit.Mutation, generation, backfillGeneration uint64) (isTracked bool) {
	row := t.rows[rowKey{string(mutation.Key), string(mutation.Subkey)}]
	if row == nil {
		return false
	}
	if isSkipped := mutation.Backfill && row.liveGeneration > backfillGeneration; isSkipped {
		return true
	}
	row.owners = t.findErasedOwners(mutation)
	for _, owner := range row.owners {
		if owner != nil {
			owner.tracked = append(owner.tracked, row)
		}
	}
	row.liveGeneration = generation
	if mutation.Backfill {
		row.liveGeneration = 0
	}
	return true
}

// deleteOwnedRows adds to output the deletes that an erasure of key at generation stands for.
func (t *rowTracker) deleteOwnedRows(key []byte, generation uint64, output *mutationList) {
	owned := t.rowsByOwner[string(key)]
	if owned == nil {
		return
	}
	output.moveFrom(&owned.deletes)
	for _, row := range owned.tracked {
		if slices.Contains(row.owners[:], owned) {
			output.addMutation(&storekit.Mutation{Key: []byte(row.key), Subkey: []byte(row.subkey), Delete: true})
			*row = trackedRow{rowKey: row.rowKey, liveGeneration: generation}
		}
	}
	owned.tracked = nil
}
