package outbox

import "time"

// partitionStatus is one sample of what a node knows of a partition.
type partitionStatus struct {
	// acceptsAppends is false while requests are refused for a fault of the outbox.
	acceptsAppends bool
	// endOffset is that of the newest data entry, and coveredOffset that of the newest one in a cut.
	endOffset, coveredOffset uint64
}

// outageDetector finds the times at which no producer of a partition could get a request acknowledged, and so none was idle.
// It is a pure state machine.
type outageDetector struct {
	// maxSampleInterval is the longest time between two samples of a process that was not paused.
	maxSampleInterval  time.Duration
	previousSampleTime time.Time
	previousEndOffset  uint64
	// lastOutageTime is that of the latest sample during an outage, or zero.
	lastOutageTime time.Time
}

// observe also counts an entry that has waited for its cut since the previous sample, because its retries add no entry.
func (d *outageDetector) observe(status partitionStatus, now time.Time) {
	wasPaused := !d.previousSampleTime.IsZero() && now.Sub(d.previousSampleTime) > d.maxSampleInterval
	if wasPaused || !status.acceptsAppends || status.coveredOffset < d.previousEndOffset {
		d.lastOutageTime = now
	}
	d.previousSampleTime = now
	d.previousEndOffset = status.endOffset
}
