package host

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/store/shard"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/storekit"
)

const (
	// A step ends at maxStepBytes, or once filling it has taken maxStepDelay because applying is throttled.
	maxStepBytes       = 4 << 20
	maxStepDelay       = 2 * time.Millisecond
	diskFullRetryDelay = 250 * time.Millisecond
	// idleStepTicks separates the steps of a follower that has nothing to commit.
	idleStepTicks = 5
)

// errRegroup ends a follower that has a member which has failed or must pause.
var errRegroup = errors.New("the shards no longer follow the outbox together")

// shardBatch is what one step commits to one shard.
type shardBatch struct {
	*genpinv1.CommitBatch
	mutationCount int
	hasErasure    bool
}

// commitAdmitter is a backend that delays commits to keep disk space free. A call on any backend of a host covers all of them.
type commitAdmitter interface {
	// GetMaxCommitBytes returns the size beyond which a commit should take no further generation.
	GetMaxCommitBytes() int
	// AdmitCommit reports whether a commit of byteCount may begin. If so, release must be called after it.
	AdmitCommit(byteCount int) (release func(), isAdmitted bool)
}

// filledBatches are the generations that one step has taken from the inbox.
type filledBatches struct {
	// batches is indexed like follower.members.
	batches   []shardBatch
	byteCount int
	// hasMore reports that filling stopped before the inbox was empty.
	hasMore bool
}

// follower subscribes to a fixed set of shards of one history, commits their generations together and raises their
// floors. Whatever arrives during one commit joins the next, so the number of fsyncs adapts to the disk. A member that
// is ahead of the others skips the generations that it has.
type follower struct {
	host *Host
	// members are ascending by shard.
	members     []*member
	divider     *sliceDivider
	inbox       *inbox
	subscribers []*subscriber
	wake        chan struct{}
	cancel      context.CancelFunc
	stopped     chan struct{}
	// hasCommitted is cleared by each tick. isIdle is set by a tick that found it clear.
	hasCommitted, isIdle atomic.Bool
	idleTickCount        atomic.Uint32
	// admitter is nil if the backends admit every commit.
	admitter commitAdmitter
	// delayed holds the batches that admitter has refused, or nil. Floors are still committed, so that history is collected.
	delayed *filledBatches

	// The buffers of a step. generationSlices is indexed like divider.initialShards.
	generationSlices []pendingSlice
	backends         []storekit.Backend
	batches          []*genpinv1.CommitBatch
	results          []error
}

// findOldestState returns the state of the member with the lowest generation.
func findOldestState(members []*member) *genpinv1.ReplicaState {
	oldest := members[0].GetView()
	for _, m := range members[1:] {
		current := m.GetView()
		if current.Generation < oldest.Generation {
			oldest = current
		}
	}
	return oldest.ReplicaState
}

// startFollower takes ownership of members. handleEnd is called once the follower has ended.
func startFollower(ctx context.Context, h *Host, members []*member, handleEnd func()) *follower {
	slices.SortFunc(members, func(a, b *member) int { return a.ID.Compare(b.ID) })
	var identities []*genpinv1.ShardIdentity
	for _, m := range members {
		identities = append(identities, m.Identity)
	}
	divider := newSliceDivider(identities)
	shards := divider.initialShards
	setCount := len(h.node.Config.Outbox.Sets)
	f := &follower{
		host:             h,
		members:          members,
		inbox:            newInbox(findOldestState(members), setCount, len(shards)),
		divider:          divider,
		wake:             make(chan struct{}, 1),
		stopped:          make(chan struct{}),
		generationSlices: make([]pendingSlice, len(shards)),
		results:          make([]error, len(members)),
	}
	f.admitter, _ = members[0].Backend.(commitAdmitter)
	for _, m := range members {
		f.inbox.appliedGenerations = append(f.inbox.appliedGenerations, m.GetView().Generation)
	}
	followerContext, cancel := context.WithCancel(ctx)
	f.cancel = cancel
	group, groupContext := errgroup.WithContext(followerContext)
	for set := range setCount {
		subscriber := newSubscriber(h, shards, set, f.inbox, f.wake)
		f.subscribers = append(f.subscribers, subscriber)
		group.Go(func() error { return subscriber.runCalls(groupContext) })
	}
	// The end of the follower must not interrupt a commit, whose outcome would then be unknown.
	group.Go(func() error { return f.runSteps(ctx, groupContext) })
	go func() {
		if err := group.Wait(); errors.Is(err, shard.ErrHistoryTrimmed) {
			f.failMembersAt(findOldestState(members).Generation, err)
		} else if discarded, isDiscarded := errors.AsType[shard.DiscardedError](err); isDiscarded {
			f.failMembersAt(discarded.Generation, discarded)
		}
		close(f.stopped)
		handleEnd()
	}()
	return f
}

