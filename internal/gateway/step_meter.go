package gateway

import "time"

const (
	// A step after one of longStepTime is timed by the thread's clock, which takes two system calls of about 1 µs.
	longStepTime = 100 * time.Microsecond
	// Any other step counts for at most maxUntimedStepTime, which is below a time slice of the kernel.
	maxUntimedStepTime = time.Millisecond
)

// stepMeter estimates the CPU time of a loop's steps. Their elapsed time includes waiting for a CPU, and so would add loops
// on a machine that has none to spare.
type stepMeter struct {
	getThreadTime   func() time.Duration
	isTimed         bool
	startThreadTime time.Duration
}

func (m *stepMeter) beginStep() {
	if m.isTimed {
		m.startThreadTime = m.getThreadTime()
	}
}

// endStep returns the CPU time of a step that took elapsed.
func (m *stepMeter) endStep(elapsed time.Duration) time.Duration {
	limit := maxUntimedStepTime
	if m.isTimed {
		// The difference can have any value if the step has moved to another thread.
		limit = max(m.getThreadTime()-m.startThreadTime, 0)
	}
	m.isTimed = elapsed >= longStepTime
	return min(elapsed, limit)
}
