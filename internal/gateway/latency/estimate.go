// Package latency smooths round-trip times in the manner of TCP's retransmission timer.
package latency

import "time"

const (
	// minTimeout is above the scheduling delays of a machine that is not saturated.
	minTimeout           = 2 * time.Millisecond
	messagesPerRoundTrip = 5
	// maxFirstSample limits the effect of a slow connection setup.
	maxFirstSample = 50 * time.Millisecond
)

// Estimate is a moving average and its deviation. The zero value has no samples.
type Estimate struct {
	Mean      time.Duration
	deviation time.Duration
}

// AddSample records one round trip.
func (e *Estimate) AddSample(sample time.Duration) {
	if e.Mean == 0 {
		// Growing from 0 would take several round trips, during which every message to a distant peer is overdue.
		e.Mean = min(sample, maxFirstSample)
		return
	}
	// One pause must not raise the timeout for long.
	sample = min(sample, 2*e.GetTimeout())
	e.deviation += ((sample - e.Mean).Abs() - e.deviation) / 8
	e.Mean += (sample - e.Mean) / 8
}

// GetSpacing returns for how long a link is busy after a message that is still unanswered. So a peer that falls behind
// gets larger batches instead of a longer queue of small ones.
func (e *Estimate) GetSpacing() time.Duration { return e.Mean / messagesPerRoundTrip }

// GetTimeout returns the time after which an answer is overdue.
func (e *Estimate) GetTimeout() time.Duration { return minTimeout + 2*e.Mean + 4*e.deviation }