// failMembersAt fails the members that are at generation. The others get a new follower.
func (f *follower) failMembersAt(generation uint64, err error) {
	for _, m := range f.members {
		if m.err == nil && m.GetView().Generation == generation {
			m.err = err
		}
	}
}

// mustStop reports whether the follower has ended or has a member that is leaving.
func (f *follower) mustStop() bool {
	select {
	case <-f.stopped:
		return true
	default:
		return slices.ContainsFunc(f.members, func(m *member) bool { return m.ctx.Err() != nil })
	}
}

// stop waits for the step in progress, and returns the members.
func (f *follower) stop() []*member {
	f.cancel()
	<-f.stopped
	return f.members
}

func (f *follower) handleTick() {
	var clusterHead uint64
	hasNewFloor := false
	for _, m := range f.members {
		current := m.GetView()
		directive := m.GetDirective(current.HistoryId)
		clusterHead = max(clusterHead, directive.GetHeadGeneration(), directive.GetPublishedGeneration())
		hasNewFloor = hasNewFloor || computeFloor(current.ReplicaState, current.Floor, directive.GetFloor()) != current.Floor
	}
	for _, subscriber := range f.subscribers {
		subscriber.handleTick(clusterHead)
	}
	if f.inbox.observeTick(clusterHead) {
		wait.Notify(f.wake) // The step reports the awaited set.
	}
	// A busy follower commits a new floor with its next generation, which saves an fsync.
	if f.hasCommitted.Swap(false) {
		return
	}
	// Without a new floor, the step only resumes a collection that a snapshot delayed and lets a backend report a failure.
	if !hasNewFloor && f.idleTickCount.Add(1)%idleStepTicks != 0 {
		return
	}
	f.isIdle.Store(true)
	wait.Notify(f.wake)
}

// runSteps calls the backends with hostContext, until followerContext ends or a step fails.
func (f *follower) runSteps(hostContext, followerContext context.Context) error {
	for followerContext.Err() == nil {
		hasMoreWork, err := f.runStep(hostContext)
		if err != nil {
			return err
		}
		if f.hasUncommittedBatch() || f.delayed != nil && !hasMoreWork {
			_ = wait.Sleep(followerContext, diskFullRetryDelay)
		} else if !hasMoreWork {
			_ = wait.Receive(followerContext, f.wake)
		}
	}
	return followerContext.Err()
}

func (f *follower) hasUncommittedBatch() bool {
	return slices.ContainsFunc(f.members, func(m *member) bool { return m.uncommitted != nil })
}

