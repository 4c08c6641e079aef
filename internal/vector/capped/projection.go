package capped

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/bilmora/genpin/internal/vector/kernel"
)

// The signs of an entry cover a subspace with most of the variance of the residuals. For text embeddings of 768
// dimensions that has fewer than half of them, and a scan reads as much less memory.
const (
	// The subspace has at least minVarianceShare of the variance, and at most maxDirectionCount directions.
	minVarianceShare  = 0.9
	maxDirectionCount = 1024
	// It is found by powerIterationCount iterations on the covariance of residualSampleCount residuals.
	powerIterationCount = 4
	residualSampleCount = 8192
)

// coordinateUnit is the int16 value of a coordinate of 1.
const coordinateUnit = 1 << 14

// getSignWidth returns the number of signs of an entry.
func (d *definition) getSignWidth() int {
	if d.DirectionCount == 0 {
		return d.centroids.width
	}
	return int(d.DirectionCount)
}

// projectProbe stores the coordinates of p in the space of the signs.
func (d *directory) projectProbe(p *probe, coordinates []int16) {
	if d.DirectionCount == 0 {
		for i, code := range p.wide {
			coordinates[i] = int16(roundProduct(float32(code), p.wideScale*coordinateUnit))
		}
		return
	}
	for i, cosine := range p.scoreRows(d.directions, d.allDirections) {
		coordinates[i] = int16(roundProduct(cosine, coordinateUnit))
	}
}

// floatMatrix is row-major, and padded for kernel.Set.MultiplyVector.
type floatMatrix struct {
	width    int
	elements []float32
}

func newFloatMatrix(rowCount, width int) floatMatrix {
	return floatMatrix{width, make([]float32, rowCount*width)}
}

func (m floatMatrix) getRow(row int) []float32 { return m.elements[row*m.width:][:m.width] }

// trainDirections returns an orthonormal basis of the subspace in which every direction has about the same variance.
// It has no row if the residuals need more than half of the dimensions.
func (t *Trainer) trainDirections(ctx context.Context, centroids codeMatrix, lists [][]uint32) (codeMatrix, error) {
	const granularity = 64
	width := centroids.width
	directions := codeMatrix{width: width}
	count := min(width/2, maxDirectionCount) / granularity * granularity
	if count == 0 || len(t.norms) < residualSampleCount {
		return directions, nil
	}
	covariance, err := t.computeCovariance(ctx, centroids, lists)
	if err != nil {
		return directions, err
	}
	basis, variances, err := findPrincipalDirections(ctx, t.space.Kernels, covariance, count)
	if err != nil {
		return directions, err
	}
	var missingVariance float64
	for i := range width {
		missingVariance += minVarianceShare * float64(covariance.getRow(i)[i])
	}
	usedCount := 0
	for ; usedCount < count && missingVariance > 0; usedCount++ {
		missingVariance -= variances[usedCount]
	}
	if missingVariance > 0 || usedCount == 0 {
		return directions, nil
	}
	usedCount = kernel.RoundUp(usedCount, granularity)
	mixer := kernel.NewMixer(usedCount)
	column := make([]float32, usedCount)
	for i := range width {
		for row := range column {
			column[row] = basis.getRow(row)[i]
		}
		mixer.MixElements(column)
		for row, value := range column {
			basis.getRow(row)[i] = value
		}
	}
	directions.codes = make([]int8, usedCount*width)
	for row := range usedCount {
		quantizeValues(directions.getRow(uint32(row)), basis.getRow(row), math.MaxInt8)
	}
	return directions, nil
}

// computeCovariance returns that of a sample of the residuals.
func (t *Trainer) computeCovariance(ctx context.Context, centroids codeMatrix, lists [][]uint32) (floatMatrix, error) {
	width := centroids.width
	// Each residual is a column.
	residuals := newFloatMatrix(width, residualSampleCount)
	random := rand.New(rand.NewPCG(1, 1))
	row := newProbe(t.space, &t.mixer)
	centroid := newProbe(t.space, &t.mixer)
	for column := range residualSampleCount {
		list := uint32(random.IntN(len(lists)))
		row.setCodes(t.sample.getRow(lists[list][random.IntN(len(lists[list]))]))
		centroid.setCodes(centroids.getRow(list))
		centroidGain := row.scoreRows(centroids, []uint32{list})[0] * centroid.wideScale
		for i, code := range row.wide {
			residuals.getRow(i)[column] = float32(code)*row.wideScale - float32(centroid.wide[i])*centroidGain
		}
	}
	covariance := newFloatMatrix(width, width)
	return covariance, runItems(ctx, width, func(i int) error {
		t.space.Kernels.MultiplyVector(covariance.getRow(i), residuals.elements, residuals.width, residuals.getRow(i))
		return nil
	})
}

// findPrincipalDirections returns count orthonormal directions by roughly descending variance, by orthogonal iteration.
func findPrincipalDirections(
	ctx context.Context, kernels *kernel.Set, covariance floatMatrix, count int,
) (basis floatMatrix, variances []float64, err error) {
	width := covariance.width
	basis = newFloatMatrix(count, width)
	random := rand.New(rand.NewPCG(2, 2))
	for i := range basis.elements {
		basis.elements[i] = float32(random.NormFloat64())
	}
	// The ridge keeps every direction from vanishing where the residuals have a low rank.
	ridge := slices.Max(covariance.elements)/1024 + 1e-6
	variances = make([]float64, count)
	product := make([]float32, width)
	for range powerIterationCount {
		for row := range count {
			if err := yieldProcessor(ctx); err != nil {
				return basis, nil, err
			}
			direction := basis.getRow(row)
			kernels.MultiplyVector(product, covariance.elements, width, direction)
			variances[row] = computeDot(product, direction)
			for i, value := range product {
				direction[i] = value + ridge*direction[i]
			}
			for earlier := range row {
				addMultiple(direction, basis.getRow(earlier), -computeDot(direction, basis.getRow(earlier)))
			}
			gain := float32(1 / math.Sqrt(computeDot(direction, direction)))
			for i := range direction {
				direction[i] *= gain
			}
		}
	}
	return basis, variances, nil
}

func computeDot(left, right []float32) (dot float64) {
	for i, value := range right[:len(left)] {
		dot += float64(left[i] * value)
	}
	return dot
}

func addMultiple(target, added []float32, factor float64) {
	for i, value := range added[:len(target)] {
		target[i] += float32(factor) * value
	}
}
