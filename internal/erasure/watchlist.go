package erasure

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/storekit"
)

const (
	// A Watchlist keeps a key for one to two times watchTimeout after the last call of AddKeys that names it.
	watchTimeout = time.Minute
	// keysPerLock bounds for how long a call of AddKeys delays a commit.
	keysPerLock = 1024
)

// Watchlist has the rows of one graph shard that belong to keys which are about to be erased, so that Expand needs no scan.
// It is safe for concurrent use. The zero value is empty.
//
// Invariant: a complete watch has every committed row that its key owns, and perhaps others. The rows of the commits
// before AddKeys come from a scan that begins afterwards, and those of the later ones from ObserveBatch.
type Watchlist struct {
	// isUsed spares the commits the mutex while there is no watch.
	isUsed atomic.Bool

	mutex sync.Mutex
	// recent has the keys that were named since rotationTime, and older those of the period before.
	recent, older map[string]*watch
	rotationTime  time.Time
	// queued is nil unless a watch waits for the next call of Scan.
	queued *watchScan
}

type scanState int

const (
	scanPending scanState = iota
	scanComplete
	scanFailed
)

// watchScan is one call of Watchlist.Scan.
type watchScan struct {
	state scanState
	// watches is nil once the scan has begun.
	watches map[string]*watch
}

type watch struct {
	scan *watchScan
	// rows is nil while it is empty.
	rows map[rowKey]struct{}
}

// AddKeys watches keys. isNew says that Scan must be called, and isScanning that a call of it has yet to end.
func (w *Watchlist) AddKeys(keys []string, now time.Time) (isNew, isScanning bool) {
	for part := range slices.Chunk(keys, keysPerLock) {
		w.mutex.Lock()
		if !w.isUsed.Swap(true) {
			w.recent = map[string]*watch{}
			w.rotationTime = now
		}
		for _, key := range part {
			found := w.findWatch([]byte(key))
			if found == nil {
				found = w.queueWatch(key)
				isNew = true
			}
			w.recent[key] = found
			isScanning = isScanning || found.scan.state == scanPending
		}
		w.mutex.Unlock()
	}
	return isNew, isScanning
}

func (w *Watchlist) findWatch(key []byte) *watch {
	return cmp.Or(w.recent[string(key)], w.older[string(key)])
}

func (w *Watchlist) queueWatch(key string) *watch {
	if w.queued == nil {
		w.queued = &watchScan{watches: map[string]*watch{}}
	}
	queued := &watch{scan: w.queued}
	w.queued.watches[key] = queued
	return queued
}

// Scan completes all queued watches with one call of visitShard, which must visit the rows of a new snapshot.
func (w *Watchlist) Scan(visitShard func(visit func(*storekit.Mutation)) error) error {
	w.mutex.Lock()
	scan := w.queued
	w.queued = nil
	w.mutex.Unlock()
	if scan == nil {
		return nil
	}
	scanned := scan.watches
	scan.watches = nil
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
	scan.state = scanComplete
	if err != nil {
		scan.state = scanFailed
	}
	return err
}

func (w *watch) addRow(row *storekit.Mutation) {
	if w.rows == nil {
		w.rows = map[rowKey]struct{}{}
	}
	w.rows[rowKey{string(row.Key), string(row.Subkey)}] = struct{}{}
}

// ObserveBatch must follow each commit, before the next call of Expand.
func (w *Watchlist) ObserveBatch(batch *genpinv1.CommitBatch) {
	if !w.isUsed.Load() {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	visitMutations(func(mutation *storekit.Mutation) {
		for _, owner := range findOwners(genpinv1.Store_STORE_GRAPH, mutation) {
			if found := w.findWatch(owner); found != nil {
				found.addRow(mutation)
			}
		}
	}, batch.Slices...)
}

// ExpireKeys ends the watches that nobody has asked for lately, in constant time.
func (w *Watchlist) ExpireKeys(now time.Time) {
	if !w.isUsed.Load() {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if now.Sub(w.rotationTime) <= watchTimeout {
		return
	}
	w.older = w.recent
	w.recent = map[string]*watch{}
	w.rotationTime = now
	w.isUsed.Store(len(w.older) > 0)
}

// listRows returns the rows of keys, and whether all of those have a complete watch.
func (w *Watchlist) listRows(keys []string) (rows []rowKey, isComplete bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, key := range keys {
		found := w.findWatch([]byte(key))
		if found == nil || found.scan.state != scanComplete {
			return nil, false
		}
		rows = slices.AppendSeq(rows, maps.Keys(found.rows))
	}
	return rows, true
}
