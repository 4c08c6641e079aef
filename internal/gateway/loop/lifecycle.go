package loop

import (
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/gateway/read"
	"github.com/bilmora/genpin/internal/gateway/selection"
)

// speculationRoundCount is how many round trips an executed read waits for the publication of its generation: about as
// long as executing it again takes.
const speculationRoundCount = 2

// maxBacklogBatchReads reads that have waited start in one batch. If all permits went to one host in one batch, they would be freed
// together and go to one host again, while the other replicas and the gateway were idle.
const maxBacklogBatchReads = 64

// IsOverloaded reports the value for Submit of the reads of a message that arrives now.
func (l *Loop) IsOverloaded() bool { return l.overload.IsOverloaded() }

// Submit is the input for a new read. A read that did not arrive during overload is not refused for it, so a burst
// cannot cause its own refusal.
func (l *Loop) Submit(client *Client, r *read.Read, arrivedDuringOverload bool) {
	l.pacer.observeGateDelay(r.GateDelay)
	t := l.addTask(client, r)
	switch {
	case r.Err != nil:
		l.finishRead(t, r.Err)
	case l.isStopped:
		l.finishRead(t, errStopped)
	case t.isAbandoned():
		l.finishRead(t, errCanceled)
	case arrivedDuringOverload && l.shouldRefuse(t):
		l.finishRead(t, errOverloaded)
	default:
		if t.pin.IsDefault() {
			l.requestConfirmation(t)
		}
		l.scheduleRead(t, l.hasFreePermit(t))
	}
}

// shouldRefuse spares a read that will get a permit from its client's share, however slowly the other permits are freed.
func (l *Loop) shouldRefuse(t *task) bool {
	return !l.isWithinShare(t) && l.overload.ShouldRefuse(l.queue.GetTurnsUntilServed(t.getFlow()))
}

// shouldThrottle decides whether the result of t asks its client to withhold reads.
func (l *Loop) shouldThrottle(t *task) bool {
	return l.overload.IsOverloaded() && !l.isWithinShare(t) && l.overload.ShouldThrottle(l.queue.GetTurnsUntilServed(t.getFlow()))
}

func (l *Loop) isWithinShare(t *task) bool {
	return l.permits.IsBelowEqualShare(&t.client.permitShare, t.getFlow().GetLength()+1)
}

func (l *Loop) hasPermitRoom(t *task) bool { return l.permits.HasRoom(&t.client.permitShare) }

func (l *Loop) hasFreePermit(t *task) bool {
	return l.hasPermitRoom(t) && l.queue.CanBypass(t.getFlow())
}

// scheduleRead moves a read that has no attempt to what it needs next: a generation, a permit or the stores.
func (l *Loop) scheduleRead(t *task, hasPermit bool) {
	if l.shouldTrustLease(t) {
		t.pin.TrustLease()
	}
	canSpeculate := !l.confirmer.IsOverdue() && l.speculator.canGuess(l.now, l.confirmer.GetRoundTrip())
	action, generation, err := l.tracker.Select(&t.pin, l.now, canSpeculate)
	switch {
	case action == selection.Fail:
		l.finishRead(t, err)
	case action != selection.Proceed:
		l.awaitCoordinator(t, phaseSelecting, action)
	case hasPermit:
		l.startAttempt(t, l.predictGeneration(t, generation))
	case l.queuedQuota.HasRoom(&t.client.queuedShare):
		l.setPhase(t, phaseQueued)
	default:
		l.finishRead(t, errOverloaded)
	}
}

// shouldTrustLease reports whether t is a leased read that should no longer wait for a confirmation: even the periodic rounds
// get no majority, or t has used half of its timeout and the stores' routes are known.
func (l *Loop) shouldTrustLease(t *task) bool {
	if t.pin.Lease == 0 {
		return false
	}
	lacksConfirmations := l.now-max(l.confirmer.GetConfirmedAt(), 0) > confirmationTimeout
	return lacksConfirmations || l.isLeaseAnnounced(t) || l.hasRoutes && l.now-t.pin.ArrivedAt >= t.deadline-l.now
}

// predictGeneration replaces the proposed generation that a default read has selected, if its publication will come
// too late.
func (l *Loop) predictGeneration(t *task, selected uint64) uint64 {
	published := l.tracker.GetPublished()
	hasChoice := t.pin.IsDefault() && selected > published && t.pin.Session <= published
	if hasChoice && !l.speculator.expectsCommit(l.now, l.confirmer.GetRoundTrip()) {
		return published
	}
	return selected
}

// canTakeTurn reports whether a read can start in the turn of the flow that begins with first.
func (l *Loop) canTakeTurn(first *task) bool {
	if first.attempt != 0 {
		return l.findResumableWalk() != nil
	}
	return l.hasPermitRoom(first)
}

