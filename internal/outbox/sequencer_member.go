package outbox

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/entry"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/outbox/cutlog"
	"github.com/bilmora/genpin/internal/outbox/partition"
	"github.com/bilmora/genpin/internal/outbox/router"
	"github.com/bilmora/genpin/internal/outbox/sequencer"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/replication"
	"github.com/bilmora/genpin/internal/wait"
)

// bulkReadBytes is how much of the bulk partition is read at a time, which delays a live cut.
const bulkReadBytes = 1 << 20

var errInsideSpan = errors.New("the head is inside a span")

// sequencerMember is this node's member of the sequencer. Its replicated state is the head of cuts, endedBackfills,
// endedNames and recordedPublication.
type sequencerMember struct {
	node   *node.Node
	router *router.Router
	// ctx ends when the node stops.
	ctx context.Context
	// fail stops the node.
	fail           context.CancelCauseFunc
	cutBytes       prometheus.Histogram
	cuts           *cutlog.Local
	route          *router.Route
	livePartitions []*partitionMember
	bulk           *partitionMember
	group          *replication.Group
	// endedBackfills and endedNames are replaced before the head, so they cover every head that was loaded earlier.
	endedBackfills atomic.Pointer[sequencer.EndedBackfills]
	endedNames     atomic.Pointer[outboxpb.EndedNames]
	// recordedPublication is at least every generation that the coordinators have published, unless it is 0.
	recordedPublication atomic.Uint64
	// applyError stops the node, and keeps the incomplete state out of snapshots until then.
	applyError error
	// workSignal is notified when a cut may be due.
	workSignal chan struct{}
	// flushSignal is notified when this node's flusher has ended a round.
	flushSignal chan struct{}

	// proposalMutex admits one proposal at a time, so each draft follows the applied head.
	proposalMutex wait.Mutex
	// failedTerm had a proposal with an unknown outcome, so nothing more is proposed in it.
	failedTerm   uint64
	historyGuard *historyGuard

	// mutex guards what other nodes report.
	mutex               sync.Mutex
	reports             *sequencer.ProgressReports
	trimTrigger         sequencer.TrimTrigger
	trimGeneration      uint64
	deliveredGeneration uint64
	pacer               sequencer.Pacer
	historyLimiter      sequencer.HistoryLimiter
	publication         sequencer.Publication
	// headCheck is that of this member's leadership in headCheckTerm.
	headCheck     sequencer.HeadCheck
	headCheckTerm uint64

	// bulkQueue belongs to run.
	bulkQueue []sequencer.BulkEntry
}

func newSequencerMember(env *environment, logConfig cutlog.Config) *sequencerMember {
	m := &sequencerMember{
		node: env.node, router: env.router, ctx: env.ctx, fail: env.fail, cutBytes: env.metrics.cutBytes,
		route: logConfig.Route, workSignal: make(chan struct{}, 1), flushSignal: make(chan struct{}, 1),
		reports: sequencer.NewProgressReports(env.node.Config.Outbox.PartitionCount),
	}
	m.cuts = cutlog.NewLocal(logConfig)
	m.historyGuard = newHistoryGuard(m.node, m.fail)
	m.endedBackfills.Store(&sequencer.EndedBackfills{})
	m.endedNames.Store(&outboxpb.EndedNames{})
	m.pacer.MaxEventsPerSecond = m.node.Config.Outbox.BackfillEventsPerSecond
	m.historyLimiter.RetentionWindow = m.node.Config.GetRetentionWindow()
	return m
}

// GetEndedBackfills implements backfill.Sequencer.
func (m *sequencerMember) GetEndedBackfills() sequencer.EndedBackfills {
	return *m.endedBackfills.Load()
}

// GetEndedNames implements backfill.Sequencer.
func (m *sequencerMember) GetEndedNames() outboxpb.EndedNames { return *m.endedNames.Load() }

