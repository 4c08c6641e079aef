package reclaim

import (
	"os"

	"golang.org/x/sys/unix"
)

// evictPages begins at offset 0, which includes a large page that straddled the previous end.
func evictPages(descriptor uintptr, end int64) {
	_ = unix.Fadvise(int(descriptor), 0, end, unix.FADV_DONTNEED) // It is only advice.
}

// getExclusiveSize returns the size of a file that has no name and no other descriptor, and otherwise 0.
func getExclusiveSize(file *os.File) int64 {
	var status unix.Stat_t
	if unix.Fstat(int(file.Fd()), &status) != nil || status.Nlink > 0 {
		return 0
	}
	// The kernel grants a write lease only to the sole holder of a file.
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK); err != nil {
		return 0
	}
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // Closing the file also ends the lease.
	return status.Size
}
