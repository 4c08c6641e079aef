package vector

import (
	"context"
	"math"
	"sync"
)

// encodeBatchRows is the number of rows that share each read of the directions of a basis.
const encodeBatchRows = 32

// encodeRows computes the codes of the given rows of target from their vectors. Their records are already set.
func (w workers) encodeRows(ctx context.Context, target *segment, rows []uint32) error {
	var mutex sync.Mutex
	return w.runRanges(len(rows), func(first, end int) error {
		radiusRatio, err := w.index.encodeRowRange(ctx, target, rows[first:end])
		mutex.Lock()
		defer mutex.Unlock()
		target.radiusRatio = max(target.radiusRatio, radiusRatio)
		return err
	})
}

// encodeRowRange is encodeRows for one worker. It returns the segment.radiusRatio that the rows need.
func (x *Index) encodeRowRange(ctx context.Context, target *segment, rows []uint32) (radiusRatio float64, err error) {
	scratch := x.newOperand()
	pacer := newPacer(ctx)
	vectors := make([]*splitVector, encodeBatchRows)
	for i := range vectors {
		vectors[i] = new(splitVector)
	}
	for len(rows) > 0 {
		batch := rows[:min(len(rows), encodeBatchRows)]
		rows = rows[len(batch):]
		if err := pacer.pace(float32Cost * len(batch) * x.width * x.width); err != nil {
			return 0, err
		}
		if target.basis == nil {
			for _, row := range batch {
				scratch.prepare(x.kernels, x.records.getVector(target.rows[row].record), math.MaxInt8)
				scratch.storeCodes(target.codes[int(row)*x.stride:])
				target.scales[row] = x.computeRowScale(&scratch)
			}
			continue
		}
		for i, row := range batch {
			record := target.rows[row].record
			vectors[i].setUnit(x.records.getVector(record), x.records.getHeader(record).norm)
		}
		target.basis.setCoordinates(vectors[:len(batch)])
		for i, row := range batch {
			norm := x.computeWeightedNorm(x.records.getHeader(target.rows[row].record).norm)
			radiusRatio = max(radiusRatio, target.basis.encodeRow(target, int(row), vectors[i], norm, &scratch))
		}
	}
	return radiusRatio, nil
}
