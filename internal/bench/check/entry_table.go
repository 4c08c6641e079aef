package check

import (
	"fmt"
	"iter"
	"math/bits"
	"runtime"

	"github.com/bilmora/genpin/internal/bench/source"
	"github.com/bilmora/genpin/internal/offheap"
)

const (
	stripeBits  = 8
	stripeCount = 1 << stripeBits
	// A stripe grows by 1/growthDivisor once more than maxLoadPercent of its slots are used.
	maxLoadPercent = 70
	growthDivisor  = 2
)

// entryTable is a hash table with linear probing, in which the keys of one customer are adjacent. An answer looks up
// about 13 of them, and with a map each lookup had cache misses of its own.
//
// Its stripes grow one at a time. Growing 30 million keys at once would stop the checker for seconds.
type entryTable struct {
	stripes [stripeCount]entryStripe
	count   int
}

// entrySlot is unused if its key is 0, which is no valid key.
type entrySlot struct {
	key   source.Key
	entry newestEntry
}

type entryStripe struct {
	// slots is in memory, outside the Go heap, where it would double the garbage between two collections.
	slots  []entrySlot
	memory *offheap.Arena
	count  int
}

func newEntryTable() *entryTable {
	t := &entryTable{}
	arenas := new([stripeCount]offheap.Arena)
	for index := range t.stripes {
		t.stripes[index].memory = &arenas[index]
		// The sizes differ, so that the stripes are not full at the same time.
		t.stripes[index].resize(stripeCount + index/growthDivisor)
	}
	runtime.AddCleanup(t, func(arenas *[stripeCount]offheap.Arena) {
		for index := range arenas {
			arenas[index].Release()
		}
	}, arenas)
	return t
}

func hashKey(key source.Key) uint64 {
	// Only large accounts have more than two devices for a contract. Their keys are spread.
	group := uint64(key.Index()) | uint64(key.Device()/2)<<32
	return group * 0x9e3779b97f4a7c15
}

func (t *entryTable) getStripe(key source.Key) *entryStripe {
	return &t.stripes[hashKey(key)>>(64-stripeBits)]
}

// findSlot returns the slot of key, or else the unused one at which it belongs.
func (s *entryStripe) findSlot(key source.Key) *entrySlot {
	index, _ := bits.Mul64(hashKey(key)<<stripeBits, uint64(len(s.slots)))
	for s.slots[index].key != key && s.slots[index].key != 0 {
		index++
		if index == uint64(len(s.slots)) {
			index = 0
		}
	}
	return &s.slots[index]
}

// get returns the zero entry if key is absent.
func (t *entryTable) get(key source.Key) newestEntry {
	defer runtime.KeepAlive(t)
	return t.getStripe(key).findSlot(key).entry
}

func (t *entryTable) put(key source.Key, entry newestEntry) {
	defer runtime.KeepAlive(t)
	s := t.getStripe(key)
	slot := s.findSlot(key)
	if slot.key == 0 {
		s.count++
		t.count++
	}
	*slot = entrySlot{key, entry}
	if 100*s.count > maxLoadPercent*len(s.slots) {
		s.resize(len(s.slots) + len(s.slots)/growthDivisor)
	}
}

func (s *entryStripe) resize(size int) {
	oldSlots, oldMemory := s.slots, *s.memory
	defer oldMemory.Release()
	*s.memory = offheap.Arena{}
	var err error
	if s.slots, err = offheap.Allocate[entrySlot](s.memory, size); err != nil {
		panic(fmt.Sprintf("allocate %d slots of the checker's model: %v", size, err))
	}
	for _, slot := range oldSlots {
		if slot.key != 0 {
			*s.findSlot(slot.key) = slot
		}
	}
}

// iterateKeys yields all keys in the order of a hash of their customers, beginning with the stripe firstStripe.
func (t *entryTable) iterateKeys(firstStripe int) iter.Seq[source.Key] {
	return func(yield func(source.Key) bool) {
		defer runtime.KeepAlive(t)
		for offset := range stripeCount {
			for _, slot := range t.stripes[(firstStripe+offset)%stripeCount].slots {
				if slot.key != 0 && !yield(slot.key) {
					return
				}
			}
		}
	}
}
