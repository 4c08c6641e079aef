//go:build !linux

package wait

import "golang.org/x/sys/unix"

// On macOS this clock goes on while the machine sleeps.
const uptimeClockID = unix.CLOCK_MONOTONIC
