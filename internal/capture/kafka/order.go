package kafka

import (
	"fmt"

	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/hashtable"
)

const (
	// offsetBits of a recordAddress have the offset, and the others the partition.
	offsetBits = 48
	// minRotationCount is the size from which a table of writes is replaced, so that its memory can be freed.
	minRotationCount = 1 << 16
)

// recordAddress identifies a record of a topic. It is never 0.
type recordAddress uint64

func newRecordAddress(p *partition, applied *change) recordAddress {
	return recordAddress(uint64(p.index)<<offsetBits | uint64(applied.next.offset))
}

func (a recordAddress) getPartitionIndex() int32 { return int32(a >> offsetBits) }
func (a recordAddress) getOffset() int64         { return int64(a&(1<<offsetBits-1)) - 1 }

// orderTracker finds the records of a topic that write an item which another partition has written too, at an offset
// that is not settled. Kafka does not say which of two such records is newer.
type orderTracker struct {
	// current has the address of each item's last write. So has previous, for the writes below previousEnds.
	current, previous *hashtable.Table
	previousEnds      []int64
	// otherWrites has, for an item that was written in several partitions, the last write in each of the others.
	otherWrites map[uint64][]recordAddress
}

func newOrderTracker() *orderTracker {
	return &orderTracker{
		current: &hashtable.Table{}, previous: &hashtable.Table{}, otherWrites: map[uint64][]recordAddress{},
	}
}

func (t *topic) isSettled(address recordAddress) bool {
	return address == 0 || address.getOffset() < t.partitions[address.getPartitionIndex()].settledOffset
}

// addWrite returns an unsettled write of the same item in another partition, or 0.
func (t *topic) addWrite(address recordAddress, key uint64) recordAddress {
	order := t.order
	last := recordAddress(order.current.Get(key))
	if last == 0 {
		last = recordAddress(order.previous.Get(key))
	}
	order.current.Set(key, uint64(address))
	var others []recordAddress
	addIfUnordered := func(other recordAddress) {
		if !t.isSettled(other) && other.getPartitionIndex() != address.getPartitionIndex() {
			others = append(others, other)
		}
	}
	addIfUnordered(last)
	for _, other := range order.otherWrites[key] {
		addIfUnordered(other)
	}
	if others == nil {
		delete(order.otherWrites, key)
		return 0
	}
	order.otherWrites[key] = others
	return others[0]
}

// markUnorderedWrites records the events of a change of p, and replaces each whose order is unknown with a mark. It
// returns the cause of the last mark, or nil.
func (p *partition) markUnorderedWrites(applied *change) (cause error) {
	t := p.topic
	if next := p.getHead(); next != nil {
		for _, key := range next.writeKeys {
			t.order.current.Prefetch(key)
		}
	}
	for index, key := range applied.writeKeys {
		other := t.addWrite(newRecordAddress(p, applied), key)
		if other == 0 {
			continue
		}
		origin := describeRecord(t.name, p.index, applied.next.offset-1)
		cause = fmt.Errorf("partition %d also has a record of this item, at offset %d, and Kafka does not say which is "+
			"newer; produce the item's record again", other.getPartitionIndex(), other.getOffset())
		mark := t.table.NewMark(mapping.GetEventKey(applied.events[index]), origin, cause)
		applied.events[index] = mark
		applied.eventBytes += mark.SizeVT()
		cause = fmt.Errorf("%s: %w", origin, cause)
	}
	return cause
}

// settleOffsets takes offsets below which every record is older than each one that is not consumed yet.
func (t *topic) settleOffsets(offsets []int64) {
	for index, offset := range offsets {
		p := t.partitions[index]
		p.settledOffset = max(p.settledOffset, min(offset, p.consumed.offset))
	}
	order := t.order
	for index, end := range order.previousEnds {
		if t.partitions[index].settledOffset < end {
			return
		}
	}
	if order.previousEnds != nil {
		order.previous.Clear()
		order.previousEnds = nil
		for key := range order.otherWrites {
			if order.current.Get(key) == 0 {
				delete(order.otherWrites, key)
			}
		}
	}
	if order.current.Len() >= minRotationCount {
		order.current, order.previous = order.previous, order.current
		for _, p := range t.partitions {
			order.previousEnds = append(order.previousEnds, p.consumed.offset)
		}
	}
}

// release frees the tracker's memory.
func (o *orderTracker) release() {
	o.current.Clear()
	o.previous.Clear()
}
