package vector

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/bilmora/genpin/internal/offheap"
	"github.com/bilmora/genpin/internal/vector/kernel"
)

// The group bound. Write a row as x = center + r, with the center of its own
// cluster, and a query as q = along*u + across, where u is the unit vector of
// the query's nearest anchor and along >= 0. Then
//
//	q.x = q.center + along*(u.r) + across.r
//	   <= q.center + residual*(along*alignment + |across|)
//
// where residual >= |r| and residual*alignment >= u.r for every row of a group.
// The alignment is precomputed for every pair of anchor and group. It replaces
// the |q| of the plain Cauchy-Schwarz bound by little more than |across|.

// alignmentUnit is the stored value of alignment 1.
const alignmentUnit = math.MaxInt8

// minKernelGroups is the number of groups from which a kernel call is faster than a loop.
const minKernelGroups = 16

var zeroTerms [64]float32

// pruningTables holds the terms of the group bound, and their maxima over each cluster in both regions.
type pruningTables struct {
	// groupAlignments is indexed by [anchor of the query][group].
	groupAlignments []int8
	groupResiduals  []float32
	// The cluster tables are padded like anchorSet.rows. clusterAlignments is
	// indexed by [anchor of the query][anchor of the cluster], and is never negative.
	clusterAlignments               []int8
	clusterResiduals, centerLengths []float32
	// sketches and sketchScales are indexed by group.
	sketches     []byte
	sketchScales []kernel.RowScale
}

func (m *mainSegment) buildPruningTables(ctx context.Context) error {
	anchors, tables := m.anchors, &m.pruning
	anchorCount := anchors.count()
	var errs [3]error
	tables.groupAlignments, errs[0] = offheap.Allocate[int8](&m.arena, anchorCount*len(m.groups))
	tables.clusterAlignments, errs[1] = offheap.Allocate[int8](&m.arena, anchorCount*len(anchors.rows))
	tables.sketches, errs[2] = offheap.Allocate[byte](&m.arena, min(anchorCount, 1)*len(m.groups)*kernel.SketchBytes(anchors.width))
	if err := errors.Join(errs[:]...); err != nil {
		return err
	}
	tables.groupResiduals, tables.sketchScales = make([]float32, len(m.groups)), make([]kernel.RowScale, len(m.groups))
	sketches := sketchWriter{main: m}
	tables.clusterResiduals, tables.centerLengths = make([]float32, len(anchors.rows)), make([]float32, len(anchors.rows))
	var panels []*kernel.Panel
	for i, queryAnchor := range anchors.anchors {
		if i%kernel.LaneCount == 0 {
			panels = append(panels, kernel.NewPanel(anchors.stride))
		}
		panels[len(panels)-1].SetQuery(i%kernel.LaneCount, queryAnchor.withFactor(queryAnchor.codeNorm))
	}

	var centerTerms []float32
	var masks anchorMasks
	groupAlignments, clusterAlignments := make([]int8, len(anchors.rows)), make([]int8, len(anchors.rows))
	for clusterIndex := range anchors.anchors {
		if err := ctx.Err(); err != nil {
			return err
		}
		own := &anchors.anchors[clusterIndex]
		tables.centerLengths[clusterIndex] = float32(own.length)
		centerTerms = anchors.projectCodes(&own.operand, -roundingSlack*own.codeNorm, centerTerms, &masks)
		for i := range centerTerms {
			centerTerms[i] *= float32(own.length / own.codeNorm)
		}
		clear(clusterAlignments)
		sketches.beginCluster(own)
		for _, source := range m.regions {
			groups := source.getGroups(clusterIndex)
			for groupIndex := int(groups.start); groupIndex < int(groups.end); groupIndex++ {
				rows, residual := m.groups[groupIndex].rows, float32(0)
				for _, member := range m.assignments[rows.start:rows.end] {
					residual = max(residual, member.residual)
				}
				tables.groupResiduals[groupIndex] = residual
				tables.clusterResiduals[clusterIndex] = max(tables.clusterResiduals[clusterIndex], residual)
				sketches.writeSketch(groupIndex)
				m.computeAlignments(rows, residual, panels, centerTerms, groupAlignments)
				for i, alignment := range groupAlignments[:anchorCount] {
					tables.groupAlignments[i*len(m.groups)+groupIndex] = alignment
					clusterAlignments[i] = max(clusterAlignments[i], alignment)
				}
			}
		}
		for i, alignment := range clusterAlignments[:anchorCount] {
			tables.clusterAlignments[i*len(anchors.rows)+clusterIndex] = alignment
		}
	}
	return nil
}

// computeAlignments sets the alignment of a group with every anchor u.
// centerTerms holds a lower bound of u.center, and panels the anchors.
func (m *mainSegment) computeAlignments(rows span, residual float32, panels []*kernel.Panel, centerTerms []float32, alignments []int8) {
	var scales [kernel.BlockRows]kernel.RowScale
	for i := copy(scales[:], m.scales[rows.start:rows.end]); i < len(scales); i++ {
		scales[i].Radius = negativeInfinity
	}
	var values [kernel.BlockRows][kernel.LaneCount]float32
	var masks [kernel.BlockRows]uint16
	var lowest [kernel.LaneCount]float32
	for lane := range lowest {
		lowest[lane] = negativeInfinity
	}
	codes, gain := m.codes[int(rows.start)*m.anchors.stride:], alignmentUnit/float64(residual)
	for _, panel := range panels {
		panel.Maxima = lowest
		m.anchors.kernels.ScorePanel(codes, scales[:], panel, values[:], masks[:])
	}
	for i := range m.anchors.anchors {
		projection := panels[i/kernel.LaneCount].Maxima[i%kernel.LaneCount] * m.anchors.scales[i].Scale
		// Rounding upwards keeps the bound. An alignment above 1 is never needed, as |u.r| <= residual.
		alignment := int(float64(projection-centerTerms[i])*gain + 2*alignmentUnit + 1)
		alignments[i] = int8(min(max(alignment-2*alignmentUnit, -alignmentUnit), alignmentUnit))
	}
}

