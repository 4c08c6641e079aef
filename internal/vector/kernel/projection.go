package kernel

// DirectionPadding is the granularity of Directions.CountPadded.
const DirectionPadding = 64

// Directions is a list of unit vectors. The codes of Set.directionBlock of them are
// interleaved in groups of four dimensions. The padding repeats an earlier direction.
type Directions struct {
	count        int
	codes        []int8
	offsets      []int32
	inverseNorms []float32
}

// CountPadded returns the number of directions, rounded up to DirectionPadding.
func (d *Directions) CountPadded() int { return len(d.offsets) }

func locateDirection(index, stride, blockSize int) int {
	return index/blockSize*blockSize*stride + index%blockSize*4
}

// AppendDirection adds the direction of query.Codes, which have the given norm and are at most CommonQueryLimit in magnitude.
func (s *Set) AppendDirection(d *Directions, query Query, norm float64) {
	stride, end := len(query.Codes), d.count+1
	if d.count == d.CountPadded() {
		end = d.count + DirectionPadding
		d.codes = append(d.codes, make([]int8, DirectionPadding*stride)...)
		d.offsets = append(d.offsets, make([]int32, DirectionPadding)...)
		d.inverseNorms = append(d.inverseNorms, make([]float32, DirectionPadding)...)
	}
	for index := d.count; index < end; index++ {
		interleaveCodes(d.codes[locateDirection(index, stride, s.directionBlock):], query.Codes, s.directionBlock)
		d.offsets[index], d.inverseNorms[index] = query.Offset, float32(1/norm)
	}
	d.count++
}

// ProjectRows sets maxima[i] to the largest projection*Scale + Radius among the first len(scales) rows of codes, where
// projection is the dot product of a row and direction i. It returns the largest of those. Neither d nor scales is empty.
func (s *Set) ProjectRows(codes []byte, scales []RowScale, d *Directions, maxima []float32) float32 {
	count := d.CountPadded()
	stride := len(d.codes) / count
	return s.projectRows(&codes[:len(scales)*stride][0], stride, &scales[0].Scale, len(scales), &d.codes[0], &d.offsets[0], &d.inverseNorms[0], count, &maxima[:count][0])
}

// QuantizeAlignments sets alignments[i] to (projections[i]-centerTerms[i])*gain, rounded up and clamped
// to an int8, and raises maxima[i] to it. The length of projections is a positive multiple of 8.
func (s *Set) QuantizeAlignments(projections, centerTerms []float32, gain float32, alignments, maxima []int8) {
	count := len(projections)
	s.quantizeAlignments(&projections[0], &centerTerms[:count][0], gain, count, &alignments[:count][0], &maxima[:count][0])
}
