// Package hashtable maps uint64 to uint64 outside the Go heap, in 19 to 24 bytes an entry while it grows.
//
// One goroutine at a time, the writer, may change a Table, while any number read it. The table is divided into stripes,
// each with linear probing and its own lock. The writer moves a stripe to a new size without that lock, so no read waits for it.
package hashtable

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/bilmora/genpin/internal/arena"
)

const (
	stripeBits  = 6
	stripeCount = 1 << stripeBits
	slotBytes   = 16
	// multiplier is 2^64 divided by the golden ratio.
	multiplier = 0x9e3779b97f4a7c15
)

// Table is ready to use as the zero value. Keys must not be 0.
type Table struct {
	stripes        [stripeCount]stripe
	entryCount     atomic.Int64
	allocatedBytes atomic.Int64
	regions
}

// slot is unused if its key is 0. Its value is accessed atomically, because Visit lets a reader change it.
type slot struct {
	key   uint64
	value atomic.Uint64
}

type stripe struct {
	mutex sync.RWMutex
	// slots is empty or has an unused slot.
	slots []slot
	count int
}

func getStripeIndex(key uint64) int { return int(key * multiplier >> (64 - stripeBits)) }

func (t *Table) getStripe(key uint64) *stripe { return &t.stripes[getStripeIndex(key)] }

// getHome returns the index at which the search for key begins.
func getHome(key uint64, slotCount int) int {
	home, _ := bits.Mul64(key*multiplier<<stripeBits, uint64(slotCount))
	return int(home)
}

// findSlot returns the index of key's slot, or else of the unused one for it.
func findSlot(slots []slot, key uint64) int {
	index := getHome(key, len(slots))
	for slots[index].key != key && slots[index].key != 0 {
		index++
		if index == len(slots) {
			index = 0
		}
	}
	return index
}

// Get returns the value of key, or 0 if it is absent.
func (t *Table) Get(key uint64) (value uint64) {
	t.Visit(key, func(stored *atomic.Uint64) { value = stored.Load() })
	return value
}

// Visit calls visit with the value of key, unless that is absent. Set and Delete of key wait until visit returns. A
// change that visit makes may be lost.
func (t *Table) Visit(key uint64, visit func(value *atomic.Uint64)) {
	s := t.getStripe(key)
	s.mutex.RLock()
	if len(s.slots) > 0 {
		if found := &s.slots[findSlot(s.slots, key)]; found.key == key {
			visit(&found.value)
		}
	}
	s.mutex.RUnlock()
}

// Prefetch starts loading the slot of key into the processor's cache.
func (t *Table) Prefetch(key uint64) {
	s := t.getStripe(key)
	if !s.mutex.TryRLock() {
		return
	}
	if len(s.slots) > 0 {
		arena.PrefetchValue(&s.slots[getHome(key, len(s.slots))])
	}
	s.mutex.RUnlock()
}

// VisitAll calls visit for each entry. It visits an entry once if that exists throughout the call, and else at most once.
// It holds no lock during visit.
func (t *Table) VisitAll(visit func(key, value uint64)) {
	var entries [][2]uint64
	for index := range t.stripes {
		s := &t.stripes[index]
		s.mutex.RLock()
		for slotIndex := range s.slots {
			if current := &s.slots[slotIndex]; current.key != 0 {
				entries = append(entries, [2]uint64{current.key, current.value.Load()})
			}
		}
		s.mutex.RUnlock()
		for _, entry := range entries {
			visit(entry[0], entry[1])
		}
		entries = entries[:0]
	}
}

// Sample returns the entry at or after position, which stands for a fraction of 2^64 of the table. The key is 0 if
// there is none nearby. It belongs to the writer.
func (t *Table) Sample(position uint64) (key uint64, value *atomic.Uint64) {
	slots := t.stripes[position>>(64-stripeBits)].slots
	start, _ := bits.Mul64(position<<stripeBits, uint64(len(slots)))
	for index := int(start); index < len(slots); index++ {
		if slots[index].key != 0 {
			return slots[index].key, &slots[index].value
		}
	}
	return 0, nil
}

// Set adds or replaces an entry. It belongs to the writer.
func (t *Table) Set(key, value uint64) {
	t.makeRoom(getStripeIndex(key))
	s := t.getStripe(key)
	found := &s.slots[findSlot(s.slots, key)]
	isNew := found.key == 0
	s.mutex.Lock()
	found.key = key
	found.value.Store(value)
	s.mutex.Unlock()
	if isNew {
		s.count++
		t.entryCount.Add(1)
	}
	t.advanceResize()
}

// Delete removes the entry of key, and returns its value or 0. It belongs to the writer.
func (t *Table) Delete(key uint64) (value uint64) {
	s := t.getStripe(key)
	if s.count == 0 {
		return 0
	}
	index := findSlot(s.slots, key)
	if s.slots[index].key == 0 {
		return 0
	}
	s.mutex.Lock()
	value = s.slots[index].value.Load()
	removeSlot(s.slots, index)
	s.mutex.Unlock()
	s.count--
	t.entryCount.Add(-1)
	t.shrinkIfSparse()
	t.advanceResize()
	return value
}

// removeSlot moves the following entries back, so that none is separated from its home by an unused slot.
func removeSlot(slots []slot, gap int) {
	// These avoid a division, which would take most of the time.
	getDistance := func(from, to int) int {
		if to < from {
			return to - from + len(slots)
		}
		return to - from
	}
	getNext := func(index int) int { return getDistance(len(slots)-1, index) }
	for next := getNext(gap); slots[next].key != 0; next = getNext(next) {
		if getDistance(getHome(slots[next].key, len(slots)), next) >= getDistance(gap, next) {
			slots[gap].key = slots[next].key
			slots[gap].value.Store(slots[next].value.Load())
			gap = next
		}
	}
	slots[gap].key = 0
}

// Len returns the number of entries.
func (t *Table) Len() int { return int(t.entryCount.Load()) }

// GetAllocatedBytes returns the size of all slots.
func (t *Table) GetAllocatedBytes() int64 { return t.allocatedBytes.Load() }
