package store

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/storekit"
)

const (
	// A batch ends at maxBatchBytes, or once filling it has taken maxBatchDelay because applying is throttled.
	maxBatchBytes = 4 << 20
	maxBatchDelay = 2 * time.Millisecond
	// collectStepVersions is the work of one collection step, beyond what keeps pace with the last commit.
	collectStepVersions = 1024
	diskFullRetryDelay  = 250 * time.Millisecond
	// idleStepTicks separates the steps of a replica that has nothing to commit.
	idleStepTicks = 5
)

// applier commits the generations of the inbox and raises the floor. Whatever arrives during one commit joins the
// next, so the number of fsyncs adapts to the disk.
type applier struct {
	replica       *replica
	inbox         *inbox
	subscribers   []*subscriber
	historyBudget uint64
	wake          chan struct{}
	// hasCommitted is cleared by each tick. isIdle is set by a tick that found it clear.
	hasCommitted, isIdle atomic.Bool
	idleTickCount        atomic.Uint32
}

// followOutbox applies generations until ctx ends or an error occurs, such as errHistoryTrimmed.
func (r *replica) followOutbox(ctx context.Context) error {
	config := r.node.Config
	a := &applier{
		replica:       r,
		inbox:         newInbox(r.view.Load().ReplicaState, len(config.Outbox.Sets)),
		historyBudget: uint64(config.GetStore(r.node.Spec.Store).HistoryBudget),
		wake:          make(chan struct{}, 1),
	}
	group, groupContext := errgroup.WithContext(ctx)
	for set := range config.Outbox.Sets {
		subscriber := newSubscriber(r, set, a.inbox, a.wake)
		a.subscribers = append(a.subscribers, subscriber)
		group.Go(func() error { return subscriber.runCalls(groupContext) })
	}
	r.applier.Store(a)
	defer r.applier.Store(nil)
	// The end of a subscription must not interrupt a commit, whose outcome would then be unknown.
	group.Go(func() error { return a.applyBatches(ctx, groupContext.Done()) })
	return group.Wait()
}

func (a *applier) handleTick() {
	current := a.replica.view.Load()
	directive := a.replica.getDirective(current.HistoryId)
	for _, subscriber := range a.subscribers {
		subscriber.handleTick(max(directive.GetHeadGeneration(), directive.GetPublishedGeneration()))
	}
	// A busy replica commits a new floor with its next generation, which saves an fsync.
	if a.hasCommitted.Swap(false) {
		return
	}
	// Without a new floor, the step only resumes a collection that a snapshot delayed and lets the backend report a failure.
	if computeFloor(current.ReplicaState, current.Floor, directive.GetFloor()) == current.Floor && a.idleTickCount.Add(1)%idleStepTicks != 0 {
		return
	}
	a.isIdle.Store(true)
	wait.Notify(a.wake)
}

func (a *applier) applyBatches(ctx context.Context, stop <-chan struct{}) error {
	for {
		hasMoreWork, err := a.runStep(ctx)
		if err != nil {
			return err
		}
		if hasMoreWork {
			wait.Notify(a.wake)
		}
		select {
		case <-a.wake:
		case <-stop:
			return ctx.Err()
		}
	}
}

