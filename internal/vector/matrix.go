package vector

import (
	"context"
	"math"
	"math/rand/v2"

	"github.com/bilmora/genpin/internal/vector/kernel"
)

// matrix is row-major. Its row and column counts are padded with zeros for kernel.Set.MultiplyVector.
type matrix struct {
	elements []float32
	stride   int
}

func newMatrix(rowCount, columnCount int) matrix {
	stride := kernel.RoundUp(columnCount, kernel.MatrixColumnPadding)
	return matrix{make([]float32, kernel.RoundUp(rowCount, kernel.MatrixRowPadding)*stride), stride}
}

// newRandomMatrix returns normally distributed elements in rowCount rows and columnCount of paddedColumnCount columns.
func newRandomMatrix(random *rand.Rand, rowCount, columnCount, paddedColumnCount int) matrix {
	m := newMatrix(rowCount, paddedColumnCount)
	for row := range rowCount {
		for column := range columnCount {
			m.getRow(row)[column] = float32(random.NormFloat64())
		}
	}
	return m
}

func (m matrix) countRows() int { return len(m.elements) / m.stride }

func (m matrix) getRow(row int) []float32 { return m.elements[row*m.stride:][:m.stride] }

func (m matrix) setColumn(column int, values []float32) {
	for row, value := range values {
		m.elements[row*m.stride+column] = value
	}
}

// algebra multiplies matrices in the background.
type algebra struct {
	workers
	pacer pacer
}

func newAlgebra(ctx context.Context, multipliers workers) *algebra {
	return &algebra{multipliers, newPacer(ctx)}
}

// float32Cost is the time of a float32 multiply-add in the unit of a pacer.
const float32Cost = 16

// multiplyVector is kernel.Set.MultiplyVector for the first rows and columns of m. It does nothing once the context has ended.
func (a *algebra) multiplyVector(products []float32, m matrix, vector []float32) {
	if a.pacer.pace(float32Cost*len(products)*len(vector)) == nil {
		a.index.kernels.MultiplyVector(products, m.elements, m.stride, vector)
	}
}

// multiplyTransposed returns the matrix of the dot products of each row of left with each row of right.
func (a *algebra) multiplyTransposed(left, right matrix) matrix {
	const blockRows = 64
	product := newMatrix(left.countRows(), right.countRows())
	_ = a.runRanges(left.countRows(), func(firstRow, endRow int) error {
		// Each worker has its own pacer.
		worker := *a
		for first := 0; first < right.countRows(); first += blockRows {
			end := min(first+blockRows, right.countRows())
			block := matrix{right.elements[first*right.stride:], right.stride}
			for row := firstRow; row < endRow; row++ {
				worker.multiplyVector(product.getRow(row)[first:end], block, left.getRow(row))
			}
		}
		return nil
	})
	return product
}

// orthonormalize applies the Gram-Schmidt process to the first rowCount rows of m, twice to each for accuracy.
func (a *algebra) orthonormalize(m matrix, rowCount int) {
	transposed := newMatrix(m.stride, rowCount)
	overlaps := make([]float32, m.countRows())
	correction := make([]float32, m.stride)
	for row := range rowCount {
		vector := m.getRow(row)
		// The columns of transposed are zero from row on, so the padding of overlaps has no effect.
		paddedCount := kernel.RoundUp(row+1, kernel.MatrixRowPadding)
		for range 2 {
			a.multiplyVector(overlaps[:paddedCount], m, vector)
			a.multiplyVector(correction, transposed, overlaps[:paddedCount])
			var squares float64
			for i := range vector {
				vector[i] -= correction[i]
				squares += float64(vector[i]) * float64(vector[i])
			}
			weight := float32(1 / math.Sqrt(squares))
			for i := range vector {
				vector[i] *= weight
			}
		}
		transposed.setColumn(row, vector)
	}
}
