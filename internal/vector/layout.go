package vector

import (
	"context"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"

	"github.com/bilmora/genpin/internal/vector/kernel"
)

// Training only affects speed: the bounds hold for any layout.
const (
	// Below minTrainingRowCount live rows, a scan of the int8 codes is as fast as any layout.
	minTrainingRowCount = 2048
	// maxSampleCount bounds the rows that training reads.
	maxSampleCount = 1 << 17
	// probeCount rows serve as typical queries for probeK rows. A scan works with about the threshold of earlyProbeK.
	probeCount  = 128
	probeK      = 20
	earlyProbeK = 48
	// Clusters are used if the group bound is expected to pass at most maxPassingShare of the rows.
	maxPassingShare = 0.06
	// A layout is trained again after maxTurnovers inserts per live row, or once the mean residual has grown by the factor maxResidualGrowth.
	maxTurnovers      = 8
	maxResidualGrowth = 1.05
	// maxTrainedCodeBytes applies after ExpectApproximateSearches.
	maxTrainedCodeBytes = 128 << 20
)

// layout says how a sorted segment excludes rows: by the clusters of anchors, if it has
// any, or by tiles in basis, if that is not nil, or by neither. It never has both.
type layout struct {
	anchors *anchorSet
	basis   *basis
}

// layoutKind overrides the choice of training, in tests.
type layoutKind int

const (
	cheapestLayout layoutKind = iota
	clusterLayout
	basisLayout
)

// coverage describes how well a layout fits the live rows.
type coverage struct {
	rowCount, unclusteredCount int
	meanResidual               float64
}

