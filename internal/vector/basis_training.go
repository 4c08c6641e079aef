package vector

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/bilmora/genpin/internal/vector/kernel"
)

const (
	// maxMomentRows bounds the rows that the principal directions are computed from, and maxTrialRows the other rows that they are tried on.
	maxMomentRows = 1 << 14
	maxTrialRows  = 1 << 11
	// With fewer than minRowsPerDirection rows for each, the last directions would be noise.
	minRowsPerDirection = 4
	// momentBlockRows is the number of rows that are transposed at a time.
	momentBlockRows = 512
	// momentRidge keeps the moments of unit vectors, whose trace is 1, from being singular.
	momentRidge = 1e-5
	// powerIterationCount is enough for the first directions to hold nearly all the energy that they can.
	powerIterationCount = 6

	// tileErrorShare is the expected error term of the tile bound, relative to the product of the norms of the heads.
	tileErrorShare = 0.118

	// trainingBatchSize is the batch size that a head is sized for. A larger batch can still use panels.
	trainingBatchSize = 6
	// maxRerankShare is the cost of re-ranks, relative to that of full panels, that is tolerated without a basis.
	maxRerankShare = 0.5
)

// trainBasis returns the basis that makes the probes cheapest, or nil if none is cheaper than scanning the int8 codes.
func (x *Index) trainBasis(ctx context.Context, sample *trainingSample, random *rand.Rand) *basis {
	// The probes are the first rows. They and the trial rows are left out of the moments, which would flatter them.
	others := sample.rows[len(sample.probes):]
	trialCount := min(len(others)/4, maxTrialRows)
	momentRows := others[trialCount:]
	maxHeadCount := min(x.dimension-1, len(momentRows)/minRowsPerDirection, kernel.MaxTileDimensions)
	maxHeadCount -= maxHeadCount % kernel.TileStepDimensions
	if maxHeadCount == 0 {
		return nil
	}
	a := newAlgebra(ctx, sample.workers)
	moments := x.computeMoments(a, momentRows[:min(len(momentRows), maxMomentRows)])
	principal := newRandomMatrix(random, maxHeadCount+1, x.dimension, x.width)
	for range powerIterationCount {
		principal = a.multiplyTransposed(principal, moments)
		a.orthonormalize(principal, maxHeadCount+1)
	}

	survivorShares := x.measureSurvivorShares(a, principal, maxHeadCount, sample, others[:trialCount])
	rowCount := float64(sample.liveCount)
	bestHeadCount := 0
	bestCost := math.Inf(1)
	for step, share := range survivorShares {
		headCount := (step + 1) * kernel.TileStepDimensions
		cost := rowCount*x.estimateTileCost(headCount, share, trainingBatchSize) + float64(headCount*x.width)*splitElementCost
		if cost < bestCost {
			bestHeadCount = headCount
			bestCost = cost
		}
	}
	// A basis also pays with panels, if it saves many re-ranks.
	rerankCost := x.measureRerankShare(a, sample, others[:trialCount]) * x.estimateRerankCost()
	isUseful := bestCost < rowCount*x.estimatePanelCost(trainingBatchSize) || rerankCost > maxRerankShare*x.estimatePanelCost(kernel.LaneCount)
	if !isUseful && x.forcedLayout != basisLayout {
		return nil
	}
	survivorShare := survivorShares[bestHeadCount/kernel.TileStepDimensions-1]
	return newBasis(&x.space, x.rotateHead(a, principal, bestHeadCount, random), bestHeadCount, survivorShare)
}

// gatherUnitVectors returns a matrix of the directions of rows.
func (x *Index) gatherUnitVectors(rows []mergeRow) matrix {
	units := newMatrix(len(rows), x.width)
	for i, row := range rows {
		header := x.records.getHeader(row.record)
		vector := splitVector{unit: units.getRow(i)}
		vector.setUnit(x.records.getVector(row.record), header.norm)
	}
	return units
}

// computeMoments returns the mean outer product of the directions of rows.
func (x *Index) computeMoments(a *algebra, rows []mergeRow) matrix {
	moments := newMatrix(x.width, x.width)
	for block := range slices.Chunk(rows, momentBlockRows) {
		units := x.gatherUnitVectors(block)
		transposed := newMatrix(x.width, len(block))
		for row := range block {
			transposed.setColumn(row, units.getRow(row))
		}
		for i, sum := range a.multiplyTransposed(transposed, transposed).elements {
			moments.elements[i] += sum / float32(len(rows))
		}
	}
	for i := range x.dimension {
		moments.getRow(i)[i] += momentRidge
	}
	return moments
}