// groupBound evaluates the group bound for one query.
type groupBound struct {
	kernels *kernel.Set
	tables  *pruningTables
	// projections[i] is at least the dot product of q and the unit vector of anchor i.
	projections []float32
	// along is divided by alignmentUnit.
	along, across                      float32
	groupAlignments, clusterAlignments []int8
}

// projectQuery returns groupBound.projections.
func (m *mainSegment) projectQuery(query *operand, buffer []float32, masks *anchorMasks) []float32 {
	return m.anchors.projectCodes(query, query.errorNorm+roundingSlack*query.gain*query.norm, buffer, masks)
}

// newGroupBound takes the result of projectQuery and the index of the query's anchor.
func (m *mainSegment) newGroupBound(query *operand, projections []float32, nearest int) groupBound {
	norm, along := query.gain*query.norm, max(query.gain*m.anchors.project(query, nearest), 0)
	return groupBound{
		kernels: m.anchors.kernels, tables: &m.pruning, projections: projections,
		along: float32(along / alignmentUnit), across: float32(math.Sqrt(max(norm*norm-along*along, 0)) + roundingSlack*norm),
		groupAlignments:   m.pruning.groupAlignments[nearest*len(m.groups):],
		clusterAlignments: m.pruning.clusterAlignments[nearest*len(projections):][:len(projections)],
	}
}

// appendClusters appends the indexes of the clusters whose bound is at least threshold.
func (b *groupBound) appendClusters(clusters []int, anchors *anchorSet, threshold float32, masks *anchorMasks) []int {
	clear(masks[len(b.projections)/8:][:8])
	anchors.kernels.SelectClusters(b.projections, b.tables.centerLengths, b.tables.clusterResiduals, b.clusterAlignments, b.along, b.across, threshold, masks[:len(b.projections)/8])
	for first := 0; first < anchors.count(); first += 64 {
		for word := binary.LittleEndian.Uint64(masks[first/8:]); word != 0; word &= word - 1 {
			if index := first + bits.TrailingZeros64(word); index < anchors.count() {
				clusters = append(clusters, index)
			}
		}
	}
	return clusters
}

// groupList is the groups that a query has not excluded yet, in ascending order.
type groupList struct {
	indexes []uint32
	// centerTerms holds an upper bound of q.center for each group.
	centerTerms []float32
	// maxima and masks are scratch memory.
	maxima []int32
	masks  [8]byte
}

func (g *groupList) retain(shouldKeep func(position int, index uint32) bool) {
	count := 0
	for position, index := range g.indexes {
		if shouldKeep(position, index) {
			g.indexes[count], g.centerTerms[count] = index, g.centerTerms[position]
			count++
		}
	}
	g.indexes, g.centerTerms = g.indexes[:count], g.centerTerms[:count]
}

// listGroups sets list to the groups of the given clusters of source whose bound is at least threshold.
func (b *groupBound) listGroups(list *groupList, source *region, clusters []int, threshold float32) {
	// A loop of its own lets the cache misses overlap.
	capacity := 0
	for _, cluster := range clusters {
		if groups := source.getGroups(cluster); groups.start < groups.end {
			kernel.Prefetch(unsafe.Pointer(&b.groupAlignments[groups.start]), groups.countRows())
			kernel.Prefetch(unsafe.Pointer(&b.tables.groupResiduals[groups.start]), 4*groups.countRows())
			capacity += groups.countRows()
		}
	}
	indexes, centerTerms := slices.Grow(list.indexes[:0], capacity)[:capacity], slices.Grow(list.centerTerms[:0], capacity)[:capacity]
	count, along, across := 0, b.along, b.across
	for _, cluster := range clusters {
		groups, center := source.getGroups(cluster), b.projections[cluster]*b.tables.centerLengths[cluster]
		for groups.countRows() >= minKernelGroups {
			testedCount := min(groups.countRows()/8*8, len(zeroTerms))
			// The center term is the same for all groups, so it moves into the threshold.
			list.masks = [8]byte{}
			b.kernels.SelectClusters(zeroTerms[:], zeroTerms[:], b.tables.groupResiduals[groups.start:], b.groupAlignments[groups.start:],
				along, across, threshold-center, list.masks[:testedCount/8])
			for word := binary.LittleEndian.Uint64(list.masks[:]); word != 0; word &= word - 1 {
				indexes[count], centerTerms[count] = groups.start+uint32(bits.TrailingZeros64(word)), center
				count++
			}
			groups.start += uint32(testedCount)
		}
		residuals := b.tables.groupResiduals[groups.start:groups.end]
		for i, alignment := range b.groupAlignments[groups.start:groups.end] {
			// The outcome is unpredictable, so the sign bit replaces a branch.
			indexes[count], centerTerms[count] = groups.start+uint32(i), center
			count += int(^math.Float32bits(center+residuals[i]*(along*float32(alignment)+across)-threshold) >> 31)
		}
	}
	list.indexes, list.centerTerms = indexes[:count], centerTerms[:count]
}
