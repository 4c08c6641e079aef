// Package offheap allocates pointer-free memory outside the Go heap, where it
// is neither scanned nor counted towards the garbage collector's growth target.
//
// The race detector watches only the Go heap, so a build with -race allocates there.
package offheap

import (
	"os"
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	cacheLineBytes = 64
	hugePageBytes  = 2 << 20
)

// Arena owns a set of memory mappings. The zero value is ready to use. It is not safe for concurrent use.
type Arena struct {
	// Pool, if set, supplies and takes back the mappings.
	Pool *Pool
	// Directory, if set, makes the next mappings those of nameless files in it. The kernel may evict their pages.
	Directory string

	mappings, fileMappings [][]byte
	size                   int
	// assignments set the slices that were planned since the last Commit, which need plannedBytes.
	assignments  []func(mapping []byte)
	plannedBytes int
}

// Plan makes the next arena.Commit set *target to count zeroed elements, aligned to
// a cache line, that are valid until arena.Release. T must not contain pointers.
func Plan[T any](arena *Arena, target *[]T, count int) {
	if count == 0 {
		return
	}
	offset := arena.plannedBytes
	arena.plannedBytes += roundUp(count*int(unsafe.Sizeof(*new(T))), cacheLineBytes)
	arena.assignments = append(arena.assignments, func(mapping []byte) {
		*target = unsafe.Slice((*T)(unsafe.Pointer(&mapping[offset])), count)
	})
}

func roundUp(value, unit int) int { return (value + unit - 1) / unit * unit }

// Commit allocates the planned slices in one mapping.
func (a *Arena) Commit() error {
	assignments, size := a.assignments, a.plannedBytes
	if a.assignments, a.plannedBytes = nil, 0; size == 0 {
		return nil
	}
	mapping, err := a.addMapping(size)
	if err != nil {
		return err
	}
	for _, assign := range assignments {
		assign(mapping)
	}
	return nil
}

func (a *Arena) addMapping(size int) ([]byte, error) {
	if a.Directory != "" {
		mapping, err := mapFile(a.Directory, size)
		if err == nil {
			a.fileMappings = append(a.fileMappings, mapping)
		}
		return mapping, err
	}
	mapping, err := a.obtainMapping(size)
	if err == nil {
		a.mappings = append(a.mappings, mapping)
		a.size += size
	}
	return mapping, err
}

func (a *Arena) obtainMapping(size int) ([]byte, error) {
	if a.Pool != nil {
		if mapping := a.Pool.takeMapping(size); mapping != nil {
			// Go cannot preempt a goroutine within one clear.
			for part := range slices.Chunk(mapping[:size], hugePageBytes) {
				clear(part)
				runtime.Gosched()
			}
			return mapping, nil
		}
		// Pages that are not written cost nothing, and let the mapping serve a slightly larger request later.
		size += size / 16
	}
	if size > hugePageBytes/2 {
		// Linux aligns a mapping to huge pages only if its size is a multiple of theirs.
		size = roundUp(size, hugePageBytes)
	}
	return mapMemory(size)
}

// Allocate is Plan and Commit for one slice, which is aligned to a page.
func Allocate[T any](arena *Arena, count int) (elements []T, err error) {
	Plan(arena, &elements, count)
	err = arena.Commit()
	return elements, err
}

// Discard lets the kernel free the whole pages within elements, a part of an allocation that is not used again.
func Discard[T any](elements []T) {
	data := unsafe.Slice((*byte)(unsafe.Pointer(&elements[0])), len(elements)*int(unsafe.Sizeof(elements[0])))
	pageBytes := os.Getpagesize()
	start := int(-uintptr(unsafe.Pointer(&data[0])) % uintptr(pageBytes))
	if length := (len(data) - start) / pageBytes * pageBytes; length > 0 {
		discardPages(data[start : start+length])
	}
}

// Size returns the number of bytes allocated outside files.
func (a *Arena) Size() int { return a.size }

// Release frees every allocation.
func (a *Arena) Release() {
	for _, mapping := range a.mappings {
		if a.Pool != nil {
			a.Pool.addMapping(mapping)
		} else {
			unmap(mapping)
		}
	}
	for _, mapping := range a.fileMappings {
		_ = unix.Munmap(mapping) // Fails only for a slice that Mmap did not return.
	}
	*a = Arena{Pool: a.Pool}
}
