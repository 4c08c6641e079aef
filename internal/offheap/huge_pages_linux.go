package offheap

import "golang.org/x/sys/unix"

func adviseHugePages(mapping []byte) {
	_ = unix.Madvise(mapping, unix.MADV_HUGEPAGE) // Fails only on a kernel without transparent huge pages.
}
