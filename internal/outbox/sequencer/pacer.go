package sequencer

import "time"

const (
	// targetQueueDelay is the time from a cut to the watermark that a backfill may cause.
	targetQueueDelay = 100 * time.Millisecond
	// cutsPerWindow spreads the window over several generations. The watermark passes a generation as
	// a whole, so with one the stores would be idle until the next had arrived.
	cutsPerWindow = 4
	// guaranteedEventsPerSecond are admitted even if the watermark does not advance.
	guaranteedEventsPerSecond = 250
	minGuaranteeInterval      = 250 * time.Millisecond
	// rateCredit is how much unused time is saved up, so that a pause does not lower the mean rate.
	rateCredit = 100 * time.Millisecond
	// maxTrackedAdmissions bounds memory while the watermark does not advance.
	maxTrackedAdmissions = 4096
)

// Pacer admits backfill events as fast as the stores make them durable, and no faster.
//
// The events that are in cuts above the watermark are limited to the number that passed the
// watermark during the last targetQueueDelay. By Little's law, that limit grows while a cut reaches
// the watermark sooner than targetQueueDelay, and shrinks otherwise. See journal/backfill-pacing.md.
// The zero value is ready for use.
type Pacer struct {
	// MaxEventsPerSecond, unless it is 0, keeps a backfill into fast stores from taking the CPU that reads need.
	MaxEventsPerSecond int

	// paidUntil is when MaxEventsPerSecond covers the events admitted so far.
	paidUntil         time.Time
	outstanding       []admission
	outstandingCount  uint64
	completed         []completion
	completedCount    uint64
	lastAdmissionTime time.Time
}

type admission struct{ generation, eventCount uint64 }

type completion struct {
	time       time.Time
	eventCount uint64
}

// RecordWatermark notes that every shard has made watermark durable. It reports whether that
// completed an admission.
func (p *Pacer) RecordWatermark(watermark uint64, now time.Time) bool {
	var eventCount uint64
	for ; len(p.outstanding) > 0 && p.outstanding[0].generation <= watermark; p.outstanding = p.outstanding[1:] {
		eventCount += p.outstanding[0].eventCount
	}
	if eventCount == 0 {
		return false
	}
	p.dropOldCompletions(now)
	p.outstandingCount -= eventCount
	p.completedCount += eventCount
	p.completed = append(p.completed, completion{now, eventCount})
	return true
}

func (p *Pacer) dropOldCompletions(now time.Time) {
	for ; len(p.completed) > 0 && now.Sub(p.completed[0].time) > targetQueueDelay; p.completed = p.completed[1:] {
		p.completedCount -= p.completed[0].eventCount
	}
}

// TryAdmit admits a chunk of eventCount events to generation and returns 0, or returns the time
// after which to try again if neither a cut nor RecordWatermark gives an earlier reason.
func (p *Pacer) TryAdmit(generation, eventCount uint64, now time.Time) time.Duration {
	if eventCount == 0 {
		return 0
	}
	if p.paidUntil.After(now) {
		return p.paidUntil.Sub(now)
	}
	p.dropOldCompletions(now)
	last := len(p.outstanding) - 1
	isSameCut := last >= 0 && p.outstanding[last].generation == generation
	if p.outstandingCount >= max(p.completedCount, 1) || isSameCut && p.outstanding[last].eventCount >= p.completedCount/cutsPerWindow {
		interval := max(minGuaranteeInterval, time.Duration(eventCount)*time.Second/guaranteedEventsPerSecond)
		if delay := interval - now.Sub(p.lastAdmissionTime); delay > 0 {
			return delay
		}
	}
	if p.MaxEventsPerSecond > 0 {
		credit := min(now.Sub(p.paidUntil), rateCredit)
		p.paidUntil = now.Add(time.Duration(eventCount)*time.Second/time.Duration(p.MaxEventsPerSecond) - credit)
	}
	p.outstandingCount += eventCount
	p.lastAdmissionTime = now
	if isSameCut || last+1 == maxTrackedAdmissions {
		p.outstanding[last] = admission{generation, p.outstanding[last].eventCount + eventCount}
	} else {
		p.outstanding = append(p.outstanding, admission{generation, eventCount})
	}
	return 0
}

// DiscardAdmissions removes the admissions to firstGeneration and later ones.
func (p *Pacer) DiscardAdmissions(firstGeneration uint64) {
	for last := len(p.outstanding) - 1; last >= 0 && p.outstanding[last].generation >= firstGeneration; last-- {
		p.outstandingCount -= p.outstanding[last].eventCount
		p.outstanding = p.outstanding[:last]
	}
}
