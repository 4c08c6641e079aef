//go:build !race

package direct

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// userTimeoutMilliseconds ends a connection whose data stays unacknowledged. Otherwise the exponential
// backoff of retransmissions would outlast a partition by as long again.
const userTimeoutMilliseconds = 10_000

func setUserTimeout(descriptor uintptr) {
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, userTimeoutMilliseconds)
}

// These calls never sleep, so they bypass the scheduler. Telling it would wake its monitor thread, which
// then polls every 20 µs and takes the processor from any call that it finds running.

func readNonBlocking(descriptor uintptr, buffer []byte) (int, error) {
	return convertResult(unix.RawSyscall6(unix.SYS_RECVFROM, descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0, 0))
}

func writeNonBlocking(descriptor uintptr, data []byte, hasMore bool) (int, error) {
	var flags uintptr = unix.MSG_NOSIGNAL
	if hasMore {
		flags |= unix.MSG_MORE
	}
	return convertResult(unix.RawSyscall6(unix.SYS_SENDTO, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), flags, 0, 0))
}

func convertResult(count, _ uintptr, errno unix.Errno) (int, error) {
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}
