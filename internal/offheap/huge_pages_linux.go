package offheap

import "golang.org/x/sys/unix"

// AdviseHugePages asks the kernel to back mapping, which starts at a page boundary, with transparent huge pages.
func AdviseHugePages(mapping []byte) {
	_ = unix.Madvise(mapping, unix.MADV_HUGEPAGE) // Fails only on a kernel without transparent huge pages.
}

// PopulatePages faults in size bytes from the page at address, and changes none of them. They may be in use meanwhile.
func PopulatePages(address uintptr, size int) {
	// Each call holds a lock of the address space.
	const stepBytes = 2 << 20
	for offset := 0; offset < size; offset += stepBytes {
		// It fails on a kernel before 5.14, where the pages are then faulted in when they are used.
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, address+uintptr(offset), stepBytes, unix.MADV_POPULATE_WRITE)
	}
}
