package vector

import (
	"encoding/binary"
	"math"
	"unsafe"

	"github.com/bilmora/genpin/internal/vector/kernel"
)

// The int8 bound. Let x be a row (divided by its norm for Cosine) and q a query,
// scaled so that its largest element is the kernel's query limit. Write
// x = Scale*X + ex and q = Q + eq, with integer vectors X and Q. Then
//
//	q.x = Scale*(Q.X) + q.ex + eq.(Scale*X)
//	   <= Scale*(Q.X) + |q|*|ex| + |eq|*|Scale*X|
//	   <= Scale*(Q.X) + hypot(|ex|, c*|Scale*X|) * hypot(|q|, |eq|/c)
//
// for any c > 0, by the Cauchy-Schwarz inequality twice. The first hypot is the
// row's Radius, and the second is the query's factor.
const (
	// errorRatio is c. The last inequality is tight when it equals the relative quantization errors.
	errorRatio = 0.007
	// roundingSlack, relative to |q|*|x|, exceeds the rounding error of the few
	// float32 operations in a bound and of the float64 sums by a factor over 10.
	roundingSlack = 1e-5

	// Outside these norms a bound could underflow or overflow in float32, so a
	// row gets zero codes and a trivial bound.
	minBoundedNorm = 1e-30
	maxBoundedNorm = 1e30
)

var (
	positiveInfinity = float32(math.Inf(1))
	negativeInfinity = float32(math.Inf(-1))
)

// operand is a vector prepared for the kernels. Fields after gain describe gain*values.
type operand struct {
	values []float64
	norm   float64
	gain   float64

	kernel.Query
	codeNorm  float64
	errorNorm float64
}

func (s *space) newOperand() operand {
	return operand{values: make([]float64, s.width), Query: kernel.Query{Codes: make([]int8, s.stride)}}
}

// widen sets values and norm from a vector that is padded to the space's width. It returns the largest magnitude.
func (o *operand) widen(kernels *kernel.Set, vector []float32) float32 {
	largest := kernels.Widen(o.values, vector)
	o.norm = math.Sqrt(kernels.DotExact(o.values, vector))
	return largest
}

// prepare is widen followed by quantization to codes of magnitude at most limit.
func (o *operand) prepare(kernels *kernel.Set, vector []float32, limit int) {
	gain := 1.0
	if largest := o.widen(kernels, vector); largest > 0 {
		gain = float64(limit) / float64(largest)
	}
	o.quantize(kernels, gain)
}

// quantize sets the fields from gain on, after widen. gain*values must fit an int8.
func (o *operand) quantize(kernels *kernel.Set, gain float64) {
	o.gain = gain
	codeSum, codeSquares, errorSquares := kernels.Quantize(o.values, gain, o.Codes)
	o.Offset, o.codeNorm, o.errorNorm = -kernel.CodeBias*int32(codeSum), math.Sqrt(codeSquares), math.Sqrt(errorSquares)
	// The factor is positive, so that an infinite radius never gives NaN.
	o.Factor = float32(max(math.Hypot(o.gain*o.norm, o.errorNorm/errorRatio), 1))
}

// storeCodes writes the codes in the unsigned form of a row.
func (o *operand) storeCodes(row []byte) {
	for i := 0; i < len(o.Codes); i += 8 {
		binary.NativeEndian.PutUint64(row[i:], *(*uint64)(unsafe.Pointer(&o.Codes[i]))^kernel.CodeBias*0x0101010101010101)
	}
}

// space holds the parameters that every part of an index shares.
type space struct {
	dimension int
	metric    Metric
	// width and stride are the padded lengths of a float32 vector and of its codes.
	width, stride int
	// signBytes is the size of a row in a sketch.
	signBytes int
	kernels   *kernel.Set
}

// computeRowWeight returns the multiplier that turns a stored vector into the x of the bounds.
func (s *space) computeRowWeight(norm float64) float64 {
	if s.metric == Cosine && norm > 0 {
		return 1 / norm
	}
	return 1
}

// computeWeightedNorm returns |x| for a stored vector of the given norm.
func (s *space) computeWeightedNorm(norm float64) float64 { return s.computeRowWeight(norm) * norm }

func (s *space) computeRowScale(row *operand) kernel.RowScale {
	weight := s.computeRowWeight(row.norm)
	norm := weight * row.norm
	if norm < minBoundedNorm {
		return kernel.RowScale{Radius: 2 * minBoundedNorm}
	}
	if norm > maxBoundedNorm {
		return kernel.RowScale{Radius: positiveInfinity}
	}
	scale := weight / row.gain
	radius := scale*math.Hypot(row.errorNorm, errorRatio*row.codeNorm) + roundingSlack*norm
	return kernel.RowScale{Scale: float32(scale), Radius: float32(radius)}
}

// computeScore returns the score that Search reports.
func (s *space) computeScore(query *operand, row []float32, rowNorm float64) float32 {
	score := s.kernels.DotExact(query.values, row)
	if divisor := query.norm * rowNorm; s.metric == Cosine && divisor > 0 {
		score /= divisor
	}
	if math.Abs(score) > math.MaxFloat32 {
		score = math.Copysign(math.MaxFloat32, score)
	}
	if rounded := float32(score); rounded != 0 {
		return rounded
	}
	return 0 // Never negative zero.
}

// computeThreshold returns a value of q.x below which a row's reported score is strictly less than score.
func (s *space) computeThreshold(query *operand, score float32) float32 {
	gain := query.gain
	if s.metric == Cosine && query.norm > 0 {
		gain *= query.norm
	}
	threshold := min(float64(math.Nextafter32(score, negativeInfinity))*gain, math.MaxFloat32)
	if threshold < -math.MaxFloat32 {
		return negativeInfinity
	}
	return math.Nextafter32(float32(threshold), negativeInfinity)
}
