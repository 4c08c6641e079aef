package vector

import (
	"math"

	"github.com/bilmora/genpin/internal/vector/kernel"
)

// The tile bound. A basis is orthonormal: the common direction u, which has most of the data's energy, and the m
// directions that follow it, mixed by a random rotation so that each has an equal share. It splits unit vectors into
//
//	x = a*u + head + tail,  so that  q.x <= a(q)*a(x) + head(q).head(x) + |tail(q)|*|tail(x)|.
//
// A tile holds 4-bit codes of the head, which bound the middle term as in quantize.go. The int8 codes of such a
// segment are those of the remainder x - a*u after a fixed rotation, so that neither a common
// component nor a dimension with a high variance costs any precision.
//
// The radius of a remainder is its scale times a ratio that is common to the segment, so that the error term is
// a constant in the integer dot product. The Radius field of its kernel.RowScale holds a instead.
//
// The stored directions and the coordinates are rounded. Adding s to both squared tails adds at
// least s to the bound, by the Cauchy-Schwarz inequality, and so basis.tailSlack covers every rounding error.
const (
	// tileErrorRatio is c of quantize.go for 4-bit rows and int8 queries.
	tileErrorRatio = 1.0 / 32
	// tileStepRatio is the distance between two codes, in standard deviations, that is best for a normal distribution.
	// The root mean square of a row's codes is at most 1/tileStepRatio + 0.5, which is below kernel.MaxTileCodeRMS.
	tileStepRatio = 0.3352
	// A head of a unit vector is quantized as if its norm were at least minHeadNorm, and a remainder as if
	// its largest element were at least minRemainderElement. That bounds all gains, and the ratio of a radius.
	minHeadNorm         = 1e-3
	minRemainderElement = 0.02
	// The factor of a remainder is at least 1/remainderSlackGain of the query's norm.
	remainderSlackGain = 8
	// tinyRowRadius bounds a row below minBoundedNorm, for every factor that a query can have.
	tinyRowRadius = 1e3 * minBoundedNorm
	// splitBlockDirections is the number of directions that stay cached while a batch of vectors is split.
	splitBlockDirections = 16

	float32Epsilon = 1.0 / (1 << 24)
)

// basis is immutable.
type basis struct {
	*space
	// headCount is m, a multiple of kernel.TileStepDimensions.
	headCount int
	// directions has the m head directions, then u, then padding.
	directions matrix
	mixer      kernel.Mixer
	// survivorShare is the share of the rows that passed the tile bound in training.
	survivorShare float64
	// tailSlack and remainderSlack exceed the rounding errors of the two bounds, for unit vectors.
	tailSlack, remainderSlack float64
}

// newBasis returns nil if the first headCount+1 rows of directions are far from orthonormal. The bounds depend on no other property.
func newBasis(s *space, directions matrix, headCount int, survivorShare float64) *basis {
	var squares float64
	row := s.newOperand()
	for i := range headCount + 1 {
		s.kernels.Widen(row.values, directions.getRow(i))
		for j := range i + 1 {
			deviation := s.kernels.DotExact(row.values, directions.getRow(j))
			if i == j {
				deviation--
			}
			squares += 2 * deviation * deviation
		}
	}
	gramError := math.Sqrt(squares)
	if !(gramError < 0.01) {
		return nil
	}
	coordinateError := float64(s.width/kernel.MatrixColumnPadding+6) * float32Epsilon
	splitError := coordinateError * math.Sqrt(float64(headCount+1))
	return &basis{
		space: s, headCount: headCount, directions: directions, mixer: kernel.NewMixer(s.width), survivorShare: survivorShare,
		tailSlack:      5*splitError + 2*gramError + 2*roundingSlack,
		remainderSlack: 3*coordinateError + gramError + 2*kernel.MixingError + roundingSlack,
	}
}

func (b *basis) countSteps() int { return b.headCount / kernel.TileStepDimensions }

// splitVector is a unit vector, or zero, and its coordinates in a basis.
type splitVector struct {
	unit        []float32
	coordinates []float32
}

// setUnit sets v.unit to values, which have the given norm, divided by it.
func (v *splitVector) setUnit(values []float32, norm float64) {
	v.unit = resizeSlice(v.unit, len(values))
	weight := 0.0
	if norm > 0 {
		weight = 1 / norm
	}
	for i, value := range values {
		v.unit[i] = float32(weight * float64(value))
	}
}

// setCoordinates sets the coordinates of vectors from their unit fields.
func (b *basis) setCoordinates(vectors []*splitVector) {
	count := b.directions.countRows()
	for _, vector := range vectors {
		vector.coordinates = resizeSlice(vector.coordinates, count)
	}
	for first := 0; first < count; first += splitBlockDirections {
		end := min(first+splitBlockDirections, count)
		for _, vector := range vectors {
			b.kernels.MultiplyVector(vector.coordinates[first:end], b.directions.elements[first*b.width:], b.width, vector.unit)
		}
	}
}

// measureParts returns a, the norm of the head, and an upper bound of that of the tail, with its slack.
func (b *basis) measureParts(vector *splitVector) (common, headNorm, tailNorm float64) {
	var squares float64
	for _, value := range vector.coordinates[:b.headCount] {
		squares += float64(value) * float64(value)
	}
	common = float64(vector.coordinates[b.headCount])
	tailSquares := max(1-squares-common*common, 0)
	return common, math.Sqrt(squares), math.Sqrt(tailSquares + b.tailSlack)
}