// measureRerankShare returns the share of the pairs of a probe and a row that the int8 bound does not exclude without a basis.
func (x *Index) measureRerankShare(a *algebra, sample *trainingSample, rows []mergeRow) float64 {
	probes := x.gatherUnitVectors(sample.rows[:len(sample.probes)])
	cosines := a.multiplyTransposed(probes, x.gatherUnitVectors(rows))
	vector := x.newOperand()
	factors := make([]float64, len(sample.probes))
	for probe := range factors {
		vector.prepare(x.kernels, probes.getRow(probe), x.kernels.QueryLimit)
		factors[probe] = float64(vector.Factor) / vector.gain
	}
	passedCount := 0
	for i, row := range rows {
		vector.prepare(x.kernels, x.records.getVector(row.record), math.MaxInt8)
		norm := x.computeWeightedNorm(vector.norm)
		radius := float64(x.computeRowScale(&vector).Radius)
		for probe, factor := range factors {
			if norm*float64(cosines.getRow(probe)[i])+radius*factor >= sample.probes[probe].earlyThreshold {
				passedCount++
			}
		}
	}
	return float64(passedCount) / float64(len(factors)*len(rows))
}

// trialVector is a unit vector, split at a growing number of principal directions.
type trialVector struct {
	coordinates             []float32
	headSquares             float32
	errorFactor, tailFactor float32
}

// extendHead moves the directions [first, end) to the head.
func (v *trialVector) extendHead(first, end int) {
	for _, value := range v.coordinates[first:end] {
		v.headSquares += value * value
	}
	tailSquares := max(1-v.headSquares-v.coordinates[0]*v.coordinates[0], 0)
	v.errorFactor = float32(math.Sqrt(float64(tileErrorShare * v.headSquares)))
	v.tailFactor = float32(math.Sqrt(float64(tailSquares)))
}

// measureSurvivorShares returns, for each head size in steps, the share of the pairs of a probe and a row that the tile bound does not exclude.
func (x *Index) measureSurvivorShares(a *algebra, principal matrix, maxHeadCount int, sample *trainingSample, rows []mergeRow) []float64 {
	probeCount := len(sample.probes)
	coordinates := a.multiplyTransposed(x.gatherUnitVectors(slices.Concat(sample.rows[:probeCount], rows)), principal)
	vectors := make([]trialVector, probeCount+len(rows))
	for i := range vectors {
		vectors[i].coordinates = coordinates.getRow(i)
	}
	norms := make([]float32, len(rows))
	for i, row := range rows {
		norms[i] = float32(x.computeWeightedNorm(x.records.getHeader(row.record).norm))
	}
	// dots[probe][row] is the dot product of the common components and the heads.
	dots := newMatrix(probeCount, len(rows))
	for probe := range probeCount {
		for i, row := range vectors[probeCount:] {
			dots.getRow(probe)[i] = vectors[probe].coordinates[0] * row.coordinates[0]
		}
	}
	rowCoordinates := coordinates.elements[probeCount*coordinates.stride:]
	stepDots := make([]float32, dots.stride)
	var shares []float64
	for first := 1; first < maxHeadCount; first += kernel.TileStepDimensions {
		end := first + kernel.TileStepDimensions
		for i := range vectors {
			vectors[i].extendHead(first, end)
		}
		survivorCount := 0
		for probe, query := range vectors[:probeCount] {
			a.multiplyVector(stepDots, matrix{rowCoordinates[first:], coordinates.stride}, query.coordinates[first:end])
			probeDots := dots.getRow(probe)
			threshold := float32(sample.probes[probe].earlyThreshold)
			for i := range rows {
				row := &vectors[probeCount+i]
				probeDots[i] += stepDots[i]
				if norms[i]*(probeDots[i]+query.errorFactor*row.errorFactor+query.tailFactor*row.tailFactor) >= threshold {
					survivorCount++
				}
			}
		}
		shares = append(shares, float64(survivorCount)/float64(probeCount*len(rows)))
	}
	return shares
}

// rotateHead returns the directions of a basis: random combinations of the headCount principal directions after the first, and the first.
func (x *Index) rotateHead(a *algebra, principal matrix, headCount int, random *rand.Rand) matrix {
	transposed := newMatrix(x.width, headCount)
	for i := range headCount {
		transposed.setColumn(i, principal.getRow(1+i))
	}
	rotation := newRandomMatrix(random, headCount, headCount, headCount)
	a.orthonormalize(rotation, headCount)
	directions := newMatrix(headCount+1, x.width)
	copy(directions.elements, a.multiplyTransposed(rotation, transposed).elements)
	copy(directions.getRow(headCount), principal.getRow(0))
	return directions
}
