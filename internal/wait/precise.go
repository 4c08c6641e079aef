package wait

import (
	"time"

	"golang.org/x/sys/unix"
)

// SleepPrecisely blocks the thread for duration, or until a signal interrupts it. time.Sleep can wake a millisecond
// late in an idle process.
func SleepPrecisely(duration time.Duration) {
	if isSimulated {
		time.Sleep(duration)
		return
	}
	timeout := unix.NsecToTimeval(int64(duration))
	_, _ = unix.Select(0, nil, nil, nil, &timeout) // It fails only if it is interrupted.
}
