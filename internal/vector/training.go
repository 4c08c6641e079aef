package vector

import (
	"context"
	"math/rand/v2"
	"runtime"

	"github.com/bilmora/genpin/internal/vector/kernel"
)

// Training only affects speed: the bounds hold for any anchors.
const (
	// Below minTrainingRowCount live rows, a full scan is as fast as selecting clusters.
	minTrainingRowCount = 2048
	maxAnchorCount      = 4096
	// neighborCount is the number of rows that are averaged into a new anchor.
	neighborCount = 16
	// minNeighborCosine is the least mean cosine between those rows and their
	// average. A looser cluster has a bound that exceeds the scores of its own members.
	minNeighborCosine = 0.6
	// maxSeedCount and maxSampleCount bound the rows that are tried as seeds, and that refine the anchors.
	maxSeedCount   = 1 << 15
	maxSampleCount = 1 << 17
	// Discovery ends once the failed seeds exceed this number plus twice the anchor count.
	toleratedSeedFailures = 48
	// Anchors are trained again after maxTurnovers inserts per live row, or once the mean residual has grown by the factor maxResidualGrowth.
	maxTurnovers      = 8
	maxResidualGrowth = 1.05
)

// coverage describes how well a set of anchors fits the live rows.
type coverage struct {
	rowCount, unclusteredCount int
	meanResidual               float64
}

// trainingRecord describes the last training.
type trainingRecord struct {
	coverage
	// insertCount is the number of rows merged since.
	insertCount int
}

func measureCoverage(rows []mergeRow, anchors *anchorSet) (c coverage) {
	for i := range rows {
		if rows[i].deleted == notDeleted {
			c.rowCount++
			c.meanResidual += float64(rows[i].residual)
			if int(rows[i].cluster) == anchors.count() {
				c.unclusteredCount++
			}
		}
	}
	c.meanResidual /= float64(max(c.rowCount-c.unclusteredCount, 1))
	return c
}

// assignRows assigns the rows from the tails to the anchors of the live segment. If
// the data has changed enough, it trains new anchors and assigns all rows to those.
func (x *Index) assignRows(ctx context.Context, sources view, input *mergeInput) (*anchorSet, error) {
	anchors, rowClassifier, trained, rows := sources.getLive().anchors, x.newClassifier(), &x.training, input.rows
	trained.insertCount += len(rows) - input.assignedCount
	rowCount := measureCoverage(rows, anchors).rowCount
	if (rowCount >= minTrainingRowCount) == (trained.rowCount >= minTrainingRowCount) &&
		rowCount <= trained.rowCount*5/4 && trained.insertCount <= maxTurnovers*trained.rowCount {
		if err := rowClassifier.assign(ctx, anchors, input, rows[input.assignedCount:]); err != nil {
			return nil, err
		}
		// A rise in unclustered rows suggests new clusters, and a rise in the residuals that clusters have moved.
		current := measureCoverage(rows, anchors)
		if current.unclusteredCount <= trained.unclusteredCount*3/2+rowCount/128 && current.meanResidual <= trained.meanResidual*maxResidualGrowth {
			return anchors, nil
		}
	}
	anchors, err := x.trainAnchors(ctx, sources, rows, rowClassifier)
	if err == nil {
		err = rowClassifier.assign(ctx, anchors, input, rows)
	}
	*trained = trainingRecord{}
	if err == nil {
		trained.coverage = measureCoverage(rows, anchors)
	}
	return anchors, err
}

