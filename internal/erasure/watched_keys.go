package erasure

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// WatchedKeys keeps a key for one to two times watchTimeout after the last call of AddKeys that names it.
	watchTimeout = time.Minute
	// keysPerLock bounds for how long a call of AddKeys delays a commit.
	keysPerLock = 1024
)

// WatchedKeys has the keys that are about to be erased, once for all graph shards of a host. It numbers them from 1,
// in the order in which they were added. It is safe for concurrent use. The zero value is empty.
type WatchedKeys struct {
	// isUsed spares the commits the mutex while there is no key.
	isUsed atomic.Bool

	// mutex is acquired before that of a Watchlist.
	mutex sync.RWMutex
	// recent has the sequence numbers of the keys that were named since rotationTime, and older those of the period before.
	recent, older map[string]uint64
	rotationTime  time.Time
	lastSequence  uint64
}

// AddKeys watches keys, and returns the highest of their sequence numbers.
func (w *WatchedKeys) AddKeys(keys []string, now time.Time) (highestSequence uint64) {
	for part := range slices.Chunk(keys, keysPerLock) {
		w.mutex.Lock()
		if !w.isUsed.Swap(true) {
			w.recent = map[string]uint64{}
			w.rotationTime = now
		}
		for _, key := range part {
			sequence := w.findSequenceLocked([]byte(key))
			if sequence == 0 {
				w.lastSequence++
				sequence = w.lastSequence
			}
			w.recent[key] = sequence
			highestSequence = max(highestSequence, sequence)
		}
		w.mutex.Unlock()
	}
	return highestSequence
}

// findSequenceLocked returns 0 unless key is watched.
func (w *WatchedKeys) findSequenceLocked(key []byte) uint64 {
	return cmp.Or(w.recent[string(key)], w.older[string(key)])
}

func (w *WatchedKeys) getLastSequence() uint64 {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	return w.lastSequence
}

// ExpireKeys forgets the keys that nobody has asked for lately, in constant time. If it reports true, Watchlist.ExpireRows is due.
func (w *WatchedKeys) ExpireKeys(now time.Time) (hasExpired bool) {
	if !w.isUsed.Load() {
		return false
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if now.Sub(w.rotationTime) <= watchTimeout {
		return false
	}
	w.older = w.recent
	w.recent = map[string]uint64{}
	w.rotationTime = now
	w.isUsed.Store(len(w.older) > 0)
	return true
}
