package outbox

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/entry"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/outbox/cutlog"
	"github.com/bilmora/genpin/internal/outbox/partition"
	"github.com/bilmora/genpin/internal/outbox/router"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/replication"
	"github.com/bilmora/genpin/internal/sourcelag"
	"github.com/bilmora/genpin/internal/token"
	"github.com/bilmora/genpin/internal/wait"
)

// maxUncutBytes bounds the entries of a live partition that no cut covers. Appends wait at the bound.
const maxUncutBytes = 32 << 20

// partitionMember is this node's member of one partition.
type partitionMember struct {
	node *node.Node
	// ctx ends when the node stops.
	ctx context.Context
	// fail stops the node.
	fail          context.CancelCauseFunc
	tokens        token.Codec
	appendSeconds prometheus.Histogram
	index         int
	name          string
	isBulk        bool
	group         *replication.Group
	route         *router.Route
	cuts          cutlog.Log
	flusher       *flusher
	// groups has the other partitions of this set.
	groups *groups

	stateMutex sync.RWMutex
	state      *partition.State
	applyTime  time.Time

	// decoded and applyError belong to Apply. applyError stops the node, and keeps the incomplete
	// state out of snapshots until then.
	decoded    entry.Entry
	applyError error

	// leaderMutex orders proposals. It is taken before stateMutex.
	leaderMutex wait.Mutex
	term        *leaderTerm
	// checkedTerm is the last term that has passed the checks of startTerm.
	checkedTerm atomic.Uint64
	// dueBatch is the batch that the next flush proposes.
	dueBatch atomic.Pointer[batch]
	// restoreMutex admits one call of commitRestoredStreams at a time.
	restoreMutex wait.Mutex
}

// leaderTerm is what a member knows while it leads one term.
type leaderTerm struct {
	*partition.Leader
	number uint64
	// Every decision so far is final once lastEntry has committed.
	lastEntry queuedEntry
	// isAbandoned is set if an entry could not be proposed, so that Leader is ahead of the log,
	// which ends with lastProposal.
	isAbandoned  bool
	lastProposal *replication.Proposal
}

// Apply implements replication.StateMachine.
func (m *partitionMember) Apply(index uint64, data []byte) any {
	if err := m.decoded.Decode(data); err != nil {
		m.applyError = fmt.Errorf("apply entry %d of %s: %w", index, m.name, err)
		m.fail(m.applyError)
		return nil
	}
	m.stateMutex.Lock()
	m.applyTime = time.Now()
	m.state.Apply(index, &m.decoded.Header, m.applyTime)
	m.stateMutex.Unlock()
	m.flusher.announceEntry(m)
	return nil
}

// Snapshot implements replication.StateMachine.
func (m *partitionMember) Snapshot() ([]byte, error) {
	if m.applyError != nil {
		return nil, m.applyError
	}
	m.stateMutex.RLock()
	defer m.stateMutex.RUnlock()
	return m.state.EncodeSnapshot()
}

// Restore implements replication.StateMachine.
func (m *partitionMember) Restore(_ uint64, snapshot []byte) error {
	state, err := partition.DecodeSnapshot(snapshot, time.Now())
	if err == nil {
		m.stateMutex.Lock()
		m.state = state
		m.stateMutex.Unlock()
	}
	return err
}

// listUncutPositions returns the applied positions after cut's, if they belong to cut's history.
func (m *partitionMember) listUncutPositions(cut *outboxpb.Cut) []partition.Position {
	m.stateMutex.RLock()
	defer m.stateMutex.RUnlock()
	if cut == nil || m.state.HistoryID != cut.HistoryId {
		return nil
	}
	return m.state.ListPositionsAfter(cut.Offsets[m.index])
}

// allowTrim lets the log discard what no generation after cut needs.
func (m *partitionMember) allowTrim(cut *outboxpb.Cut) {
	m.stateMutex.Lock()
	offset := m.state.ReleaseEntries(outboxpb.GetCoveredOffset(cut, m.index))
	m.stateMutex.Unlock()
	m.group.AllowTrim(offset)
}

// GetStream returns the applied record of a stream, or nil, and the offset of its newest data entry.
func (m *partitionMember) GetStream(name string) (*outboxpb.StreamRecord, uint64) {
	m.stateMutex.RLock()
	defer m.stateMutex.RUnlock()
	if stream := m.state.Streams[name]; stream != nil {
		return stream.Record, stream.LastOffset
	}
	return nil, 0
}

