package arena

import (
	"fmt"
	"slices"
	"sync"

	"github.com/bilmora/genpin/internal/offheap"
)

const (
	minChunkBytes = 256 << 10
	maxChunkBytes = alignment << offsetBits
	hugePageBytes = 2 << 20
	// populateLeadBytes of a chunk are faulted in ahead of its highest block.
	populateLeadBytes = 2 * hugePageBytes
	// chunkTrailerBytes holds the sentinel, a header that is never free, and
	// the padding of the last block.
	chunkTrailerBytes = headerBytes + Padding
)

// chunkMapping owns the memory of one chunk.
type chunkMapping struct {
	memory     offheap.Arena
	populating sync.WaitGroup
	// populatedBytes is the prefix of the chunk that is faulted in, or about to be.
	populatedBytes int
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
	a.chunks[index], a.mappings[index] = chunk, mapping
	a.mappedBytes += int64(length)
	address := Address(index) << offsetBits
	a.markFree(address, length-chunkTrailerBytes)
	getSharedHeader(chunk[length-chunkTrailerBytes:]).Store(headerPreviousFree)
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

// populateAhead faults in the huge pages after the block of size bytes at address, in the background. In a virtual
// machine one such fault can take milliseconds, so a whole chunk at once would take the processors from the readers.
func (a *Arena) populateAhead(address Address, size int) {
	index := address >> offsetBits
	mapping := a.mappings[index]
	chunk := a.chunks[index]
	blockEnd := int(address&(1<<offsetBits-1))*alignment + size
	if mapping.populatedBytes >= min(blockEnd+populateLeadBytes, len(chunk)) {
		return
	}
	// The caller is about to touch the pages of the block itself.
	nextPage := (blockEnd/hugePageBytes + 1) * hugePageBytes
	start := max(mapping.populatedBytes, nextPage)
	end := min(nextPage+populateLeadBytes, len(chunk))
	mapping.populatedBytes = end
	if start < end {
		mapping.populating.Go(func() { populatePages(chunk[start:end]) })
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