// Apply implements replication.StateMachine.
func (m *sequencerMember) Apply(index uint64, data []byte) any {
	cut := &outboxpb.Cut{}
	err := cut.UnmarshalVT(data)
	if err == nil && cut.RecordedPublication != 0 {
		m.recordedPublication.Store(max(m.recordedPublication.Load(), cut.RecordedPublication))
	} else if err == nil {
		m.endedBackfills.Store(new(m.endedBackfills.Load().AddCut(cut)))
		m.endedNames.Store(new(m.endedNames.Load().AddCut(cut)))
		err = m.cuts.ApplyCut(index, cut, nil, nil)
	}
	if err != nil {
		m.applyError = fmt.Errorf("apply entry %d of the sequencer: %w", index, err)
		m.fail(m.applyError)
	}
	return nil
}

// Snapshot implements replication.StateMachine.
func (m *sequencerMember) Snapshot() ([]byte, error) {
	if m.applyError != nil {
		return nil, m.applyError
	}
	head := m.cuts.GetHead()
	return (&outboxpb.SequencerSnapshot{
		Head: head.Cut, Schema: head.SchemaIndex.Schema, Lineage: head.Lineage, RecordedPublication: m.recordedPublication.Load(),
		EndedBackfills: *m.endedBackfills.Load(), EndedNameHashes: *m.endedNames.Load(),
	}).MarshalVT()
}

// Restore implements replication.StateMachine.
func (m *sequencerMember) Restore(index uint64, data []byte) error {
	var snapshot outboxpb.SequencerSnapshot
	if err := snapshot.UnmarshalVT(data); err != nil || snapshot.Head == nil {
		return err
	}
	m.endedBackfills.Store(new(sequencer.EndedBackfills(snapshot.EndedBackfills)))
	m.recordedPublication.Store(snapshot.RecordedPublication)
	// A snapshot of the first release has no hashes.
	m.endedNames.Store(new(outboxpb.EndedNames(snapshot.EndedNameHashes).AddBackfills(snapshot.EndedBackfills)))
	return m.cuts.ApplyCut(index, snapshot.Head, snapshot.Schema, snapshot.Lineage)
}

// commitDraft commits the successor of the head if edit changes it, and returns the resulting head.
// It first commits the genesis record if the log is empty, or the first cut after a cold start.
func (m *sequencerMember) commitDraft(edit func(*sequencer.Draft) error) (*cutlog.Head, error) {
	m.proposalMutex.Lock()
	defer m.proposalMutex.Unlock()
	termState := m.group.GetTermState()
	if !termState.IsLeader || termState.Term == m.failedTerm {
		return nil, m.route.NewNotLeader()
	}
	if m.cuts.GetHead().Cut == nil {
		genesis, err := m.historyGuard.selectGenesis(m.ctx)
		if err != nil {
			return nil, err
		}
		if err := m.commitCut(termState.Term, genesis); err != nil {
			return nil, err
		}
	}
	head := m.cuts.GetHead()
	if head.Cut == nil {
		return nil, m.route.NewNotLeader()
	}
	if head.Generation == sequencer.GetGenesisGeneration(head.Cut) {
		if err := m.historyGuard.recordHistory(m.ctx, head.HistoryId); err != nil {
			return nil, err
		}
	}
	if err := m.cuts.CheckBlockers(); err != nil {
		return nil, err
	}
	if err := m.commitEpochStart(termState.Term); err != nil {
		return nil, err
	}
	head = m.cuts.GetHead()
	draft := sequencer.NewDraft(head.Cut, head.SchemaIndex.Schema, head.Lineage)
	if err := edit(draft); err != nil || !draft.IsChanged {
		return head, err
	}
	if err := m.commitCut(termState.Term, draft.Cut); err != nil {
		return nil, err
	}
	m.cutBytes.Observe(float64(draft.ByteCount))
	return m.cuts.GetHead(), nil
}

func (m *sequencerMember) commitCut(term uint64, cut *outboxpb.Cut) error {
	cut.RaftEpoch = replication.GetEpoch(term)
	cut.ProposalUnixMicros = time.Now().UnixMicro()
	data, err := cut.MarshalVT()
	if err != nil {
		return err
	}
	m.node.Faults.Reach("outbox.before_cut")
	proposal, err := m.group.ProposeInTerm(m.ctx, term, data)
	if err == nil {
		if _, err = proposal.Wait(m.ctx); err != nil {
			m.failedTerm = term
		}
	}
	return m.route.ConvertError(m.ctx, err)
}

