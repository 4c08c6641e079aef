package outbox

import (
	"bytes"
	"context"

	"github.com/bilmora/genpin/internal/replication"
)

// maxBatchBytes makes a batch worth its own round of replication.
const maxBatchBytes = 256 << 10

// batch is a run of entries that a partition's leader proposes together.
type batch struct {
	term *leaderTerm
	// entries, byteCount and isProposed are guarded by leaderMutex.
	entries    [][]byte
	byteCount  int
	isProposed bool
	// done is closed once every proposed entry has its outcome. The other fields are then final:
	// proposals has a prefix of the entries, and err says why the rest was not proposed.
	done      chan struct{}
	proposals []*replication.Proposal
	err       error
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
	if err := waitForChannel(ctx, e.batch.done); err != nil {
		return 0, err
	}
	if e.index >= len(e.batch.proposals) {
		return 0, e.batch.err
	}
	proposal := e.batch.proposals[e.index]
	_, err := proposal.Wait(ctx)
	return proposal.Index, err
}

// enqueueLocked adds data to the term's open batch. It does not retain data.
func (m *partitionMember) enqueueLocked(term *leaderTerm, data []byte) {
	open := term.lastEntry.batch
	if open == nil || open.isProposed {
		open = &batch{term: term, done: make(chan struct{})}
	}
	term.lastEntry = queuedEntry{open, len(open.entries)}
	if open.byteCount += len(data); open.byteCount >= maxBatchBytes {
		open.entries = append(open.entries, data)
		m.proposeBatchLocked(open)
		go m.completeBatch(open)
	} else if open.entries = append(open.entries, bytes.Clone(data)); len(open.entries) == 1 {
		m.dueBatch.Store(open)
		m.server.flushSignal.notify()
	}
}

// flushBatch proposes due and completes it, unless another goroutine does.
func (m *partitionMember) flushBatch(due *batch) {
	m.leaderMutex.Lock()
	isNew := m.proposeBatchLocked(due)
	m.leaderMutex.Unlock()
	if isNew {
		m.completeBatch(due)
	}
}

// proposeBatchLocked returns false if b was proposed before.
func (m *partitionMember) proposeBatchLocked(b *batch) bool {
	if b.isProposed {
		return false
	}
	for _, data := range b.entries {
		var proposal *replication.Proposal
		if proposal, b.err = m.group.ProposeInTerm(m.server.ctx, b.term.number, data); b.err != nil {
			b.term.isAbandoned = true
			break
		}
		b.proposals, b.term.lastProposal = append(b.proposals, proposal), proposal
	}
	b.entries, b.isProposed = nil, true
	return true
}

func (m *partitionMember) completeBatch(b *batch) {
	if len(b.proposals) > 0 {
		_ = waitForChannel(m.server.ctx, b.proposals[len(b.proposals)-1].Done())
	}
	close(b.done)
}

// flushBatches proposes the batches of all partitions together, once per cut interval and at once
// after an idle one, and then announces their commits together. A round of replication costs far
// more than an entry, and an entry waits for the next cut anyway. See journal/outbox-log.md.
func (s *server) flushBatches(ctx context.Context) error {
	for waitForChannel(ctx, s.flushSignal) == nil {
		interval, cancel := context.WithTimeout(ctx, s.node.Config.Outbox.CutInterval)
		s.isFlushing.Store(true)
		var flushed []*batch
		for _, member := range s.allPartitions {
			if due := member.dueBatch.Swap(nil); due != nil {
				// A proposal blocks during a leadership transfer, which must not delay other partitions.
				go member.flushBatch(due)
				flushed = append(flushed, due)
			}
		}
		for _, due := range flushed {
			_ = waitForChannel(interval, due.done)
		}
		s.isFlushing.Store(false)
		s.announceProgress()
		<-interval.Done()
		cancel()
	}
	return nil
}

// announceProgress wakes the sequencer, or the goroutine that reports to it.
func (s *server) announceProgress() {
	if s.isSequencerLeader() {
		s.sequencer.workSignal.notify()
	} else {
		s.reportSignal.notify()
	}
}
