package kernel

import (
	"unsafe"

	"github.com/bilmora/genpin/internal/arena"
)

// RowScale converts the integer dot product of a row into an upper bound of
// its score: dot*Scale + Radius*factor, where factor belongs to the query.
type RowScale struct {
	Scale, Radius float32
}

// Lanes holds the parameters of the queries of a Panel. The assembly kernels depend on its layout.
type Lanes struct {
	Offsets    [LaneCount]int32
	Factors    [LaneCount]float32
	Thresholds [LaneCount]float32
}

// Panel is up to LaneCount queries, interleaved in groups of four dimensions.
type Panel struct {
	Lanes
	codes []int8
}

// NewPanel returns a panel of zero queries of length stride.
func NewPanel(stride int) *Panel {
	// Go aligns an allocation whose size is a multiple of 1024 to a cache line.
	return &Panel{codes: make([]int8, stride*LaneCount)}
}

// SetQuery stores a query in lane.
func (p *Panel) SetQuery(lane int, query Query) {
	interleaveCodes(p.codes[4*lane:], query.Codes, LaneCount)
	p.Offsets[lane], p.Factors[lane] = query.Offset, query.Factor
}

// interleaveCodes copies codes to the first of laneCount lanes of four bytes.
func interleaveCodes(target, codes []int8, laneCount int) {
	for i := 0; i < len(codes); i += 4 {
		*(*[4]int8)(target[i*laneCount:]) = [4]int8(codes[i:])
	}
}

// ScorePanel scores the first len(scales) rows of codes, a positive multiple of
// BlockRows, against panel. It sets values[row][lane] to the upper bound, and
// bit lane of masks[row] if that is at least the lane's threshold. Rounding may
// differ between sets, and RowScale.Radius must allow for it.
func (s *Set) ScorePanel(codes []byte, scales []RowScale, panel *Panel, values [][LaneCount]float32, masks []uint16) {
	count, stride := len(scales), len(panel.codes)/LaneCount
	if count%BlockRows != 0 || len(codes) < count*stride || len(values) < count || len(masks) < count {
		panic("kernel: an argument of ScorePanel is too short for the row count")
	}
	s.scorePanel(&codes[0], stride, &scales[0].Scale, count, &panel.codes[0], &panel.Offsets[0], &values[0][0], &masks[0])
}

// Prefetch starts loading length bytes at address into the cache.
func Prefetch(address unsafe.Pointer, length int) {
	arena.Prefetch(unsafe.Slice((*byte)(address), length))
}
