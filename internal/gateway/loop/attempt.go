package loop

import (
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/arena"
	"github.com/bilmora/genpin/internal/gateway/fanout"
	"github.com/bilmora/genpin/internal/gateway/read"
	"github.com/bilmora/genpin/internal/storewire"
)

// Suspended walks together hold at most maxSuspendedBytes. Each counts for at least minSuspendedBytes, which bounds their number.
const (
	maxSuspendedBytes = 128 << 20
	minSuspendedBytes = 4 << 20
)

// queryTag identifies one query of one attempt.
type queryTag struct {
	task    *task
	attempt uint64
	query   read.Query
	// round is one more than the task's answeredRound when the query was added.
	round int
	// read is only for Prefetch, which would otherwise wait for task.
	read *read.Read
}

// IsLive implements fanout.Tag.
func (q queryTag) IsLive() bool { return q.task.attempt == q.attempt }

// GetStartTime implements fanout.Tag.
func (q queryTag) GetStartTime() time.Duration { return q.read.Span.Start }

// GetDeadline implements fanout.Tag.
func (q queryTag) GetDeadline() time.Duration { return q.task.deadline }

// HasHeavySearch implements fanout.Tag.
func (q queryTag) HasHeavySearch() bool { return q.read.HasHeavySearch() }

func (l *Loop) startAttempt(t *task, generation uint64) {
	if t.phase != phaseNone {
		l.backlogCount++
		if l.backlogCount%maxBacklogBatchReads == 0 {
			l.router.CloseBatches()
		}
	}
	l.setPhase(t, phaseExecuting)
	l.overload.ObserveStart()
	l.lastSerial++
	t.attempt = l.lastSerial
	t.answeredRound = 0
	clear(t.read.StoreSpans[:])
	l.continueAttempt(t, t.read.Start(generation, t, &l.workspace))
}

// findResumableWalk returns the suspended walk that has the next turn among those whose client has room for a permit, or nil.
func (l *Loop) findResumableWalk() (next *task) {
	for _, t := range l.tasks {
		if t.suspendedBytes > 0 && (next == nil || l.resumesBefore(t, next)) && l.hasPermitRoom(t) {
			next = t
		}
	}
	return next
}

// resumesBefore gives turns alternately to the oldest walk and to the one with the fewest rounds. With equal turns, an
// overload would make all walks miss their deadlines. By age alone, a short walk would wait for all older long ones.
func (l *Loop) resumesBefore(t, other *task) bool {
	if l.prefersFewestRounds && t.answeredRound != other.answeredRound {
		return t.answeredRound < other.answeredRound
	}
	return t.pin.ArrivedAt < other.pin.ArrivedAt
}

// resumeAttempt gives a suspended read its next time slice.
func (l *Loop) resumeAttempt(t *task) {
	l.prefersFewestRounds = !l.prefersFewestRounds
	l.setPhase(t, phaseExecuting)
	l.overload.ObserveStart()
	l.continueAttempt(t, t.read.Resume())
}

// continueAttempt acts on the outcome of a step of the attempt.
func (l *Loop) continueAttempt(t *task, err *apierror.Error) {
	switch {
	case err == read.ErrOversized:
		l.recordDelays(t)
		l.finishRead(t, err)
	case err != nil:
		l.failAttempt(t, err)
	case t.read.IsComplete():
		l.speculator.executionTime.AddSample(l.now - t.phaseStart)
		l.endAttempt(t)
		l.releaseRead(t)
	case t.phase == phaseStalled && t.read.GetRetainedBytes() > t.chargedBytes:
		l.chargeStalledRead(t)
	}
}

// recordDelays lets the next loop of an oversized read explain a missed deadline.
func (l *Loop) recordDelays(t *task) {
	delays := read.Delays{SaturatedAt: l.saturatedAt, RoundQueuedAt: l.roundQueuedAt, WaitTime: t.waitTime}
	if t.hasWaitedLong() {
		delays.WaitErr = l.explainLateStart(t)
	}
	t.read.EarlierDelays = delays
}

