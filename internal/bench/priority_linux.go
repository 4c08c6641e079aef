package bench

import (
	"errors"
	"os"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

const (
	shortTimeSlice   = 100 * time.Microsecond
	pacerNiceValue   = -20
	longTimeSlice    = 50 * time.Millisecond
	checkerNiceValue = 10
)

// shortenTimeSlices lets a thread of this process that wakes take a CPU from another of its threads at once, instead of
// milliseconds later. Processes that it starts afterwards inherit the setting. Kernels before 6.12 ignore it.
func shortenTimeSlices() {
	attributes := unix.SchedAttr{Runtime: uint64(shortTimeSlice)}
	_ = UpdateThreads(func(id int) error { return unix.SchedSetAttr(id, &attributes, 0) })
}

// preparePacerThread gives the calling goroutine a thread of its own, which ends with it. The thread wakes without
// the default slack of 50 µs, and then takes a CPU at once, as in shortenTimeSlices. With CAP_SYS_NICE it also keeps
// that CPU when it wakes a server's thread.
func preparePacerThread() {
	runtime.LockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0)
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Runtime: uint64(shortTimeSlice)}, 0)
	_ = unix.Setpriority(unix.PRIO_PROCESS, 0, pacerNiceValue) // after a refusal, schedule_lag_p99_ms shows the delay
}

// prepareCheckerThread gives the calling goroutine a thread of its own, which ends with it, and from which any thread that
// wakes takes the CPU. The checker runs for milliseconds at a time, which a server's thread would otherwise wait for.
func prepareCheckerThread() {
	runtime.LockOSThread()
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Runtime: uint64(longTimeSlice), Nice: checkerNiceValue}, 0)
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
