package offheap

import "golang.org/x/sys/unix"

// AdviseHugePages asks the kernel to back mapping, which starts at a page boundary, with transparent huge pages.
func AdviseHugePages(mapping []byte) {
	_ = unix.Madvise(mapping, unix.MADV_HUGEPAGE) // Fails only on a kernel without transparent huge pages.
}
