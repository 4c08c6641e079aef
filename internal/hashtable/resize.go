package hashtable

import (
	"fmt"
	"math/bits"

	"github.com/bilmora/genpin/internal/offheap"
)

const (
	minSlots = 8
	// The table is resized to resizedLoadPercent once a stripe's load exceeds maxLoadPercent, or the mean load is below
	// minLoadPercent. Its fullest stripe then has at most fullestLoadPercent.
	minLoadPercent     = 25
	resizedLoadPercent = 68
	fullestLoadPercent = 80
	maxLoadPercent     = 85
	// maxHeapSlots keeps a table of small stripes on the Go heap, where it needs no mapping of its own.
	maxHeapSlots = 1024
	// One stripe moves for each 1/moveIntervalDivisor of its slots that the writer has changed.
	moveIntervalDivisor = 256
)

// region has the slots of all stripes. It is one mapping, because most stripes are too small for a huge page, and each
// lookup would then miss the TLB.
type region struct {
	// slotCount is that of one stripe.
	slotCount int
	slots     []slot
	memory    offheap.Arena
}

// regions is the memory of a table. It belongs to the writer.
//
// A resize moves the stripes from previous to current one at a time, so that no change of the table takes long.
// Invariant: each stripe's entries fit maxLoadPercent of its slots, and of current.slotCount.
type regions struct {
	current, previous region
	// unmoved has a bit for each stripe that is still in previous.
	unmoved uint64
	// changeCount counts the changes since a stripe has moved.
	changeCount int
}

func isOverloaded(entryCount, slotCount int) bool { return entryCount*100 > slotCount*maxLoadPercent }

// makeRoom precedes the addition of an entry to the stripe at index.
func (t *Table) makeRoom(index int) {
	s := &t.stripes[index]
	if isOverloaded(s.count+1, t.current.slotCount) {
		t.beginResize(t.Len() + 1)
	}
	if isOverloaded(s.count+1, len(s.slots)) {
		t.moveStripe(index)
	}
}

// advanceResize follows each change of the table.
func (t *Table) advanceResize() {
	if t.unmoved == 0 {
		return
	}
	t.changeCount++
	if t.changeCount*moveIntervalDivisor >= t.previous.slotCount {
		t.moveStripe(bits.TrailingZeros64(t.unmoved))
	}
}

// shrinkIfSparse follows the removal of an entry.
func (t *Table) shrinkIfSparse() {
	slotCount := t.current.slotCount
	isSparse := t.Len()*100 < stripeCount*slotCount*minLoadPercent
	if slotCount > maxHeapSlots && isSparse && t.computeSlotCount(t.Len()) < slotCount/2 {
		t.beginResize(t.Len())
	}
}

// Reserve makes room for about entryCount entries. It belongs to the writer.
func (t *Table) Reserve(entryCount int) {
	if entryCount > t.Len() {
		t.beginResize(entryCount)
		t.finishResize()
	}
}

// ShrinkToFit frees the room that Reserve has made beyond the present entries. It belongs to the writer.
func (t *Table) ShrinkToFit() {
	if t.computeSlotCount(t.Len()) < t.current.slotCount {
		t.beginResize(t.Len())
		t.finishResize()
	}
}

func (t *Table) computeSlotCount(entryCount int) int {
	slotCount := max(entryCount/stripeCount*100/resizedLoadPercent+1, minSlots)
	for index := range t.stripes {
		slotCount = max(slotCount, (t.stripes[index].count+1)*100/fullestLoadPercent+1)
	}
	return slotCount
}

// beginResize panics, like the Go runtime, if the operating system refuses more memory.
func (t *Table) beginResize(entryCount int) {
	t.finishResize()
	next := region{slotCount: t.computeSlotCount(entryCount)}
	var err error
	if next.slotCount <= maxHeapSlots {
		next.slots = make([]slot, stripeCount*next.slotCount)
	} else if next.slots, err = offheap.Allocate[slot](&next.memory, stripeCount*next.slotCount); err != nil {
		panic(fmt.Errorf("hashtable: allocate %d slots: %w", stripeCount*next.slotCount, err))
	}
	t.previous = t.current
	t.current = next
	t.unmoved = 1<<stripeCount - 1
}

func (t *Table) finishResize() {
	for t.unmoved != 0 {
		t.moveStripe(bits.TrailingZeros64(t.unmoved))
	}
}

// moveStripe moves the stripe at index, which must be in previous, to current.
func (t *Table) moveStripe(index int) {
	s := &t.stripes[index]
	old := s.slots
	slots := t.current.slots[index*t.current.slotCount:][:t.current.slotCount]
	for oldIndex := range old {
		if entry := &old[oldIndex]; entry.key != 0 {
			moved := &slots[findSlot(slots, entry.key)]
			moved.key = entry.key
			moved.value.Store(entry.value.Load())
		}
	}
	t.replaceSlots(s, slots)
	t.unmoved &^= 1 << index
	t.changeCount = 0
	switch {
	case t.unmoved == 0:
		t.previous.memory.Release()
		t.previous = region{}
	case len(old) > maxHeapSlots:
		offheap.Discard(old)
	}
}

func (t *Table) replaceSlots(s *stripe, slots []slot) {
	t.allocatedBytes.Add(int64(len(slots)-len(s.slots)) * slotBytes)
	s.mutex.Lock()
	s.slots = slots
	s.mutex.Unlock()
}

// Clear removes all entries and frees their memory. It belongs to the writer.
func (t *Table) Clear() {
	for index := range t.stripes {
		t.replaceSlots(&t.stripes[index], nil)
		t.stripes[index].count = 0
	}
	t.entryCount.Store(0)
	t.previous.memory.Release()
	t.current.memory.Release()
	t.regions = regions{}
}
