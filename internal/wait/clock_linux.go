package wait

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readSystemUptime bypasses the scheduler, because every system call through that wakes its monitor thread.
func readSystemUptime() time.Duration {
	var now unix.Timespec
	_, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&now)), 0)
	if errno != 0 {
		panic(errno) // every supported kernel has the clock
	}
	return time.Duration(now.Nano())
}
