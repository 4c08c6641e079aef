package mvcc

import (
	"bytes"
	"encoding/binary"

	"github.com/bilmora/genpin/internal/arena"
)

// A key's hash is a stripe index followed by a tag. A slot is 8 bytes: the tag
// and the address of the key's record, or 0 if the slot is empty.
const (
	stripeBits  = 8
	stripeCount = 1 << stripeBits
	tagBits     = 64 - arena.AddressBits
	hashBits    = stripeBits + tagBits
	tagMask     = 1<<tagBits - 1

	slotBytes        = 8
	minStripeSlots   = 8
	overflowSlots    = 8
	maxLoadPercent   = 85
	minLoadPercent   = 20
	rebuildToPercent = 68

	// recordPrefetchBytes covers a key with a few subkeys and versions.
	recordPrefetchBytes = 160
)

// stripe is one part of the key index: a linear-probing hash table that never
// wraps around and keeps its slots sorted by (tag, key). That order is
// independent of the capacity, so an export can resume after a resize, and a
// resize is a sequential pass that reads no record.
//
// Invariant: the last two slots are empty between operations.
type stripe struct {
	// mutex protects slots and everything reachable from them. The writer reads
	// without it, and holds it only to publish a finished change.
	mutex spinningMutex
	// slots is nil once the engine is closed.
	slots   []byte
	address arena.Address
	// capacity is the number of slots that tags map to; overflow slots follow.
	capacity uint32
	keyCount uint32
}

func (s *stripe) getSlot(index int) uint64 {
	return binary.LittleEndian.Uint64(s.slots[index*slotBytes:])
}

func (s *stripe) setSlot(index int, tag uint64, address arena.Address) {
	binary.LittleEndian.PutUint64(s.slots[index*slotBytes:], tag<<arena.AddressBits|uint64(address))
}

func (s *stripe) getSlotCount() int { return len(s.slots) / slotBytes }

func getSlotTag(slot uint64) uint64 { return slot >> arena.AddressBits }

func getSlotRecord(memory *arena.Arena, slot uint64) record {
	address := arena.Address(slot & addressMask)
	memory.PrefetchBlock(address, recordPrefetchBytes)
	return decodeRecord(memory.Bytes(address))
}

func getHomeIndex(tag uint64, capacity uint32) int { return int(tag * uint64(capacity) >> tagBits) }

// findTag returns the index of the first slot with tag, or else of the slot
// where it would be inserted.
func (s *stripe) findTag(tag uint64) int {
	index := getHomeIndex(tag, s.capacity)
	for slot := s.getSlot(index); slot != 0 && getSlotTag(slot) < tag; slot = s.getSlot(index) {
		index++
	}
	return index
}

func (s *stripe) hasTag(index int, tag uint64) bool {
	slot := s.getSlot(index)
	return slot != 0 && getSlotTag(slot) == tag
}

// findKey returns the slot index and record of key. If key is absent it returns
// the index where it would be inserted, and a record with an empty root.
func (s *stripe) findKey(memory *arena.Arena, tag uint64, key []byte) (int, record) {
	index := s.findTag(tag)
	for ; s.hasTag(index, tag); index++ {
		candidate := getSlotRecord(memory, s.getSlot(index))
		if order := bytes.Compare(candidate.key, key); order == 0 {
			return index, candidate
		} else if order > 0 {
			break
		}
	}
	return index, record{}
}

// insertSlot inserts at index. The caller holds mutex and then calls resize.
func (s *stripe) insertSlot(index int, tag uint64, address arena.Address) {
	end := index
	for s.getSlot(end) != 0 {
		end++
	}
	copy(s.slots[(index+1)*slotBytes:], s.slots[index*slotBytes:end*slotBytes])
	s.setSlot(index, tag, address)
	s.keyCount++
}

// removeSlot removes the slot at index. The caller holds mutex.
func (s *stripe) removeSlot(index int) {
	end := index + 1
	for slot := s.getSlot(end); slot != 0 && getHomeIndex(getSlotTag(slot), s.capacity) < end; slot = s.getSlot(end) {
		end++
	}
	copy(s.slots[index*slotBytes:], s.slots[(index+1)*slotBytes:end*slotBytes])
	s.setSlot(end-1, 0, 0)
	s.keyCount--
}

// resize rebuilds the table if its load is out of range or its overflow slots
// are used up. Readers use the old table until the new one is complete.
func (s *stripe) resize(memory *arena.Arena) {
	load, capacity := uint64(s.keyCount)*100, uint64(s.capacity)
	if load > capacity*maxLoadPercent || load < capacity*minLoadPercent && capacity > minStripeSlots ||
		s.getSlot(s.getSlotCount()-2) != 0 {
		s.rebuild(memory)
	}
}

func (s *stripe) rebuild(memory *arena.Arena) {
	capacity := max(uint32(uint64(s.keyCount)*100/rebuildToPercent), minStripeSlots)
	end := 0
	for index := range s.getSlotCount() {
		if slot := s.getSlot(index); slot != 0 {
			end = max(end, getHomeIndex(getSlotTag(slot), capacity)) + 1
		}
	}
	address, slots := memory.Allocate((max(end, int(capacity)) + overflowSlots) * slotBytes)
	clear(slots)
	next := 0
	for index := range s.getSlotCount() {
		if slot := s.getSlot(index); slot != 0 {
			next = max(next, getHomeIndex(getSlotTag(slot), capacity))
			binary.LittleEndian.PutUint64(slots[next*slotBytes:], slot)
			next++
		}
	}
	previous := s.address
	s.mutex.Lock()
	s.slots, s.address, s.capacity = slots, address, capacity
	s.mutex.Unlock()
	if previous != 0 {
		memory.Free(previous)
	}
}
