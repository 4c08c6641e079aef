//go:build !linux

package offheap

// AdviseHugePages does nothing: only Linux has transparent huge pages.
func AdviseHugePages([]byte) {}
