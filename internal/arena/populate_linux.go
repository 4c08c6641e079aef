package arena

import "golang.org/x/sys/unix"

// populatePages faults in pages without changing their contents. A kernel before
// 5.14 returns an error, and the pages are then faulted in on first use.
func populatePages(pages []byte) {
	_ = unix.Madvise(pages, unix.MADV_POPULATE_WRITE)
}
