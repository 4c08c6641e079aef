package outbox

import (
	"sync"
	"time"
)

// catchUpTimeout is how long a node that has been up to date may wait for a partition's log before it yields its leaderships.
// Shorter waits also come from a slow leader of that partition, or from a large entry.
const catchUpTimeout = 5 * time.Second

// catchUpDetector tells from the comparisons of monitorLogs that this node is copying a log. checkSet would wait for it too.
type catchUpDetector struct {
	mutex sync.Mutex
	// startTime is when the first comparison after the last completed one began, or zero.
	startTime    time.Time
	hasCompleted bool
}

func (d *catchUpDetector) recordStart(now time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.startTime.IsZero() {
		d.startTime = now
	}
}

func (d *catchUpDetector) recordCompletion() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.startTime, d.hasCompleted = time.Time{}, true
}

func (d *catchUpDetector) isCatchingUp(now time.Time) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	timeout := logCheckInterval
	if d.hasCompleted {
		timeout = catchUpTimeout
	}
	return !d.startTime.IsZero() && now.Sub(d.startTime) >= timeout
}
