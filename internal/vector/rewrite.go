package vector

import (
	"context"
	"slices"

	"github.com/bilmora/genpin/internal/offheap"
)

const (
	// A superseded segment stops taking rows at minSealedRows plus one per liveRowsPerSealedRow live rows.
	// After that it is rewritten only when 1/expiredShareDivisor of its rows have expired.
	minSealedRows        = 256
	liveRowsPerSealedRow = 4
	expiredShareDivisor  = 2
)

// mergeResult is the successor of the sorted segments of a view.
type mergeResult struct {
	sorted []*sortedSegment
	// dropped has the records of the rows that sorted does not hold.
	dropped []RecordID
}

// rewriter builds a mergeResult.
type rewriter struct {
	mergeResult
	index          *Index
	sources        view
	baseGeneration uint64
}

// buildSegments returns segments that hold every row of sources that has not expired.
func (x *Index) buildSegments(ctx context.Context, sources view, baseGeneration uint64, kind mergeKind) (mergeResult, error) {
	r := rewriter{index: x, sources: sources, baseGeneration: baseGeneration}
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
	for _, superseded := range sources.sorted[end:] {
		if err == nil && x.isRewriteDue(superseded, kind) {
			err = r.rewriteSuperseded(ctx, superseded)
		} else {
			r.sorted = append(r.sorted, superseded)
		}
	}
	if err != nil {
		releaseSegments(subtractSegments(r.sorted, sources.sorted))
		return mergeResult{}, err
	}
	return r.mergeResult, nil
}

// isRewriteDue reports whether a merge of kind drops the expired rows of a sealed superseded segment.
func (x *Index) isRewriteDue(superseded *sortedSegment, kind mergeKind) bool {
	if kind == minorMerge {
		return false
	}
	expiredCount := superseded.countExpiredRows(x.records)
	return expiredCount*expiredShareDivisor >= len(superseded.rows) || (kind == purgingMerge && expiredCount > 0)
}

// useRows calls use with the rows of sorted, which share their anchors, and of tails.
func (r *rewriter) useRows(sorted []*sortedSegment, tails []*segment, use func(input *mergeInput) error) error {
	input := mergeInput{baseGeneration: r.baseGeneration, scratch: offheap.Arena{Pool: &r.index.spareMemory}}
	defer input.scratch.Release()
	if err := input.collectRows(r.index, sorted, tails, &r.dropped); err != nil {
		return err
	}
	return use(&input)
}

// appendSegment omits an empty segment, unless that is the live one.
func (r *rewriter) appendSegment(ctx context.Context, input *mergeInput, target layout, isMember func(*mergeRow) bool) error {
	built, err := input.buildSegment(ctx, target, isMember)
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
		target, err := r.index.assignRows(ctx, r.sources, input)
		if err != nil {
			return err
		}
		if err := r.appendSegment(ctx, input, target, isLiveRow); err != nil {
			return err
		}
		return r.appendSegment(ctx, input, target, isDeletedRow)
	})
}

func (r *rewriter) rewriteYoung(ctx context.Context, sorted []*sortedSegment) error {
	return r.useRows(sorted, r.sources.getTails(), func(input *mergeInput) error {
		target := r.sources.getLive().getLayout()
		added := input.rows[input.assignedCount:]
		r.index.training.insertCount += len(added)
		if err := input.assignClusters(ctx, target.anchors, added); err != nil {
			return err
		}
		return r.appendSegment(ctx, input, target, func(*mergeRow) bool { return true })
	})
}

func (r *rewriter) rewriteSuperseded(ctx context.Context, superseded *sortedSegment) error {
	return r.useRows([]*sortedSegment{superseded}, nil, func(input *mergeInput) error {
		return r.appendSegment(ctx, input, superseded.getLayout(), isDeletedRow)
	})
}

func (s *sortedSegment) countExpiredRows(records *RecordStore) (count int) {
	for _, row := range s.rows {
		if records.getHeader(row.record).deleted.Load() == expired {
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
