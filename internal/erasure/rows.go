package erasure

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/storekit"
)

const (
	scanChunkBytes = 256 << 10
	lookupRowLimit = 1024
)

// findOwners returns the keys whose erasure deletes the row that mutation writes. An element is nil if there are fewer.
func findOwners(store genpinv1.Store, mutation *storekit.Mutation) [2][]byte {
	subkey := mutation.Subkey
	switch {
	case mutation.Delete:
		return [2][]byte{}
	case store != genpinv1.Store_STORE_GRAPH || len(subkey) == 0:
		return [2][]byte{mutation.Key}
	case schema.IsKeySubkey(subkey):
		return [2][]byte{schema.FindKeyEntity(mutation.Value)}
	}
	// An edge and a reverse edge both end with the id of the other node.
	return [2][]byte{mutation.Key, subkey[bytes.IndexByte(subkey, 0)+1:]}
}

// scanShard calls visit with the newest version of every row of backend.
func scanShard(ctx context.Context, backend storekit.Backend, visit func(*storekit.Version)) error {
	snapshot, err := backend.OpenSnapshot(ctx)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	var chunk []byte
	var previous storekit.Version
	for isLast := false; !isLast; {
		if chunk, isLast, err = snapshot.AppendChunk(chunk[:0], scanChunkBytes); err != nil {
			return err
		}
		err := storekit.VisitVersions(chunk, func(version storekit.Version) error {
			isOlder := bytes.Equal(version.Subkey, previous.Subkey) && bytes.Equal(version.Key, previous.Key)
			previous = version
			if !isOlder {
				visit(&previous)
			}
			return nil
		})
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		previous.Key = bytes.Clone(previous.Key)
		previous.Subkey = bytes.Clone(previous.Subkey)
	}
	return nil
}

// readRows calls visit with each row that lookup selects. A scan leaves out the empty subkey, which neither an entity's
// features nor an owner's documents have.
func readRows(ctx context.Context, backend storekit.Backend, lookup storekit.Lookup, visit func(*storekit.Version)) error {
	for {
		var results storekit.Results
		var response genpinv1.StoreReadResponse
		if err := backend.Lookup(ctx, []storekit.Lookup{lookup}, &results); err != nil {
			return err
		}
		if err := response.UnmarshalVTUnsafe(results.Buffer); err != nil {
			return err
		}
		if len(response.Lookups) != 1 || response.Lookups[0].Error != nil {
			return fmt.Errorf("a lookup has the results %v, expected one without an error", response.Lookups)
		}
		result := response.Lookups[0]
		for _, row := range result.Rows {
			mutation := storekit.Mutation{Key: lookup.Key, Subkey: row.Subkey, Value: row.Value}
			visit(&storekit.Version{Mutation: mutation, Generation: row.WrittenGeneration})
			lookup.ScanAfter = row.Subkey
		}
		if !result.HasMore {
			return nil
		}
	}
}

type rowKey struct{ key, subkey string }

// trackedRow is the newest version of a row that an erasure of the batch may delete.
type trackedRow struct {
	rowKey
	// owners are the result of findOwners.
	owners [2]string
	// liveGeneration is the version's generation, or 0 if a backfill has written it.
	liveGeneration uint64
}

// rowTracker follows, through one batch, the rows that belong to one of its erased keys at any point.
type rowTracker struct {
	store genpinv1.Store
	rows  map[rowKey]*trackedRow
	// rowsByOwner has an entry for each erased key.
	rowsByOwner map[string]map[*trackedRow]struct{}
}

