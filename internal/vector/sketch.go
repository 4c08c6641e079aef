package vector

import (
	"math"
	"slices"
	"unsafe"

	"github.com/bilmora/genpin/internal/vector/kernel"
)

// The sketch bound. A sketch holds r = x - center with two bits per dimension,
// as r = Scale*(levels - 1.5) + error, with one Scale for a group. It bounds q.r
// as the int8 codes bound q.x (see quantize.go), from a quarter of the bytes. Its
// error, a third of |r|, is small enough to reject the groups of other clusters
// that pass the group bound.

// middleLevel is the level that stands for zero.
const middleLevel = 1.5

// sketchWriter builds the sketches of one cluster after another.
type sketchWriter struct {
	main   *mainSegment
	center []float64
	levels []byte
}

func (w *sketchWriter) beginCluster(own *anchor) {
	w.center, w.levels = w.center[:0], slices.Grow(w.levels[:0], len(own.direction))[:len(own.direction)]
	for _, code := range own.direction[:w.main.anchors.dimension] {
		w.center = append(w.center, float64(code)*own.length/own.codeNorm)
	}
}

// writeSketch needs the residual of the group.
func (w *sketchWriter) writeSketch(groupIndex int) {
	main, tables := w.main, &w.main.pruning
	rows, residual := main.groups[groupIndex].rows, float64(tables.groupResiduals[groupIndex])
	// The best step of four uniform levels for a normal distribution is its standard deviation.
	step := max(residual/math.Sqrt(float64(len(w.center))), minSketchStep)
	sketch := tables.sketches[groupIndex*kernel.SketchBytes(len(w.levels)):]
	var errorNorm float64
	for offset := range kernel.BlockRows {
		// A short group repeats its last row.
		if row := int(rows.start) + offset; row < int(rows.end) {
			// The sketch is made from the codes, and the radius covers their own error.
			scale := main.scales[row]
			errorNorm = max(errorNorm, w.quantizeRow(main.codes[row*main.anchors.stride:], float64(scale.Scale), step)+float64(scale.Radius))
		}
		kernel.SetSketchLevels(sketch, offset, w.levels)
	}
	radius := math.Hypot(errorNorm, errorRatio*(residual+errorNorm)) + roundingSlack*(residual+errorNorm)
	tables.sketchScales[groupIndex] = kernel.RowScale{Scale: float32(step), Radius: float32(radius)}
}

// minSketchStep keeps a step a normal float32.
const minSketchStep = 1e-37

// quantizeRow sets w.levels and returns the norm of the error.
func (w *sketchWriter) quantizeRow(codes []byte, scale, step float64) float64 {
	codes, levels := codes[:len(w.center)], w.levels[:len(w.center)]
	gain, squares := 1/step, 0.0
	for i, center := range w.center {
		position := (scale*float64(int(codes[i])-kernel.CodeBias)-center)*gain + middleLevel
		// Sign bits replace the unpredictable comparisons with 0.5, 1.5 and 2.5.
		level := int(math.Float64bits(0.5-position)>>63 + math.Float64bits(1.5-position)>>63 + math.Float64bits(2.5-position)>>63)
		levels[i] = byte(level)
		squares += (position - float64(level)) * (position - float64(level))
	}
	return step * math.Sqrt(squares)
}

// screenGroups removes the groups whose sketch bound is below threshold.
func (g *groupList) screenGroups(main *mainSegment, query *operand, threshold float32) {
	tables := &main.pruning
	for _, index := range g.indexes {
		kernel.Prefetch(unsafe.Pointer(&tables.sketchScales[index]), 1)
	}
	g.maxima = slices.Grow(g.maxima[:0], len(g.indexes))[:len(g.indexes)]
	main.anchors.kernels.ScreenSketches(tables.sketches, g.indexes, query.Codes[:main.anchors.width], g.maxima)
	// Offset is -CodeBias times the sum of the codes.
	offset := float32(query.Offset/kernel.CodeBias) * middleLevel
	g.retain(func(position int, index uint32) bool {
		scale := tables.sketchScales[index]
		return g.centerTerms[position]+(float32(g.maxima[position])+offset)*scale.Scale+scale.Radius*query.Factor >= threshold
	})
}
