package vector

import (
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"unsafe"

	"github.com/bilmora/genpin/internal/arena"
	"github.com/bilmora/genpin/internal/offheap"
	"github.com/bilmora/genpin/internal/vector/kernel"
)

// RecordID identifies a row from its insertion until the floor passes its deletion.
type RecordID uint32

// The deleted generations of a live row, and of a row that no reader of its shard may ask for any more.
const (
	notDeleted = math.MaxUint64
	expired    = 0
)

const (
	headerChunkBytes = 2 << 20
	vectorChunkBytes = 4 << 20
	// With Options.SpillDirectory, the vectors after the first defaultSpillBytes are in files. So is a segment of exact
	// search with more rows than those. A smaller store keeps the speed of huge pages.
	defaultSpillBytes = 1 << 30
)

// recordHeader is one cache line.
type recordHeader struct {
	created uint64
	deleted atomic.Uint64
	norm    float64
	// block holds the id, followed by the payload.
	block                 arena.Address
	idLength, blockLength uint32
	shardID               uint32
	// inlineID saves a cache miss when ids break a tie.
	inlineID [20]byte
}

func (h *recordHeader) countPayloadBytes() int { return int(h.blockLength - h.idLength) }

func (h *recordHeader) isVisible(generation uint64) bool {
	return h.created <= generation && generation < h.deleted.Load()
}

// recordTable stores the rows. allocate, freeBlocks and freeRecords need RecordStore.mutex.
// The other methods need only a record that has not been reclaimed.
type recordTable struct {
	// width is the dimension rounded up to kernel.ExactWidth; the padding is zero.
	width   int
	headers *offheap.Table[recordHeader]
	vectors *offheap.Table[float32]
	blocks  arena.Arena

	// The records from spillCount on have their vectors in spillDirectory.
	spillDirectory string
	spillCount     int

	usedCount   int
	freeRecords []RecordID
}

func newRecordTable(width int, spillDirectory string) *recordTable {
	return &recordTable{
		width:          width,
		headers:        offheap.NewTable[recordHeader](1, headerChunkBytes),
		vectors:        offheap.NewTable[float32](width, vectorChunkBytes),
		spillDirectory: spillDirectory,
		spillCount:     defaultSpillBytes / (4 * width),
	}
}

// chooseDirectory returns the offheap.Arena.Directory of memory that extends to rowCount rows.
func (t *recordTable) chooseDirectory(rowCount int) string {
	if rowCount <= t.spillCount {
		return ""
	}
	return t.spillDirectory
}

func (t *recordTable) getHeader(record RecordID) *recordHeader {
	return &t.headers.GetRow(uint32(record))[0]
}

func (t *recordTable) getVector(record RecordID) []float32 { return t.vectors.GetRow(uint32(record)) }

func (t *recordTable) prefetch(record RecordID) {
	arena.PrefetchValue(t.getHeader(record))
	kernel.Prefetch(unsafe.Pointer(&t.getVector(record)[0]), 4*t.width)
}

func (t *recordTable) getBlock(header *recordHeader) []byte {
	return t.blocks.Prefix(header.block, int(header.blockLength))
}

func (t *recordTable) getID(record RecordID) []byte {
	header := t.getHeader(record)
	if int(header.idLength) <= len(header.inlineID) {
		return header.inlineID[:header.idLength]
	}
	return t.getBlock(header)[:header.idLength]
}

// allocate returns a record that holds id and payload.
func (t *recordTable) allocate(id, payload []byte) (RecordID, error) {
	if size := len(id) + len(payload); size > arena.MaxBlockBytes {
		return 0, fmt.Errorf("%w: id and payload have %d bytes, expected at most %d", ErrInvalidArgument, size, arena.MaxBlockBytes)
	}
	record := RecordID(t.usedCount)
	if last := len(t.freeRecords) - 1; last >= 0 {
		record, t.freeRecords = t.freeRecords[last], t.freeRecords[:last]
	} else {
		t.vectors.SpillTo(t.chooseDirectory(t.usedCount + 1))
		if err := errors.Join(t.headers.Grow(t.usedCount+1), t.vectors.Grow(t.usedCount+1)); err != nil {
			return 0, err
		}
		t.usedCount++
	}
	header := t.getHeader(record)
	address, block := t.blocks.Allocate(len(id) + len(payload))
	copy(block[copy(block, id):], payload)
	copy(header.inlineID[:], id)
	header.block, header.idLength, header.blockLength = address, uint32(len(id)), uint32(len(block))
	return record, nil
}

// freeBlocks frees the ids and payloads that records still hold. Their lifetimes remain readable.
func (t *recordTable) freeBlocks(records []RecordID) {
	for _, record := range records {
		if header := t.getHeader(record); header.block != 0 {
			t.blocks.Free(header.block)
			header.block = 0
		}
	}
}

func (t *recordTable) countBytes() int {
	return t.headers.CountBytes() + t.vectors.CountBytes() + int(t.blocks.MappedBytes())
}

func (t *recordTable) release() {
	t.headers.Release()
	t.vectors.Release()
	t.blocks.Close()
}
