package capped

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/bilmora/genpin/internal/vector/kernel"
)

// A sketch is an entry of a row relative to its nearest group, stored under the row's number. It caps the rank score
// in a filtered search, which can therefore reject a match after one cache line instead of its int8 codes.
//
// Its first word has the weights and the group, and the others have the signs.

// These constants are part of the ranking.
const (
	// The margin of a sketch, in standard deviations of its error, rises with the effort. It is above that of an entry,
	// because a row has only one sketch.
	minSketchMargin  = 1.2
	sketchMarginStep = 0.035
)

// countSketchWords returns a size with which no sketch reads more cache lines than it fills.
func countSketchWords(signWidth int) int {
	const lineWords = 8
	count := 1 + signWidth/64
	return kernel.RoundUp(count, min(1<<bits.Len(uint(count-1)), lineWords))
}

func (e *entry) storeSketch(sketch []uint64, group uint32) {
	sketch[0] = uint64(group)<<32 | uint64(uint16(e.centroidWeight))<<16 | uint64(uint16(e.signWeight))
	for word := range len(e.signs) / 8 {
		sketch[1+word] = binary.LittleEndian.Uint64(e.signs[8*word:])
	}
}

// sketchQuery is a query in the form that sketches are compared with.
type sketchQuery struct {
	// planes has the bits of a level from 0 to 15 for each element, the lowest bit first.
	planes [][kernel.PlaneCount]uint64
	// The scaled sum of a sketch with its margin is sumOffset minus sumGain for each unit of its weighted distance.
	sumOffset, sumGain int32

	// The remaining fields are scratch memory.
	sketches  []*uint64
	distances []kernel.RowDistance
	loneRow   [1]uint32
	loneCap   [1]int16
}

// setQuery takes a scanner that has the query.
func (q *sketchQuery) setQuery(source *scanner, effort int) {
	const maxLevel = 1<<kernel.PlaneCount - 1
	q.planes = resizeSlice(q.planes, len(source.codes)/64)
	for word := range q.planes {
		var first, second, third, fourth uint64
		for _, code := range source.codes[64*word:][:64] {
			// A code is about twice 2*level - maxLevel.
			level := uint64(code+kernel.MaxTableCode+1) / 4
			first = first>>1 | level<<63
			second = second>>1 | level>>1<<63
			third = third>>1 | level>>2<<63
			fourth = fourth>>1 | level>>3<<63
		}
		q.planes[word] = [kernel.PlaneCount]uint64{first, second, third, fourth}
	}
	margin := minSketchMargin + float64(sketchMarginStep*float64(effort))
	q.sumGain = 2 * source.sumGain
	q.sumOffset = maxLevel*int32(len(source.codes))*source.sumGain + int32(margin*source.marginUnit)
}

// computeCaps sets caps to the estimates of q.distances plus their margin, in capUnit.
func (q *sketchQuery) computeCaps(caps, groupScores []int16) {
	sumOffset, sumGain := q.sumOffset, q.sumGain
	for i, sketch := range q.distances[:len(caps)] {
		signTerm := int64(int16(sketch.Header)) * int64(sumOffset-sumGain*int32(sketch.Distance))
		groupTerm := int64(int16(sketch.Header>>16)) * 2 * int64(groupScores[sketch.Header>>32])
		caps[i] = saturateInt16(int32((signTerm + groupTerm) >> 15))
	}
}

// appendSketchCaps appends the cap of each of rows.
func (s *searcher) appendSketchCaps(caps []int16, rows []uint32) []int16 {
	// The memory of a chunk stays in the first cache.
	const chunkRows = 512
	q := &s.sketchQuery
	for chunk := range slices.Chunk(rows, chunkRows) {
		q.sketches = resizeSlice(q.sketches, 2*chunkRows)[:len(chunk)]
		s.index.sketches.LocateRows(q.sketches, chunk)
		q.distances = resizeSlice(q.distances, len(chunk))
		s.scanner.kernels.MeasureDistances(q.sketches, q.planes, q.distances)
		caps = slices.Grow(caps, len(chunk))[:len(caps)+len(chunk)]
		q.computeCaps(caps[len(caps)-len(chunk):], s.groupScores)
	}
	return caps
}

// limitCap returns entryCap, or in a filtered search the cap of the sketch of row if that is lower.
func (s *searcher) limitCap(row uint32, entryCap int16) int16 {
	if s.query.Matches == nil {
		return entryCap
	}
	q := &s.sketchQuery
	q.loneRow[0] = row
	return min(entryCap, s.appendSketchCaps(q.loneCap[:0], q.loneRow[:])[0])
}
