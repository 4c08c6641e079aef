package client

import (
	"sync/atomic"

	"github.com/bilmora/genpin/internal/arena"
)

const minBodySlotCount = 64

type cachedBody struct {
	key       uint64
	historyID uint64
	// encoded has the fields of a Document that precede its score.
	encoded []byte
	// epoch belongs to the table's writer. The other fields are immutable.
	epoch uint32
}

func (b *cachedBody) getSize() int { return len(b.encoded) + cachedBodyOverheadBytes }

// bodySlot is unused if body is nil.
type bodySlot struct {
	key  atomic.Uint64
	body atomic.Pointer[cachedBody]
}

func (s *bodySlot) set(key uint64, body *cachedBody) {
	s.body.Store(body)
	s.key.Store(key)
}

// bodySlots is a hash table with linear probing. Its length is a power of two, and it is at most half full.
type bodySlots []bodySlot

func (s bodySlots) getHome(key uint64) int { return int(key & uint64(len(s)-1)) }

func (s bodySlots) getNext(index int) int { return (index + 1) & (len(s) - 1) }

func (s bodySlots) prefetchSlot(key uint64) { arena.PrefetchValue(&s[s.getHome(key)]) }

// findBody returns the body of key and its index, or else nil and the index at which the probing ends. Beside a deletion it
// may return nil or another body, so a reader verifies the result as for a collision of keys.
func (s bodySlots) findBody(key uint64) (body *cachedBody, index int) {
	for index = s.getHome(key); ; index = s.getNext(index) {
		if body = s[index].body.Load(); body == nil || s[index].key.Load() == key {
			return body, index
		}
	}
}

// bodyTable has one writer at a time. Its readers take no lock, and use only getSlots.
type bodyTable struct {
	slots atomic.Pointer[bodySlots]
	count int
}

func (t *bodyTable) getSlots() bodySlots { return *t.slots.Load() }

// resizeSlots also initializes the table.
func (t *bodyTable) resizeSlots(slotCount int) {
	resized := make(bodySlots, slotCount)
	if previous := t.slots.Load(); previous != nil {
		for i := range *previous {
			if key, body := (*previous)[i].key.Load(), (*previous)[i].body.Load(); body != nil {
				_, index := resized.findBody(key)
				resized[index].set(key, body)
			}
		}
	}
	t.slots.Store(&resized)
}

// putBody returns the body that had the same key, or nil.
func (t *bodyTable) putBody(body *cachedBody) (previous *cachedBody) {
	slots := t.getSlots()
	previous, index := slots.findBody(body.key)
	if previous != body {
		slots[index].set(body.key, body)
	}
	if previous == nil {
		t.count++
		if 2*t.count > len(slots) {
			t.resizeSlots(2 * len(slots))
		}
	}
	return previous
}

// deleteBody empties a used slot, and moves back the bodies whose probing passed it.
func (t *bodyTable) deleteBody(hole int) {
	slots := t.getSlots()
	mask := len(slots) - 1
	for index := slots.getNext(hole); slots[index].body.Load() != nil; index = slots.getNext(index) {
		if key := slots[index].key.Load(); (index-slots.getHome(key))&mask >= (index-hole)&mask {
			slots[hole].set(key, slots[index].body.Load())
			hole = index
		}
	}
	slots[hole].body.Store(nil)
	t.count--
}