// runStep commits at most one batch to each member and then collects a bounded number of versions.
func (f *follower) runStep(ctx context.Context) (hasMoreWork bool, err error) {
	if f.hasUncommittedBatch() {
		return true, f.commitBatches(ctx)
	}
	isPaused := slices.ContainsFunc(f.members, (*member).isOverBudget)
	if isPaused && len(f.members) > 1 {
		return false, errRegroup
	}
	var batches []shardBatch
	if !isPaused {
		if f.delayed == nil {
			if f.delayed, err = f.fillBatches(ctx); err != nil {
				return false, err
			}
		}
		if release, isAdmitted := f.admitCommit(f.delayed.byteCount); isAdmitted {
			defer release()
			batches, hasMoreWork = f.delayed.batches, f.delayed.hasMore
			f.delayed = nil
		}
	}
	if batches == nil {
		batches = f.createEmptyBatches()
	}
	isIdle := f.isIdle.Swap(false)
	for index, m := range f.members {
		batch := &batches[index]
		state := m.GetView().ReplicaState
		batch.Floor = computeFloor(storekit.AdvanceState(state, batch.CommitBatch), state.Floor, m.GetDirective(batch.HistoryId).GetFloor())
		if batch.ThroughGeneration > state.Generation || isIdle && batch.Floor > state.Floor {
			m.uncommitted = batch
		}
	}
	if err := f.commitBatches(ctx); err != nil || f.hasUncommittedBatch() {
		return false, err
	}
	var awaitedSet *uint32
	if f.delayed == nil {
		awaitedSet = f.inbox.findAwaitedSet()
	}
	for index, collected := range collectVersions(ctx, f.members, batches) {
		m := f.members[index]
		m.SetAwaitedOutboxSet(awaitedSet)
		if collected.err != nil {
			m.err = collected.err
			return false, errRegroup
		}
		hasGarbage := collected.hasGarbage
		hasMoreWork = hasMoreWork || hasGarbage
		if !hasGarbage {
			m.RecordCollection()
		}
		switch {
		case !isPaused && f.delayed != nil:
			m.SetPhase(genpinv1.ReplicaPhase_REPLICA_PHASE_DISK_FULL)
		case !isPaused:
			m.SetPhase(genpinv1.ReplicaPhase_REPLICA_PHASE_SERVING)
		case !m.isOverBudget():
			hasMoreWork = true
		case !hasGarbage:
			m.SetPhase(genpinv1.ReplicaPhase_REPLICA_PHASE_HISTORY_FULL)
			if m.loadedGeneration > m.GetView().Floor {
				wait.Notify(m.needsPeaks)
			}
		}
	}
	return hasMoreWork, nil
}

func (f *follower) admitCommit(byteCount int) (release func(), isAdmitted bool) {
	if f.admitter == nil || byteCount == 0 {
		return func() {}, true
	}
	return f.admitter.AdmitCommit(byteCount)
}

// createEmptyBatches returns a batch without a generation for each member.
func (f *follower) createEmptyBatches() []shardBatch {
	batches := make([]shardBatch, len(f.members))
	for index, m := range f.members {
		state := m.GetView()
		batches[index].CommitBatch = &genpinv1.CommitBatch{HistoryId: state.HistoryId, AfterGeneration: state.Generation, ThroughGeneration: state.Generation}
	}
	return batches
}

// isOverBudget reports whether applying must pause. A pause ends because the published generation, and after it the
// floor, rises to the durable generation of the slowest shard, whose history then vanishes. The floor is still
// committed during a pause. No shard pauses inside a transaction that spans generations, which could never be published.
func (m *member) isOverBudget() bool {
	state := m.GetView()
	directive := m.GetDirective(state.HistoryId)
	if m.loadedPeaks.Load() != nil {
		m.budget.mergePeaks(*m.loadedPeaks.Swap(nil))
	}
	if directive != nil {
		m.budget.recordPublication(directive.PublishedGeneration, directive.HeadGeneration, state.Floor)
	}
	// A sibling holds the history up to the published generation, and reads depend on this replica if that one fails.
	// Only a snapshot, which delays collection, could make this replica's history larger than the sibling's.
	if state.Generation < directive.GetPublishedGeneration() && !m.HasOpenSnapshot() {
		return false
	}
	return m.Backend.GetStatistics().HistoryBytes >= m.budget.getLimit() && state.Floor < state.Generation && !m.isInSpan()
}

// isInSpan reports whether publication waits for the shard to apply the rest of a large transaction.
func (m *member) isInSpan() bool {
	state := m.GetView()
	return state.Generation < m.GetDirective(state.HistoryId).GetRequiredGeneration()
}

// computeFloor returns the floor to commit with next. A closed cluster keeps no history, and the generation that
// opens it is its first floor.
func computeFloor(next *genpinv1.ReplicaState, previousFloor, coordinatorFloor uint64) uint64 {
	openGeneration := next.Control.GetOpenGeneration()
	if openGeneration == 0 {
		return next.Generation
	}
	allowedFloor := min(max(openGeneration, coordinatorFloor), next.Generation)
	return max(previousFloor, allowedFloor)
}

