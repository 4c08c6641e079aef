package admission

import "time"

const (
	// Overload begins after onsetPeriodCount consecutive periods in which the queue does not shrink, if it then holds
	// onsetQueueDelay of work at the recent peak throughput. A burst or the backlog of a failover shrinks, and that of
	// a brief stall is shorter.
	onsetPeriodCount   = 3
	onsetQueueDelay    = 500 * time.Millisecond
	peakDecayPerPeriod = 0.98
	// maxWarmUpQueueDelay replaces onsetQueueDelay for warmUpPeriodCount periods from one with a cold cache.
	warmUpPeriodCount   = 10
	maxWarmUpQueueDelay = 2 * time.Second
	// Overload ends after endPeriodCount periods in which no client was refused or throttled. That outlasts a client's pause.
	endPeriodCount = 6
	// maxQueueDelay is the longest expected wait for which a read is admitted during overload.
	maxQueueDelay = 50 * time.Millisecond
	// Clients are throttled from 1/throttleDivisor of that wait on. The rest absorbs what they send meanwhile.
	throttleDivisor = 4
	// minAdmittedTurns keeps the queue from running empty when the throughput is low.
	minAdmittedTurns = 32
	// An epoch of SendClock lasts epochPeriodCount periods, or overloadedEpochPeriodCount during overload, when no request
	// may arrive without a delay.
	epochPeriodCount           = 5
	overloadedEpochPeriodCount = 100
)

// OverloadDetector tells a queue that keeps growing from one that drains. The zero value has seen no overload.
type OverloadDetector struct {
	// These describe the current period.
	startedCount int
	missCount    int
	hasEmptied   bool
	hasRefused   bool

	previousLength       int
	growingPeriodCount   int
	remainingWarmUpCount int
	// peakThroughput is in reads a second.
	peakThroughput float64
	// remainingPeriodCount is positive during overload.
	remainingPeriodCount int
	// admittedTurns is how many reads start within maxQueueDelay.
	admittedTurns int
	// epochProgress is the epoch multiplied by overloadedEpochPeriodCount.
	epochProgress uint64
}

// ObserveStart records that a read has started.
func (d *OverloadDetector) ObserveStart() { d.startedCount++ }

// ObserveCacheMisses records bodies that reads had to fetch. With more than one for each read, the gateway is cold.
func (d *OverloadDetector) ObserveCacheMisses(count int) { d.missCount += count }

// ObserveLength records the length of the queue after every read that could start has started.
func (d *OverloadDetector) ObserveLength(length int) {
	if length == 0 {
		d.hasEmptied = true
	}
}

// EndPeriod ends a period that took elapsed, and after which the queue has the given length.
func (d *OverloadDetector) EndPeriod(length int, elapsed time.Duration) {
	throughput := float64(d.startedCount) / elapsed.Seconds()
	d.peakThroughput = max(throughput, peakDecayPerPeriod*d.peakThroughput)
	if d.missCount > d.startedCount {
		d.remainingWarmUpCount = warmUpPeriodCount
	}
	onsetDelay := onsetQueueDelay
	if d.remainingWarmUpCount > 0 {
		d.remainingWarmUpCount--
		onsetDelay = maxWarmUpQueueDelay
	}
	if d.hasEmptied || length == 0 || length < d.previousLength {
		d.growingPeriodCount = 0
	} else {
		d.growingPeriodCount++
	}
	isQueueLong := float64(length) > d.peakThroughput*onsetDelay.Seconds()
	if d.growingPeriodCount >= onsetPeriodCount && isQueueLong || d.hasRefused {
		d.remainingPeriodCount = endPeriodCount
	} else if d.remainingPeriodCount > 0 {
		d.remainingPeriodCount--
	}
	if d.IsOverloaded() {
		d.epochProgress++
	} else {
		d.epochProgress += overloadedEpochPeriodCount / epochPeriodCount
	}
	startedWithinDelay := int(throughput * maxQueueDelay.Seconds())
	d.admittedTurns = max(startedWithinDelay, minAdmittedTurns)
	d.previousLength = length
	d.startedCount = 0
	d.missCount = 0
	d.hasEmptied = false
	d.hasRefused = false
}

// IsOverloaded reports whether reads that arrive now are subject to ShouldRefuse.
func (d *OverloadDetector) IsOverloaded() bool { return d.remainingPeriodCount > 0 }

// ShouldRefuse decides on a read that arrived during overload, and would start after turnCount others.
func (d *OverloadDetector) ShouldRefuse(turnCount int) bool {
	if turnCount <= d.admittedTurns {
		return false
	}
	d.hasRefused = true
	return true
}

// ObserveExpiry records that a read was refused after waiting for waitTime in a queue of length. Clients with a fixed number
// of reads keep a queue from growing, so this is the only sign of their overload.
func (d *OverloadDetector) ObserveExpiry(waitTime time.Duration, length int) {
	if waitTime > onsetQueueDelay/2 && length > d.admittedTurns {
		d.hasRefused = true
	}
}

// ShouldThrottle decides, during overload, whether a client whose next read would start after turnCount others is asked to withhold reads.
// That begins long before reads are refused, because a refusal costs two messages and the request
// to throttle, which accompanies a result, none.
func (d *OverloadDetector) ShouldThrottle(turnCount int) bool {
	return d.ShouldRefuse(throttleDivisor * turnCount)
}

// GetEpoch returns the epoch for SendClock. It counts periods, so it does not advance while the process is paused.
func (d *OverloadDetector) GetEpoch() uint64 { return d.epochProgress / overloadedEpochPeriodCount }
