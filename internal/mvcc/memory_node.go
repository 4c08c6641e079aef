package mvcc

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/bilmora/genpin/internal/arena"
)

// A node is a sequence of entries in position order, with no free space:
//
//	header (3 bytes), generation (1 to 8 bytes), subkey, payload
//
// In a leaf an entry is a version, and the payload is its value or a reference
// to it. In an inner node an entry is the inclusive lower bound of a child, and
// the payload is a reference to that child. A reference is 8 bytes: an arena
// address, with the block's length in the upper bits for a value.
//
// Every slice that holds entries has arena.Padding bytes of spare capacity.
const (
	entryHeaderBytes = 3
	referenceBytes   = 8
	maxInlineBytes   = 63

	versionFlagsMask     = flagDelete | flagBackfill
	flagReference        = 1 << 2
	generationWidthShift = 3
	payloadLengthShift   = 6
	subkeyLengthShift    = 12

	addressMask = 1<<arena.AddressBits - 1
)

// entry is a slice that starts with an entry and may continue with others.
type entry []byte

// getLayout returns the offsets at which the subkey starts, the payload starts
// and the entry ends.
func (e entry) getLayout() (subkeyStart, payloadStart, end int) {
	header := int(binary.LittleEndian.Uint32(e))
	subkeyStart = entryHeaderBytes + 1 + header>>generationWidthShift&7
	payloadStart = subkeyStart + header>>subkeyLengthShift&MaxSubkeyBytes
	return subkeyStart, payloadStart, payloadStart + header>>payloadLengthShift&maxInlineBytes
}

func (e entry) getSize() int {
	_, _, end := e.getLayout()
	return end
}

func (e entry) getSubkey() []byte {
	start, end, _ := e.getLayout()
	return e[start:end]
}

func (e entry) getPayload() []byte {
	_, start, end := e.getLayout()
	return e[start:end]
}

func (e entry) getGeneration() uint64 {
	return arena.LoadPrefix(e[entryHeaderBytes : entryHeaderBytes+1+e[0]>>generationWidthShift&7])
}

func (e entry) getFlags() byte { return e[0] & versionFlagsMask }

func (e entry) isTombstone() bool { return e[0]&flagDelete != 0 }

func (e entry) hasReference() bool { return e[0]&flagReference != 0 }

func (e entry) getAddress() arena.Address {
	return arena.Address(binary.LittleEndian.Uint64(e.getPayload()) & addressMask)
}

// loadChild returns the node that an inner entry refers to.
func (e entry) loadChild(memory *arena.Arena) []byte {
	address := e.getAddress()
	memory.PrefetchBlock(address, defaultNodeBytes)
	return memory.Bytes(address)
}

// getStoredValue returns the value in the form that the engine's dictionary gave it.
func (e entry) getStoredValue(memory *arena.Arena) []byte {
	payload := e.getPayload()
	if !e.hasReference() {
		return payload
	}
	reference := binary.LittleEndian.Uint64(payload)
	return memory.Prefix(arena.Address(reference&addressMask), int(reference>>arena.AddressBits))
}

func appendEntryPrefix(node, subkey []byte, generation uint64, flags byte, payloadLength int) []byte {
	width := (bits.Len64(generation) + 7) / 8
	header := int(flags) | (width-1)<<generationWidthShift | payloadLength<<payloadLengthShift | len(subkey)<<subkeyLengthShift
	node = append(node, byte(header), byte(header>>8), byte(header>>16))
	node = binary.LittleEndian.AppendUint64(node, generation)[:len(node)+width]
	return append(node, subkey...)
}

func appendReferenceEntry(node, subkey []byte, generation uint64, flags byte, reference uint64) []byte {
	node = appendEntryPrefix(node, subkey, generation, flags|flagReference, referenceBytes)
	return binary.LittleEndian.AppendUint64(node, reference)
}

func padNode(node []byte) []byte { return slices.Grow(node, arena.Padding) }

// searchNode returns the offset of the first entry at or after the position, or
// len(node), and the offset of the entry before that one.
func searchNode(node, subkey []byte, generation uint64) (offset, previousOffset int) {
	if len(node) == 0 {
		return 0, 0
	}
	var padded [8]byte
	copy(padded[:], subkey)
	abbreviated := binary.BigEndian.Uint64(padded[:])
	for offset < len(node) {
		current := entry(node[offset:])
		subkeyStart, payloadStart, size := current.getLayout()
		// The first 8 bytes, padded with zeros, decide most comparisons without a call.
		length := payloadStart - subkeyStart
		word := bits.ReverseBytes64(arena.LoadPrefix(current[subkeyStart:payloadStart]))
		if word > abbreviated {
			break
		}
		if word == abbreviated {
			order := length - len(subkey)
			if min(length, len(subkey)) > 8 {
				order = bytes.Compare(current[subkeyStart+8:payloadStart], subkey[8:])
			}
			if order > 0 || order == 0 && current.getGeneration() <= generation {
				break
			}
		}
		previousOffset, offset = offset, offset+size
	}
	return offset, previousOffset
}

// findChild returns the offsets at which the entry of the child that covers
// the position starts and ends.
func findChild(node, subkey []byte, generation uint64) (start, end int) {
	end, start = searchNode(node, subkey, max(generation, 1)-1)
	return start, end
}

// A record is the block that the index points to. It holds one key and the
// root of that key's tree, so a small key is read from one or two cache lines:
//
//	tree height (1 byte), key length (uvarint), key, root node
type record struct {
	key    []byte
	root   []byte
	height int
}

func decodeRecord(block []byte) record {
	length, start := int(block[1]), 2
	if length >= 0x80 {
		length, start = length&0x7f|int(block[2])<<7, 3
	}
	return record{key: block[start : start+length], root: block[start+length:], height: int(block[0])}
}

func storeRecord(memory *arena.Arena, r record) arena.Address {
	lengthWidth := 1
	if len(r.key) >= 0x80 {
		lengthWidth = 2
	}
	address, block := memory.Allocate(1 + lengthWidth + len(r.key) + len(r.root))
	block[0] = byte(r.height)
	binary.PutUvarint(block[1:], uint64(len(r.key)))
	copy(block[1+lengthWidth:], r.key)
	copy(block[1+lengthWidth+len(r.key):], r.root)
	return address
}
