package bench

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// lowerThreadPriority gives the calling goroutine a thread of its own, which ends with it and runs only on CPUs
// that nothing else needs. Otherwise the checker delays requests and responses, which counts as read latency.
func lowerThreadPriority() {
	runtime.LockOSThread()
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0) // after a refusal, schedule_lag_p99_ms shows the delay
}
