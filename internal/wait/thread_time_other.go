//go:build !linux

package wait

import (
	"time"

	"golang.org/x/sys/unix"
)

// GetThreadTime returns the CPU time of the calling thread. A goroutine may move to another thread between two calls.
func GetThreadTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // it fails only for an unknown clock
	return time.Duration(now.Nano())
}
