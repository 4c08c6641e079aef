package erasure

import (
	"maps"
	"slices"
	"sync"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/storekit"
)

// Watchlist has the rows of one graph shard that belong to WatchedKeys, so that Expand needs no scan. A key without rows
// costs it nothing. It is safe for concurrent use.
//
// Invariant: for each watched key with a sequence number up to completeSequence, it has every committed row that the key
// owns, and perhaps others. The rows of the commits before AddKeys come from a scan that begins afterwards, and those of
// the later ones from ObserveBatch.
type Watchlist struct {
	keys *WatchedKeys

	mutex       sync.Mutex
	rowsByOwner map[string]map[rowKey]struct{}
	// A scan was requested for requestedSequence, has ended for endedSequence, and has succeeded for completeSequence.
	requestedSequence, endedSequence, completeSequence uint64
}

// NewWatchlist returns a Watchlist that has scanned for none of keys.
func NewWatchlist(keys *WatchedKeys) *Watchlist {
	return &Watchlist{keys: keys, rowsByOwner: map[string]map[rowKey]struct{}{}}
}

// RequestScan takes a result of WatchedKeys.AddKeys. isNew says that Scan must be called, and isScanning that a call of it
// has yet to end.
func (w *Watchlist) RequestScan(sequence uint64) (isNew, isScanning bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isNew = sequence > max(w.requestedSequence, w.endedSequence)
	w.requestedSequence = max(w.requestedSequence, sequence)
	return isNew, sequence > w.endedSequence
}

// Scan serves all requests with one call of visitShard, which must visit the rows of a new snapshot. Calls must not be concurrent.
func (w *Watchlist) Scan(visitShard func(visit func(*storekit.Mutation)) error) error {
	w.mutex.Lock()
	isRequested := w.requestedSequence > w.endedSequence
	w.mutex.Unlock()
	if !isRequested {
		return nil
	}
	sequence := w.keys.getLastSequence()
	err := visitShard(w.observeRow)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.endedSequence = sequence
	if err == nil {
		w.completeSequence = sequence
	}
	return err
}

// ObserveBatch must follow each commit, before the next call of Expand.
func (w *Watchlist) ObserveBatch(batch *genpinv1.CommitBatch) {
	if w.keys.isUsed.Load() {
		visitMutations(w.observeRow, batch.Slices...)
	}
}

func (w *Watchlist) observeRow(row *storekit.Mutation) {
	w.keys.mutex.RLock()
	defer w.keys.mutex.RUnlock()
	for _, owner := range FindOwners(genpinv1.Store_STORE_GRAPH, row) {
		if w.keys.findSequenceLocked(owner) == 0 {
			continue
		}
		w.mutex.Lock()
		if w.rowsByOwner[string(owner)] == nil {
			w.rowsByOwner[string(owner)] = map[rowKey]struct{}{}
		}
		w.rowsByOwner[string(owner)][rowKey{string(row.Key), string(row.Subkey)}] = struct{}{}
		w.mutex.Unlock()
	}
}

// ExpireRows forgets the rows of the keys that are no longer watched.
func (w *Watchlist) ExpireRows() {
	w.keys.mutex.RLock()
	defer w.keys.mutex.RUnlock()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	maps.DeleteFunc(w.rowsByOwner, func(owner string, _ map[rowKey]struct{}) bool { return w.keys.findSequenceLocked([]byte(owner)) == 0 })
}

// listRows returns the rows of each node that batch erases and that has any, or nil unless it knows them for all those nodes.
func (w *Watchlist) listRows(batch *genpinv1.CommitBatch) map[string][]rowKey {
	w.keys.mutex.RLock()
	defer w.keys.mutex.RUnlock()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	rowsByNode := map[string][]rowKey{}
	visitMutations(func(mutation *storekit.Mutation) {
		if rowsByNode == nil || !storewire.IsErasure(mutation.Subkey) || storewire.IsExclusionKey(mutation.Key) {
			return
		}
		if sequence := w.keys.findSequenceLocked(mutation.Key); sequence == 0 || sequence > w.completeSequence {
			rowsByNode = nil
		} else if rows := w.rowsByOwner[string(mutation.Key)]; rows != nil && rowsByNode[string(mutation.Key)] == nil {
			rowsByNode[string(mutation.Key)] = slices.Collect(maps.Keys(rows))
		}
	}, batch.Slices...)
	return rowsByNode
}