// trainingRecord describes the last training.
type trainingRecord struct {
	coverage
	// insertCount is the number of rows merged since.
	insertCount int
	// meanTail is that of the first live segment with the layout, or 0.
	meanTail float64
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

// ExpectApproximateSearches stops the training of a large index. That takes thousands of exact searches and encodes
// every row again, which the few exact searches beside approximate ones do not repay.
func (x *Index) ExpectApproximateSearches(isExpected bool) {
	if isExpected {
		x.maxTrainedRows.Store(int64(maxTrainedCodeBytes / x.stride))
	} else {
		x.maxTrainedRows.Store(math.MaxInt64)
	}
}

// assignRows assigns the rows from the tails to the layout of the live segment. If
// the data has changed enough, it trains a new layout and assigns all rows to that.
func (x *Index) assignRows(ctx context.Context, sources view, input *mergeInput) (layout, error) {
	live := sources.getLive()
	anchors := live.anchors
	trained := &x.training
	rows := input.rows
	trained.insertCount += len(rows) - input.assignedCount
	meanTail := live.tileSummary.meanTail
	if trained.meanTail == 0 {
		trained.meanTail = meanTail
	}
	rowCount := measureCoverage(rows, anchors).rowCount
	if int64(rowCount) > x.maxTrainedRows.Load() {
		return live.getLayout(), input.assignClusters(ctx, anchors, rows[input.assignedCount:])
	}
	hasSameSize := (rowCount >= minTrainingRowCount) == (trained.rowCount >= minTrainingRowCount) && rowCount <= trained.rowCount*5/4
	if hasSameSize && trained.insertCount <= maxTurnovers*trained.rowCount && meanTail <= trained.meanTail*maxResidualGrowth {
		if err := input.assignClusters(ctx, anchors, rows[input.assignedCount:]); err != nil {
			return layout{}, err
		}
		// A rise in unclustered rows suggests new clusters, and a rise in the residuals that clusters have moved.
		current := measureCoverage(rows, anchors)
		if current.unclusteredCount <= trained.unclusteredCount*3/2+rowCount/128 && current.meanResidual <= trained.meanResidual*maxResidualGrowth {
			return live.getLayout(), nil
		}
	}
	*trained = trainingRecord{}
	chosen, err := x.trainLayout(ctx, sources, input)
	if err == nil {
		err = input.assignClusters(ctx, chosen.anchors, rows)
	}
	if err == nil {
		trained.coverage = measureCoverage(rows, chosen.anchors)
	}
	return chosen, err
}

// trainingSample holds live rows in random order.
type trainingSample struct {
	workers
	rows      []mergeRow
	liveCount int
	// probes describes the first rows as queries.
	probes []trainingProbe
}

// trainingProbe has the thresholds of q.x, where q is the direction of a row.
type trainingProbe struct {
	threshold, earlyThreshold float64
}

// trainLayout prefers clusters, which exclude most rows without reading them, but only where the data has tight ones.
func (x *Index) trainLayout(ctx context.Context, sources view, input *mergeInput) (layout, error) {
	random := rand.New(rand.NewPCG(uint64(len(input.rows)), 0))
	sample := &trainingSample{workers: input.workers}
	for _, index := range random.Perm(len(input.rows)) {
		if !isLiveRow(&input.rows[index]) {
			continue
		}
		sample.liveCount++
		if len(sample.rows) < maxSampleCount {
			sample.rows = append(sample.rows, input.rows[index])
		}
	}
	plain := layout{anchors: &anchorSet{space: &x.space}}
	if sample.liveCount < minTrainingRowCount {
		return plain, nil
	}
	sample.probes = x.searchProbes(sources, sample.rows[:probeCount], input.workers)
	// The first estimate assumes that each row has an anchor as near as its neighbors, and saves the search for anchors on most data.
	probeRows := slices.Clone(sample.rows[:probeCount])
	for i := range probeRows {
		norm := x.computeWeightedNorm(x.records.getHeader(probeRows[i].record).norm)
		probeRows[i].residual = float32(math.Sqrt(norm * max(norm-sample.probes[i].threshold, 0)))
	}
	if x.prefersClusters(probeRows, sample.probes) {
		anchors, err := x.trainAnchors(ctx, sources, sample)
		if err == nil {
			err = input.assignClusters(ctx, anchors, probeRows)
		}
		if err != nil {
			return layout{}, err
		}
		for i := range probeRows {
			if int(probeRows[i].cluster) == anchors.count() {
				probeRows[i].residual = float32(x.computeWeightedNorm(x.records.getHeader(probeRows[i].record).norm))
			}
		}
		if x.prefersClusters(probeRows, sample.probes) {
			return layout{anchors: anchors}, nil
		}
	}
	return layout{anchors: plain.anchors, basis: x.trainBasis(ctx, sample, random)}, ctx.Err()
}

// searchProbes returns the thresholds of rows. Those of a row without enough neighbors are 0.
func (x *Index) searchProbes(sources view, rows []mergeRow, searchers workers) []trainingProbe {
	shards := x.records.listShards()
	var probes []trainingProbe
	for batch := range slices.Chunk(rows, kernel.LaneCount) {
		units := x.gatherUnitVectors(batch)
		queries := make([]Query, len(batch))
		for i := range queries {
			// The row itself is one of the hits.
			queries[i] = Query{Vector: units.getRow(i)[:x.dimension], K: earlyProbeK + 1, Generation: notDeleted - 1, Shards: shards}
		}
		results := x.searchView(sources, queries, searchers.parallelize)
		for _, result := range results {
			var probe trainingProbe
			if len(result.Hits) > earlyProbeK {
				probe = trainingProbe{float64(result.Hits[probeK].Score), float64(result.Hits[earlyProbeK].Score)}
			}
			probes = append(probes, probe)
		}
		runtime.Gosched()
	}
	return probes
}

// prefersClusters estimates the group bound for every pair of probes, whose rows have the given residuals.
func (x *Index) prefersClusters(rows []mergeRow, probes []trainingProbe) bool {
	if x.forcedLayout != cheapestLayout {
		return x.forcedLayout == clusterLayout
	}
	units := x.gatherUnitVectors(rows)
	cosines := make([]float32, len(rows))
	norms := make([]float64, len(rows))
	for i, row := range rows {
		norms[i] = x.computeWeightedNorm(x.records.getHeader(row.record).norm)
	}
	excludedCount := 0
	for i, probe := range probes {
		x.kernels.MultiplyVector(cosines, units.elements, units.stride, units.getRow(i))
		across := float64(rows[i].residual) / norms[i]
		for j, row := range rows {
			if j == i || float64(cosines[j])*norms[j]+across*float64(row.residual) < probe.threshold {
				excludedCount++
			}
		}
	}
	return float64(excludedCount) >= (1-maxPassingShare)*float64(len(probes)*len(rows))
}
