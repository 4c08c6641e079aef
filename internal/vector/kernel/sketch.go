package kernel

import (
	"encoding/binary"
	"math"
	"slices"
)

// A sketch holds one bit for each dimension of BlockRows rows. Its run i of BlockRows bytes
// holds dimensions 8*i to 8*i+7: rows 0 to 7 in the even bytes, and rows 8 to 15 in the odd ones.

// SignBytes returns the size of the bits of one row of the given dimension.
func SignBytes(dimension int) int { return RoundUp(dimension, 32) / 8 }

func locateSketchRow(row int) int { return row%8*2 + row/8 }

// SetSketchRow stores the bits of one row in a sketch.
func SetSketchRow(sketch []byte, row int, signs []byte) {
	sketch = sketch[locateSketchRow(row):]
	for i, value := range signs {
		sketch[i*BlockRows] = value
	}
}

// SketchQuery bounds the dot product of a vector and the signs of a row: +1 for a set bit, -1 otherwise.
type SketchQuery struct {
	// tables has 16 bytes for every four dimensions, indexed by their bits. The dot
	// product is at most unit times the sum of the selected bytes, plus offset.
	tables       []byte
	unit, offset float32
	// Factor multiplies RowScale.Radius.
	Factor float32
}

// locateTable returns the offset of the table of dimensions 4*nibble to 4*nibble+3.
func locateTable(nibble int) int { return nibble&^7<<4 + nibble&1<<6 + nibble&6<<3 }

// SetVector computes the tables of values, whose length is 8*SignBytes.
func (q *SketchQuery) SetVector(values []float64) {
	q.tables = slices.Grow(q.tables[:0], 4*len(values))[:4*len(values)]
	// The floor keeps unit a normal float32.
	largest := 1e-20
	for i := 0; i < len(values); i += 4 {
		four := (*[4]float64)(values[i:])
		if sum := math.Abs(four[0]) + math.Abs(four[1]) + math.Abs(four[2]) + math.Abs(four[3]); sum > largest {
			largest = sum
		}
	}
	// Two entries must fit a byte, and the entries of a row 16 bits. Rounding adds at most 2 to an entry.
	gain := float64(min(math.MaxInt8, math.MaxUint16/(len(values)/4))-2) / largest
	// With codes c, errors e and signs s: s.(gain*values) <= s.c + sum|e| = 2*(the entries) - sum|c| + sum|e|.
	var errorSum float64
	var magnitudeSum int64
	for nibble := range len(values) / 4 {
		var codes [4]uint64
		var negativeSum int64
		for i, value := range (*[4]float64)(values[4*nibble:]) {
			code := int64(value*gain+CodeBias+0.5) - CodeBias
			errorSum += math.Abs(value*gain - float64(code))
			codes[i], negativeSum, magnitudeSum = uint64(code), negativeSum-min(code, 0), magnitudeSum+max(code, -code)
		}
		const everyByte = 0x0101010101010101
		low := uint64(negativeSum)*everyByte + codes[0]*0x0100010001000100 + codes[1]*0x0101000001010000 + codes[2]*0x0101010100000000
		table := q.tables[locateTable(nibble):][:16]
		binary.LittleEndian.PutUint64(table, low)
		binary.LittleEndian.PutUint64(table[8:], low+codes[3]*everyByte)
	}
	q.unit, q.offset = float32(2/gain), float32((errorSum-float64(magnitudeSum))/gain)
}

// Survivor is a group with a bit for each of its rows that passed the sketch bound. The assembly kernels depend on its layout.
type Survivor struct{ Group, Rows uint32 }

// ScreenSketches stores in survivors the groups with a row for which bases[i] + Scale*dot + Radius*query.Factor is at least threshold,
// where dot is the bound of query for that row of sketch groups[i]. It returns their count. Every group must lie inside sketches and scales.
func (s *Set) ScreenSketches(sketches []byte, scales []RowScale, groups []uint32, bases []float32, query *SketchQuery, threshold float32, survivors []Survivor) (count int) {
	sketchBytes := len(query.tables) / 2
	bases, survivors = bases[:len(groups)], survivors[:len(groups)]
	s.scanWithPrefetch(sketches, sketchBytes, scales, groups, max(lookaheadBytes/sketchBytes, 1), func(start, end, lookahead int) {
		count += s.screenSketches(&sketches[0], sketchBytes, &scales[0].Scale, &groups[start], &bases[start], end-start, lookahead,
			&query.tables[0], query.unit, query.offset, query.Factor, threshold, &survivors[count].Group)
	})
	return count
}

// scanWithPrefetch prefetches the first lookahead entries of indexes, and covers
// the list with nonempty calls that never look beyond its end.
func (s *Set) scanWithPrefetch(data []byte, stride int, scales []RowScale, indexes []uint32, lookahead int, run func(start, end, lookahead int)) {
	if len(indexes) == 0 {
		return
	}
	lookahead = min(lookahead, len(indexes))
	PrefetchElements(s, scales, indexes[:lookahead])
	s.prefetchList(&data[0], stride, &indexes[0], lookahead)
	if lookahead < len(indexes) {
		run(0, len(indexes)-lookahead, lookahead)
	}
	run(len(indexes)-lookahead, len(indexes), 0)
}
