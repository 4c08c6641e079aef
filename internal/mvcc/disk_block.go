package mvcc

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math/bits"
)

// A segment is a sequence of blocks, the last of which is its footer:
//
//	block:   CRC32C (4 bytes), payload as a field
//	node:    height (1 byte), entries in ascending order of (key, subkey)
//	history: pointers as a field, entries of one subkey in descending order of generation
//	entry:   flags (1 byte), generation (uvarint), [key], subkey, value, [pointers]
//	pointer: rank (1 byte), oldest generation (uvarint), location (8 bytes)
//
// A field has a uvarint length, and so have an entry's byte strings. An entry of a leaf is a version. An entry of
// a higher node has the first (key, subkey) and the newest generation of a child, and the child's location as its value.
// If that first entry is a tombstone, its generation (uvarint) follows the location. A node may be compressed; see nodeCompressor.
const (
	checksumBytes  = 4
	locationBytes  = 8
	flagHasHistory = 1 << 3
	// entryOverheadBytes is about what an entry takes beyond its byte strings.
	entryOverheadBytes = 16
)

// location identifies a block: its segment's number, its offset, and an upper bound of its size. No block has location 0.
type location uint64

const (
	offsetBits = 24
	// A size is a floating-point number, rounded up, with an implicit leading 1.
	sizeBits     = 9
	mantissaBits = 4

	maxSegmentNumber = 1<<(64-offsetBits-sizeBits) - 1
)

func newLocation(segmentNumber uint32, offset, size int) location {
	size = max(size, 1<<mantissaBits)
	exponent := bits.Len(uint(size)) - 1 - mantissaBits
	// A mantissa that is rounded up to 2 carries into the exponent.
	code := exponent<<mantissaBits + (size+1<<exponent-1)>>exponent - 1<<mantissaBits
	return location(segmentNumber)<<(offsetBits+sizeBits) | location(offset)<<sizeBits | location(code)
}

func (l location) getSegmentNumber() uint32 { return uint32(l >> (offsetBits + sizeBits)) }

func (l location) getOffset() int { return int(l >> sizeBits & (1<<offsetBits - 1)) }