// chargeStalledRead accounts for the growth of a read that has no permit. Without room for it, the read starts again with one.
func (l *Loop) chargeStalledRead(t *task) {
	if l.waitingQuota.HasRoom(&t.client.waitingShare) {
		l.setPhase(t, phaseStalled)
	} else {
		l.restartRead(t)
	}
}

func (l *Loop) endAttempt(t *task) {
	t.attempt = 0
	t.stopRead()
}

func (t *task) stopRead() {
	t.releaseRounds(func(*largeRound) bool { return true })
	t.read.Stop()
}

// failAttempt fails the read, unless the attempt was only speculative and there is time for another.
func (l *Loop) failAttempt(t *task, err *apierror.Error) {
	if l.now < t.deadline && l.tracker.AbandonSpeculation(&t.pin, t.read.Generation) {
		l.restartRead(t)
	} else {
		l.finishRead(t, err)
	}
}

// stallRead frees the permit of a read that waits for a failing shard, so that it cannot delay the reads that do not need
// that shard. It reports false if its client has too many waiting reads.
func (l *Loop) stallRead(t *task, query read.Query) bool {
	t.releaseRounds(func(round *largeRound) bool { return !round.isQueued })
	if t.phase == phaseStalled || t.phase == phaseAbandoned {
		return true
	}
	if !l.waitingQuota.HasRoom(&t.client.waitingShare) {
		return false
	}
	if limit := l.options.MaxStalledAttempts; limit == 0 || l.stalledAttemptCount < limit {
		l.setPhase(t, phaseStalled)
		return true
	}
	t.stopRead()
	t.read.DiscardResults()
	t.stalledQuery = query
	l.setPhase(t, phaseAbandoned)
	return true
}

// newTag also starts the span of store.
func (t *task) newTag(query read.Query, store genpinv1.Store) queryTag {
	if span := &t.read.StoreSpans[store-1]; span.Start == 0 {
		span.Start = t.loop.now
	}
	return queryTag{task: t, attempt: t.attempt, query: query, round: t.answeredRound + 1, read: t.read}
}

// AddLookup implements read.Stores.
func (t *task) AddLookup(query read.Query, store genpinv1.Store, lookup *storewire.Lookup) {
	t.loop.router.AddLookup(t.newTag(query, store), store, t.read.Generation, lookup)
}

// CanRunWalk implements read.Stores.
func (t *task) CanRunWalk(startID []byte) bool { return t.loop.router.CanRunWalk(startID) }

// AddWalk implements read.Stores.
func (t *task) AddWalk(query read.Query, startID, walk []byte) {
	t.loop.router.AddWalk(t.newTag(query, genpinv1.Store_STORE_GRAPH), startID, walk)
}

// GetSearchShare implements read.Stores.
func (t *task) GetSearchShare() float64 { return t.loop.router.GetSearchShare() }

// AddSearch implements read.Stores.
func (t *task) AddSearch(query read.Query, search []byte) (resultCount int) {
	if t.loop.options.TimeSlice > 0 {
		// A host answers the searches of a batch together, and that of a large read may take seconds.
		t.loop.router.CloseBatches()
		defer t.loop.router.CloseBatches()
	}
	return t.loop.router.AddSearch(t.newTag(query, genpinv1.Store_STORE_DOCUMENT), search)
}

// IsTimeSliceOver implements read.Stores.
func (t *task) IsTimeSliceOver() bool {
	l := t.loop
	return l.options.TimeSlice > 0 && t.phase == phaseExecuting && l.now-t.phaseStart > l.options.TimeSlice && l.queue.GetRunnableCount() > 0
}

// TrySuspend implements read.Stores.
func (t *task) TrySuspend(byteCount int) bool {
	l := t.loop
	byteCount = max(byteCount, minSuspendedBytes)
	if l.suspendedBytes+byteCount > maxSuspendedBytes {
		return false
	}
	l.setPhase(t, phaseQueued)
	t.suspendedBytes = byteCount
	l.suspendedBytes += byteCount
	return true
}

// queryHandler implements fanout.Handler.
type queryHandler struct{ loop *Loop }

func (queryHandler) Prefetch(tag queryTag) {
	arena.PrefetchValue(tag.task)
	arena.PrefetchValue(tag.read)
}

