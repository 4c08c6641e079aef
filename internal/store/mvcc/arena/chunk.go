package arena

import (
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	minChunkBytes = 256 << 10
	maxChunkBytes = alignment << offsetBits
	hugePageBytes = 2 << 20
	// chunkTrailerBytes holds the sentinel, a header that is never free, and
	// the padding of the last block.
	chunkTrailerBytes = headerBytes + Padding
)

// mapChunk maps a chunk with room for a block of size bytes and returns its
// one free block. Chunks grow with the arena, by an eighth of its size.
func (a *Arena) mapChunk(size int) Address {
	// Index 0 is unused, so that Address 0 is never a block.
	index := 1 + slices.IndexFunc(a.chunks[1:], func(chunk []byte) bool { return chunk == nil })
	if index == 0 {
		panic(fmt.Sprintf("arena: cannot allocate %d bytes with %d bytes mapped", size, a.mappedBytes))
	}
	length := max(size+chunkTrailerBytes, int(min(a.mappedBytes/8, maxChunkBytes)))
	granularity := minChunkBytes
	if length >= hugePageBytes {
		granularity = hugePageBytes
	}
	length = (length + granularity - 1) / granularity * granularity
	chunk, err := unix.Mmap(-1, 0, length, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(fmt.Sprintf("arena: map %d bytes with %d bytes mapped: %v", length, a.mappedBytes, err))
	}
	if length >= hugePageBytes {
		requestHugePages(chunk)
	}
	a.chunks[index] = chunk
	a.mappedBytes += int64(length)
	address := Address(index) << offsetBits
	a.markFree(address, length-chunkTrailerBytes)
	chunk[length-chunkTrailerBytes] = headerPreviousFree
	return address
}

// releaseChunk makes the empty chunk at index the spare, and unmaps the
// previous spare if that is still empty.
func (a *Arena) releaseChunk(index int) {
	previous := a.spareChunk
	a.spareChunk = index
	if previous == 0 || previous == index {
		return
	}
	address, size := Address(previous)<<offsetBits, len(a.chunks[previous])-chunkTrailerBytes
	if a.getHeader(address) == uint32(size)<<headerLengthShift|headerFree {
		a.unlink(address, size)
		a.unmapChunk(previous)
	}
}

func (a *Arena) unmapChunk(index int) {
	if err := unix.Munmap(a.chunks[index]); err != nil {
		panic(fmt.Sprintf("arena: unmap chunk %d: %v", index, err))
	}
	a.mappedBytes -= int64(len(a.chunks[index]))
	a.chunks[index] = nil
}

// Close frees every block and returns all memory to the operating system.
func (a *Arena) Close() {
	for index, chunk := range &a.chunks {
		if chunk != nil {
			a.unmapChunk(index)
		}
	}
	*a = Arena{}
}
