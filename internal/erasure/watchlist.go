package erasure

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/storekit"
)

// watchTimeout is for how long a Watchlist keeps a key after the last call of AddKeys that names it.
const watchTimeout = time.Minute

// Watchlist has the rows of one graph shard that belong to keys which are about to be erased, so that Expand needs no scan.
// It is safe for concurrent use. The zero value is empty.
//
// Invariant: a complete watch has every committed row that its key owns, and perhaps others. The rows of the commits
// before AddKeys come from a scan that begins afterwards, and those of the later ones from ObserveBatch.
type Watchlist struct {
	// isUsed spares the commits the mutex while there is no watch.
	isUsed atomic.Bool

	mutex   sync.Mutex
	watches map[string]*watch
}

type watchState int

const (
	watchQueued watchState = iota
	watchScanning
	watchComplete
	watchFailed
)

type watch struct {
	state       watchState
	requestTime time.Time
	rows        map[rowKey]struct{}
}

// AddKeys watches keys. isNew says that Scan must be called, and isScanning that a call of it has yet to end.
func (w *Watchlist) AddKeys(keys []string, now time.Time) (isNew, isScanning bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.watches == nil {
		w.watches = map[string]*watch{}
	}
	w.isUsed.Store(true)
	for _, key := range keys {
		if w.watches[key] == nil {
			w.watches[key] = &watch{rows: map[rowKey]struct{}{}}
			isNew = true
		}
		w.watches[key].requestTime = now
		isScanning = isScanning || w.watches[key].state < watchComplete
	}
	return isNew, isScanning
}

// Scan completes all queued watches with one call of visitShard, which must visit the rows of a new snapshot.
func (w *Watchlist) Scan(visitShard func(visit func(*storekit.Mutation)) error) error {
	scanned := map[string]*watch{}
	w.mutex.Lock()
	for key, queued := range w.watches {
		if queued.state == watchQueued {
			queued.state = watchScanning
			scanned[key] = queued
		}
	}
	w.mutex.Unlock()
	if len(scanned) == 0 {
		return nil
	}
	err := visitShard(func(row *storekit.Mutation) {
		for _, owner := range findOwners(genpinv1.Store_STORE_GRAPH, row) {
			if found := scanned[string(owner)]; found != nil {
				w.mutex.Lock()
				found.addRow(row)
				w.mutex.Unlock()
			}
		}
	})
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, ended := range scanned {
		ended.state = watchComplete
		if err != nil {
			ended.state = watchFailed
		}
	}
	return err
}

func (w *watch) addRow(row *storekit.Mutation) {
	w.rows[rowKey{string(row.Key), string(row.Subkey)}] = struct{}{}
}

// ObserveBatch must follow each commit, before the next call of Expand.
func (w *Watchlist) ObserveBatch(batch *genpinv1.CommitBatch) {
	if !w.isUsed.Load() {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	// The backend has decoded the batch.
	_ = visitBatch(batch, func(mutation *storekit.Mutation) {
		for _, owner := range findOwners(genpinv1.Store_STORE_GRAPH, mutation) {
			if found := w.watches[string(owner)]; found != nil {
				found.addRow(mutation)
			}
		}
	})
}

// ExpireKeys ends the watches that nobody has asked for lately. A scan in progress keeps its own.
func (w *Watchlist) ExpireKeys(now time.Time) {
	if !w.isUsed.Load() {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	maps.DeleteFunc(w.watches, func(_ string, old *watch) bool {
		if old.state < watchComplete {
			old.requestTime = now
		}
		return now.Sub(old.requestTime) > watchTimeout
	})
	w.isUsed.Store(len(w.watches) > 0)
}

// listRows returns the rows of keys, and whether all of those have a complete watch.
func (w *Watchlist) listRows(keys []string) (rows []rowKey, isComplete bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, key := range keys {
		found := w.watches[key]
		if found == nil || found.state != watchComplete {
			return nil, false
		}
		rows = slices.AppendSeq(rows, maps.Keys(found.rows))
	}
	return rows, true
}
