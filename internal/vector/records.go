package vector

import (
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

const recordChunkBytes = 4 << 20

// recordHeader is one cache line. The row's vector follows it.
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
	width        int
	recordBytes  int
	chunkRecords uint32
	chunks       atomic.Pointer[[][]byte]
	blocks       arena.Arena

	arena       offheap.Arena
	usedCount   int
	freeRecords []RecordID
}

func newRecordTable(width int) *recordTable {
	t := &recordTable{width: width, recordBytes: int(unsafe.Sizeof(recordHeader{})) + 4*width}
	t.chunkRecords = uint32(recordChunkBytes / t.recordBytes)
	t.chunks.Store(new([][]byte))
	return t
}

func (t *recordTable) getHeader(record RecordID) *recordHeader {
	chunk := (*t.chunks.Load())[uint32(record)/t.chunkRecords]
	return (*recordHeader)(unsafe.Pointer(&chunk[int(uint32(record)%t.chunkRecords)*t.recordBytes]))
}

func (t *recordTable) getVector(header *recordHeader) []float32 {
	return unsafe.Slice((*float32)(unsafe.Add(unsafe.Pointer(header), unsafe.Sizeof(*header))), t.width)
}

func (t *recordTable) prefetch(record RecordID) {
	kernel.Prefetch(unsafe.Pointer(t.getHeader(record)), t.recordBytes)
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
		if chunks := *t.chunks.Load(); t.usedCount == len(chunks)*int(t.chunkRecords) {
			chunk, err := offheap.Allocate[byte](&t.arena, recordChunkBytes)
			if err != nil {
				return 0, err
			}
			chunks = append(chunks, chunk)
			t.chunks.Store(&chunks)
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

func (t *recordTable) countBytes() int { return t.arena.Size() + int(t.blocks.MappedBytes()) }

func (t *recordTable) release() {
	t.arena.Release()
	t.blocks.Close()
}