func (l location) getMaxSize() int {
	code := int(l & (1<<sizeBits - 1))
	return (1<<mantissaBits | code&(1<<mantissaBits-1)) << (code >> mantissaBits)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// computeChecksum depends on the block's place, so a block that is intact but elsewhere fails too.
func computeChecksum(seed uint64, segmentNumber uint32, offset int, payload []byte) uint32 {
	const multiplier = 0x9e3779b97f4a7c15
	place := (uint64(segmentNumber)<<32 | uint64(offset)) ^ seed
	return crc32.Update(uint32(place*multiplier>>32), castagnoli, payload)
}

// getBlockSize returns the size of a block whose payload has payloadLength bytes.
func getBlockSize(payloadLength int) int {
	return checksumBytes + (bits.Len(uint(payloadLength)|1)+6)/7 + payloadLength
}

// decodeBlock returns the payload of the block at the start of data, or nil if that is damaged. No payload is empty.
func decodeBlock(data []byte, seed uint64, segmentNumber uint32, offset int) []byte {
	if len(data) < checksumBytes {
		return nil
	}
	payload, _ := consumeField(data[checksumBytes:], len(data))
	if len(payload) == 0 || binary.LittleEndian.Uint32(data) != computeChecksum(seed, segmentNumber, offset, payload) {
		return nil
	}
	return payload
}

// nodeEntry is a decoded entry. Its slices alias a block.
type nodeEntry struct {
	key, subkey, value []byte
	// history has the encoded pointers to the superseded versions, newest first.
	history    []byte
	generation uint64
	// flags has flagDelete and flagBackfill only.
	flags byte
}

func (n *nodeEntry) isTombstone() bool { return n.flags&flagDelete != 0 }

func (n *nodeEntry) getChild() location { return location(binary.LittleEndian.Uint64(n.value)) }

func (n *nodeEntry) getSize() int {
	return len(n.key) + len(n.subkey) + len(n.value) + len(n.history) + entryOverheadBytes
}

func (n *nodeEntry) compare(key, subkey []byte) int {
	if order := bytes.Compare(n.key, key); order != 0 {
		return order
	}
	return bytes.Compare(n.subkey, subkey)
}

// appendEncoding leaves the key out if hasSameKey says that it is the previous entry's.
func (n *nodeEntry) appendEncoding(node []byte, hasSameKey bool) []byte {
	flags := n.flags
	if hasSameKey {
		flags |= flagSameKey
	}
	if len(n.history) == 0 {
		return appendChunkVersion(node, n.key, n.subkey, n.value, n.generation, flags)
	}
	return appendField(appendChunkVersion(node, n.key, n.subkey, n.value, n.generation, flags|flagHasHistory), n.history)
}

// decodeNext replaces n, the previous entry, by the first of entries, and returns the others.
func (n *nodeEntry) decodeNext(entries []byte) (rest []byte) {
	flags := entries[0]
	generation, width := binary.Uvarint(entries[1:])
	n.flags = flags & (flagDelete | flagBackfill)
	n.generation = generation
	rest = entries[1+width:]
	if flags&flagSameKey == 0 {
		n.key, rest = splitField(rest)
	}
	n.subkey, rest = splitField(rest)
	n.value, rest = splitField(rest)
	n.history = nil
	if flags&flagHasHistory != 0 {
		n.history, rest = splitField(rest)
	}
	return rest
}

// splitField is consumeField for data that a checksum has verified.
func splitField(data []byte) (field, rest []byte) {
	if length := int(data[0]); length < 0x80 {
		return data[1 : 1+length], data[1+length:]
	}
	return consumeField(data, len(data))
}

// historyPointer leads to the superseded versions of a subkey from oldestGeneration on. They end at the generation
// before it in its list: the oldestGeneration of the previous pointer, or that of the version which precedes the list.
// The pointer has expired, and its block may be gone, once the floor has reached that end.
//
// A list is a skew-binary stack: a new block adopts the first two pointers if their ranks are equal. So the list and
// the path to any version are logarithmic in the number of blocks, and adding a block reads none.
type historyPointer struct {
	rank             byte
	oldestGeneration uint64
	location         location
}

func (p historyPointer) appendEncoding(pointers []byte) []byte {
	pointers = binary.AppendUvarint(append(pointers, p.rank), p.oldestGeneration)
	return binary.LittleEndian.AppendUint64(pointers, uint64(p.location))
}

// splitPointer returns the first of pointers, and the others.
func splitPointer(pointers []byte) (first historyPointer, rest []byte) {
	generation, width := binary.Uvarint(pointers[1:])
	rest = pointers[1+width:]
	return historyPointer{pointers[0], generation, location(binary.LittleEndian.Uint64(rest))}, rest[locationBytes:]
}

// findHistory returns the location of the first of pointers that begins at or below generation, or 0.
func findHistory(pointers []byte, generation uint64) location {
	for len(pointers) > 0 {
		var pointer historyPointer
		if pointer, pointers = splitPointer(pointers); pointer.oldestGeneration <= generation {
			return pointer.location
		}
	}
	return 0
}

// trimPointers returns the pointers that have not expired at floor. The first ends at endGeneration.
func trimPointers(pointers []byte, endGeneration, floor uint64) []byte {
	rest := pointers
	for len(rest) > 0 && endGeneration > floor {
		var pointer historyPointer
		pointer, rest = splitPointer(rest)
		endGeneration = pointer.oldestGeneration
	}
	return pointers[:len(pointers)-len(rest)]
}

// adoptPointers divides pointers for a new block whose own versions begin at oldestGeneration. It returns the block's
// pointer without a location, the pointers that the block holds, and those that follow its own.
func adoptPointers(pointers []byte, oldestGeneration uint64) (parent historyPointer, children, rest []byte) {
	parent.oldestGeneration = oldestGeneration
	if len(pointers) == 0 {
		return parent, nil, nil
	}
	first, rest := splitPointer(pointers)
	if len(rest) == 0 {
		return parent, nil, pointers
	}
	second, rest := splitPointer(rest)
	if first.rank != second.rank {
		return parent, nil, pointers
	}
	parent = historyPointer{rank: first.rank + 1, oldestGeneration: second.oldestGeneration}
	return parent, pointers[:len(pointers)-len(rest)], rest
}
