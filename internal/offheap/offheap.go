// Package offheap allocates pointer-free memory outside the Go heap, where it
// is neither scanned nor counted towards the garbage collector's growth target.
package offheap

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Arena owns a set of memory mappings. The zero value is ready to use. It is not safe for concurrent use.
type Arena struct {
	mappings [][]byte
	size     int
}

// Allocate returns count zeroed, page-aligned elements that are valid until
// arena.Release. T must not contain pointers.
func Allocate[T any](arena *Arena, count int) ([]T, error) {
	if count == 0 {
		return nil, nil
	}
	size := count * int(unsafe.Sizeof(*new(T)))
	mapping, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes: %w", size, err)
	}
	adviseHugePages(mapping)
	arena.mappings, arena.size = append(arena.mappings, mapping), arena.size+size
	return unsafe.Slice((*T)(unsafe.Pointer(&mapping[0])), count), nil
}

// Size returns the number of bytes allocated.
func (a *Arena) Size() int { return a.size }

// Release frees every allocation.
func (a *Arena) Release() {
	for _, mapping := range a.mappings {
		_ = unix.Munmap(mapping) // Fails only for a slice that Mmap did not return.
	}
	*a = Arena{}
}
