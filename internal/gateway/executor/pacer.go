package executor

import "time"

const (
	// Below minPacedRate reads a second, waiting would add too few reads to a message to save anything.
	// From there the interval grows to Tuning.RoundInterval at fullyPacedRate.
	minPacedRate   = 2000
	fullyPacedRate = 14000
	// With at most maxUnpacedReads in flight nothing waits, whatever the rate was.
	maxUnpacedReads = 2
	// With few shards a round is cheap, and a long wait saves little.
	baseInterval     = 300 * time.Microsecond
	intervalPerShard = 30 * time.Microsecond
	// Between machines a round may wait for half a round trip at any rate, up to maxRemoteInterval. See journal/scaling.md.
	maxRemoteInterval = 3 * time.Millisecond
	// Urgent batches and results wait for at most this fraction of the interval.
	shortWaitDivisor = 4
)

// pacer decides when queries and results are sent. A message costs ten times as much as a query in it, so
// under load all reads advance in common rounds.
type pacer struct {
	interval, lastRoundAt time.Duration
	// hasNewlyConfirmedReads lets a round start early, which aligns the rounds with the confirmations.
	hasNewlyConfirmedReads bool
	// hasUrgentBatch is set if a pending batch need not wait for the next round.
	hasUrgentBatch bool
	lastUrgentAt   time.Duration
	// isResponseLate is set while a response that has missed a round is applied.
	isResponseLate bool
	// startedCount and executedCount count attempts since the last adaptToLoad.
	startedCount, executedCount int
}

// adaptToLoad sets the interval and the window from the period that has just ended.
func (e *Executor) adaptToLoad(elapsed time.Duration) {
	rate := float64(e.startedCount) / elapsed.Seconds()
	share := min(max((rate-minPacedRate)/(fullyPacedRate-minPacedRate), 0), 1)
	e.interval = time.Duration(share * float64(min(e.options.RoundInterval, baseInterval+time.Duration(len(e.shards))*intervalPerShard)))
	if e.isRemote() {
		e.interval = max(e.interval, min(e.confirmationLatency.mean/2, maxRemoteInterval))
	}
	e.adaptWindow(e.executedCount, elapsed)
	e.startedCount, e.executedCount = 0, 0
}

func (e *Executor) getInterval() time.Duration {
	if len(e.reads) <= maxUnpacedReads {
		return 0
	}
	return e.interval
}

// sendRound sends the shards' pending batches if a round is due, and otherwise returns when it is.
func (e *Executor) sendRound() (dueAt time.Duration) {
	if len(e.pendingShards) == 0 {
		e.hasNewlyConfirmedReads = false
		return notDue
	}
	interval := e.getInterval()
	switch {
	case e.hasNewlyConfirmedReads:
		interval /= 2
	case len(e.confirmationWaiters) > 0 && !e.canSpeculate():
		interval += interval / 2
	}
	if e.now < e.lastRoundAt+interval {
		return min(e.lastRoundAt+interval, e.sendUrgentBatches())
	}
	e.lastRoundAt, e.hasNewlyConfirmedReads, e.hasUrgentBatch = e.now, false, false
	e.sendPendingBatches(func(*batch) bool { return true })
	return notDue
}

// markUrgent lets b leave between rounds. That is for the few reads that make up the tail of the latency: those that
// have missed a round, and those that need a search or a body after their walk. See journal/peak-latency.md.
func (e *Executor) markUrgent(b *batch) { b.isUrgent, e.hasUrgentBatch = true, true }

// sendUrgentBatches sends the urgent batches if that is due, and otherwise returns when it is.
func (e *Executor) sendUrgentBatches() (dueAt time.Duration) {
	if !e.hasUrgentBatch {
		return notDue
	}
	if dueAt = e.lastUrgentAt + e.interval/shortWaitDivisor; e.now < dueAt {
		return dueAt
	}
	e.lastUrgentAt, e.hasUrgentBatch = e.now, false
	e.sendPendingBatches(func(b *batch) bool { return b.isUrgent })
	return notDue
}

// getDeliveryTime returns until when results that began to finish at firstFinishedAt wait for those of the same round.
func (e *Executor) getDeliveryTime(firstFinishedAt time.Duration) time.Duration {
	if e.sentBatchCount == 0 {
		return firstFinishedAt
	}
	return firstFinishedAt + e.getInterval()/shortWaitDivisor
}

// latencyEstimate smooths round-trip times in the manner of TCP's retransmission timer.
type latencyEstimate struct{ mean, deviation time.Duration }

const minTimeout = 3 * time.Millisecond

func (l *latencyEstimate) addSample(sample time.Duration) {
	sample = min(sample, 2*l.getTimeout()) // one pause must not disable hedging for long
	l.deviation += ((sample - l.mean).Abs() - l.deviation) / 8
	l.mean += (sample - l.mean) / 8
}

// getTimeout returns the time after which an answer is overdue.
func (l *latencyEstimate) getTimeout() time.Duration { return minTimeout + 2*l.mean + 4*l.deviation }
