package mvcc

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/semaphore"

	"github.com/bilmora/genpin/internal/wait"
)

const (
	// maxSkippedEntries take about a millisecond to step over.
	maxSkippedEntries     = 4096
	keyCompactionInterval = time.Second
	// keyCompactionBytesPerSecond bounds the average rate of writes. The compaction of one key flushes the whole memtable,
	// and can rewrite the whole level that this overlaps.
	keyCompactionBytesPerSecond = 4 << 20
)

// CompactionLimiter makes the engines that share it compact one key at a time, within keyCompactionBytesPerSecond in total.
type CompactionLimiter struct {
	// semaphore is held during a compaction and the pause after it.
	semaphore *semaphore.Weighted
}

// NewCompactionLimiter returns a limiter for the engines on one disk.
func NewCompactionLimiter() *CompactionLimiter {
	return &CompactionLimiter{semaphore: semaphore.NewWeighted(1)}
}

// keyCompactor removes the entries that Collect has deleted from keys whose reads they slow down. Iterators step over such
// entries until they are compacted, and Pebble flushes and compacts them only after enough further writes.
type keyCompactor struct {
	database *pebble.DB
	files    *scratchFS
	limiter  *CompactionLimiter
	ctx      context.Context
	cancel   context.CancelFunc
	isBusy   atomic.Bool
	workers  sync.WaitGroup
}

func newKeyCompactor(database *pebble.DB, files *scratchFS, limiter *CompactionLimiter) *keyCompactor {
	ctx, cancel := context.WithCancel(context.Background())
	return &keyCompactor{database: database, files: files, limiter: cmp.Or(limiter, NewCompactionLimiter()), ctx: ctx, cancel: cancel}
}

// recordRead starts a compaction of key if iterator has skipped more than maxSkippedEntries. It does nothing until the
// pause after the engine's previous compaction has ended, and must not run concurrently with stop.
func (c *keyCompactor) recordRead(iterator *pebble.Iterator, key []byte) {
	stepCounts := iterator.Stats().ForwardStepCount
	skippedCount := stepCounts[pebble.InternalIterCall] - stepCounts[pebble.InterfaceCall]
	if skippedCount <= maxSkippedEntries || !c.isBusy.CompareAndSwap(false, true) {
		return
	}
	start, end := appendSubkeyPrefix(nil, key, nil), appendPrefixEnd(nil, key, nil)
	c.workers.Go(func() {
		defer c.isBusy.Store(false)
		if c.limiter.semaphore.Acquire(c.ctx, 1) != nil {
			return
		}
		defer c.limiter.semaphore.Release(1)
		previousBytes := c.files.writtenBytes.Load()
		// After a failure, the next slow read starts another compaction.
		_ = c.database.Compact(c.ctx, start, end, false)
		writtenBytes := c.files.writtenBytes.Load() - previousBytes
		_ = wait.Sleep(c.ctx, max(keyCompactionInterval, time.Duration(writtenBytes)*(time.Second/keyCompactionBytesPerSecond)))
	})
}

// stop must precede the Close of the database.
func (c *keyCompactor) stop() {
	c.cancel()
	c.workers.Wait()
}
