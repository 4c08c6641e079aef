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

// Slot identifies a row from its insertion until the floor passes its deletion.
type Slot uint32

// notDeleted is the deleted generation of a live row.
const notDeleted = math.MaxUint64

const slotChunkBytes = 4 << 20

// slotHeader is one cache line. The row's vector follows it.
type slotHeader struct {
	created uint64
	deleted atomic.Uint64
	norm    float64
	// block holds the id, followed by the payload.
	block                 arena.Address
	idLength, blockLength uint32
	// inlineID saves a cache miss when ids break a tie.
	inlineID [24]byte
}

func (h *slotHeader) isVisible(generation uint64) bool {
	return h.created <= generation && generation < h.deleted.Load()
}

// slotTable stores the rows. allocate, free and freeBlocks need Index.mutex; the other methods need only a pinned view.
type slotTable struct {
	// width is the dimension rounded up to kernel.ExactWidth; the padding is zero.
	width      int
	slotBytes  int
	chunkSlots uint32
	chunks     atomic.Pointer[[][]byte]
	blocks     arena.Arena

	arena     offheap.Arena
	usedCount int
	freeSlots []Slot
}

func newSlotTable(width int) *slotTable {
	t := &slotTable{width: width, slotBytes: int(unsafe.Sizeof(slotHeader{})) + 4*width}
	t.chunkSlots = uint32(slotChunkBytes / t.slotBytes)
	t.chunks.Store(new([][]byte))
	return t
}

func (t *slotTable) getHeader(slot Slot) *slotHeader {
	chunk := (*t.chunks.Load())[uint32(slot)/t.chunkSlots]
	return (*slotHeader)(unsafe.Pointer(&chunk[int(uint32(slot)%t.chunkSlots)*t.slotBytes]))
}

func (t *slotTable) getVector(header *slotHeader) []float32 {
	return unsafe.Slice((*float32)(unsafe.Add(unsafe.Pointer(header), unsafe.Sizeof(*header))), t.width)
}

func (t *slotTable) prefetch(slot Slot) {
	kernel.Prefetch(unsafe.Pointer(t.getHeader(slot)), t.slotBytes)
}

func (t *slotTable) getBlock(header *slotHeader) []byte {
	return t.blocks.Prefix(header.block, int(header.blockLength))
}

func (t *slotTable) getID(slot Slot) []byte {
	header := t.getHeader(slot)
	if int(header.idLength) <= len(header.inlineID) {
		return header.inlineID[:header.idLength]
	}
	return t.getBlock(header)[:header.idLength]
}

// allocate returns a slot that holds id and payload.
func (t *slotTable) allocate(id, payload []byte) (Slot, error) {
	if size := len(id) + len(payload); size > arena.MaxBlockBytes {
		return 0, fmt.Errorf("%w: id and payload have %d bytes, expected at most %d", ErrInvalidArgument, size, arena.MaxBlockBytes)
	}
	slot := Slot(t.usedCount)
	if last := len(t.freeSlots) - 1; last >= 0 {
		slot, t.freeSlots = t.freeSlots[last], t.freeSlots[:last]
	} else {
		if chunks := *t.chunks.Load(); t.usedCount == len(chunks)*int(t.chunkSlots) {
			chunk, err := offheap.Allocate[byte](&t.arena, slotChunkBytes)
			if err != nil {
				return 0, err
			}
			chunks = append(chunks, chunk)
			t.chunks.Store(&chunks)
		}
		t.usedCount++
	}
	header := t.getHeader(slot)
	address, block := t.blocks.Allocate(len(id) + len(payload))
	copy(block[copy(block, id):], payload)
	copy(header.inlineID[:], id)
	header.block, header.idLength, header.blockLength = address, uint32(len(id)), uint32(len(block))
	return slot, nil
}

// freeBlocks frees the ids and payloads that slots still hold. Their lifetimes remain readable.
func (t *slotTable) freeBlocks(slots []Slot) {
	for _, slot := range slots {
		if header := t.getHeader(slot); header.block != 0 {
			t.blocks.Free(header.block)
			header.block = 0
		}
	}
}

func (t *slotTable) free(slots []Slot) {
	t.freeBlocks(slots)
	t.freeSlots = append(t.freeSlots, slots...)
}

func (t *slotTable) countBytes() int { return t.arena.Size() + int(t.blocks.MappedBytes()) }

func (t *slotTable) release() {
	t.arena.Release()
	t.blocks.Close()
}