func (h queryHandler) AdmitHeader(tag queryTag, historyID uint64, schemas storewire.GenerationSchemas) error {
	err := h.loop.tracker.CheckStoreHistory(&tag.task.pin, historyID)
	if err == nil && tag.task.phase != phaseAbandoned {
		tag.task.read.RecordSchema(schemas)
	}
	return err
}

func (h queryHandler) HandleResult(tag queryTag, result []byte, source fanout.Source) {
	if tag.task.phase == phaseAbandoned {
		if tag.query == tag.task.stalledQuery {
			h.loop.restartRead(tag.task)
		}
		return
	}
	r := tag.task.read
	r.StoreSpans[source.Store-1].End = h.loop.now
	if tag.round > tag.task.answeredRound {
		tag.task.answeredRound = tag.round
		h.loop.roundCount++
	}
	err := r.AddResult(tag.query, result)
	if err == read.ErrProtocol {
		err = err.WithShard(source.Store, source.Shard)
	}
	h.loop.continueAttempt(tag.task, err)
}

func (h queryHandler) HandleFailure(tag queryTag, failure fanout.Failure) {
	l := h.loop
	t := tag.task
	generation := t.read.Generation
	err := failure.Err
	if err.Reason == apierror.StoreLagging {
		err = err.WithGenerations(generation, failure.Available)
	}
	if err.Reason == apierror.LeaseExpired && t.pin.IsBounded {
		// The read has no lease, and another gateway can answer it.
		err = apierror.New(apierror.CoordinatorUnavailable, "the stores no longer retain generation %d, and no coordinator has told this gateway of a newer one", generation)
	}
	switch {
	case failure.IsBusy && (max(l.saturatedAt, t.read.EarlierDelays.SaturatedAt) > t.read.Span.Start || l.isDelayedByRounds(t, err)):
		// The read has spent its time behind other reads, so the shard is not at fault.
		l.finishRead(t, errOverloaded)
	case failure.IsBusy && l.isDelayedByWait(t, failure):
		l.finishRead(t, l.explainLateStart(t))
	case failure.IsBusy && tag.round > 1:
		err = apierror.New(apierror.StoreUnavailable, "the read reached its deadline in round %d of its queries, which no replica had answered yet", tag.round)
		l.finishRead(t, err.WithShard(failure.Store, failure.Shard))
	case l.now >= t.deadline:
		l.finishRead(t, err)
	case l.canFallBack(t, failure.Available), l.tracker.AbandonSpeculation(&t.pin, generation):
		l.restartRead(t)
	case !failure.MayRecover || !l.stallRead(t, tag.query):
		l.finishRead(t, err)
	}
}

// isDelayedByWait reports whether t has reached its deadline at a busy shard because of the wait for its generation.
func (l *Loop) isDelayedByWait(t *task, failure fanout.Failure) bool {
	if !t.hasWaitedLong() || l.router.HasBlockedShard(failure.Store, blockedShardTimeout) {
		return false
	}
	if t.waitTime > 2*failure.RoundTrip {
		return true
	}
	// So slow a shard may have caused the wait, unless another store is known to have blocked publication.
	blockingStore := l.explainLateStart(t).Metadata[apierror.KeyStore]
	return blockingStore != "" && blockingStore != failure.Err.Metadata[apierror.KeyStore]
}

func (h queryHandler) HandleDelay(tag queryTag, delay fanout.Delay) {
	l := h.loop
	t := tag.task
	switch {
	case (delay.IsStalled || delay.IsRemote) && l.canFallBack(t, delay.Available):
		l.restartRead(t)
	case delay.IsStalled && !l.stallRead(t, tag.query):
		err := apierror.New(apierror.StoreUnavailable, "no replica answers, and too many reads of this client are already waiting")
		l.finishRead(t, err.WithShard(delay.Source.Store, delay.Source.Shard))
	}
}

func (h queryHandler) HandleRouteChange(tag queryTag) { h.loop.restartRead(tag.task) }

// canFallBack reports whether t may restart at the older generation that a lagging replica has available, if any.
func (l *Loop) canFallBack(t *task, available uint64) bool {
	return available != 0 && l.tracker.FallBack(&t.pin, t.read.Generation, available, l.now)
}
