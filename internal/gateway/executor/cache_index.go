package executor

import (
	"unsafe"

	"github.com/bilmora/genpin/internal/arena"
)

const minIndexSlots = 64

// bodyLocation is a range of a cache segment. It is empty only in an unused slot.
type bodyLocation struct{ segment, start, end uint32 }

type indexSlot struct {
	key uint64
	bodyLocation
}

// locationIndex is a hash table with linear probing, for keys that are hashes already. Unlike a Go map, it lets
// the 20 lookups of a search be prefetched together.
type locationIndex struct {
	// slots has a length that is a power of two, and is at most half full.
	slots []indexSlot
	count int
}

func newLocationIndex() locationIndex { return locationIndex{slots: make([]indexSlot, minIndexSlots)} }

func (x *locationIndex) getHome(key uint64) int { return int(key & uint64(len(x.slots)-1)) }

func (x *locationIndex) getNext(index int) int { return (index + 1) & (len(x.slots) - 1) }

// findSlot returns the index of the slot that holds key, or else of the unused one at which its probing ends.
func (x *locationIndex) findSlot(key uint64) int {
	index := x.getHome(key)
	for x.slots[index].end != 0 && x.slots[index].key != key {
		index = x.getNext(index)
	}
	return index
}

func (x *locationIndex) prefetch(key uint64) { prefetchValue(&x.slots[x.getHome(key)]) }

func (x *locationIndex) get(key uint64) (location bodyLocation, exists bool) {
	location = x.slots[x.findSlot(key)].bodyLocation
	return location, location.end != 0
}

// insert adds a key that is not in the index.
func (x *locationIndex) insert(key uint64, location bodyLocation) {
	if x.count++; 2*x.count > len(x.slots) {
		previous := x.slots
		x.slots = make([]indexSlot, 2*len(previous))
		for _, slot := range previous {
			if slot.end != 0 {
				x.slots[x.findSlot(slot.key)] = slot
			}
		}
	}
	x.slots[x.findSlot(key)] = indexSlot{key, location}
}

// remove deletes a key that is in the index, and moves back the keys whose probing passed its slot.
func (x *locationIndex) remove(key uint64) {
	hole, mask := x.findSlot(key), len(x.slots)-1
	for index := x.getNext(hole); x.slots[index].end != 0; index = x.getNext(index) {
		if (index-x.getHome(x.slots[index].key))&mask >= (index-hole)&mask {
			x.slots[hole], hole = x.slots[index], index
		}
	}
	x.slots[hole] = indexSlot{}
	x.count--
}

// prefetchValue starts loading the cache lines of *value.
func prefetchValue[T any](value *T) {
	arena.Prefetch(unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value)))
}
