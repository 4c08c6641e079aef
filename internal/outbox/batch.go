package outbox

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	"github.com/bilmora/genpin/internal/wait"
)

// maxBatchBytes makes a batch worth its own round of replication.
const maxBatchBytes = 256 << 10

// batch is a run of entries that a partition's leader proposes together.
type batch struct {
	term *leaderTerm
	// entries and byteCount are guarded by leaderMutex. entries is nil once the batch was proposed.
	entries   [][]byte
	byteCount int
	// done is closed when the outcome is known, and the remaining fields are final.
	done        chan struct{}
	firstOffset uint64
	err         error
}

// queuedEntry identifies one entry of a batch. The zero value is no entry.
type queuedEntry struct {
	batch *batch
	index int
}

// waitForCommit returns the entry's offset.
func (e queuedEntry) waitForCommit(ctx context.Context) (uint64, error) {
	if e.batch == nil {
		return 0, nil
	}
	if err := wait.Receive(ctx, e.batch.done); err != nil {
		return 0, err
	}
	return e.batch.firstOffset + uint64(e.index), e.batch.err
}

// enqueueLocked adds data to the term's open batch. It does not retain data.
func (m *partitionMember) enqueueLocked(term *leaderTerm, data []byte) {
	open := term.lastEntry.batch
	if open == nil || open.entries == nil {
		open = &batch{term: term, done: make(chan struct{})}
	}
	term.lastEntry = queuedEntry{open, len(open.entries)}
	if open.byteCount += len(data); open.byteCount >= maxBatchBytes {
		open.entries = append(open.entries, data)
		complete := m.proposeBatchLocked(open)
		go complete()
	} else if open.entries = append(open.entries, bytes.Clone(data)); len(open.entries) == 1 {
		m.dueBatch.Store(open)
		wait.Notify(m.flusher.signal)
	}
}

// flushBatch proposes due and completes it, unless it has become full meanwhile.
func (m *partitionMember) flushBatch(due *batch) {
	m.leaderMutex.Lock()
	if due.entries == nil {
		m.leaderMutex.Unlock()
		return
	}
	complete := m.proposeBatchLocked(due)
	m.leaderMutex.Unlock()
	complete()
}

// proposeBatchLocked returns a function that waits for the outcome and then closes b.done.
func (m *partitionMember) proposeBatchLocked(b *batch) (complete func()) {
	proposal, err := m.group.ProposeInTerm(m.ctx, b.term.number, b.entries...)
	if err == nil {
		b.term.lastProposal, b.firstOffset = proposal, proposal.Index+1-uint64(len(b.entries))
	} else {
		b.term.isAbandoned = true
	}
	b.entries = nil
	return func() {
		if b.err = err; err == nil {
			_, b.err = proposal.Wait(m.ctx)
		}
		close(b.done)
	}
}

// flusher proposes the batches of all partitions together, once per cut interval and at once
// after an idle one, and then announces their commits together. A round of replication costs far
// more than an entry, and an entry waits for the next cut anyway. See journal/outbox-log.md.
type flusher struct {
	cutInterval time.Duration
	partitions  []*partitionMember
	link        *sequencerLink
	// signal is notified when a batch opens.
	signal     chan struct{}
	isFlushing atomic.Bool
}

func (f *flusher) run(ctx context.Context) error {
	for wait.Receive(ctx, f.signal) == nil {
		interval, cancel := context.WithTimeout(ctx, f.cutInterval)
		f.isFlushing.Store(true)
		var flushed []*batch
		for _, member := range f.partitions {
			if due := member.dueBatch.Swap(nil); due != nil {
				// A proposal blocks during a leadership transfer, which must not delay other partitions.
				go member.flushBatch(due)
				flushed = append(flushed, due)
			}
		}
		for _, due := range flushed {
			_ = wait.Receive(interval, due.done)
		}
		f.isFlushing.Store(false)
		f.link.announceFlush()
		<-interval.Done()
		cancel()
	}
	return nil
}

// announceEntry announces an entry that member has applied, unless a running flush will.
func (f *flusher) announceEntry(member *partitionMember) {
	if !f.isFlushing.Load() && (f.link.route.IsLocalLeader() || member.route.IsLocalLeader()) {
		f.link.announceProgress()
	}
}