// WaitForCommitted waits until this member has applied every entry committed before the call.
func (m *partitionMember) WaitForCommitted(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, m.node.Timing.GetLeaderTimeout())
	defer cancel()
	if _, err := m.group.ReadBarrier(ctx); err != nil {
		return apierror.New(apierror.OutboxUnavailable, "%s cannot confirm the state of %s: %v", m.node.Name, m.name, err)
	}
	return nil
}

// lockTerm takes leaderMutex and returns the term that this member leads. After an error the mutex is free.
func (m *partitionMember) lockTerm(ctx context.Context) (*leaderTerm, error) {
	if err := m.cuts.ConfirmBlockers(); err != nil {
		return nil, err
	}
	for {
		m.leaderMutex.Lock()
		termState := m.group.GetTermState()
		previous := m.term
		if termState.IsLeader && previous != nil && previous.number == termState.Term && !previous.isAbandoned {
			return previous, nil
		}
		m.leaderMutex.Unlock()
		if !termState.IsLeader {
			return nil, m.route.NewNotLeader()
		}
		if err := m.startTerm(ctx, termState.Term, previous); err != nil {
			return nil, err
		}
	}
}

// startTerm replaces previous, unless another goroutine has. It checks that the partition holds
// everything that the cuts claim, which fails only if a majority of this set or of set 0 has lost its disks.
func (m *partitionMember) startTerm(ctx context.Context, number uint64, previous *leaderTerm) error {
	if previous != nil {
		if err := m.waitForTermEnd(ctx, previous); err != nil {
			return err
		}
	}
	head, err := m.syncHeadForCheck(ctx, number)
	if err == nil {
		err = m.checkSet(ctx, number, head.Cut)
	}
	if err == nil {
		err = m.commitRestoredStreams(ctx, number, head.Cut)
	}
	if err != nil {
		return err
	}
	m.leaderMutex.Lock()
	defer m.leaderMutex.Unlock()
	if m.term != previous {
		return nil
	}
	m.stateMutex.RLock()
	m.term = &leaderTerm{Leader: partition.NewLeader(m.state, head.HistoryId), number: number}
	m.stateMutex.RUnlock()
	m.checkedTerm.Store(number)
	if !m.needsEpochMarker(number) {
		return nil
	}
	return m.proposeLocked(m.term, m.term.NewHeader(nil, entry.EmptySize), &entry.Builder{})
}

// getEnd returns the position of the newest applied data entry.
func (m *partitionMember) getEnd() partition.Position {
	m.stateMutex.RLock()
	defer m.stateMutex.RUnlock()
	return m.state.GetEnd()
}

// waitForTermEnd waits until each entry of term, which accepts no more, is applied or has failed.
func (m *partitionMember) waitForTermEnd(ctx context.Context, term *leaderTerm) error {
	if last := term.lastEntry.batch; last != nil {
		if err := wait.Receive(ctx, last.done); err != nil {
			return err
		}
	}
	if term.lastProposal == nil {
		return nil
	}
	return wait.Receive(ctx, term.lastProposal.Done())
}

// lockTermForAppend is lockTerm, but first waits until the partition's uncut entries are within their bound, and the
// epochBarrier is passed.
func (m *partitionMember) lockTermForAppend(ctx context.Context) (*leaderTerm, error) {
	for {
		term, err := m.lockTerm(ctx)
		if err != nil {
			return nil, err
		}
		if !m.groups.epochBarrier.isPassed() {
			m.leaderMutex.Unlock()
			if err := m.groups.epochBarrier.waitUntilPassed(ctx); err != nil {
				return nil, err
			}
			continue
		}
		byteCount := term.GetByteCount()
		hasCapacity := func(head *cutlog.Head) bool {
			return byteCount < head.ByteCounts[m.index]+maxUncutBytes || m.group.GetTermState().Term != term.number
		}
		if hasCapacity(m.cuts.GetHead()) {
			return term, nil
		}
		m.leaderMutex.Unlock()
		if _, err := m.cuts.WaitForHead(ctx, hasCapacity); err != nil {
			return nil, err
		}
	}
}

// proposeLocked queues an entry with builder's body for the log. After an error it is never applied.
func (m *partitionMember) proposeLocked(term *leaderTerm, header *outboxpb.EntryHeader, builder *entry.Builder) error {
	data, err := builder.Finish(header)
	if err != nil {
		return err
	}
	term.RecordProposal(header, time.Now())
	m.enqueueLocked(term, data)
	return nil
}

// decision is a leader's answer to a request. It is provisional until confirm returns.
type decision struct {
	member *partitionMember
	term   uint64
	// entry is the request's own entry, or else the last one that the decision depends on. confirm sets its offset.
	entry   queuedEntry
	offset  uint64
	refusal error
	// stream is the stream whose progress a refusal reveals.
	stream string
}

