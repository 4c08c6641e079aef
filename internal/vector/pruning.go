package vector

import (
	"context"
	"errors"
	"math"

	"github.com/bilmora/genpin/internal/vector/kernel"
	"github.com/bilmora/genpin/internal/vector/offheap"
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

// pruningTables holds the terms of the group bound, and their maxima over each cluster in both regions.
type pruningTables struct {
	// groupAlignments is indexed by [anchor of the query][group].
	groupAlignments []int8
	// clusterAlignments is indexed by [anchor of the query][anchor of the cluster]. It is never negative.
	clusterAlignments []int8
	clusterShapes     []clusterShape
}

type clusterShape struct{ length, residual float32 }

func (m *mainSegment) buildPruningTables(ctx context.Context) error {
	anchors, tables := m.anchors, &m.pruning
	anchorCount := anchors.count()
	var errs [2]error
	tables.groupAlignments, errs[0] = offheap.Allocate[int8](&m.arena, anchorCount*len(m.groups))
	tables.clusterAlignments, errs[1] = offheap.Allocate[int8](&m.arena, anchorCount*anchorCount)
	if err := errors.Join(errs[:]...); err != nil {
		return err
	}
	tables.clusterShapes = make([]clusterShape, anchorCount)
	var panels []*kernel.Panel
	for i, queryAnchor := range anchors.anchors {
		if i%kernel.LaneCount == 0 {
			panels = append(panels, kernel.NewPanel(anchors.stride))
		}
		panels[len(panels)-1].SetQuery(i%kernel.LaneCount, queryAnchor.codes, queryAnchor.offset, float32(queryAnchor.codeNorm))
	}

	dots, centerTerms := make([]int32, len(anchors.rows)), make([]float32, len(anchors.rows))
	groupAlignments, clusterAlignments := make([]int8, len(anchors.rows)), make([]int8, len(anchors.rows))
	for clusterIndex := range anchors.anchors {
		if err := ctx.Err(); err != nil {
			return err
		}
		own := &anchors.anchors[clusterIndex]
		shape := clusterShape{length: float32(own.length)}
		anchors.projectCodes(&own.operand, dots, centerTerms)
		for i := range centerTerms {
			centerTerms[i] = (centerTerms[i]/float32(own.codeNorm) - roundingSlack) * shape.length
		}
		clear(clusterAlignments)
		for _, source := range m.regions {
			groups := source.clusters[clusterIndex].groups
			for groupIndex := int(groups.start); groupIndex < int(groups.end); groupIndex++ {
				shape.residual = max(shape.residual, m.groups[groupIndex].residual)
				m.computeAlignments(&m.groups[groupIndex], panels, centerTerms, groupAlignments)
				for i, alignment := range groupAlignments[:anchorCount] {
					tables.groupAlignments[i*len(m.groups)+groupIndex] = alignment
					clusterAlignments[i] = max(clusterAlignments[i], alignment)
				}
			}
		}
		tables.clusterShapes[clusterIndex] = shape
		for i, alignment := range clusterAlignments[:anchorCount] {
			tables.clusterAlignments[i*anchorCount+clusterIndex] = alignment
		}
	}
	return nil
}

// computeAlignments sets the alignment of members with every anchor u.
// centerTerms holds a lower bound of u.center, and panels the anchors.
func (m *mainSegment) computeAlignments(members *group, panels []*kernel.Panel, centerTerms []float32, alignments []int8) {
	var scales [kernel.BlockRows]kernel.RowScale
	for i := copy(scales[:], m.scales[members.rows.start:members.rows.end]); i < len(scales); i++ {
		scales[i].Radius = negativeInfinity
	}
	var values [kernel.BlockRows][kernel.LaneCount]float32
	var masks [kernel.BlockRows]uint16
	var lowest [kernel.LaneCount]float32
	for lane := range lowest {
		lowest[lane] = negativeInfinity
	}
	codes, gain := m.codes[int(members.rows.start)*m.anchors.stride:], alignmentUnit/float64(members.residual)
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

// groupBound evaluates the group bound for one query. The zero value prunes nothing.
type groupBound struct {
	// projections[i]+projectionError is at least the dot product of q and the unit vector of anchor i.
	projections     []float32
	projectionError float32
	// along is divided by alignmentUnit.
	along, across                      float32
	groupAlignments, clusterAlignments []int8
}

// newGroupBound takes the result of anchorSet.projectCodes for query, and the index of the query's anchor.
func (m *mainSegment) newGroupBound(query *operand, projections []float32, nearest int) groupBound {
	anchorCount := m.anchors.count()
	norm, along := query.gain*query.norm, max(query.gain*m.anchors.project(query, nearest), 0)
	return groupBound{
		projections: projections, projectionError: float32(query.errorNorm + roundingSlack*norm),
		along: float32(along / alignmentUnit), across: float32(math.Sqrt(max(norm*norm-along*along, 0)) + roundingSlack*norm),
		groupAlignments:   m.pruning.groupAlignments[nearest*len(m.groups):][:len(m.groups)],
		clusterAlignments: m.pruning.clusterAlignments[nearest*anchorCount:][:anchorCount],
	}
}

func (b *groupBound) computeCenterTerm(cluster int, length float32) float32 {
	return (b.projections[cluster] + b.projectionError) * length
}

func (b *groupBound) computeResidualTerm(residual float32, alignment int8) float32 {
	return residual * (b.along*float32(alignment) + b.across)
}
