package vector

import (
	"context"
	"math"
	"math/bits"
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

// anchorSet holds the anchors, also as rows whose scales make them unit vectors.
// It is immutable once a main segment refers to it.
type anchorSet struct {
	*space
	anchors []anchor
	codes   []byte
	scales  []kernel.RowScale
	// rows is 0, 1, 2 and so on, with the capacity that ScoreRows needs.
	rows []uint32
}

func (a *anchorSet) count() int { return len(a.anchors) }

// add appends the anchor of a cluster with the given nonzero center, padded to the space's width.
func (a *anchorSet) add(center []float32) {
	row := a.count()
	if row%kernel.BlockRows == 0 {
		a.codes = append(a.codes, make([]byte, kernel.BlockRows*a.stride)...)
		a.scales = append(a.scales, make([]kernel.RowScale, kernel.BlockRows)...)
		for i := range kernel.BlockRows {
			a.rows = append(a.rows, uint32(row+i))
		}
	}
	added := anchor{operand: a.newOperand(), direction: make([]float32, a.width)}
	added.prepare(a.kernels, center, kernel.CommonQueryLimit)
	added.length, added.values = added.norm, nil
	for i := range added.direction {
		added.direction[i] = float32(added.Codes[i])
	}
	added.storeCodes(a.codes[row*a.stride:])
	a.scales[row] = kernel.RowScale{Scale: float32(1 / added.codeNorm), Radius: 1}
	a.anchors = append(a.anchors, added)
}

// project returns the exact dot product of vector and the unit vector of the anchor at index.
func (a *anchorSet) project(vector *operand, index int) float64 {
	return a.kernels.DotExact(vector.values, a.anchors[index].direction) / a.anchors[index].codeNorm
}

// anchorMasks is scratch memory for the masks of a kernel over the anchors.
type anchorMasks [maxAnchorCount / 4]byte

// projectCodes returns, in the memory of buffer, margin plus the dot products of
// vector.Codes and the anchors' unit vectors. The result has the length of a.rows.
func (a *anchorSet) projectCodes(vector *operand, margin float64, buffer []float32, masks *anchorMasks) []float32 {
	projections := slices.Grow(buffer[:0], len(a.rows))[:len(a.rows)]
	a.kernels.ScoreRows(a.codes, a.scales, a.rows, vector.withFactor(margin), 0, projections, masks[:])
	return projections
}

// assignment puts a row into a cluster.
type assignment struct {
	// cluster is the index of an anchor, or the anchor count for a row that is near none.
	cluster uint32
	// residual is an upper bound of the distance from the row to the center of its cluster.
	residual float32
}

// classifier finds the nearest anchor of rows, kernel.LaneCount rows at a time.
type classifier struct {
	slots   *slotTable
	panel   *kernel.Panel
	vectors [kernel.LaneCount]operand
	values  [][kernel.LaneCount]float32
	masks   []uint16
}

func (x *Index) newClassifier() *classifier {
	c := &classifier{
		slots: x.slots, panel: kernel.NewPanel(x.stride),
		values: make([][kernel.LaneCount]float32, maxAnchorCount), masks: make([]uint16, maxAnchorCount),
	}
	for lane := range c.vectors {
		c.vectors[lane] = x.newOperand()
	}
	return c
}

// findNearest returns for each vector the index of the anchor with the highest cosine, and
// that cosine. Below minMemberCosine the index is the anchor count. It leaves the vectors in c.vectors.
func (c *classifier) findNearest(anchors *anchorSet, vectors [][]float32) (nearest [kernel.LaneCount]int, cosines [kernel.LaneCount]float64) {
	for lane := range nearest {
		nearest[lane], c.panel.Thresholds[lane] = anchors.count(), positiveInfinity
	}
	for lane, vector := range vectors {
		prepared := &c.vectors[lane]
		prepared.prepare(anchors.kernels, vector, anchors.kernels.QueryLimit)
		c.panel.SetQuery(lane, prepared.withFactor(0))
		// A row with a trivial bound joins no cluster.
		if anchors.computeRowScale(prepared).Scale > 0 {
			c.panel.Thresholds[lane] = float32(minMemberCosine * prepared.codeNorm)
		}
	}
	if anchors.count() == 0 {
		return nearest, cosines
	}
	anchors.kernels.ScorePanel(anchors.codes, anchors.scales, c.panel, c.values, c.masks)
	for index, mask := range c.masks[:anchors.count()] {
		for ; mask != 0; mask &= mask - 1 {
			lane := bits.TrailingZeros16(mask)
			if cosine := float64(c.values[index][lane]) / c.vectors[lane].codeNorm; cosine > cosines[lane] {
				nearest[lane], cosines[lane] = index, cosine
			}
		}
	}
	return nearest, cosines
}

// classifyRows calls visit with the vector and the nearest anchor of each row.
func (c *classifier) classifyRows(ctx context.Context, anchors *anchorSet, rows []mergeRow, visit func(row *mergeRow, vector *operand, nearest int)) error {
	for ; len(rows) > 0 && ctx.Err() == nil; rows = rows[min(kernel.LaneCount, len(rows)):] {
		vectors := c.loadVectors(rows[:min(kernel.LaneCount, len(rows))])
		nearest, _ := c.findNearest(anchors, vectors)
		for lane := range vectors {
			visit(&rows[lane], &c.vectors[lane], nearest[lane])
		}
	}
	return ctx.Err()
}

func (c *classifier) loadVectors(rows []mergeRow) [][]float32 {
	vectors := make([][]float32, len(rows))
	for i := range rows {
		vectors[i] = c.slots.getVector(c.slots.getHeader(rows[i].slot))
	}
	return vectors
}

// assign sets the assignment of every row.
func (c *classifier) assign(ctx context.Context, anchors *anchorSet, rows []mergeRow) error {
	if anchors.count() == 0 {
		for i := range rows {
			rows[i].assignment = assignment{}
		}
		return nil
	}
	return c.classifyRows(ctx, anchors, rows, func(row *mergeRow, vector *operand, nearest int) {
		row.assignment = assignment{cluster: uint32(nearest)}
		if nearest < anchors.count() {
			weight, length := anchors.computeRowWeight(vector.norm), anchors.anchors[nearest].length
			norm := weight * vector.norm
			squared := norm*norm - 2*length*weight*anchors.project(vector, nearest) + length*length
			row.residual = float32(math.Sqrt(max(squared, 0)) + roundingSlack*(norm+length))
		}
	})
}