// loadRows returns a tracker with the versions that backend has before batch.
func loadRows(
	ctx context.Context, store genpinv1.Store, backend storekit.Backend, watchlist *Watchlist, batch *genpinv1.CommitBatch,
) (*rowTracker, error) {
	t := &rowTracker{store: store, rows: map[rowKey]*trackedRow{}, rowsByOwner: map[string]map[*trackedRow]struct{}{}}
	err := visitBatch(batch, func(mutation *storekit.Mutation) {
		if storewire.IsErasure(mutation.Subkey) {
			t.rowsByOwner[string(mutation.Key)] = map[*trackedRow]struct{}{}
		}
	})
	if err != nil || len(t.rowsByOwner) == 0 {
		return t, err
	}
	if err := visitBatch(batch, func(mutation *storekit.Mutation) { t.trackRow(mutation) }); err != nil {
		return nil, err
	}
	if batch.AfterGeneration == 0 {
		return t, nil
	}
	hasWrittenRows := len(t.rows) > 0
	addVersion := func(version *storekit.Version) {
		if t.trackRow(&version.Mutation) || hasWrittenRows {
			t.recordWrite(&version.Mutation, version.Generation, 0)
		}
	}
	lookups, isComplete := t.planLookups(watchlist, batch)
	if !isComplete {
		return t, scanShard(ctx, backend, addVersion)
	}
	for _, lookup := range lookups {
		lookup.Generation = batch.AfterGeneration
		if err := readRows(ctx, backend, lookup, addVersion); err != nil {
			return nil, err
		}
	}
	return t, nil
}

// planLookups returns lookups that find the rows of the erased keys, if there are any such.
//
// A lookup shows neither a delete nor whether a backfill has written a row, so the tracker may misjudge whether a backfill's
// mutation is skipped. That only causes the delete of an absent row, unless the row is a unique key, whose owner can change.
func (t *rowTracker) planLookups(watchlist *Watchlist, batch *genpinv1.CommitBatch) (lookups []storekit.Lookup, isComplete bool) {
	keys := slices.Collect(maps.Keys(t.rowsByOwner))
	if t.store != genpinv1.Store_STORE_GRAPH {
		for _, key := range keys {
			lookups = append(lookups, storekit.Lookup{Key: []byte(key), ScanLimit: lookupRowLimit})
		}
		return lookups, true
	}
	rows, isComplete := watchlist.listRows(keys)
	isWatched := map[rowKey]bool{}
	for _, row := range rows {
		isWatched[row] = true
		lookups = append(lookups, storekit.Lookup{Key: []byte(row.key), Subkeys: [][]byte{[]byte(row.subkey)}})
	}
	// loadRows has decoded the batch.
	_ = visitBatch(batch, func(mutation *storekit.Mutation) {
		if mutation.Backfill && schema.IsKeySubkey(mutation.Subkey) {
			row := rowKey{string(mutation.Key), string(mutation.Subkey)}
			isComplete = isComplete && !isWatched[row] && t.rows[row] == nil
		}
	})
	return lookups, isComplete
}

func visitBatch(batch *genpinv1.CommitBatch, visit func(*storekit.Mutation)) error {
	for _, slice := range batch.Slices {
		err := storekit.VisitMutations(slice, func(mutation storekit.Mutation) error {
			visit(&mutation)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// trackRow reports whether an erased key owns the row that mutation writes, and then begins to follow it.
func (t *rowTracker) trackRow(mutation *storekit.Mutation) (isOwned bool) {
	for _, owner := range findOwners(t.store, mutation) {
		ownedRows := t.rowsByOwner[string(owner)]
		if ownedRows == nil {
			continue
		}
		key := rowKey{string(mutation.Key), string(mutation.Subkey)}
		if t.rows[key] == nil {
			t.rows[key] = &trackedRow{rowKey: key}
		}
		ownedRows[t.rows[key]] = struct{}{}
		isOwned = true
	}
	return isOwned
}

// recordWrite applies mutation as a backend does, if its row is tracked. backfillGeneration is that of the open backfill.
func (t *rowTracker) recordWrite(mutation *storekit.Mutation, generation, backfillGeneration uint64) {
	row := t.rows[rowKey{string(mutation.Key), string(mutation.Subkey)}]
	if row == nil {
		return
	}
	if isSkipped := mutation.Backfill && row.liveGeneration > backfillGeneration; isSkipped {
		return
	}
	owners := findOwners(t.store, mutation)
	row.owners = [2]string{string(owners[0]), string(owners[1])}
	row.liveGeneration = generation
	if mutation.Backfill {
		row.liveGeneration = 0
	}
}
