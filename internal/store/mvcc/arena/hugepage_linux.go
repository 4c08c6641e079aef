package arena

import "golang.org/x/sys/unix"

// requestHugePages asks for transparent huge pages. A kernel without them
// returns an error, and the chunk then works with ordinary pages.
func requestHugePages(chunk []byte) {
	_ = unix.Madvise(chunk, unix.MADV_HUGEPAGE)
}
