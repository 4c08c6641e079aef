package bench

import (
	"errors"
	"os"
	"runtime"
	"strconv"
	"time"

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
	attributes := unix.SchedAttr{Runtime: uint64(100 * time.Microsecond)}
	_ = UpdateThreads(func(id int) error { return unix.SchedSetAttr(id, &attributes, 0) })
}

// UpdateThreads applies a setting that new threads inherit to every thread of this process.
func UpdateThreads(update func(threadID int) error) error {
	// The second pass covers a thread that one without the setting created during the first.
	for range 2 {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if err := update(id); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
	}
	return nil
}