// unlockTerm releases leaderMutex and returns the decision that was made under it.
func (m *partitionMember) unlockTerm(term *leaderTerm, stream string, refusal error) decision {
	defer m.leaderMutex.Unlock()
	return decision{member: m, term: term.number, entry: term.lastEntry, refusal: refusal, stream: stream}
}

// confirm waits until the decision is final, and returns its refusal if it is one.
func (d *decision) confirm(ctx context.Context) error {
	m := d.member
	var err error
	if d.offset, err = d.entry.waitForCommit(ctx); err != nil {
		return m.route.ConvertError(ctx, err)
	}
	if d.refusal == nil {
		return nil
	}
	// A deposed leader lacks later entries, which could make the request acceptable.
	if err := m.WaitForCommitted(ctx); err != nil {
		return err
	}
	if termState := m.group.GetTermState(); !termState.IsLeader || termState.Term != d.term {
		return m.route.NewNotLeader()
	}
	if m.isBulk {
		return d.refusal
	}
	return m.refuseAfterCut(ctx, d.stream, d.refusal)
}

// refuseAfterCut returns refusal once a cut covers the applied state of stream, or its removal.
func (m *partitionMember) refuseAfterCut(ctx context.Context, stream string, refusal error) error {
	m.stateMutex.RLock()
	lastOffset := m.state.GetLastOffset(stream)
	m.stateMutex.RUnlock()
	if _, err := m.cuts.WaitForOffset(ctx, m.index, lastOffset); err != nil {
		return m.route.ConvertError(ctx, err)
	}
	return refusal
}

// commitHeader commits the entry without a body that plan returns for stream, and returns its offset.
func (m *partitionMember) commitHeader(ctx context.Context, stream string, plan func(*partition.Leader) (*outboxpb.EntryHeader, error)) (*outboxpb.EntryHeader, uint64, error) {
	term, err := m.lockTermForAppend(ctx)
	if err != nil {
		return nil, 0, err
	}
	header, refusal := plan(term.Leader)
	if refusal == nil {
		err = m.proposeLocked(term, header, &entry.Builder{})
	}
	decision := m.unlockTerm(term, stream, refusal)
	if err == nil {
		err = decision.confirm(ctx)
	}
	return header, decision.offset, err
}

// waitForStreamState returns record once a cut covers lastOffset. A producer treats the progress in
// it as acknowledged, so P7 applies.
func (m *partitionMember) waitForStreamState(ctx context.Context, record *outboxpb.StreamRecord, lastOffset uint64) (*genpinv1.StreamState, error) {
	if _, err := m.cuts.WaitForOffset(ctx, m.index, lastOffset); err != nil {
		return nil, err
	}
	state := m.newStreamState(record)
	state.ResumePosition = record.ResumePosition
	return state, nil
}

func (m *partitionMember) newStreamState(record *outboxpb.StreamRecord) *genpinv1.StreamState {
	state := &genpinv1.StreamState{
		Stream: record.Name, Epoch: record.Epoch, NextSequence: record.NextSequence, SourceCheckpoint: record.Checkpoint,
		Partition: uint32(m.index), LeaderAddress: m.node.Spec.Address,
		FollowsSource: record.SourceMarker != 0, SourceStatus: record.SourceStatus, IsTemporary: record.IsTemporary,
		StagedPartCount: record.StagedPartCount, StagedEventCount: record.StagedEventCount, WriteSet: record.WriteSet,
	}
	if state.FollowsSource {
		state.MaxSourceLag = durationpb.New(sourcelag.GetMaxLag(record.MaxSourceLag))
	}
	return state
}

// expireStreams proposes data entries, because only a cut shows that old disks lack an expiry.
func (m *partitionMember) expireStreams(ctx context.Context, options *options, lastOutageTime, sampleTime time.Time) error {
	term, err := m.lockTerm(ctx)
	if err != nil {
		return err
	}
	defer m.leaderMutex.Unlock()
	if idleSince := sampleTime.Add(-options.stagingIdleTimeout); lastOutageTime.Before(idleSince) {
		for _, record := range term.PlanStagingExpiry(idleSince) {
			if err := m.proposeLocked(term, term.NewHeader(record, entry.EmptySize), &entry.Builder{}); err != nil {
				return err
			}
		}
	}
	header := term.NewHeader(nil, entry.EmptySize)
	if header.ExpiredStreams = term.PlanExpiry(time.Now().Add(-options.streamIdleTimeout)); len(header.ExpiredStreams) == 0 {
		return nil
	}
	return m.proposeLocked(term, header, &entry.Builder{})
}