// fillBatches moves generations from the inbox to new batches.
func (f *follower) fillBatches(ctx context.Context) (*filledBatches, error) {
	startedAt := time.Now()
	batches := f.createEmptyBatches()
	byteCount, maxBytes, hasMore := 0, maxStepBytes, false
	if f.admitter != nil {
		maxBytes = min(maxBytes, f.admitter.GetMaxCommitBytes())
	}
	for !hasMore {
		historyID, through, isFound := f.inbox.takeGeneration(f.generationSlices)
		mutationCount := 0
		for index, slice := range f.divider.divideSlices(f.generationSlices) {
			batch := &batches[index]
			if through <= batch.ThroughGeneration {
				continue
			}
			if shard.IsOtherHistory(batch.HistoryId, historyID) {
				// The member got its first generation while it was being merged with empty ones.
				return nil, errRegroup
			}
			f.members[index].SetAwaitedOutboxSet(nil)
			batch.HistoryId = historyID
			batch.ThroughGeneration = through
			if slice.GenerationSlice != nil {
				batch.Slices = append(batch.Slices, slice.GenerationSlice)
				batch.mutationCount += slice.mutationCount
				batch.hasErasure = batch.hasErasure || slice.hasErasure
				mutationCount += slice.mutationCount
				byteCount += slice.getByteCount()
			}
		}
		if !isFound {
			break
		}
		if err := f.host.node.Faults.WaitToApply(ctx, mutationCount); err != nil {
			return nil, err
		}
		hasMore = byteCount >= maxBytes || time.Since(startedAt) >= maxStepDelay
	}
	for _, subscriber := range f.subscribers {
		wait.Notify(subscriber.drained)
	}
	addedBytes, err := f.expandErasures(ctx, batches)
	if err != nil {
		return nil, err
	}
	return &filledBatches{batches: batches, byteCount: byteCount + addedBytes, hasMore: hasMore}, nil
}

// commitBatches commits and reports the members' uncommitted batches. It leaves those that a full disk refuses.
func (f *follower) commitBatches(ctx context.Context) (err error) {
	f.backends = f.backends[:0]
	f.batches = f.batches[:0]
	for _, m := range f.members {
		if m.uncommitted != nil {
			m.previousStatistics = m.Backend.GetStatistics()
			f.backends = append(f.backends, m.Backend)
			f.batches = append(f.batches, m.uncommitted.CommitBatch)
		}
	}
	if len(f.batches) == 0 {
		return nil
	}
	startedAt := time.Now()
	results := f.results[:len(f.batches)]
	f.host.storage.Commit(ctx, f.backends, f.batches, slices.ContainsFunc(f.members, (*member).isInSpan), results)
	clear(f.batches)
	if slices.Contains(results, nil) {
		f.host.node.Faults.Reach(FailpointCommitted)
	}
	for _, m := range f.members {
		if m.uncommitted == nil {
			continue
		}
		switch result := results[0]; {
		case result == nil:
			m.PublishCommit(m.uncommitted.CommitBatch, m.uncommitted.mutationCount)
			previous, current := m.previousStatistics, m.Backend.GetStatistics()
			m.budget.recordCommit(m.uncommitted.ThroughGeneration, current.HistoryBytes-min(current.HistoryBytes, previous.HistoryBytes))
			hasBackfill := slices.ContainsFunc(m.uncommitted.Slices, func(slice *genpinv1.GenerationSlice) bool { return len(slice.BackfillMutations) > 0 })
			m.budget.recordLiveBytes(m.uncommitted.ThroughGeneration, previous.LiveBytes, current.LiveBytes, hasBackfill)
			m.uncommitted = nil
		case storekit.IsDiskFull(result):
			m.SetPhase(genpinv1.ReplicaPhase_REPLICA_PHASE_DISK_FULL)
		default:
			m.err = result
			err = errRegroup
		}
		results = results[1:]
	}
	f.host.handleChange()
	f.hasCommitted.Store(true)
	f.host.metrics.commitSeconds.Observe(time.Since(startedAt).Seconds())
	return err
}
