package vector

import (
	"sync"
	"sync/atomic"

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
	codes  []byte
	scales []kernel.RowScale
	slots  []Slot
	// rowCount is stored after the row is written.
	rowCount atomic.Uint32

	postingsMutex sync.RWMutex
	postings      map[string]*posting
}

func newTailSegment(stride int) *segment {
	const paddedCapacity = tailCapacity + kernel.BlockRows
	return &segment{
		codes: make([]byte, paddedCapacity*stride), scales: make([]kernel.RowScale, paddedCapacity),
		slots: make([]Slot, tailCapacity), postings: map[string]*posting{},
	}
}

func (s *segment) appendRow(slot Slot, vector *operand, scale kernel.RowScale, labels [][]byte) {
	row := s.rowCount.Load()
	vector.storeCodes(s.codes[int(row)*len(vector.Codes):])
	s.scales[row], s.slots[row] = scale, slot
	s.postingsMutex.Lock()
	for _, label := range labels {
		list := s.postings[string(label)]
		if list == nil {
			list = &posting{}
			s.postings[string(label)] = list
		}
		list.add(row, len(s.slots))
	}
	s.postingsMutex.Unlock()
	s.rowCount.Store(row + 1)
}

// lifetime bounds the generations at which the rows of a span were visible when it was built.
type lifetime struct {
	// Some row may be visible in [minCreated, maxDeleted); all were in [maxCreated, minDeleted).
	minCreated, maxDeleted uint64
	maxCreated, minDeleted uint64
}

var emptyLifetime = lifetime{minCreated: notDeleted, minDeleted: notDeleted}

func (l *lifetime) include(created, deleted uint64) {
	l.minCreated, l.maxDeleted = min(l.minCreated, created), max(l.maxDeleted, deleted)
	l.maxCreated, l.minDeleted = max(l.maxCreated, created), min(l.minDeleted, deleted)
}

func (l *lifetime) mayHaveVisibleRow(generation uint64) bool {
	return l.minCreated <= generation && generation < l.maxDeleted
}

func (l *lifetime) hasOnlyVisibleRows(generation uint64) bool {
	return l.maxCreated <= generation && generation < l.minDeleted
}
