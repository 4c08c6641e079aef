package vector

import (
	"context"
	"runtime"
	"slices"

	"github.com/bilmora/genpin/internal/offheap"
)

const (
	// A history segment stops taking rows at minSealedRows plus one per liveRowsPerSealedRow live rows.
	// After that it is rewritten only when 1/expiredShareDivisor of its rows have expired.
	minSealedRows        = 256
	liveRowsPerSealedRow = 4
	expiredShareDivisor  = 2

	// yieldMultiplyAdds is the work between two yields of a merge: about 0.3 ms with AVX-512.
	yieldMultiplyAdds = 1 << 26
)

// mergeResult is the successor of the sorted segments of a view.
type mergeResult struct {
	sorted []*sortedSegment
	// dropped has the slots of the rows that sorted does not hold.
	dropped []Slot
}

// rewriter builds a mergeResult.
type rewriter struct {
	mergeResult
	index   *Index
	sources view
	floor   uint64
}

// buildSegments returns segments that hold every row of sources that is visible at or above floor.
func (x *Index) buildSegments(ctx context.Context, sources view, floor uint64, kind mergeKind) (mergeResult, error) {
	r := rewriter{index: x, sources: sources, floor: floor}
	live, end := sources.getLive(), 1
	if end < len(sources.sorted) && sources.sorted[end].hasLiveRows() {
		end++
	}
	var err error
	if kind == minorMerge {
		r.sorted = append(r.sorted, live)
		err = r.rewriteYoung(ctx, sources.sorted[1:end])
	} else {
		if end < len(sources.sorted) && sources.sorted[end].anchors == live.anchors && len(sources.sorted[end].rows) < minSealedRows+len(live.rows)/liveRowsPerSealedRow {
			end++
		}
		err = r.rewriteLive(ctx, sources.sorted[:end])
	}
	for _, history := range sources.sorted[end:] {
		if err == nil && history.countExpiredRows(floor)*expiredShareDivisor >= len(history.rows) {
			err = r.rewriteHistory(ctx, history)
		} else {
			r.sorted = append(r.sorted, history)
		}
	}
	if err != nil {
		releaseSegments(subtractSegments(r.sorted, sources.sorted))
		return mergeResult{}, err
	}
	return r.mergeResult, nil
}

// useRows calls use with the rows of sorted, which share their anchors, and of tails.
func (r *rewriter) useRows(sorted []*sortedSegment, tails []*segment, use func(input *mergeInput) error) error {
	input := mergeInput{floor: r.floor, scratch: offheap.Arena{Pool: &r.index.spareMemory}}
	defer input.scratch.Release()
	if err := input.collectRows(r.index, sorted, tails, &r.dropped); err != nil {
		return err
	}
	return use(&input)
}

// appendSegment omits an empty segment, unless that is the live one.
func (r *rewriter) appendSegment(ctx context.Context, input *mergeInput, anchors *anchorSet, isMember func(*mergeRow) bool) error {
	built, err := input.buildSegment(ctx, anchors, isMember)
	if err != nil {
		return err
	}
	if len(built.rows) == 0 && len(r.sorted) > 0 {
		built.arena.Release()
	} else {
		r.sorted = append(r.sorted, built)
	}
	return nil
}

func isLiveRow(row *mergeRow) bool { return row.deleted == notDeleted }

func isDeletedRow(row *mergeRow) bool { return !isLiveRow(row) }

func (r *rewriter) rewriteLive(ctx context.Context, sorted []*sortedSegment) error {
	return r.useRows(sorted, r.sources.getTails(), func(input *mergeInput) error {
		anchors, err := r.index.assignRows(ctx, r.sources, input)
		if err != nil {
			return err
		}
		if err := r.appendSegment(ctx, input, anchors, isLiveRow); err != nil {
			return err
		}
		return r.appendSegment(ctx, input, anchors, isDeletedRow)
	})
}

func (r *rewriter) rewriteYoung(ctx context.Context, sorted []*sortedSegment) error {
	return r.useRows(sorted, r.sources.getTails(), func(input *mergeInput) error {
		anchors, added := r.sources.getLive().anchors, input.rows[input.assignedCount:]
		r.index.training.insertCount += len(added)
		if err := r.index.newClassifier().assign(ctx, anchors, input, added); err != nil {
			return err
		}
		return r.appendSegment(ctx, input, anchors, func(*mergeRow) bool { return true })
	})
}

func (r *rewriter) rewriteHistory(ctx context.Context, history *sortedSegment) error {
	return r.useRows([]*sortedSegment{history}, nil, func(input *mergeInput) error {
		return r.appendSegment(ctx, input, history.anchors, isDeletedRow)
	})
}

// countExpiredRows may overestimate where encodeGeneration saturates.
func (s *sortedSegment) countExpiredRows(floor uint64) (count int) {
	if floor < s.minDeleted {
		return 0
	}
	encodedFloor := s.encodeGeneration(floor)
	for _, row := range s.rows {
		if row.deleted <= encodedFloor {
			count++
		}
	}
	return count
}

func subtractSegments(segments, excluded []*sortedSegment) []*sortedSegment {
	return slices.DeleteFunc(slices.Clone(segments), func(member *sortedSegment) bool { return slices.Contains(excluded, member) })
}

func releaseSegments(segments []*sortedSegment) {
	for _, member := range segments {
		member.arena.Release()
	}
}

// pacer lets waiting goroutines run during a merge, which could otherwise hold a processor for a 10 ms time slice.
type pacer struct {
	getError func() error
	work     int
}

func newPacer(ctx context.Context) pacer { return pacer{getError: ctx.Err} }

// pace accounts for multiplyAddCount operations. It returns the error of the context.
func (p *pacer) pace(multiplyAddCount int) error {
	if p.work += multiplyAddCount; p.work >= yieldMultiplyAdds {
		p.work = 0
		runtime.Gosched()
	}
	return p.getError()
}