// CommitCommand is commitDraft for a caller's request. A refusal and an unchanged result are linearizable too.
// It waits for the end of a span, so that a request comes before or after the whole of a staged transaction.
func (m *sequencerMember) CommitCommand(ctx context.Context, edit func(*sequencer.Draft) error) (*cutlog.Head, error) {
	if _, err := m.cuts.SyncHead(ctx); err != nil {
		return nil, err
	}
	for {
		head, err := m.commitDraft(func(draft *sequencer.Draft) error {
			if draft.Cut.PartialEntry != nil {
				return errInsideSpan
			}
			return edit(draft)
		})
		if !errors.Is(err, errInsideSpan) {
			return head, err
		}
		if _, err := m.cuts.WaitForHead(ctx, func(head *cutlog.Head) bool { return head.PartialEntry == nil }); err != nil {
			return nil, err
		}
	}
}

// run cuts while this member leads, at the times that sequencer.CutSchedule allows.
func (m *sequencerMember) run(ctx context.Context) error {
	schedule := sequencer.CutSchedule{Interval: m.node.Config.Outbox.CutInterval}
	timer := time.NewTimer(0)
	hasFlushed := false
	for ctx.Err() == nil {
		leadership, leadershipChanged := m.group.WatchLeadership()
		workSignal := m.workSignal
		if leadership.IsLeader {
			startTime := time.Now()
			hasCut, retryDelay, err := m.cutOnce()
			switch {
			case err != nil:
				return err
			case hasCut && m.cuts.GetHead().PartialEntry != nil:
				// The watermark paces a span, for which all other appends wait.
				continue
			case hasCut:
				workSignal = nil
				timer.Reset(time.Until(schedule.RecordCut(startTime, hasFlushed)))
			case retryDelay > 0:
				timer.Reset(retryDelay)
			}
		}
		hasFlushed = false
		select {
		case <-m.flushSignal:
			hasFlushed = true
		case <-workSignal:
		case <-timer.C:
		case <-leadershipChanged:
		case <-ctx.Done():
		}
	}
	return nil
}

// cutOnce commits one cut if one is due. retryDelay is nonzero if one may become due without a
// notification. An error means that the logs are inconsistent.
func (m *sequencerMember) cutOnce() (hasCut bool, retryDelay time.Duration, err error) {
	_, commitErr := m.commitDraft(func(draft *sequencer.Draft) error {
		m.mutex.Lock()
		committed := m.reports.List(m.group.GetTermState().Term)
		trimGeneration := m.trimGeneration
		// An earlier draft of this generation was not committed, and the watermark would never complete its admissions.
		m.pacer.DiscardAdmissions(draft.Cut.Generation)
		m.historyLimiter.DiscardAdmissions(draft.Cut.Generation)
		m.mutex.Unlock()
		for _, member := range m.livePartitions {
			applied := member.listUncutPositions(draft.Cut)
			committed[member.index] = sequencer.SelectLaterPositions(committed[member.index], applied)
		}
		m.mutex.Lock()
		draft.RaiseDelivered(m.deliveredGeneration)
		draft.DropDeletedSources(&m.publication)
		isInSpan := draft.AddSpanStep(committed, &m.publication, time.Now())
		if !isInSpan {
			draft.AddLiveEntries(committed)
			draft.AnnounceSpan(committed, &m.publication)
		}
		m.mutex.Unlock()
		if isInSpan {
			retryDelay = heartbeatInterval
		} else {
			retryDelay, err = m.addBulkEntries(draft)
			m.UpdatePausedStores(draft)
		}
		m.mutex.Lock()
		m.trimTrigger.RaiseTrim(draft, m.cuts.GetHead().Cut, m.group.GetTermState().Term, trimGeneration)
		m.mutex.Unlock()
		hasCut = draft.IsChanged
		return err
	})
	if commitErr != nil {
		return false, heartbeatInterval, err
	}
	return hasCut, retryDelay, nil
}

func (m *sequencerMember) UpdatePausedStores(draft *sequencer.Draft) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	draft.UpdatePausedStores(&m.historyLimiter)
}

