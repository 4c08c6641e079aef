package capped

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/bilmora/genpin/internal/vector/kernel"
)

const (
	// A definition has a list for every rowsPerList rows, and at most maxListFactor times the square root of the row count.
	rowsPerList   = 60
	maxListFactor = 20.0
	// It has groupFactor times the square root of the list count in groups.
	groupFactor = 2.0
	// A sample has samplesPerList rows for each list, and must have minSamplesPerList.
	samplesPerList    = 48
	minSamplesPerList = 8

	// A split divides rows among at most maxBranchCount centroids, which it trains on splitSamplesPerBranch rows each.
	maxBranchCount        = 32
	splitSamplesPerBranch = 128
	splitIterationCount   = 5
	// After the splits, each of refineIterationCount iterations moves a row to one of the neighborCount centroids that
	// are nearest to its own.
	refineIterationCount = 5
	neighborCount        = 64

	// The reference norm of the inner product is this quantile of the norms of the sample.
	referenceNormQuantile = 0.999
	// Above maxVectorBytes of float32 vectors a host may keep them on disk, so the definition skips them.
	maxVectorBytes = 16 << 30
)

// Trainer collects a sample of rows, and trains a definition from it. It is not safe for concurrent use.
type Trainer struct {
	space    Space
	mixer    kernel.Mixer
	probe    probe
	rowCount int
	sample   codeMatrix
	norms    []float64
}

// NewTrainer returns the Trainer of a definition for about rowCount rows.
func NewTrainer(space Space, rowCount int) *Trainer {
	width := space.getWidth()
	t := &Trainer{space: space, mixer: kernel.NewMixer(width), rowCount: max(rowCount, 0), sample: codeMatrix{width: width}}
	t.probe = newProbe(space, &t.mixer)
	return t
}

func (t *Trainer) countLists() int {
	return max(min(t.rowCount/rowsPerList, int(maxListFactor*math.Sqrt(float64(t.rowCount)))), 1)
}

// GetSampleSize returns the number of vectors beyond which AddVector improves the definition little.
func (t *Trainer) GetSampleSize() int { return samplesPerList * t.countLists() }

// AddVector adds a finite vector of the right dimension to the sample. It retains no memory of vector.
func (t *Trainer) AddVector(vector []float32) {
	norm := t.probe.setVector(vector)
	if norm == 0 {
		return
	}
	if t.sample.codes == nil {
		t.sample.codes = make([]int8, 0, t.GetSampleSize()*t.sample.width)
	}
	t.sample.codes = append(t.sample.codes, make([]int8, t.sample.width)...)
	quantizeValues(t.sample.getRow(uint32(len(t.norms))), t.probe.unit, math.MaxInt8)
	t.norms = append(t.norms, norm)
}

// TrainDefinition returns an encoded definition. It runs spherical k-means on a share of the processors.
func (t *Trainer) TrainDefinition(ctx context.Context) ([]byte, error) {
	if len(t.norms) == 0 {
		t.AddVector(slices.Repeat([]float32{1}, t.space.Dimension))
	}
	lists, err := t.splitMatrix(ctx, t.sample, max(min(t.countLists(), len(t.norms)/minSamplesPerList), 1))
	if err != nil {
		return nil, err
	}
	for iteration := 0; ; iteration++ {
		trained, err := t.createDefinition(ctx, lists)
		if err != nil {
			return nil, err
		}
		if iteration == refineIterationCount {
			if trained.directions, err = t.trainDirections(ctx, trained.centroids, lists); err != nil {
				return nil, err
			}
			trained.DirectionCount = uint32(trained.directions.countRows())
			return trained.encode()
		}
		if lists, err = t.refineLists(ctx, trained, lists); err != nil {
			return nil, err
		}
	}
}

// createDefinition returns the centroids of lists, which are rows of the sample, and groups of those.
func (t *Trainer) createDefinition(ctx context.Context, lists [][]uint32) (d definition, err error) {
	if d.centroids, err = computeCentroids(ctx, t.sample, lists); err != nil {
		return d, err
	}
	groups, err := t.splitMatrix(ctx, d.centroids, min(int(groupFactor*math.Sqrt(float64(len(lists)))), len(lists)))
	for iteration := 0; err == nil; iteration++ {
		if d.groups, err = computeCentroids(ctx, d.centroids, groups); err != nil || iteration == 2 {
			break
		}
		allGroups := listIndexes(len(groups))
		groups, err = t.moveRows(ctx, d.centroids, groups, d.groups, func(uint32) []uint32 { return allGroups })
	}
	d.definitionHeader = definitionHeader{
		FormatVersion: formatVersion,
		Dimension:     uint32(t.space.Dimension),
		ListCount:     uint32(len(lists)),
		GroupCount:    uint32(len(groups)),
		SkipsVectors:  4*t.rowCount*t.space.Dimension > maxVectorBytes,
	}
	if t.space.UsesNorms {
		slices.Sort(t.norms)
		d.ReferenceNorm = t.norms[int(referenceNormQuantile*float64(len(t.norms)))]
	}
	return d, err
}

