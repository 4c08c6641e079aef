package capped

import (
	"math"
	"slices"
	"unsafe"

	"github.com/bilmora/genpin/internal/vector/kernel"
)

// codeMatrix holds directions as int8 codes. The length of a row is arbitrary, so it needs no scale.
type codeMatrix struct {
	width int
	codes []int8
}

func (m codeMatrix) countRows() int { return len(m.codes) / m.width }

func (m codeMatrix) getRow(row uint32) []int8 { return m.codes[int(row)*m.width:][:m.width] }

func (m codeMatrix) getBytes() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(m.codes))), len(m.codes))
}

func resizeSlice[T any](values []T, length int) []T { return slices.Grow(values[:0], length)[:length] }

// roundProduct returns value*gain, rounded to nearest even. The magnitude of the product is below 1<<22.
func roundProduct(value, gain float32) int32 {
	const shifter = 3 << 22
	return int32(math.Float32bits(float32(value*gain)+shifter) - math.Float32bits(shifter))
}

// findLargestMagnitude returns a positive number even for a zero vector.
func findLargestMagnitude(values []float32) float32 {
	largest := math.Float32bits(1e-20)
	for _, value := range values {
		largest = max(largest, math.Float32bits(value)&^(1<<31))
	}
	return math.Float32frombits(largest)
}

// quantizeValues scales values so that the largest magnitude is limit, and returns the gain.
func quantizeValues[Code int8 | int16](codes []Code, values []float32, limit float32) float32 {
	gain := limit / findLargestMagnitude(values)
	codes = codes[:len(values)]
	for i, value := range values {
		codes[i] = Code(roundProduct(value, gain))
	}
	return gain
}

// probe is a direction that is compared with rows of codes and with entries.
type probe struct {
	kernels *kernel.Set
	mixer   *kernel.Mixer
	// unit is the direction after the fixed rotation. It is a unit vector or zero.
	unit []float32
	// wide is unit divided by wideScale.
	wide      []int16
	wideScale float32

	// The remaining fields are scratch memory.
	widened  []float64
	rows     []*int8
	products []kernel.CodeProducts
	cosines  []float32
}

func newProbe(space Space, mixer *kernel.Mixer) probe {
	width := space.getWidth()
	return probe{
		kernels: space.Kernels,
		mixer:   mixer,
		unit:    make([]float32, width),
		wide:    make([]int16, width),
		widened: make([]float64, width),
	}
}

// setVector takes a finite vector, and returns its norm.
func (p *probe) setVector(vector []float32) float64 {
	clear(p.unit[copy(p.unit, vector):])
	p.kernels.Widen(p.widened, p.unit)
	norm := math.Sqrt(p.kernels.DotExact(p.widened, p.unit))
	if norm > 0 {
		gain := 1 / norm
		for i, value := range p.widened {
			p.unit[i] = float32(value * gain)
		}
	}
	p.mixer.MixElements(p.unit)
	p.wideScale = 1 / quantizeValues(p.wide, p.unit, kernel.MaxWideCode)
	return norm
}

// setCodes takes a row of codes. It leaves unit as it is.
func (p *probe) setCodes(codes []int8) {
	var squares int32
	wide := p.wide[:len(codes)]
	for i, code := range codes {
		wide[i] = int16(code)
		squares += int32(code) * int32(code)
	}
	p.wideScale = 1 / computeLength(squares)
}

// computeLength returns the square root of squares, or 1 for a zero vector.
func computeLength(squares int32) float32 {
	return float32(math.Sqrt(float64(float32(max(squares, 1)))))
}

// computeCosines returns the cosine with each of p.rows. The result is valid until the next call.
func (p *probe) computeCosines() []float32 {
	p.products = resizeSlice(p.products, len(p.rows))
	p.cosines = resizeSlice(p.cosines, len(p.rows))
	p.kernels.MultiplyCodes(p.rows, p.wide, p.products)
	for i, product := range p.products {
		p.cosines[i] = float32(product.Dot) * p.wideScale / computeLength(product.Squares)
	}
	return p.cosines
}

// scoreRows is computeCosines for rows of m.
func (p *probe) scoreRows(m codeMatrix, rows []uint32) []float32 {
	p.rows = resizeSlice(p.rows, len(rows))
	for i, row := range rows {
		p.rows[i] = &m.codes[int(row)*m.width]
	}
	return p.computeCosines()
}

func listIndexes(count int) []uint32 {
	indexes := make([]uint32, count)
	for i := range indexes {
		indexes[i] = uint32(i)
	}
	return indexes
}
