// Package kernel holds the arithmetic of vector search, once per instruction set.
//
// Invariants:
//   - A row is Stride(dimension) unsigned bytes: an int8 code plus 128. A query
//     is as many int8 codes, zero beyond the dimension and at most
//     Set.QueryLimit in magnitude. Their integer dot product is exact.
//   - Set.DotExact returns the same bits for every Set.
package kernel

//go:generate go run -C generator . -out ../kernel_amd64.s -stubs ../stubs_amd64.go -pkg kernel

import "unsafe"

const (
	// LaneCount is the number of queries in a panel.
	LaneCount = 16
	// ChunkRows is the largest row count of Set.ScorePanels.
	ChunkRows = 256
	// BlockRows is the granularity of the row count of Set.ScorePanels.
	BlockRows = 16
	// ExactWidth is the number of partial sums of Set.DotExact.
	ExactWidth = 16
	// CodeBias is added to the codes of a row to make them unsigned.
	CodeBias = 128
	// CommonQueryLimit is a query magnitude that every Set accepts.
	CommonQueryLimit = 64

	cacheLineBytes = 64
	// lookaheadBytes is how much row data Set.ScoreRows keeps in flight.
	lookaheadBytes = 6144
)

// Set is the implementation of the kernels for one instruction set.
type Set struct {
	Name string
	// QueryLimit is the largest magnitude of a query code.
	QueryLimit int
	// PanelCost is the time of ScorePanels per row and panel, in units of the time of ScoreRows per row that is not cached.
	PanelCost float64
	// TileCost is the time of a multiply-add in ScoreTiles over that in ScorePanels, relative to the VNNI kernels.
	TileCost float64

	// directionBlock is the number of directions that projectRows handles at once.
	directionBlock int
	// maxTileSum is the largest magnitude of an integer dot product that scoreTiles can compute.
	maxTileSum float64

	// scoreTiles[i] handles i+1 queries.
	scoreTiles     []tileKernel
	foldMaxima     func(maxima, bounds *int16, length, period int)
	selectBounds   func(bounds *int16, tileCount int, lowest, width uint16, firstRow uint32, survivors *uint32) int
	multiplyVector func(products *float32, rowCount int, matrix *float32, stride int, vector *float32, length int)

	scoreRows  func(codes *byte, stride int, scales *float32, rows *uint32, count, lookahead int, query *int8, offset int32, factor, threshold float32, values *float32, masks *byte)
	scorePanel func(codes *byte, stride int, scales *float32, count int, queries *int8, lanes *int32, values *float32, masks *uint16)
	// scorePanelPair is nil if it would be no faster than two calls of scorePanel.
	scorePanelPair     func(codes *byte, stride int, scales *float32, count int, queries *int8, lanes *int32, values *float32, masks *uint16)
	projectRows        func(codes *byte, stride int, scales *float32, rowCount int, directions *int8, offsets *int32, inverseNorms *float32, directionCount int, maxima *float32) float32
	quantizeAlignments func(projections, centerTerms *float32, gain float32, count int, alignments, maxima *int8)
	selectClusters     func(projections, lengths, residuals *float32, alignments *int8, count int, along, across, threshold float32, masks *byte)
	listGroups         func(clusters *uint32, clusterCount int, firstGroups *uint32, projections, lengths, clusterResiduals *float32, residuals *byte, alignments *int8, along, across, threshold float32, bitPositions *uint64, groups *uint32, bases *float32) int
	screenSketches     func(sketches *byte, sketchBytes int, scales *float32, groups *uint32, bases *float32, count, lookahead int, tables *byte, unit, offset, factor, threshold float32, survivors *uint32) int
	prefetchList       func(base *byte, stride int, indexes *uint32, count int)
	widen              func(wide *float64, narrow *float32, length int) float32
	quantize           func(values *float64, length int, gain float64, codes *int8) (codeSum, codeSquares, errorSquares float64)
	subtractCenter     func(values *float64, weight float64, center *float32, centerGain float64, length int, signs *byte) (squares, absoluteSum float64)
	dotExact           func(left *float64, right *float32, length int) float64

	multiplyCodes    func(rows **int8, count int, query *int16, width int, products *int32)
	scanEntries      func(tasks *byte, count int, tables *byte, width int, sumGain int16, caps *int16)
	measureDistances func(rows **uint64, count int, planes *uint64, wordCount int, results *uint64)
	intersectClauses func(result *uint64, wordCount int, terms *byte, termCount int)
	listSetBits      func(chunk *uint64, firstIndex uint32, indexes *uint32) int
	selectMembers    func(tasks *byte, count int, members *uint64, wordCount int, slots, rows *uint32) int
}

// Supported returns the sets that this CPU can run, the fastest first.
func Supported() []*Set { return append(detectAcceleratedSets(), portableSet) }

// Stride returns the length of a row or query of the given dimension.
func Stride(dimension int) int { return RoundUp(dimension, cacheLineBytes) }

// RoundUp returns the smallest multiple of unit that is at least value.
func RoundUp(value, unit int) int { return (value + unit - 1) / unit * unit }

// Query is the int8 form of a query.
type Query struct {
	Codes []int8
	// Offset is added to an integer dot product, to cancel CodeBias.
	Offset int32
	// Factor multiplies RowScale.Radius.
	Factor float32
}

// ScoreRows sets values[i] to the upper bound of row rows[i], and bit i%4 of
// masks[i/4] if that is at least threshold. Every row must lie inside codes and
// scales. It treats rows as padded to a multiple of four, and overwrites that padding.
func (s *Set) ScoreRows(codes []byte, scales []RowScale, rows []uint32, query Query, threshold float32, values []float32, masks []byte) {
	for len(rows)%4 != 0 {
		rows = rows[:len(rows)+1]
		rows[len(rows)-1] = rows[0]
	}
	values, masks = values[:len(rows)], masks[:len(rows)/4]
	stride := len(query.Codes)
	s.scanWithPrefetch(codes, stride, scales, rows, RoundUp(lookaheadBytes/stride, 4), func(start, end, lookahead int) {
		s.scoreRows(&codes[0], stride, &scales[0].Scale, &rows[start], end-start, lookahead,
			&query.Codes[0], query.Offset, query.Factor, threshold, &values[start], &masks[start/4])
	})
}

// PrefetchSlice prefetches the first lookaheadBytes of values. A loop that writes them would wait for one cache miss after another.
func PrefetchSlice[T any](values []T) {
	if len(values) > 0 {
		Prefetch(unsafe.Pointer(&values[0]), min(len(values)*int(unsafe.Sizeof(values[0])), lookaheadBytes))
	}
}

// PrefetchElements prefetches the elements of values at indexes.
func PrefetchElements[T any](s *Set, values []T, indexes []uint32) {
	if len(indexes) > 0 {
		s.prefetchList((*byte)(unsafe.Pointer(&values[0])), int(unsafe.Sizeof(values[0])), &indexes[0], len(indexes))
	}
}

// DotExact returns the dot product of two vectors of float32 values, the left
// one widened, whose common length is a multiple of ExactWidth.
//
// The product at index i is added to partial sum i%16 in ascending order of i.
// Then sum j+8 is added to sum j, and likewise j+4, j+2 and j+1. A product of
// two float32 values is exact in float64, so a fused multiply-add gives the same
// bits as a multiplication and an addition, and nothing overflows or underflows.
func (s *Set) DotExact(left []float64, right []float32) float64 {
	return s.dotExact(&left[0], &right[:len(left)][0], len(left))
}
