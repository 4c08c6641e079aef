package bench

import (
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// lowerThreadPriority gives the calling goroutine a thread of its own, which ends with it and runs only on CPUs
// that nothing else needs. Otherwise the checker delays requests and responses, which counts as read latency.
func lowerThreadPriority() {
	runtime.LockOSThread()
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0) // after a refusal, schedule_lag_p99_ms shows the delay
}

// shortenTimeSlices lets a thread of this process that wakes take a CPU from another of its threads at once, instead of
// milliseconds later. Processes that it starts afterwards inherit the setting. Kernels before 6.12 ignore it.
func shortenTimeSlices() {
	attributes := unix.SchedAttr{Size: unix.SizeofSchedAttr, Runtime: uint64(100 * time.Microsecond)}
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_SCHED_SETATTR, 0, uintptr(unsafe.Pointer(&attributes)), 0)
}