// runStep commits at most one batch and then collects a bounded number of versions.
func (a *applier) runStep(ctx context.Context) (hasMoreWork bool, err error) {
	r := a.replica
	state := r.view.Load().ReplicaState
	batch := &genpinv1.CommitBatch{HistoryId: state.HistoryId, AfterGeneration: state.Generation, ThroughGeneration: state.Generation}
	mutationCount, isPaused := 0, a.isHistoryFull(state)
	if !isPaused {
		if mutationCount, hasMoreWork, err = a.fillBatch(ctx, batch); err != nil {
			return false, err
		}
	}
	batch.Floor = computeFloor(storekit.AdvanceState(state, batch), state.Floor, r.getDirective(batch.HistoryId).GetFloor())
	if isIdle := a.isIdle.Swap(false); batch.ThroughGeneration > state.Generation || isIdle && batch.Floor > state.Floor {
		if err := a.commitBatch(ctx, batch, mutationCount); err != nil {
			return false, err
		}
	}
	hasGarbage, err := r.backend.Collect(ctx, collectStepVersions+2*mutationCount)
	if err != nil {
		return false, err
	}
	switch {
	case !isPaused:
		r.setPhase(genpinv1.ReplicaPhase_REPLICA_PHASE_SERVING)
	case !a.isHistoryFull(r.view.Load().ReplicaState):
		hasMoreWork = true
	case !hasGarbage:
		r.setPhase(genpinv1.ReplicaPhase_REPLICA_PHASE_HISTORY_FULL)
	}
	return hasMoreWork || hasGarbage, nil
}

// isHistoryFull reports whether applying must pause. A pause ends because the published generation, and after it the
// floor, rises to the durable generation of the slowest shard, whose history then vanishes. The floor is still
// committed during a pause.
func (a *applier) isHistoryFull(state *genpinv1.ReplicaState) bool {
	return a.replica.backend.GetStatistics().HistoryBytes >= a.historyBudget && state.Floor < state.Generation
}

// computeFloor returns the floor to commit with next. A closed cluster keeps no history, and the generation that
// opens it is its first floor.
func computeFloor(next *genpinv1.ReplicaState, previousFloor, coordinatorFloor uint64) uint64 {
	openGeneration := next.Control.GetOpenGeneration()
	if openGeneration == 0 {
		return next.Generation
	}
	return max(previousFloor, min(max(openGeneration, coordinatorFloor), next.Generation))
}

// fillBatch moves generations from the inbox to batch. isCut reports that it stopped before the inbox was empty.
func (a *applier) fillBatch(ctx context.Context, batch *genpinv1.CommitBatch) (mutationCount int, isCut bool, err error) {
	startedAt := time.Now()
	for byteCount := 0; !isCut; {
		var slice pendingSlice
		if slice, batch.HistoryId, batch.ThroughGeneration = a.inbox.takeSlice(); slice.GenerationSlice == nil {
			break
		}
		if err := a.replica.node.Faults.WaitToApply(ctx, slice.mutationCount); err != nil {
			return 0, false, err
		}
		batch.Slices = append(batch.Slices, slice.GenerationSlice)
		mutationCount, byteCount = mutationCount+slice.mutationCount, byteCount+slice.getByteCount()
		isCut = byteCount >= maxBatchBytes || time.Since(startedAt) >= maxBatchDelay
	}
	for _, subscriber := range a.subscribers {
		wait.Notify(subscriber.drained)
	}
	return mutationCount, isCut, nil
}

func (a *applier) commitBatch(ctx context.Context, batch *genpinv1.CommitBatch, mutationCount int) error {
	r, startedAt := a.replica, time.Now()
	err := r.backend.Commit(ctx, batch)
	for storekit.IsDiskFull(err) {
		// A replica that cannot catch up must not fill the outbox's disks as well.
		r.restoreGeneration.Store(0)
		r.setPhase(genpinv1.ReplicaPhase_REPLICA_PHASE_DISK_FULL)
		if err = wait.Sleep(ctx, diskFullRetryDelay); err == nil {
			err = r.backend.Commit(ctx, batch)
		}
	}
	if err != nil {
		return err
	}
	r.node.Faults.Reach(FailpointCommitted)
	previous := r.view.Load()
	r.replaceView(view{ReplicaState: storekit.AdvanceState(previous.ReplicaState, batch), session: previous.session})
	r.appliedMutationCount.Add(uint64(mutationCount))
	// A restore holds the outbox back until the replica has caught up.
	if r.restoreGeneration.Load() != 0 {
		r.updateRestoreGeneration()
	}
	r.reporter.sendReport()
	a.hasCommitted.Store(true)
	r.metrics.commitSeconds.Observe(time.Since(startedAt).Seconds())
	return nil
}
