package vector

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/bilmora/genpin/internal/vector/kernel"
)

// probe evaluates the bounds of pruning.go for one query and one anchor set.
type probe struct {
	anchors *anchorSet
	query   *operand
	// projections[i] is at least the dot product of q and the unit vector of anchor i.
	projector
	// nearest is the index of u. terms.Along is divided by alignmentUnit.
	nearest int
	along   float64
	terms   kernel.BoundTerms
	// seeds lists the clusters that have been scanned.
	seeds []uint32

	// sketchQuery is computed from across on first use.
	hasSketchQuery bool
	sketchQuery    kernel.SketchQuery
	across         []float64
}

func (p *probe) reset(anchors *anchorSet, query *operand) {
	p.anchors, p.query, p.seeds = anchors, query, p.seeds[:0]
	p.splitQuery(p.project(anchors, query, kernel.RowScale{Scale: 1, Radius: float32(query.errorNorm + roundingSlack*query.gain*query.norm)}))
}

// splitQuery makes the anchor at index the u of the bounds, which hold for any anchor.
func (p *probe) splitQuery(index int) {
	own, norm := &p.anchors.anchors[index], p.query.gain*p.query.norm
	p.nearest, p.hasSketchQuery = index, false
	p.along = max(p.query.gain*p.anchors.kernels.DotExact(p.query.values, own.direction)/own.codeNorm, 0)
	p.terms = kernel.BoundTerms{
		Projections: p.projections, Lengths: p.anchors.lengths,
		Along: float32(p.along / alignmentUnit), Across: float32(math.Sqrt(max(norm*norm-p.along*p.along, 0)) + roundingSlack*norm),
	}
}

// findNextSeed returns the nearest cluster that is not in p.seeds. There must be one.
func (p *probe) findNextSeed() uint32 {
	if len(p.seeds) == 0 {
		return uint32(p.nearest)
	}
	next, highest := 0, negativeInfinity
	for index, projection := range p.projections[:p.anchors.count()] {
		if projection > highest && !slices.Contains(p.seeds, uint32(index)) {
			next, highest = index, projection
		}
	}
	return uint32(next)
}

func (p *probe) getClusterAlignments(source *sortedSegment) []int8 {
	return source.pruning.clusterAlignments[p.nearest*len(p.projections):][:len(p.projections)]
}

func (p *probe) prefetchAlignments(source *sortedSegment) {
	kernel.Prefetch(unsafe.Pointer(&p.getClusterAlignments(source)[0]), len(p.projections))
}

// listClusters returns, in the memory of buffer, the clusters outside p.seeds whose bound is at least threshold.
func (p *probe) listClusters(source *sortedSegment, threshold float32, buffer []uint32, masks *[maxAnchorCount / 8]byte) []uint32 {
	p.anchors.kernels.SelectClusters(&p.terms, source.pruning.clusterResiduals, p.getClusterAlignments(source), threshold, masks[:len(p.projections)/8])
	for _, seed := range p.seeds {
		masks[seed/8] &^= 1 << (seed % 8)
	}
	clusters, count := resizeSlice(buffer, len(p.projections)), 0
	for first := 0; first < source.clusterCount; first += 64 {
		word := binary.LittleEndian.Uint64(masks[first/8:]) & (math.MaxUint64 >> max(first+64-source.clusterCount, 0))
		for ; word != 0; word &= word - 1 {
			clusters[count] = uint32(first + bits.TrailingZeros64(word))
			count++
		}
	}
	return clusters[:count]
}

// groupList holds the groups that pass the group bound, and those with a row that also passes the sketch bound.
type groupList struct {
	indexes   []uint32
	bases     []float32
	survivors []kernel.Survivor
}

// screenClusters returns, in the memory of list, the rows of clusters that pass both bounds. The Group of an element is its first row.
func (p *probe) screenClusters(source *sortedSegment, clusters []uint32, threshold float32, list *groupList) []kernel.Survivor {
	kernels, tables, capacity := p.anchors.kernels, &source.pruning, source.countGroups()+kernel.GroupPadding
	indexes, bases := resizeSlice(list.indexes, capacity), resizeSlice(list.bases, capacity)
	count := kernels.ListGroups(&p.terms, clusters, source.firstGroups, tables.clusterResiduals, tables.groupResiduals, tables.groupAlignments[p.nearest*source.countGroups():], threshold, indexes, bases)
	list.indexes, list.bases, list.survivors = indexes[:count], bases[:count], resizeSlice(list.survivors, count)
	if count == 0 {
		return nil
	}
	if !p.hasSketchQuery {
		own := &p.anchors.anchors[p.nearest]
		p.across = resizeSlice(p.across, 8*p.anchors.signBytes)
		gain, anchorGain := p.query.gain, p.along/own.codeNorm
		for i, value := range p.query.values {
			p.across[i] = gain*value - anchorGain*float64(own.direction[i])
		}
		clear(p.across[len(p.query.values):])
		p.sketchQuery.SetVector(p.across)
		p.sketchQuery.Factor, p.hasSketchQuery = p.terms.Across, true
	}
	survivors := list.survivors[:kernels.ScreenSketches(tables.sketches, tables.sketchScales, list.indexes, list.bases, &p.sketchQuery, threshold, list.survivors)]
	for i, survivor := range survivors {
		rows := source.getGroupRows(survivor.Group)
		survivors[i] = kernel.Survivor{Group: rows.start, Rows: survivor.Rows & (1<<(rows.end-rows.start) - 1)}
	}
	return survivors
}
