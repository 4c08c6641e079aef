package bench

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/bilmora/genpin/internal/bench/source"
	"github.com/bilmora/genpin/internal/wait"
)

// maxPacerSleep bounds how late a pacer notices the end of its step.
const maxPacerSleep = 50 * time.Millisecond

// pacer schedules a Poisson process. The schedule does not depend on how long operations take.
type pacer struct {
	getTime func() time.Duration
	random  source.Random
	// getRate returns the current operations per second. A pacer whose rate starts at 0 does nothing.
	getRate func() float64
	// minSleep bounds the number of wake-ups; operations that are due meanwhile start together.
	minSleep time.Duration
	// endTime holds a time.Duration. It may be lowered while the pacer runs.
	endTime *atomic.Int64
	// beforeSleep, if set, is called when no further operation is due.
	beforeSleep func()
}

// run calls start for every operation that is scheduled in [startTime, endTime), at or after its time.
func (p pacer) run(startTime time.Duration, start func(scheduledAt time.Duration)) {
	if p.getRate() == 0 {
		return
	}
	for next := startTime; ; {
		next += time.Duration(-math.Log(1-p.random.Float64()) / p.getRate() * float64(time.Second))
		for {
			if next >= time.Duration(p.endTime.Load()) {
				return
			}
			if next > p.getTime() && p.beforeSleep != nil {
				p.beforeSleep()
			}
			remaining := next - p.getTime()
			if remaining <= 0 {
				break
			}
			// A late wake-up would count as read latency.
			wait.SleepPrecisely(min(max(remaining, p.minSleep), maxPacerSleep))
		}
		start(next)
	}
}