// prepareRemainder sets remainder to the codes of unit - common*u, mixed. It overwrites unit.
func (b *basis) prepareRemainder(unit []float32, common float32, remainder *operand, limit int) {
	for i, value := range b.directions.getRow(b.headCount) {
		unit[i] -= common * value
	}
	b.mixer.MixElements(unit)
	largest := remainder.widen(b.kernels, unit)
	remainder.quantize(b.kernels, float64(limit)/max(float64(largest), minRemainderElement))
}

// encodeRow writes a row of target, whose x has the direction of vector and the given norm. It overwrites vector.unit and scratch,
// and returns the ratio of the radius of the remainder to its scale.
func (b *basis) encodeRow(target *segment, row int, vector *splitVector, norm float64, scratch *operand) float64 {
	terms := target.tiles.GetTerms(row)
	lane := row % kernel.TileRows
	if norm < minBoundedNorm || norm > maxBoundedNorm {
		radius := positiveInfinity
		if norm < minBoundedNorm {
			radius = tinyRowRadius
		}
		terms.Tails[lane] = radius
		clear(scratch.Codes)
		scratch.storeCodes(target.codes[row*b.stride:])
		target.scales[row] = kernel.RowScale{Scale: radius}
		return 1
	}
	common, headNorm, tailNorm := b.measureParts(vector)
	step := tileStepRatio * max(headNorm, minHeadNorm) / math.Sqrt(float64(b.headCount))
	inverseStep := 1 / step
	codes := castBytes[byte](scratch.Codes[:b.headCount])
	var codeSquares, errorSquares float64
	for i, value := range vector.coordinates[:b.headCount] {
		scaled := float64(value) * inverseStep
		code := min(max(int(scaled+kernel.TileCodeBias+0.5), 0), 15)
		codes[i] = byte(code)
		decoded := float64(code) - kernel.TileCodeBias
		codeSquares += decoded * decoded
		errorSquares += (scaled - decoded) * (scaled - decoded)
	}
	target.tiles.SetCodes(row, codes)
	terms.Scales[lane] = float32(norm * step)
	terms.Commons[lane] = float32(norm * common)
	terms.Errors[lane] = float32(norm * step * math.Sqrt(errorSquares+tileErrorRatio*tileErrorRatio*codeSquares))
	terms.Tails[lane] = float32(norm * tailNorm)

	b.prepareRemainder(vector.unit, float32(common), scratch, math.MaxInt8)
	scratch.storeCodes(target.codes[row*b.stride:])
	target.scales[row] = kernel.RowScale{Scale: float32(norm / scratch.gain), Radius: float32(norm * common)}
	return math.Hypot(scratch.errorNorm, errorRatio*scratch.codeNorm) + remainderSlackGain*b.remainderSlack*scratch.gain
}

// splitQuery is a query for the segments of one basis.
type splitQuery struct {
	splitVector
	// norm is that of q in the unit of a threshold, and headGain in the unit of the terms of head.
	norm, headGain float64
	head           kernel.TileQuery

	remainder operand
	// remainderFactor multiplies a radius, and remainderGain converts a bound of remainder to the unit of a threshold.
	remainderFactor float64
	remainderGain   float32
}

// encode sets the remaining fields from norm and the coordinates in b.
func (q *splitQuery) encode(b *basis) {
	common, headNorm, tailNorm := b.measureParts(&q.splitVector)
	// The remainder's operand quantizes the head first. It needs zeros in place of a.
	clear(q.coordinates[b.headCount:])
	q.coordinates = append(q.coordinates, make([]float32, max(b.width-len(q.coordinates), 0))...)
	largest := q.remainder.widen(b.kernels, q.coordinates[:b.width])
	// Rounding adds at most half to each code.
	normLimit := b.kernels.GetTileQueryNormLimit(b.headCount) - math.Sqrt(float64(b.headCount))/2
	gain := min(math.MaxInt8/max(float64(largest), minHeadNorm), normLimit/max(headNorm, minHeadNorm))
	codeSum, _, errorSquares := b.kernels.Quantize(q.remainder.values, gain, q.remainder.Codes)
	copy(q.head.Codes[:b.headCount], q.remainder.Codes)
	// The offset is rounded up, which raises a bound by at most half a step.
	q.head.Offset = int32(math.Ceil(-kernel.TileCodeBias * codeSum))
	q.head.Common = float32(gain * common)
	q.head.Error = float32(math.Hypot(gain*headNorm, math.Sqrt(errorSquares)/tileErrorRatio))
	q.head.Tail = float32(gain * tailNorm)
	q.headGain = gain

	b.prepareRemainder(q.unit, float32(common), &q.remainder, b.kernels.QueryLimit)
	q.remainderFactor = max(float64(q.remainder.Factor), q.remainder.gain/remainderSlackGain)
	q.remainder.Factor = float32(q.remainder.gain * common)
	q.remainderGain = float32(q.norm / q.remainder.gain)
}

// getRemainderQuery returns the query for the int8 codes of source. Its offset is at least 1 above that of the codes, so that an infinite scale gives an infinite bound.
func (q *splitQuery) getRemainderQuery(source *segment) kernel.Query {
	query := q.remainder.Query
	query.Offset += int32(source.radiusRatio*q.remainderFactor) + 1
	return query
}