// refineLists is one iteration of k-means, in which a row is compared only with the neighbors of its centroid.
func (t *Trainer) refineLists(ctx context.Context, trained definition, lists [][]uint32) ([][]uint32, error) {
	d, err := newDirectory(ctx, t.space, trained)
	if err != nil {
		return nil, err
	}
	defer d.release()
	neighbors := make([][]uint32, len(lists))
	err = runBatches(ctx, len(lists), func(first, end int) error {
		r := newRoute(d)
		for list := first; list < end; list++ {
			r.probe.setCodes(d.centroids.getRow(uint32(list)))
			r.begin(neighborCount)
			for _, neighbor := range r.lists[:min(neighborCount, len(r.lists))] {
				neighbors[list] = append(neighbors[list], neighbor.getList())
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return t.moveRows(ctx, t.sample, lists, d.centroids, func(list uint32) []uint32 { return neighbors[list] })
}

// moveRows moves each row of clusters to the nearest of the centroids that getCandidates returns for its cluster.
// It returns the clusters that are not empty then.
func (t *Trainer) moveRows(
	ctx context.Context, rows codeMatrix, clusters [][]uint32, centroids codeMatrix, getCandidates func(uint32) []uint32,
) ([][]uint32, error) {
	targets := make([][]uint32, len(clusters))
	err := runItems(ctx, len(clusters), func(cluster int) error {
		p := newProbe(t.space, &t.mixer)
		targets[cluster] = findNearestCentroids(&p, rows, clusters[cluster], centroids, getCandidates(uint32(cluster)))
		return nil
	})
	if err != nil {
		return nil, err
	}
	return groupRows(slices.Concat(clusters...), slices.Concat(targets...), len(clusters)), nil
}

// findNearestCentroids returns an element of candidates for each of members.
func findNearestCentroids(p *probe, rows codeMatrix, members []uint32, centroids codeMatrix, candidates []uint32) []uint32 {
	nearest := make([]uint32, len(members))
	for i, row := range members {
		kernel.PrefetchSlice(rows.getRow(members[min(i+1, len(members)-1)]))
		p.setCodes(rows.getRow(row))
		highest := float32(math.Inf(-1))
		for index, cosine := range p.scoreRows(centroids, candidates) {
			if cosine > highest {
				highest = cosine
				nearest[i] = candidates[index]
			}
		}
	}
	return nearest
}

// groupRows returns the clusters that are not empty. targets[i], which is below clusterCount, is that of members[i].
func groupRows(members, targets []uint32, clusterCount int) [][]uint32 {
	clusters := make([][]uint32, clusterCount)
	for i, row := range members {
		clusters[targets[i]] = append(clusters[targets[i]], row)
	}
	return slices.DeleteFunc(clusters, func(cluster []uint32) bool { return len(cluster) == 0 })
}

func computeCentroids(ctx context.Context, rows codeMatrix, clusters [][]uint32) (codeMatrix, error) {
	centroids := codeMatrix{rows.width, make([]int8, len(clusters)*rows.width)}
	return centroids, runBatches(ctx, len(clusters), func(first, end int) error {
		for cluster := first; cluster < end; cluster++ {
			computeCentroid(centroids.getRow(uint32(cluster)), rows, clusters[cluster])
		}
		return nil
	})
}

// computeCentroid sums the codes as they are. Their lengths differ little.
func computeCentroid(centroid []int8, rows codeMatrix, members []uint32) {
	sums := make([]float32, rows.width)
	for index, row := range members {
		kernel.PrefetchSlice(rows.getRow(members[min(index+2, len(members)-1)]))
		for i, code := range rows.getRow(row)[:len(sums)] {
			sums[i] += float32(code)
		}
	}
	quantizeValues(centroid, sums, math.MaxInt8)
}

// splitMatrix divides all rows into about clusterCount clusters of similar sizes, by recursive k-means.
func (t *Trainer) splitMatrix(ctx context.Context, rows codeMatrix, clusterCount int) ([][]uint32, error) {
	clusterSize := float64(rows.countRows()) / float64(clusterCount)
	var clusters [][]uint32
	for parents := [][]uint32{listIndexes(rows.countRows())}; len(parents) > 0; {
		children := make([][][]uint32, len(parents))
		err := runItems(ctx, len(parents), func(parent int) (err error) {
			branchCount := float64(len(parents[parent])) / clusterSize
			if branchCount > maxBranchCount {
				// Each branch gets enough rows for a split of its own.
				branchCount = min(math.Sqrt(branchCount), maxBranchCount)
			}
			children[parent], err = t.splitRows(ctx, rows, parents[parent], max(int(math.Round(branchCount)), 1))
			return err
		})
		if err != nil {
			return nil, err
		}
		parents = nil
		for _, siblings := range children {
			for _, child := range siblings {
				// An only child has rows that k-means cannot tell apart.
				if len(siblings) == 1 || float64(len(child)) < 2*clusterSize {
					clusters = append(clusters, child)
				} else {
					parents = append(parents, child)
				}
			}
		}
	}
	return clusters, nil
}

// splitRows divides members, which it shuffles, into at most branchCount clusters.
func (t *Trainer) splitRows(ctx context.Context, rows codeMatrix, members []uint32, branchCount int) ([][]uint32, error) {
	random := rand.New(rand.NewPCG(uint64(members[0]), uint64(len(members))))
	random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	sample := members[:min(len(members), branchCount*splitSamplesPerBranch)]
	clusters := slices.Collect(slices.Chunk(sample[:min(branchCount, len(sample))], 1))
	p := newProbe(t.space, &t.mixer)
	for iteration := range splitIterationCount + 1 {
		centroids := codeMatrix{rows.width, make([]int8, len(clusters)*rows.width)}
		for index, cluster := range clusters {
			computeCentroid(centroids.getRow(uint32(index)), rows, cluster)
		}
		if iteration == splitIterationCount {
			sample = members
		}
		var targets []uint32
		for batch := range slices.Chunk(sample, 64*batchItemCount) {
			if err := yieldProcessor(ctx); err != nil {
				return nil, err
			}
			targets = append(targets, findNearestCentroids(&p, rows, batch, centroids, listIndexes(len(clusters)))...)
		}
		clusters = groupRows(sample, targets, len(clusters))
	}
	return clusters, nil
}
