//go:build !race

package offheap

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// IsRaceEnabled is true in a build with the race detector.
const IsRaceEnabled = false

func mapMemory(size int) ([]byte, error) {
	mapping, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes: %w", size, err)
	}
	AdviseHugePages(mapping)
	return mapping, nil
}

func unmap(mapping []byte) {
	_ = unix.Munmap(mapping) // Fails only for a slice that Mmap did not return.
}

func discardPages(pages []byte) {
	_ = unix.Madvise(pages, unix.MADV_DONTNEED) // Otherwise they are freed with their mapping.
}

// Poison marks memory as freed. It does nothing without the race detector.
func Poison([]byte) {}
