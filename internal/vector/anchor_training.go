package vector

import (
	"context"
	"runtime"
	"sync"

	"github.com/bilmora/genpin/internal/vector/kernel"
)

const (
	maxAnchorCount = 4096
	// neighborCount is the number of rows that are averaged into a new anchor.
	neighborCount = 16
	// minNeighborCosine is the least mean cosine between those rows and their
	// average. A looser cluster has a bound that exceeds the scores of its own members.
	minNeighborCosine = 0.6
	// maxSeedCount bounds the rows that are tried as seeds.
	maxSeedCount = 1 << 15
	// Discovery ends once the failed seeds exceed this number plus twice the anchor count.
	toleratedSeedFailures = 48
)

// trainAnchors finds the tight clusters among the live rows. It returns no anchor for data that has none.
func (x *Index) trainAnchors(ctx context.Context, sources view, sample *trainingSample) (*anchorSet, error) {
	refined := &anchorSet{space: &x.space}
	// The pruning table has a byte per anchor and group; this limit keeps it about as small as the codes.
	anchorLimit := min(sample.liveCount/neighborCount, kernel.BlockRows*x.stride, maxAnchorCount)
	discovered := x.discoverAnchors(ctx, sources, sample.rows[:min(len(sample.rows), maxSeedCount)], anchorLimit, sample.workers)
	if discovered.count() == 0 {
		return refined, ctx.Err()
	}

	// One iteration of Lloyd's algorithm.
	means := make([]mean, discovered.count())
	mutexes := make([]sync.Mutex, len(means))
	err := sample.classifyRows(ctx, discovered, sample.rows, func(_ *mergeRow, nearest int, vector *operand) {
		if nearest < len(means) {
			mutexes[nearest].Lock()
			defer mutexes[nearest].Unlock()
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
func (x *Index) discoverAnchors(ctx context.Context, sources view, seeds []mergeRow, anchorLimit int, searchers workers) *anchorSet {
	rowClassifier := x.newClassifier()
	anchors := &anchorSet{space: &x.space}
	// An anchor covers the vectors whose cosine with it is at least its element of minCosines.
	var minCosines []float64
	isCovered := func(vector []float32) bool {
		nearest, cosine := rowClassifier.findNearest(anchors, vector)
		return nearest < anchors.count() && cosine >= minCosines[nearest]
	}
	shards := x.records.listShards()
	var queries []Query
	failureCount := 0
	for _, seed := range seeds {
		if vector := x.records.getVector(seed.record); !isCovered(vector) {
			queries = append(queries, Query{Vector: vector[:x.dimension], K: neighborCount, Generation: notDeleted - 1, Shards: shards})
		}
		if len(queries) < kernel.LaneCount {
			continue
		}
		results := x.searchView(sources, queries, searchers.parallelize)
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
		vector.widen(x.kernels, x.records.getVector(hit.record))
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
