package vector

import (
	"context"
	"math"
	"slices"

	"github.com/bilmora/genpin/internal/vector/kernel"
)

// minMemberCosine is the least cosine between a row and the anchor of its
// cluster. A row further away would make its whole group impossible to prune.
const minMemberCosine = 0.5

// anchor describes a cluster, whose center is length times the unit vector along codes.
type anchor struct {
	operand
	// direction holds the codes as float32 values.
	direction []float32
	length    float64
}

// anchorSet is immutable once a segment refers to it.
type anchorSet struct {
	*space
	anchors    []anchor
	directions kernel.Directions
	// lengths is padded like directions.
	lengths []float32
}

func (a *anchorSet) count() int { return len(a.anchors) }

// add appends the anchor of a cluster with the given nonzero center, padded to the space's width.
func (a *anchorSet) add(center []float32) {
	added := anchor{operand: a.newOperand(), direction: make([]float32, a.width)}
	added.prepare(a.kernels, center, kernel.CommonQueryLimit)
	added.length, added.values = added.norm, nil
	for i := range added.direction {
		added.direction[i] = float32(added.Codes[i])
	}
	a.kernels.AppendDirection(&a.directions, added.Query, added.codeNorm)
	a.lengths = append(a.lengths, make([]float32, a.directions.CountPadded()-len(a.lengths))...)
	a.lengths[a.count()] = float32(added.length)
	a.anchors = append(a.anchors, added)
}

// projector projects one vector at a time on a set of anchors.
type projector struct {
	// projections is padded like anchorSet.directions.
	projections []float32
	codes       []byte
	scale       [1]kernel.RowScale
}

// project sets p.projections to Radius plus Scale times the dot products of vector.Codes and
// the unit vectors of anchors, which is not empty. It returns the index of the largest.
func (p *projector) project(anchors *anchorSet, vector *operand, scale kernel.RowScale) int {
	p.codes, p.scale[0] = resizeSlice(p.codes, anchors.stride), scale
	p.projections = resizeSlice(p.projections, len(anchors.lengths))
	vector.storeCodes(p.codes)
	return slices.Index(p.projections, anchors.kernels.ProjectRows(p.codes, p.scale[:], &anchors.directions, p.projections))
}

// resizeSlice returns a slice of the given length with arbitrary contents, in the memory of buffer if that suffices.
func resizeSlice[T any](buffer []T, length int) []T { return slices.Grow(buffer[:0], length)[:length] }

// assignment puts a row into a cluster.
type assignment struct {
	// cluster is the index of an anchor, or the anchor count for a row that is near none.
	cluster uint32
	// residual is an upper bound of the distance from the row to the center of its cluster.
	residual float32
	// absoluteSum is the sum of the magnitudes of the elements of that difference.
	absoluteSum float32
}

// classifier finds the nearest anchor of rows.
type classifier struct {
	projector
	vector operand
}

func (x *Index) newClassifier() *classifier {
	return &classifier{vector: x.newOperand()}
}

// findNearest returns the index of the anchor with the highest cosine, and that cosine.
// Below minMemberCosine the index is the anchor count. It leaves the vector in c.vector.
func (c *classifier) findNearest(anchors *anchorSet, vector []float32) (nearest int, cosine float64) {
	c.vector.prepare(anchors.kernels, vector, math.MaxInt8)
	// A row with a trivial bound joins no cluster.
	if anchors.count() > 0 && anchors.computeRowScale(&c.vector).Scale > 0 {
		nearest = c.project(anchors, &c.vector, kernel.RowScale{Scale: 1})
		if cosine = float64(c.projections[nearest]) / c.vector.codeNorm; cosine >= minMemberCosine {
			return nearest, cosine
		}
	}
	return anchors.count(), 0
}

// classifyRows calls visit concurrently with the nearest anchor of each row, and the row's vector.
func (w workers) classifyRows(ctx context.Context, anchors *anchorSet, rows []mergeRow, visit func(row *mergeRow, nearest int, vector *operand)) error {
	records := w.index.records
	return w.runRanges(len(rows), func(first, end int) error {
		rowClassifier := w.index.newClassifier()
		pacer := newPacer(ctx)
		for i := first; i < end; i++ {
			if err := pacer.pace(len(anchors.lengths) * anchors.stride); err != nil {
				return err
			}
			records.prefetch(rows[min(i+1, end-1)].record)
			nearest, _ := rowClassifier.findNearest(anchors, records.getVector(rows[i].record))
			visit(&rows[i], nearest, &rowClassifier.vector)
		}
		return nil
	})
}

// assignClusters sets the assignment and the signs of rows, which belong to m.
func (m *mergeInput) assignClusters(ctx context.Context, anchors *anchorSet, rows []mergeRow) error {
	if anchors.count() == 0 {
		for i := range rows {
			rows[i].assignment = assignment{}
		}
		return nil
	}
	return m.classifyRows(ctx, anchors, rows, func(row *mergeRow, nearest int, vector *operand) {
		row.assignment = assignment{cluster: uint32(nearest)}
		if nearest == anchors.count() {
			return
		}
		own := &anchors.anchors[nearest]
		weight := anchors.computeRowWeight(vector.norm)
		squares, absoluteSum := anchors.kernels.SubtractCenter(vector.values, weight, own.direction, own.length/own.codeNorm, m.getSigns(row))
		row.residual = float32(math.Sqrt(squares) + roundingSlack*(weight*vector.norm+own.length))
		row.absoluteSum = float32(absoluteSum)
	})
}