// addBulkEntries admits as many staged entries as the pacer and the cut's cap allow, and one even to a full cut.
func (m *sequencerMember) addBulkEntries(draft *sequencer.Draft) (retryDelay time.Duration, err error) {
	bulk := m.bulk
	for count := 0; count == 0 || draft.ByteCount < sequencer.MaxCutBytes; count++ {
		offset := draft.Cut.Offsets[bulk.index]
		positions := bulk.listUncutPositions(draft.Cut)
		if len(positions) == 0 {
			return 0, nil
		}
		next, err := m.readNextBulkEntry(offset, positions[len(positions)-1].Offset)
		if err != nil {
			m.node.Logger.Warn("cannot read the bulk partition", "offset", offset, "error", err)
			return heartbeatInterval, nil
		}
		if draft.Cut.OpenGeneration != 0 {
			if retryDelay = m.tryAdmitBulkEntry(draft, next); retryDelay > 0 {
				return retryDelay, nil
			}
		}
		if err := draft.AddBulkEntry(next); err != nil {
			return 0, err
		}
	}
	return 0, nil
}

// tryAdmitBulkEntry returns 0 if draft may take next, and otherwise the time after which to try again.
func (m *sequencerMember) tryAdmitBulkEntry(draft *sequencer.Draft, next sequencer.BulkEntry) time.Duration {
	eventCount := draft.CountBulkEvents(next)
	if eventCount == 0 {
		return 0
	}
	store, now := partition.GetBulkStreamStore(next.Record.Name), time.Now()
	// A store without room is paused, so it exceeds its limit only by what it has staged already.
	isBlockingOtherStore := slices.ContainsFunc(sequencer.Stores, func(other genpinv1.Store) bool {
		_, lastOffset := m.bulk.GetStream(partition.GetBulkStreamName(other))
		return other != store && lastOffset > next.Position.Offset
	})
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.historyLimiter.CanAdmit(store) && !isBlockingOtherStore {
		return heartbeatInterval
	}
	retryDelay := m.pacer.TryAdmit(draft.Cut.Generation, eventCount, now)
	if retryDelay == 0 {
		m.historyLimiter.RecordAdmission(store, draft.Cut.Generation, next.Position.ByteCount-draft.Cut.ByteCounts[m.bulk.index], now)
	}
	return retryDelay
}

// readNextBulkEntry returns the first entry of the bulk partition in (offset, lastOffset].
func (m *sequencerMember) readNextBulkEntry(offset, lastOffset uint64) (sequencer.BulkEntry, error) {
	// The queue begins with the entry at offset, unless a cut failed or another member has led.
	for len(m.bulkQueue) > 1 && m.bulkQueue[1].Position.Offset <= offset {
		m.bulkQueue = m.bulkQueue[1:]
	}
	if len(m.bulkQueue) < 2 || m.bulkQueue[0].Position.Offset != offset {
		m.bulkQueue = []sequencer.BulkEntry{{Position: partition.Position{Offset: offset}}}
	}
	enqueue := func(offset uint64, decoded *entry.Entry) error {
		position := partition.Position{Offset: offset, ByteCount: decoded.Header.ByteCount}
		m.bulkQueue = append(m.bulkQueue, sequencer.BulkEntry{Position: position, Record: decoded.Header.Stream})
		return nil
	}
	for next := offset + 1; len(m.bulkQueue) < 2; {
		var err error
		if next, err = entry.VisitLog(m.bulk.group, next, lastOffset, bulkReadBytes, enqueue); err != nil {
			return sequencer.BulkEntry{}, err
		}
	}
	return m.bulkQueue[1], nil
}

// recordStoreProgress notes what the coordinators of the current history report.
func (m *sequencerMember) recordStoreProgress(request *genpinv1.SyncHeadRequest) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	isSpanAffected := !m.publication.HasPublished(m.cuts.GetHead().Span)
	m.publication.Record(request, now)
	if m.trimTrigger.IsStepDelivered(m.deliveredGeneration, request.DeliveredGeneration) {
		wait.Notify(m.workSignal)
	}
	m.deliveredGeneration = max(m.deliveredGeneration, request.DeliveredGeneration)
	hasHistoryRoom := m.historyLimiter.RecordUsage(request, now)
	if m.pacer.RecordWatermark(request.Watermark, now) || hasHistoryRoom || request.TrimGeneration > m.trimGeneration || isSpanAffected {
		m.trimGeneration = max(m.trimGeneration, request.TrimGeneration)
		wait.Notify(m.workSignal)
	}
}
