// Package arena allocates byte blocks outside the Go heap, so that the garbage
// collector neither scans them nor counts them when it sizes the heap.
//
// The allocator is a segregated fit with boundary tags: Allocate and Free take
// constant time, and a freed block is merged with its free neighbors at once.
//
// Invariants:
//   - A chunk is one memory mapping: a sequence of blocks, then a sentinel.
//   - A block starts with a 4-byte header and its size is a multiple of 4. The
//     header of an allocated block holds the requested length. The header of a
//     free block holds its size, and is repeated in its last 4 bytes.
//   - No two free blocks are adjacent. One of at least minListedBytes is on the
//     doubly linked list of its size class.
//
// Bytes may be called concurrently with any method except Close, for blocks
// that remain allocated. All other methods belong to one goroutine at a time.
package arena

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"sync/atomic"
	"unsafe"

	"github.com/bilmora/genpin/internal/offheap"
)

// Address identifies an allocated block. It fits in AddressBits bits, and the
// zero value identifies no block.
type Address uint64

const (
	// AddressBits is the width of an Address. It limits an arena to 256 GiB.
	AddressBits = 36
	// Padding is the capacity that every block's slice has beyond its length,
	// which LoadPrefix needs.
	Padding = 8
	// MaxBlockBytes is the largest length that Allocate accepts.
	MaxBlockBytes = maxChunkBytes / 64 * 63

	offsetBits    = 24
	maxChunkCount = 1 << (AddressBits - offsetBits)
	alignment     = 4
	headerBytes   = 4

	headerFree         = 1 << 0
	headerPreviousFree = 1 << 1
	headerLengthShift  = 2

	nextOffset     = headerBytes
	previousOffset = nextOffset + 8
	minListedBytes = previousOffset + 8 + headerBytes

	// Sizes below 1<<exactBits have a class each. Every larger power of two is
	// divided into 1<<subclassBits classes.
	exactBits       = 10
	subclassBits    = 5
	exactClassCount = 1 << exactBits / alignment
	classCount      = exactClassCount + (offsetBits+2-exactBits+2)<<subclassBits
)

// Arena is an allocator. The zero value is empty and ready to use.
type Arena struct {
	chunks   [maxChunkCount][]byte
	mappings [maxChunkCount]*chunkMapping

	freeLists       [classCount]Address
	nonEmptyClasses [classCount / 64]uint64
	// spareChunk is the index of the chunk that was last left mapped while
	// empty, so that a workload at a chunk boundary does not map repeatedly.
	spareChunk  int
	mappedBytes int64
}

// Bytes returns the contents of an allocated block.
func (a *Arena) Bytes(address Address) []byte {
	block := a.getBlock(address)
	return block[headerBytes : headerBytes+getSharedHeader(block).Load()>>headerLengthShift]
}

// getSharedHeader returns the header of an allocated block, whose flag headerPreviousFree changes while others read it.
func getSharedHeader(block []byte) *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Pointer((*[headerBytes]byte)(block)))
}

// LoadPrefix returns the first 8 bytes of data, padded with zeros, as a little-endian number. data must have
// Padding bytes of spare capacity. These can belong to a block that is being written, and never affect the result.
func LoadPrefix(data []byte) uint64 {
	if offheap.IsRaceEnabled {
		var padded [8]byte
		copy(padded[:], data)
		return binary.LittleEndian.Uint64(padded[:])
	}
	return binary.LittleEndian.Uint64(data[:8]) &^ (math.MaxUint64 << (uint(len(data)) * 8))
}

// Prefix returns the first length bytes of an allocated block without loading
// its header, which lets the processor overlap the cache misses of several blocks.
func (a *Arena) Prefix(address Address, length int) []byte {
	return a.getBlock(address)[headerBytes : headerBytes+length]
}

// PrefetchBlock prefetches the first length bytes of a block. length may exceed
// the block's, which is unknown until its header has been loaded.
func (a *Arena) PrefetchBlock(address Address, length int) {
	block := a.getBlock(address)
	Prefetch(block[:min(length, len(block))])
}

// PrefetchBoundaries prefetches the boundary tags that Free reads for an allocated block of length bytes.
func (a *Arena) PrefetchBoundaries(address Address, length int) {
	block := a.getBlock(address)
	Prefetch(block[:headerBytes])
	Prefetch(block[getBlockSize(length):][:headerBytes])
}

// MappedBytes returns the total size of the arena's memory mappings.
func (a *Arena) MappedBytes() int64 { return a.mappedBytes }

