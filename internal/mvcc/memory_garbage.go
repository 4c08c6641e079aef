package mvcc

import (
	"encoding/binary"

	"github.com/bilmora/genpin/internal/arena"
)

// garbageItem names a version to visit once the floor reaches its generation.
// It holds the key's hash instead of the key, which is smaller and as good:
// visiting another key with the same hash removes only garbage too.
type garbageItem struct {
	generation uint64
	hash       uint64
	subkey     []byte
}

const (
	garbageBlockBytes = 8 << 10
	// maxGarbageItemOverhead bounds the encoded size of an item without its subkey.
	maxGarbageItemOverhead = 3 * binary.MaxVarintLen64
)

// garbageQueue is a FIFO queue of items in ascending generation order, stored
// in arena blocks. Each generation is encoded as a difference from the previous.
type garbageQueue struct {
	memory *arena.Arena
	// blocks holds no block that is completely read.
	blocks                           []garbageBlock
	pushedGeneration, readGeneration uint64
}

// garbageBlock holds unread items in the byte range [start, end).
type garbageBlock struct {
	address    arena.Address
	start, end int
}

func (q *garbageQueue) push(item garbageItem) {
	if count := len(q.blocks); count == 0 || q.blocks[count-1].end+maxGarbageItemOverhead+len(item.subkey) > garbageBlockBytes {
		address, _ := q.memory.Allocate(garbageBlockBytes)
		q.blocks = append(q.blocks, garbageBlock{address: address})
	}
	block := &q.blocks[len(q.blocks)-1]
	data := binary.AppendUvarint(q.memory.Prefix(block.address, block.end), item.generation-q.pushedGeneration)
	block.end = len(appendField(binary.AppendUvarint(data, item.hash), item.subkey))
	q.pushedGeneration = item.generation
}

// peek returns the first item and its encoded size, which is 0 if the queue has
// no item at or below floor. The item's subkey is valid until pop.
func (q *garbageQueue) peek(floor uint64) (item garbageItem, size int) {
	if len(q.blocks) == 0 {
		return item, 0
	}
	return q.blocks[0].decodeItem(q.memory, q.readGeneration, floor)
}

// decodeItem is peek for the first item of b, whose predecessor has previousGeneration.
func (b *garbageBlock) decodeItem(memory *arena.Arena, previousGeneration, floor uint64) (item garbageItem, size int) {
	data := memory.Prefix(b.address, b.end)[b.start:]
	difference, generationWidth := binary.Uvarint(data)
	item.generation = previousGeneration + difference
	if item.generation > floor {
		return item, 0
	}
	hash, hashWidth := binary.Uvarint(data[generationWidth:])
	subkey, rest := consumeField(data[generationWidth+hashWidth:], MaxSubkeyBytes)
	item.hash, item.subkey = hash, subkey
	return item, len(data) - len(rest)
}

// pop removes the item that peek returned.
func (q *garbageQueue) pop(item garbageItem, size int) {
	q.readGeneration = item.generation
	block := &q.blocks[0]
	if block.start += size; block.start == block.end {
		q.memory.Free(block.address)
		q.blocks = q.blocks[1:]
	}
}

// Collect implements Engine.
func (e *memoryEngine) Collect(requestedFloor uint64, versionLimit int) (bool, error) {
	if e.closed {
		return false, ErrClosed
	}
	defer e.updateAllocatedBytes()
	floor, tombstoneFloor := e.raiseFloor(requestedFloor)
	for visitCount := 0; ; visitCount++ {
		if visitCount%prefetchCount == 0 {
			e.prefetchGarbage(floor)
		}
		queue := &e.retainedTombstones
		item, size := queue.peek(tombstoneFloor)
		if size == 0 {
			queue = &e.garbage
			item, size = queue.peek(floor)
		}
		if size == 0 {
			e.collectedGeneration.Store(tombstoneFloor)
			return false, nil
		}
		if visitCount >= max(versionLimit, 1) {
			return true, nil
		}
		e.collectItem(item, tombstoneFloor)
		queue.pop(item, size)
	}
}

