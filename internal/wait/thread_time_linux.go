package wait

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// GetThreadTime returns the CPU time of the calling thread. A goroutine may move to another thread between two calls.
func GetThreadTime() time.Duration {
	var now unix.Timespec
	// A call through the scheduler would wake its monitor thread. The clock exists in every kernel.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_THREAD_CPUTIME_ID, uintptr(unsafe.Pointer(&now)), 0)
	return time.Duration(now.Nano())
}
