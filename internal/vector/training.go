package vector

import (
	"context"
	"math/rand/v2"
	"slices"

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
)

// trainingRecord describes the live rows at the last training.
type trainingRecord struct {
	rowCount, unclusteredCount int
	// insertCount is the number of rows merged since.
	insertCount int
}

func countLiveRows(rows []mergeRow, anchors *anchorSet) (rowCount, unclusteredCount int) {
	for i := range rows {
		if rows[i].deleted == notDeleted {
			rowCount++
			if int(rows[i].cluster) == anchors.count() {
				unclusteredCount++
			}
		}
	}
	return rowCount, unclusteredCount
}

// assignRows assigns the rows after the first assignedCount to the anchors of
// sources. If the data has changed enough, it trains new anchors and assigns all rows to those.
func (x *Index) assignRows(ctx context.Context, sources view, rows []mergeRow, assignedCount int) (*anchorSet, error) {
	anchors, rowClassifier := sources.main.anchors, x.newClassifier()
	x.training.insertCount += len(rows) - assignedCount
	rowCount, _ := countLiveRows(rows, anchors)
	if (rowCount >= minTrainingRowCount) == (x.training.rowCount >= minTrainingRowCount) &&
		rowCount <= x.training.rowCount*5/4 && x.training.insertCount <= x.training.rowCount {
		if err := rowClassifier.assign(ctx, anchors, rows[assignedCount:]); err != nil {
			return nil, err
		}
		// A rise in unclustered rows suggests new clusters.
		if _, unclusteredCount := countLiveRows(rows, anchors); unclusteredCount <= x.training.unclusteredCount*3/2+rowCount/128 {
			return anchors, nil
		}
	}
	anchors, err := x.trainAnchors(ctx, sources, rows, rowClassifier)
	if err == nil {
		err = rowClassifier.assign(ctx, anchors, rows)
	}
	x.training = trainingRecord{}
	if err == nil {
		x.training.rowCount, x.training.unclusteredCount = countLiveRows(rows, anchors)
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
	err := rowClassifier.classifyRows(ctx, discovered, sample, func(_ *mergeRow, vector *operand, nearest int) {
		if nearest < len(means) {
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
	// An anchor covers the vectors whose cosine with it is at least its element of coverage.
	var coverage []float64
	selectUncovered := func(vectors [][]float32) (uncovered [][]float32) {
		nearest, cosines := rowClassifier.findNearest(anchors, vectors)
		for lane, vector := range vectors {
			if nearest[lane] == anchors.count() || cosines[lane] < coverage[nearest[lane]] {
				uncovered = append(uncovered, vector)
			}
		}
		return uncovered
	}
	var queries []Query
	failureCount := 0
	for batch := range slices.Chunk(seeds, kernel.LaneCount) {
		for _, vector := range selectUncovered(rowClassifier.loadVectors(batch)) {
			queries = append(queries, Query{Vector: vector[:x.dimension], K: neighborCount, Generation: notDeleted - 1})
		}
		if len(queries) < kernel.LaneCount {
			continue
		}
		results, _ := x.searchView(sources, 0, queries, nil)
		for _, result := range results {
			center, cosine := x.averageHits(result.Hits)
			if cosine < minNeighborCosine || anchors.count() == anchorLimit || selectUncovered([][]float32{center}) == nil {
				failureCount++
				continue
			}
			anchors.add(center)
			coverage = append(coverage, 2*cosine-1.01)
		}
		queries = queries[:0]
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
