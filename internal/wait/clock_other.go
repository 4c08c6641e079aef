//go:build !linux

package wait

import (
	"time"

	"golang.org/x/sys/unix"
)

// readSystemUptime reads a clock that on macOS goes on while the machine sleeps.
func readSystemUptime() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &now); err != nil {
		panic(err) // every supported kernel has the clock
	}
	return time.Duration(now.Nano())
}
