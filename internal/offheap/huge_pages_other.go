//go:build !linux

package offheap

// AdviseHugePages does nothing: only Linux has transparent huge pages.
func AdviseHugePages([]byte) {}

// PopulatePages does nothing on this system.
func PopulatePages(uintptr, int) {}
