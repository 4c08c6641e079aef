//go:build race

package offheap

import (
	"os"
	"unsafe"
)

// IsRaceEnabled is true in a build with the race detector.
const IsRaceEnabled = true

func mapMemory(size int) ([]byte, error) {
	pageBytes := os.Getpagesize()
	memory := make([]byte, size+pageBytes)
	start := int(-uintptr(unsafe.Pointer(&memory[0])) % uintptr(pageBytes))
	return memory[start : start+size : start+size], nil
}

func unmap(mapping []byte) { Poison(mapping) }

func discardPages(pages []byte) { Poison(pages) }

// Poison overwrites freed memory. The race detector reports the write against every reader that is not ordered
// before it. A later reader, or one in assembly, which the detector does not see, gets invalid data.
func Poison(data []byte) {
	for filled := copy(data, "\xdb"); filled < len(data); filled *= 2 {
		copy(data[filled:], data[:filled])
	}
}
