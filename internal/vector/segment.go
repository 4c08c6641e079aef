package vector

import (
	"math"
	"sync/atomic"
	"unsafe"

	"github.com/bilmora/genpin/internal/predicate"
	"github.com/bilmora/genpin/internal/vector/kernel"
)

// tailCapacity is the row count of a full tail segment.
const tailCapacity = 2048

// span is the rows [start, end) of a segment.
type span struct{ start, end uint32 }

func (s span) countRows() int { return int(s.end - s.start) }

// segment is an append-only array of quantized rows. codes and scales extend
// at least kernel.BlockRows beyond every row, so a kernel may start at any row.
type segment struct {
	attributes
	codes  []byte
	scales []kernel.RowScale
	rows   []rowSummary
	// If basis is not nil, tiles holds the heads of the rows, and codes their remainders.
	basis *basis
	tiles kernel.Tiles
	// radiusRatio is at least the ratio of the radius of each remainder to its scale.
	radiusRatio float64
	tileSummary tileSummary
	// rowCount is stored after the row and minCreated are written.
	rowCount atomic.Uint32
	// No row is visible outside [minCreated, maxDeleted).
	minCreated atomic.Uint64
	maxDeleted uint64
	// baseGeneration is the origin of the generations in rows.
	baseGeneration uint64
}

// rowSummary saves the read of a record whose row was already known to be invisible when it entered the segment.
type rowSummary struct {
	record RecordID
	// created and deleted are results of segment.encodeGeneration.
	created, deleted uint32
}

// mayBeVisible includes deleted itself, because distinct generations can have one encoding.
func (r *rowSummary) mayBeVisible(encodedGeneration uint32) bool {
	return r.created <= encodedGeneration && encodedGeneration <= r.deleted
}

// encodeGeneration is monotonic, and saturates at both ends.
func (s *segment) encodeGeneration(generation uint64) uint32 {
	return uint32(min(generation-min(generation, s.baseGeneration), math.MaxUint32))
}

func (s *segment) mayHaveVisibleRow(generation uint64) bool {
	return s.minCreated.Load() <= generation && generation < s.maxDeleted
}

func (s *segment) prefetchSummaries(rows span) {
	if rows.start < rows.end {
		kernel.Prefetch(unsafe.Pointer(&s.rows[rows.start]), min(rows.countRows(), kernel.ChunkRows)*int(unsafe.Sizeof(rowSummary{})))
	}
}

func newTailSegment(stride int, baseGeneration uint64) *segment {
	const paddedCapacity = tailCapacity + kernel.BlockRows
	s := &segment{
		codes: make([]byte, paddedCapacity*stride), scales: make([]kernel.RowScale, paddedCapacity),
		rows: make([]rowSummary, tailCapacity), maxDeleted: notDeleted, baseGeneration: baseGeneration,
	}
	s.rowCapacity = tailCapacity
	s.postings = map[string]*posting{}
	s.tailColumns = map[predicate.Column]*tailColumn{}
	s.minCreated.Store(notDeleted)
	return s
}

func (s *segment) appendRow(record RecordID, created uint64, vector *operand, scale kernel.RowScale, labels [][]byte, properties []byte) {
	row := s.rowCount.Load()
	vector.storeCodes(s.codes[int(row)*len(vector.Codes):])
	s.scales[row], s.rows[row] = scale, rowSummary{record, s.encodeGeneration(created), math.MaxUint32}
	if created < s.minCreated.Load() {
		s.minCreated.Store(created)
	}
	s.postingsMutex.Lock()
	for _, label := range labels {
		list := s.postings[string(label)]
		if list == nil {
			list = &posting{}
			s.postings[string(label)] = list
		}
		list.add(row, len(s.rows))
	}
	s.addProperties(row, properties)
	s.postingsMutex.Unlock()
	s.rowCount.Store(row + 1)
}