func (l *Loop) startQueuedReads() {
	for !l.permits.IsExhausted() {
		t, exists := l.queue.TakeTurn(l.canTakeTurn)
		if !exists {
			break
		}
		if t.attempt != 0 {
			t = l.findResumableWalk()
		}
		switch {
		case t.isAbandoned():
			l.finishRead(t, errCanceled)
		case l.now-t.phaseStart > t.deadline-l.now:
			// A read that started now might reach its deadline, with an error that names a healthy shard.
			l.overload.ObserveExpiry(l.now-t.phaseStart, l.queue.GetRunnableCount())
			l.finishRead(t, errOverloaded)
		case t.attempt != 0:
			l.resumeAttempt(t)
		default:
			l.scheduleRead(t, true)
		}
	}
	length := l.queue.GetRunnableCount()
	l.overload.ObserveLength(length)
	l.router.SetSaturated(length > 0)
	if length > 0 {
		l.saturatedAt = l.now
	}
}

// awaitCoordinator puts t in a phase that waits for what action names.
func (l *Loop) awaitCoordinator(t *task, next phase, action selection.Action) {
	switch action {
	case selection.AwaitConfirmation:
		l.requestConfirmation(t)
	case selection.AwaitHead:
		l.confirmer.RequestHead()
	}
	needsPublication := action == selection.AwaitPublication || l.isSessionAhead(t)
	if needsPublication && !t.isAwaitingPublication {
		t.isAwaitingPublication = true
		l.publicationWaiters = append(l.publicationWaiters, t.getReference())
	}
	if t.phase == next {
		return
	}
	if !l.waitingQuota.HasRoom(&t.client.waitingShare) {
		l.finishRead(t, l.explainRefusedWait(t))
		return
	}
	l.setPhase(t, next)
	if next == phaseExecuted {
		l.speculations = append(l.speculations, t.getReference())
	}
}

func (l *Loop) explainWait(t *task) *apierror.Error {
	if err := l.tracker.ExplainMissedBound(&t.pin, l.now); err != nil {
		return err
	}
	err := l.tracker.ExplainTimeout(&t.pin, t.isAwaitingConfirmation)
	if t.isAwaitingConfirmation {
		err.Message += l.confirmer.DescribeMismatch()
	}
	return err
}

// explainLateStart returns the error of a read that reached its deadline at a healthy shard after a long wait for its generation.
func (l *Loop) explainLateStart(t *task) *apierror.Error {
	if err := t.read.EarlierDelays.WaitErr; err != nil {
		return err
	}
	isConfirmationLate := t.isAwaitingConfirmation || t.confirmedAt-t.pin.ArrivedAt > t.waitTime/2
	return l.tracker.ExplainLateStart(&t.pin, t.waitTime, isConfirmationLate)
}

// explainRefusedWait is explainWait, except that it does not blame coordinators that answer in time.
func (l *Loop) explainRefusedWait(t *task) *apierror.Error {
	switch {
	case !t.isAwaitingConfirmation || l.confirmer.IsOverdue():
		return l.explainWait(t)
	case t.pin.Session > l.tracker.GetPublished():
		return l.tracker.ExplainTimeout(&t.pin, false)
	}
	return errOverloaded
}

func (l *Loop) requestConfirmation(t *task) {
	if !t.isAwaitingConfirmation {
		t.isAwaitingConfirmation = true
		l.confirmer.Request(t.getReference())
	}
}

// resumeRead reconsiders a read after a confirmation or a publication.
func (l *Loop) resumeRead(t *task) {
	switch {
	case t.phase == phaseSelecting:
		l.scheduleRead(t, l.hasFreePermit(t))
	case t.phase == phaseExecuted:
		l.releaseRead(t)
	case t.attempt != 0 && t.pin.IsSuperseded(t.read.Generation):
		l.restartRead(t)
	}
}

// releaseRead answers a read that has executed, once its generation is known to be right.
func (l *Loop) releaseRead(t *task) {
	switch action, err := l.tracker.Release(&t.pin, t.read.Generation, l.now); action {
	case selection.Proceed, selection.Fail:
		l.finishRead(t, err)
	case selection.Restart:
		l.restartRead(t)
	default:
		l.awaitCoordinator(t, phaseExecuted, action)
	}
}

func (l *Loop) restartRead(t *task) {
	hasPermit := t.phase == phaseExecuting
	l.endAttempt(t)
	t.read.DiscardResults()
	l.setPhase(t, phaseNone)
	l.restartCount++
	l.scheduleRead(t, hasPermit || l.hasFreePermit(t))
}