// trainAnchors finds the tight clusters among the live rows. It returns no anchor for data that has none.
func (x *Index) trainAnchors(ctx context.Context, sources view, rows []mergeRow, rowClassifier *classifier) (*anchorSet, error) {
	random := rand.New(rand.NewPCG(uint64(len(rows)), 0))
	var sample []mergeRow
	liveCount := 0
	for _, index := range random.Perm(len(rows)) {
		if rows[index].deleted == notDeleted {
			if liveCount++; len(sample) < maxSampleCount {
				sample = append(sample, rows[index])
			}
		}
	}
	refined := &anchorSet{space: &x.space}
	if liveCount < minTrainingRowCount {
		return refined, nil
	}
	// The pruning table has a byte per anchor and group; this limit keeps it about as small as the codes.
	anchorLimit := min(liveCount/neighborCount, kernel.BlockRows*x.stride, maxAnchorCount)
	discovered := x.discoverAnchors(ctx, sources, sample[:min(len(sample), maxSeedCount)], anchorLimit, rowClassifier)
	if discovered.count() == 0 {
		return refined, ctx.Err()
	}

	// One iteration of Lloyd's algorithm.
	means := make([]mean, discovered.count())
	err := rowClassifier.classifyRows(ctx, discovered, sample, func(_ *mergeRow, nearest int) {
		if vector := &rowClassifier.vector; nearest < len(means) {
			means[nearest].add(vector, x.computeRowWeight(vector.norm))
		}
	})
	for _, members := range means {
		if center := members.computeCenter(); center != nil {
			refined.add(center)
		}
	}
	return refined, err
}

// discoverAnchors averages the nearest neighbors of each seed that no anchor
// covers yet, and makes the average an anchor if they are close to it.
func (x *Index) discoverAnchors(ctx context.Context, sources view, seeds []mergeRow, anchorLimit int, rowClassifier *classifier) *anchorSet {
	anchors := &anchorSet{space: &x.space}
	// An anchor covers the vectors whose cosine with it is at least its element of minCosines.
	var minCosines []float64
	isCovered := func(vector []float32) bool {
		nearest, cosine := rowClassifier.findNearest(anchors, vector)
		return nearest < anchors.count() && cosine >= minCosines[nearest]
	}
	var queries []Query
	failureCount := 0
	for _, seed := range seeds {
		if vector := x.slots.getVector(x.slots.getHeader(seed.slot)); !isCovered(vector) {
			queries = append(queries, Query{Vector: vector[:x.dimension], K: neighborCount, Generation: notDeleted - 1})
		}
		if len(queries) < kernel.LaneCount {
			continue
		}
		results, _ := x.searchView(sources, 0, queries, nil)
		for _, result := range results {
			center, cosine := x.averageHits(result.Hits)
			if cosine < minNeighborCosine || anchors.count() == anchorLimit || isCovered(center) {
				failureCount++
				continue
			}
			anchors.add(center)
			minCosines = append(minCosines, 2*cosine-1.01)
		}
		queries = queries[:0]
		runtime.Gosched()
		if failureCount > toleratedSeedFailures+2*anchors.count() || anchors.count() == anchorLimit || ctx.Err() != nil {
			break
		}
	}
	return anchors
}

// averageHits returns the center of the rows and an estimate of their mean cosine with it, or nil and 0.
func (x *Index) averageHits(hits []Hit) (center []float32, cosine float64) {
	var members mean
	vector := x.newOperand()
	for _, hit := range hits {
		vector.widen(x.kernels, x.slots.getVector(x.slots.getHeader(hit.slot)))
		members.add(&vector, x.computeRowWeight(vector.norm))
	}
	if center = members.computeCenter(); center == nil {
		return nil, 0
	}
	vector.widen(x.kernels, center)
	return center, vector.norm * float64(members.count) / members.normSum
}

// mean accumulates the average of vectors.
type mean struct {
	sums    []float64
	normSum float64
	count   int
}

func (m *mean) add(vector *operand, weight float64) {
	if m.sums == nil {
		m.sums = make([]float64, len(vector.values))
	}
	for i, value := range vector.values {
		m.sums[i] += weight * value
	}
	m.normSum += weight * vector.norm
	m.count++
}

// computeCenter returns nil if there is no vector, or if the average is too small or large for the bounds.
func (m *mean) computeCenter() []float32 {
	center := make([]float32, len(m.sums))
	var squares float64
	for i, sum := range m.sums {
		average := sum / float64(m.count)
		center[i], squares = float32(average), squares+average*average
	}
	if squares < minBoundedNorm*minBoundedNorm || squares > maxBoundedNorm*maxBoundedNorm {
		return nil
	}
	return center
}
