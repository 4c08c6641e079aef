//go:build !linux

package arena

// requestHugePages does nothing: only Linux has transparent huge pages.
func requestHugePages([]byte) {}
