package executor

import "time"

const (
	minWindow = 128
	maxWindow = 4096
	// The window holds between minWindowTime and maxWindowTime of the throughput. A backlog fills it, so that
	// is how long the stores' queues then delay every other read.
	minWindowTime = 10 * time.Millisecond
	maxWindowTime = 100 * time.Millisecond
	// On a slow network the window may cover this many round trips, so that it does not limit throughput.
	windowRoundTrips = 20
	// Unless a backlog fails to drain, the window holds windowHeadroom times the normal latency.
	windowHeadroom = 3
	// A backlog is draining if at least minDrainShare of the throughput shrinks it.
	minDrainShare = 0.1
	// A window that grows by more than rampFactor in one period may have been what limited throughput.
	rampFactor = 1.25
)

// windowController limits the number of reads that execute at once; further reads wait in their client's queue.
// The limit stays near what the load needs, so that a burst waits at the gateway, where other reads can pass it,
// and not at the stores. It doubles while a backlog does not drain. See journal/gateway-admission.md.
type windowController struct {
	limit int
	// normalLatency is the mean execution time in the last period in which the window never filled.
	normalLatency time.Duration
	hasFilled     bool
	// executionTime is the integral of the number of executing reads over this period, up to observedAt.
	executionTime, observedAt time.Duration
	executingCount            int
	previousQueuedCount       int
}

// observeExecuting records that executingCount reads execute from now until the next call.
func (w *windowController) observeExecuting(executingCount int, now time.Duration) {
	w.executionTime += time.Duration(w.executingCount) * (now - w.observedAt)
	w.executingCount, w.observedAt = executingCount, now
	w.hasFilled = w.hasFilled || executingCount >= w.limit
}

// endPeriod sets the limit after a period of length elapsed. It reports whether the limit is still ramping up,
// in which case a growing queue does not show overload.
func (w *windowController) endPeriod(executedCount, queuedCount int, elapsed, roundTrip time.Duration) (isRampingUp bool) {
	countReadsIn := func(duration time.Duration) int { return int(time.Duration(executedCount) * duration / elapsed) }
	if executedCount > 0 && (!w.hasFilled || w.normalLatency == 0) {
		w.normalLatency = w.executionTime / time.Duration(executedCount)
	}
	previousLimit, target := w.limit, countReadsIn(max(minWindowTime, windowHeadroom*w.normalLatency))
	if min(queuedCount, w.previousQueuedCount) > 0 && float64(w.previousQueuedCount-queuedCount) < minDrainShare*float64(executedCount) {
		target = max(target, 2*previousLimit)
	}
	target = min(target, countReadsIn(max(maxWindowTime, windowRoundTrips*roundTrip)))
	w.limit = min(max(target, previousLimit*3/4, minWindow), maxWindow)
	w.executionTime, w.hasFilled, w.previousQueuedCount = 0, false, queuedCount
	return float64(w.limit) > rampFactor*float64(previousLimit)
}