// finishRead delivers a read with err, or with its results if err is nil.
func (l *Loop) finishRead(t *task, err *apierror.Error) {
	r := t.read
	l.endAttempt(t)
	l.setPhase(t, phaseNone)
	if err == nil {
		r.Grant = l.tracker.GetGrant(&t.pin, r.Generation, l.now)
	} else {
		r.DiscardResults()
	}
	if err != nil && r.IsLate && l.now >= t.deadline {
		err = ErrLate // the node that err names has had too little time
	}
	r.Err = err
	r.ShouldThrottle = r.ShouldThrottle || l.shouldThrottle(t)
	r.ReadsOtherSites = l.router.ReadsOtherSites()
	r.Span.End = l.now
	owner := t.client.owner
	l.removeTask(t)
	l.options.Deliver(owner, r)
}

// deadlineScan is one pass over Loop.tasks. Each check examines the stride reads below index.
type deadlineScan struct {
	index             int
	stride            int
	hasExpiredAttempt bool
	// skipTimes is indexed like Loop.tasks. A scan skips each read until then, so that a long queue costs no cache misses.
	skipTimes []time.Duration
}

// expireReads ends those of the next few reads that are canceled or past their deadline, and resumes those that
// wait for the head, and leased ones that wait for a confirmation in vain.
func (l *Loop) expireReads() {
	scan := &l.scan
	if scan.index == 0 {
		*scan = deadlineScan{index: len(l.tasks), stride: max(len(l.tasks)/checksPerScan+1, minScanStride), skipTimes: scan.skipTimes}
	}
	// The scan runs downwards, because removeTask fills an index with the last task.
	scan.index = min(scan.index, len(l.tasks))
	for range min(scan.stride, scan.index) {
		scan.index--
		if l.now < l.scan.skipTimes[scan.index] {
			continue
		}
		t := l.tasks[scan.index]
		if t.phase == phaseQueued && t.attempt == 0 {
			l.scan.skipTimes[scan.index] = min(t.deadline, l.now+maintenancePeriod)
		}
		if l.hasBlockedGraphShard {
			t.checkRounds()
		}
		switch {
		case t.isAbandoned():
			l.finishRead(t, errCanceled)
		case l.now < t.deadline && (t.isAwaitingHead() || t.phase == phaseSelecting && l.shouldTrustLease(t)):
			l.scheduleRead(t, l.hasFreePermit(t))
		case l.now < t.deadline:
		case t.phase == phaseQueued:
			l.finishRead(t, errOverloaded)
		case t.attempt != 0:
			scan.hasExpiredAttempt = true
		default:
			l.finishRead(t, l.explainWait(t))
		}
	}
	if scan.index == 0 && scan.hasExpiredAttempt {
		l.router.FailQueries(func(tag queryTag) bool { return l.now >= tag.task.deadline })
		l.expireQueuedRounds()
	}
}

// expireSpeculations restarts, at the published generation, the reads whose own is taking too long to be committed.
func (l *Loop) expireSpeculations() {
	timeout := l.getSpeculationTimeout()
	// restartRead may append to the list.
	count := len(l.speculations)
	for index := range count {
		speculation := l.speculations[index]
		t := speculation.task
		switch {
		case !speculation.IsLive() || t.phase != phaseExecuted:
		case t.isAwaitingConfirmation || l.now < t.phaseStart+timeout:
			l.speculations = append(l.speculations, speculation)
		default:
			l.speculator.isCommitSlow = true
			l.restartRead(t)
		}
	}
	l.speculations = slices.Delete(l.speculations, 0, count)
}

// handlePublication follows each publication that the tracker has observed.
func (l *Loop) handlePublication(publication *genpinv1.Publication) {
	published := l.tracker.GetPublished()
	l.announcedAt = l.now
	l.tracker.RecordBlocker(l.now)
	l.speculator.observePublication(published, publication.ProposedGeneration, l.now)
	if published == l.announced {
		return
	}
	l.announced = published
	l.speculator.recordNewGeneration(l.now)
	l.options.OnPublication(published)
	l.options.Cache.CollectBodies(l.tracker.GetFloor())
	// resumeRead may append a waiter again.
	count := len(l.publicationWaiters)
	for index := range count {
		if waiter := l.publicationWaiters[index]; waiter.IsLive() {
			waiter.task.isAwaitingPublication = false
			l.resumeRead(waiter.task)
		}
	}
	l.publicationWaiters = slices.Delete(l.publicationWaiters, 0, count)
}

// confirmationHandler implements confirmation.Handler.
type confirmationHandler struct{ loop *Loop }

func (h confirmationHandler) HandleConfirmation(confirmation selection.Confirmation) {
	l := h.loop
	l.tracker.ObserveConfirmation(confirmation)
	if confirmation.Leader != l.leader {
		l.leader = confirmation.Leader
		l.options.OnLeader(l.leader)
	}
	l.handlePublication(confirmation.Publication)
}

func (h confirmationHandler) HandleConfirmed(waiter reference, published uint64) {
	waiter.task.isAwaitingConfirmation = false
	waiter.task.confirmedAt = h.loop.now
	waiter.task.pin.Confirm(published)
	h.loop.resumeRead(waiter.task)
}
