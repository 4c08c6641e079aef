package mvcc

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/bilmora/genpin/internal/wait"
)

const (
	// maxSkippedEntries take about a millisecond to step over.
	maxSkippedEntries     = 4096
	keyCompactionInterval = time.Second
)

// keyCompactor removes the entries that Collect has deleted from keys whose reads they slow down. Iterators step over such
// entries until they are compacted, and Pebble flushes and compacts them only after enough further writes.
type keyCompactor struct {
	database *pebble.DB
	ctx      context.Context
	cancel   context.CancelFunc
	isBusy   atomic.Bool
	workers  sync.WaitGroup
}

func newKeyCompactor(database *pebble.DB) *keyCompactor {
	ctx, cancel := context.WithCancel(context.Background())
	return &keyCompactor{database: database, ctx: ctx, cancel: cancel}
}

// recordRead starts a compaction of key if iterator has skipped more than maxSkippedEntries. It does nothing until
// keyCompactionInterval after the previous compaction, and must not run concurrently with stop.
func (c *keyCompactor) recordRead(iterator *pebble.Iterator, key []byte) {
	stepCounts := iterator.Stats().ForwardStepCount
	skippedCount := stepCounts[pebble.InternalIterCall] - stepCounts[pebble.InterfaceCall]
	if skippedCount <= maxSkippedEntries || !c.isBusy.CompareAndSwap(false, true) {
		return
	}
	start, end := appendSubkeyPrefix(nil, key, nil), appendPrefixEnd(nil, key, nil)
	c.workers.Go(func() {
		defer c.isBusy.Store(false)
		// After a failure, the next slow read starts another compaction.
		_ = c.database.Compact(c.ctx, start, end, false)
		_ = wait.Sleep(c.ctx, keyCompactionInterval)
	})
}

// stop must precede the Close of the database.
func (c *keyCompactor) stop() {
	c.cancel()
	c.workers.Wait()
}
