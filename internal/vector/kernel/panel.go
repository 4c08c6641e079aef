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

// Lanes holds the parameters of the queries of a panel. The assembly kernels depend on its layout.
type Lanes struct {
	Offsets    [LaneCount]int32
	Factors    [LaneCount]float32
	Thresholds [LaneCount]float32
}

// PanelPair is two panels. A panel is LaneCount queries, interleaved in groups of four dimensions.
type PanelPair struct {
	Lanes [2]Lanes
	codes []int8
}

// NewPanelPair returns panels of zero queries of length stride.
func NewPanelPair(stride int) *PanelPair {
	// Go aligns an allocation whose size is a multiple of 1024 to a cache line.
	return &PanelPair{codes: make([]int8, 2*stride*LaneCount)}
}

// SetQuery stores a query in lane index%LaneCount of panel index/LaneCount.
func (p *PanelPair) SetQuery(index int, query Query) {
	panel, lane := index/LaneCount, index%LaneCount
	interleaveCodes(p.codes[panel*len(p.codes)/2+4*lane:], query.Codes, LaneCount)
	p.Lanes[panel].Offsets[lane], p.Lanes[panel].Factors[lane] = query.Offset, query.Factor
}

// interleaveCodes copies codes to the first of laneCount lanes of four bytes.
func interleaveCodes(target, codes []int8, laneCount int) {
	for i := 0; i < len(codes); i += 4 {
		*(*[4]int8)(target[i*laneCount:]) = [4]int8(codes[i:])
	}
}

// PanelScores is indexed by panel and row. Values holds the upper bound for each lane, and
// Masks a bit for each lane whose threshold that reaches. The assembly kernels depend on its layout.
type PanelScores struct {
	Values [2][ChunkRows][LaneCount]float32
	Masks  [2][ChunkRows]uint16
}

// ScorePanels scores the first len(scales) rows of codes, a positive multiple of BlockRows, against the
// first panelCount panels of pair. Rounding may differ between sets, and RowScale.Radius must allow for it.
func (s *Set) ScorePanels(codes []byte, scales []RowScale, pair *PanelPair, panelCount int, scores *PanelScores) {
	count, stride := len(scales), len(pair.codes)/2/LaneCount
	if count%BlockRows != 0 || count > ChunkRows || len(codes) < count*stride {
		panic("kernel: the row count of ScorePanels is invalid or exceeds the codes")
	}
	run := s.scorePanel
	if panelCount == 2 && s.scorePanelPair != nil {
		run, panelCount = s.scorePanelPair, 1
	}
	for i := range panelCount {
		run(&codes[0], stride, &scales[0].Scale, count, &pair.codes[i*stride*LaneCount], &pair.Lanes[i].Offsets[0], &scores.Values[i][0][0], &scores.Masks[i][0])
	}
}

// Prefetch starts loading length bytes at address into the cache.
func Prefetch(address unsafe.Pointer, length int) {
	arena.Prefetch(unsafe.Slice((*byte)(address), length))
}