// Allocate returns a block of length bytes with arbitrary contents. Like the
// Go runtime, it panics if the operating system refuses more memory.
func (a *Arena) Allocate(length int) (Address, []byte) {
	if length > MaxBlockBytes {
		panic(fmt.Sprintf("arena: block length %d exceeds %d", length, MaxBlockBytes))
	}
	size := getBlockSize(length)
	address := a.findFree(size)
	if address == 0 {
		address = a.mapChunk(size)
	}
	a.populateAhead(address, size)
	block := a.getBlock(address)
	freeSize := int(binary.NativeEndian.Uint32(block) >> headerLengthShift)
	a.unlink(address, freeSize)
	binary.NativeEndian.PutUint32(block, uint32(length)<<headerLengthShift)
	if freeSize > size {
		a.markFree(address+Address(size/alignment), freeSize-size)
	} else {
		getSharedHeader(block[size:]).And(^uint32(headerPreviousFree))
	}
	return address, block[headerBytes : headerBytes+length]
}

// Store allocates a block that holds a copy of data.
func (a *Arena) Store(data []byte) Address {
	address, block := a.Allocate(len(data))
	copy(block, data)
	return address
}

// Free makes an allocated block available for reuse.
func (a *Arena) Free(address Address) {
	header := a.getHeader(address)
	size := getBlockSize(int(header >> headerLengthShift))
	offheap.Poison(a.getBlock(address)[headerBytes:size])
	next := address + Address(size/alignment)
	if nextHeader := a.getHeader(next); nextHeader&headerFree != 0 {
		nextSize := int(nextHeader >> headerLengthShift)
		a.unlink(next, nextSize)
		size += nextSize
	} else {
		getSharedHeader(a.getBlock(next)).Or(headerPreviousFree)
	}
	if header&headerPreviousFree != 0 {
		previousSize := int(a.getHeader(address-1) >> headerLengthShift)
		address -= Address(previousSize / alignment)
		a.unlink(address, previousSize)
		size += previousSize
	}
	a.markFree(address, size)
	if chunkIndex := int(address >> offsetBits); size == len(a.chunks[chunkIndex])-chunkTrailerBytes {
		a.releaseChunk(chunkIndex)
	}
}

func (a *Arena) getBlock(address Address) []byte {
	return a.chunks[address>>offsetBits%maxChunkCount][address%(1<<offsetBits)*alignment:]
}

func (a *Arena) getHeader(address Address) uint32 {
	return binary.NativeEndian.Uint32(a.getBlock(address))
}

func getBlockSize(length int) int {
	return (headerBytes + length + alignment - 1) &^ (alignment - 1)
}

// getClass returns the size class that contains size.
func getClass(size int) int {
	if size < 1<<exactBits {
		return size / alignment
	}
	exponent := bits.Len(uint(size)) - 1
	return exactClassCount + (exponent-exactBits)<<subclassBits + size>>(exponent-subclassBits)%(1<<subclassBits)
}

// findFree returns a free block of at least size bytes, or 0.
func (a *Arena) findFree(size int) Address {
	// Only some blocks of the request's own class are large enough. Trying the
	// first lets equal-sized values reuse each other's blocks.
	class := getClass(size)
	if head := a.freeLists[class]; head != 0 && int(a.getHeader(head)>>headerLengthShift) >= size {
		return head
	}
	class++
	mask := ^uint64(0) << (class % 64)
	for word := class / 64; word < len(a.nonEmptyClasses); word++ {
		if candidates := a.nonEmptyClasses[word] & mask; candidates != 0 {
			return a.freeLists[word*64+bits.TrailingZeros64(candidates)]
		}
		mask = ^uint64(0)
	}
	return 0
}

// markFree writes the boundary tags of a free block and links it.
func (a *Arena) markFree(address Address, size int) {
	block := a.getBlock(address)
	header := uint32(size)<<headerLengthShift | headerFree
	binary.NativeEndian.PutUint32(block, header)
	binary.NativeEndian.PutUint32(block[size-headerBytes:], header)
	if size < minListedBytes {
		return
	}
	class := getClass(size)
	head := a.freeLists[class]
	a.setLink(address, nextOffset, head)
	a.setLink(address, previousOffset, 0)
	if head != 0 {
		a.setLink(head, previousOffset, address)
	}
	a.freeLists[class] = address
	a.nonEmptyClasses[class/64] |= 1 << (class % 64)
}

// unlink removes a free block from the list of its size class.
func (a *Arena) unlink(address Address, size int) {
	if size < minListedBytes {
		return
	}
	block := a.getBlock(address)
	next := Address(binary.LittleEndian.Uint64(block[nextOffset:]))
	previous := Address(binary.LittleEndian.Uint64(block[previousOffset:]))
	if next != 0 {
		a.setLink(next, previousOffset, previous)
	}
	if previous != 0 {
		a.setLink(previous, nextOffset, next)
		return
	}
	class := getClass(size)
	a.freeLists[class] = next
	if next == 0 {
		a.nonEmptyClasses[class/64] &^= 1 << (class % 64)
	}
}

func (a *Arena) setLink(address Address, offset int, target Address) {
	binary.LittleEndian.PutUint64(a.getBlock(address)[offset:], uint64(target))
}
