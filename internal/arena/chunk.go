package arena

import (
	"fmt"
	"slices"
	"sync"

	"github.com/bilmora/genpin/internal/offheap"
)

const (
	minChunkBytes       = 256 << 10
	maxChunkBytes       = alignment << offsetBits
	hugePageBytes       = 2 << 20
	populateWorkerCount = 4
	// chunkTrailerBytes holds the sentinel, a header that is never free, and
	// the padding of the last block.
	chunkTrailerBytes = headerBytes + Padding
)

// chunkMapping owns the memory of one chunk.
type chunkMapping struct {
	memory     offheap.Arena
	populating sync.WaitGroup
}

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
	mapping := new(chunkMapping)
	chunk, err := offheap.Allocate[byte](&mapping.memory, length)
	if err != nil {
		panic(fmt.Sprintf("arena: with %d bytes mapped: %v", a.mappedBytes, err))
	}
	mapping.populateInBackground(chunk)
	a.chunks[index], a.mappings[index] = chunk, mapping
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

// populateInBackground faults in the chunk ahead of the allocator, from its
// second huge page on. In a virtual machine one such fault can take milliseconds.
func (m *chunkMapping) populateInBackground(chunk []byte) {
	for worker := range min(populateWorkerCount, len(chunk)/hugePageBytes-1) {
		m.populating.Go(func() {
			for offset := (worker + 1) * hugePageBytes; offset < len(chunk); offset += populateWorkerCount * hugePageBytes {
				populatePages(chunk[offset : offset+hugePageBytes])
			}
		})
	}
}

func (a *Arena) unmapChunk(index int) {
	a.mappings[index].populating.Wait()
	a.mappings[index].memory.Release()
	a.mappedBytes -= int64(len(a.chunks[index]))
	a.chunks[index], a.mappings[index] = nil, nil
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