// prefetchGarbage overlaps the cache misses of the next items in the queue's first block.
func (e *memoryEngine) prefetchGarbage(floor uint64) {
	if len(e.garbage.blocks) == 0 {
		return
	}
	block := e.garbage.blocks[0]
	generation := e.garbage.readGeneration
	items := make([]garbageItem, 0, prefetchCount)
	for len(items) < prefetchCount && block.start < block.end {
		item, size := block.decodeItem(&e.memory, generation, floor)
		if size == 0 {
			break
		}
		items = append(items, item)
		generation = item.generation
		block.start += size
	}
	for stage := range PrefetchStageCount {
		for _, item := range items {
			e.prefetchHash(item.hash, stage)
		}
	}
	for _, item := range items {
		e.prefetchSupersededValue(item)
	}
}

// prefetchSupersededValue prepares freeing the value that the version of item has replaced, if its key is a single leaf.
func (e *memoryEngine) prefetchSupersededValue(item garbageItem) {
	s, tag := e.splitHash(item.hash)
	index := s.findTag(tag)
	if !s.hasTag(index, tag) {
		return
	}
	found := decodeRecord(e.memory.Bytes(arena.Address(s.getBucket(index) & addressMask)))
	if found.height > 0 {
		return
	}
	offset, _ := searchNode(found.root, item.subkey, item.generation-1)
	if version := entry(found.root[offset:]); len(version) > 0 && version.hasReference() {
		e.memory.PrefetchBoundaries(version.getAddress(), len(version.getStoredValue(&e.memory)))
	}
}

func (e *memoryEngine) collectItem(item garbageItem, tombstoneFloor uint64) {
	s, tag := e.splitHash(item.hash)
	// Removing a key moves the following keys with its tag down by one bucket.
	for index := s.findTag(tag); s.hasTag(index, tag); {
		if e.collectKey(s, index, item, tombstoneFloor) {
			index++
		} else {
			e.keyCount.Add(-1)
		}
	}
	s.resize(&e.memory)
}

// collectKey removes the versions that item's version superseded in the key at
// bucket index, and that version too if it is a tombstone that nothing needs.
func (e *memoryEngine) collectKey(s *stripe, index int, item garbageItem, tombstoneFloor uint64) (keyRemains bool) {
	e.editor.selectBucket(s, index)
	versions := newCursor(&e.memory, &e.editor.record)
	versions.seek(item.subkey, item.generation)
	if !versions.isAtSubkey(item.subkey) || versions.current.getGeneration() != item.generation {
		return true
	}
	isTombstone := versions.current.isTombstone()
	e.olderGenerations = e.olderGenerations[:0]
	for versions.next(); versions.isAtSubkey(item.subkey); versions.next() {
		e.olderGenerations = append(e.olderGenerations, versions.current.getGeneration())
	}
	// A superseded tombstone is removed on the visit to its successor.
	if isTombstone {
		versions.seek(item.subkey, maxGeneration)
		isTombstone = versions.current.getGeneration() == item.generation
	}
	for _, generation := range e.olderGenerations {
		e.removeVersion(s, index, item.subkey, generation, true)
	}
	switch {
	case !isTombstone:
		return true
	case item.generation > tombstoneFloor:
		e.retainedTombstones.push(item)
		return true
	default:
		return e.removeVersion(s, index, item.subkey, item.generation, false)
	}
}

func (e *memoryEngine) removeVersion(s *stripe, index int, subkey []byte, generation uint64, superseded bool) (keyRemains bool) {
	e.editor.selectBucket(s, index)
	version := e.editor.seek(subkey, generation)
	e.recordRemoval(e.describeVersion(version, e.editor.record.key).size, superseded)
	return e.editor.splice(true, nil)
}
