package vector

import (
	"context"
	"math"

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
//
// The sketch bound. A sketch holds the signs of r. With r = Scale*signs + error,
//
//	across.r <= Scale*(across.signs) + Radius*|across|
//
// where Scale is common to a group, and Radius >= |error| for each of its rows. The error
// is about 0.6*|r|, which rejects nearly every row of another cluster that passes the group bound.

// alignmentUnit is the stored value of alignment 1. No more is needed, as |u.r| <= residual.
const alignmentUnit = math.MaxInt8

// pruningTables holds the terms of the bounds.
type pruningTables struct {
	// groupAlignments is indexed by [anchor of the query][group], and the next three by group.
	groupAlignments []int8
	groupResiduals  []byte
	sketches        []byte
	sketchScales    []kernel.RowScale
	// The cluster tables hold the maxima over the groups, padded like anchorSet.lengths.
	// clusterAlignments is indexed by [anchor of the query][cluster], and is never negative.
	clusterAlignments []int8
	clusterResiduals  []float32
}

func (s *sortedSegment) planPruningTables(groupCount int) {
	tables, paddedCount := &s.pruning, kernel.RoundUp(s.clusterCount, kernel.DirectionPadding)
	offheap.Plan(&s.arena, &tables.clusterResiduals, paddedCount)
	offheap.Plan(&s.arena, &tables.groupResiduals, groupCount+kernel.GroupPadding)
	offheap.Plan(&s.arena, &tables.sketchScales, groupCount)
	offheap.Plan(&s.arena, &tables.sketches, groupCount*kernel.BlockRows*s.anchors.signBytes)
	offheap.Plan(&s.arena, &tables.clusterAlignments, s.clusterCount*paddedCount)
	offheap.Plan(&s.arena, &tables.groupAlignments, s.clusterCount*groupCount+kernel.GroupPadding)
}

func (s *sortedSegment) buildPruningTables(ctx context.Context, builders workers) error {
	if s.clusterCount == 0 {
		return nil
	}
	return builders.runRanges(s.clusterCount, func(first, end int) error { return s.buildClusterTables(ctx, first, end) })
}

// buildClusterTables writes the part of the tables that describes the clusters [first, end).
func (s *sortedSegment) buildClusterTables(ctx context.Context, first, end int) error {
	anchors, tables, paddedCount, pacer := s.anchors, &s.pruning, len(s.anchors.lengths), newPacer(ctx)
	groupColumns := newColumnWriter(tables.groupAlignments, s.clusterCount, s.countGroups(), int(s.firstGroups[first]))
	clusterColumns := newColumnWriter(tables.clusterAlignments, s.clusterCount, paddedCount, first)
	var centerTerms projector
	projections := make([]float32, paddedCount)
	for cluster := first; cluster < end; cluster++ {
		clusterColumn := clusterColumns.addColumn()
		clear(clusterColumn)
		if s.firstGroups[cluster] == s.firstGroups[cluster+1] {
			continue
		}
		// These are lower bounds of u.center.
		own := &anchors.anchors[cluster]
		centerTerms.project(anchors, &own.operand, kernel.RowScale{Scale: float32(own.length / own.codeNorm), Radius: float32(-roundingSlack * own.length)})
		largest := s.assignments[s.getClusterRows(uint32(cluster)).end-1].residual
		tables.clusterResiduals[cluster] = largest
		for group := s.firstGroups[cluster]; group < s.firstGroups[cluster+1]; group++ {
			rows := s.getGroupRows(group)
			if err := pacer.pace(rows.countRows() * paddedCount * anchors.stride); err != nil {
				return err
			}
			tables.groupResiduals[group] = byte(math.Ceil(float64(s.assignments[rows.end-1].residual) / float64(largest) * math.MaxUint8))
			residual := kernel.DecodeResidual(tables.groupResiduals[group], largest)
			s.writeSketch(group)
			anchors.kernels.ProjectRows(s.codes[int(rows.start)*anchors.stride:], s.scales[rows.start:rows.end], &anchors.directions, projections)
			anchors.kernels.QuantizeAlignments(projections, centerTerms.projections, alignmentUnit/residual, groupColumns.addColumn(), clusterColumn)
		}
	}
	groupColumns.flush()
	clusterColumns.flush()
	return nil
}

func (s *sortedSegment) writeSketch(group uint32) {
	rows, signBytes, dimension := s.getGroupRows(group), s.anchors.signBytes, float64(s.anchors.dimension)
	members, sketch := s.assignments[rows.start:rows.end], s.pruning.sketches[int(group)*kernel.BlockRows*signBytes:]
	for i := range members {
		kernel.SetSketchRow(sketch, i, s.signs[(int(rows.start)+i)*signBytes:][:signBytes])
	}
	// The mean magnitude minimizes the error of a row, and the last row has the largest residual.
	last := members[len(members)-1]
	scale := float64(float32(float64(last.absoluteSum) / dimension))
	var errorSquares float64
	for _, member := range members {
		residual := float64(member.residual)
		errorSquares = max(errorSquares, residual*residual-2*scale*float64(member.absoluteSum)+scale*scale*dimension)
	}
	radius := math.Sqrt(errorSquares) + roundingSlack*float64(last.residual)
	s.pruning.sketchScales[group] = kernel.RowScale{Scale: float32(scale), Radius: float32(radius)}
}
