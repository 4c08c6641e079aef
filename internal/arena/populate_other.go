//go:build !linux

package arena

// populatePages does nothing: only Linux has a call for it.
func populatePages([]byte) {}
