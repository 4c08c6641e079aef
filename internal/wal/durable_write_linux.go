package wal

import (
	"io"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The runtime keeps these two functions for other modules (go.dev/issue/67401).

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// writeDurably is pwrite of all of data, followed by fdatasync.
func writeDurably(descriptor uintptr, data []byte, offset int64) error {
	for len(data) > 0 {
		count, errno := callWriteAndSync(descriptor, data, offset)
		runtime.KeepAlive(data)
		switch {
		case errno == unix.EINTR:
			continue
		case errno != 0:
			return errno
		case count == 0:
			return io.ErrShortWrite
		}
		data = data[count:]
		offset += int64(count)
	}
	return nil
}

// callWriteAndSync returns the length of the prefix of data that is durable. It gives up the goroutine's processor meanwhile.
// An ordinary system call keeps that, and the runtime's monitor thread then wakes every 20 µs, which takes more CPU time
// than the write.
//
//go:nosplit
//go:norace
//go:nocheckptr
func callWriteAndSync(descriptor uintptr, data []byte, offset int64) (count uintptr, errno syscall.Errno) {
	address := uintptr(unsafe.Pointer(unsafe.SliceData(data)))
	entersyscallblock()
	count, _, errno = syscall.RawSyscall6(unix.SYS_PWRITE64, descriptor, address, uintptr(len(data)), uintptr(offset), 0, 0)
	if errno == 0 {
		_, _, errno = syscall.RawSyscall6(unix.SYS_FDATASYNC, descriptor, 0, 0, 0, 0, 0)
	}
	exitsyscall()
	return count, errno
}
