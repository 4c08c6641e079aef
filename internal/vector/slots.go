package vector

import (
	"math"
	"math/bits"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/bilmora/genpin/internal/vector/offheap"
)

// Slot identifies a row from its insertion until the floor passes its deletion.
type Slot uint32

// notDeleted is the deleted generation of a live row.
const notDeleted = math.MaxUint64

const slotChunkBytes = 4 << 20

// slotHeader is one cache line. The row's vector follows it.
type slotHeader struct {
	created  uint64
	deleted  atomic.Uint64
	norm     float64
	idLength uint32
	inlineID [36]byte
}

func (h *slotHeader) isVisible(generation uint64) bool {
	return h.created <= generation && generation < h.deleted.Load()
}

// slotTable stores the rows. allocate and free need Index.mutex; the other methods need only a pinned view.
type slotTable struct {
	// width is the dimension rounded up to kernel.ExactWidth; the padding is zero.
	width      int
	slotBytes  int
	chunkShift int
	chunks     atomic.Pointer[[][]byte]
	// longIDs maps a Slot to an id that does not fit in its header.
	longIDs sync.Map

	arena     offheap.Arena
	usedCount int
	freeSlots []Slot
}

func newSlotTable(width int) *slotTable {
	t := &slotTable{width: width, slotBytes: int(unsafe.Sizeof(slotHeader{})) + 4*width}
	t.chunkShift = bits.Len(uint(slotChunkBytes / t.slotBytes))
	t.chunks.Store(new([][]byte))
	return t
}

func (t *slotTable) getHeader(slot Slot) *slotHeader {
	chunk := (*t.chunks.Load())[slot>>t.chunkShift]
	return (*slotHeader)(unsafe.Pointer(&chunk[int(slot&(1<<t.chunkShift-1))*t.slotBytes]))
}

func (t *slotTable) getVector(header *slotHeader) []float32 {
	return unsafe.Slice((*float32)(unsafe.Add(unsafe.Pointer(header), unsafe.Sizeof(*header))), t.width)
}

func (t *slotTable) getID(slot Slot) []byte {
	if header := t.getHeader(slot); int(header.idLength) <= len(header.inlineID) {
		return header.inlineID[:header.idLength]
	}
	id, _ := t.longIDs.Load(slot)
	return id.([]byte)
}

// allocate returns a slot that holds id.
func (t *slotTable) allocate(id []byte) (Slot, error) {
	slot := Slot(t.usedCount)
	if last := len(t.freeSlots) - 1; last >= 0 {
		slot, t.freeSlots = t.freeSlots[last], t.freeSlots[:last]
	} else {
		if chunks := *t.chunks.Load(); t.usedCount == len(chunks)<<t.chunkShift {
			chunk, err := offheap.Allocate[byte](&t.arena, t.slotBytes<<t.chunkShift)
			if err != nil {
				return 0, err
			}
			chunks = append(chunks, chunk)
			t.chunks.Store(&chunks)
		}
		t.usedCount++
	}
	header := t.getHeader(slot)
	if int(header.idLength) > len(header.inlineID) {
		t.longIDs.Delete(slot)
	}
	header.idLength = uint32(len(id))
	if copy(header.inlineID[:], id) < len(id) {
		t.longIDs.Store(slot, append([]byte(nil), id...))
	}
	return slot, nil
}

func (t *slotTable) free(slots []Slot) { t.freeSlots = append(t.freeSlots, slots...) }
