package vector

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/bilmora/genpin/internal/offheap"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// A merge starts after minMergeChanges changes plus one per rowsPerMergeChange rows of the live segment.
	// An update is three changes: an insert, a delete and an expiry.
	minMergeChanges    = 256
	rowsPerMergeChange = 3
	// After a merge the merger sleeps for mergeDelayFactor times its duration, at most maxMergeDelay.
	mergeDelayFactor = 3
	maxMergeDelay    = time.Second
	// minMergeChanges changes are enough once lazyMergeFactor times that duration has passed.
	lazyMergeFactor = 50
	// maxSpareAge is how long the memory of a replaced segment waits for the next merge.
	maxSpareAge = 5 * time.Second

	// A history segment stops taking rows at minSealedRows plus one per liveRowsPerSealedRow live rows.
	// After that it is rewritten only when 1/expiredShareDivisor of its rows have expired.
	minSealedRows        = 256
	liveRowsPerSealedRow = 3
	expiredShareDivisor  = 4

	// yieldMultiplyAdds is the work between two yields of a merge: about 0.3 ms with AVX-512.
	yieldMultiplyAdds = 1 << 26
)

// recordChanges needs x.mutex.
func (x *Index) recordChanges(count int) {
	x.changeCount += count
	if x.isMergeDue() {
		x.requestMerge()
	}
}

// isMergeDue needs x.mutex.
func (x *Index) isMergeDue() bool {
	return x.mergeError != nil || x.changeCount >= minMergeChanges+len(x.view.getLive().rows)/rowsPerMergeChange
}

func (x *Index) requestMerge() {
	wait.Notify(x.mergeRequest)
}

func (x *Index) runMerger(ctx context.Context) {
	ticker := time.NewTicker(maxMergeDelay)
	defer ticker.Stop()
	var lazyDeadline time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-x.mergeRequest:
		case <-ticker.C:
		}
		x.mergeMutex.Lock()
		x.spareMemory.Trim(maxSpareAge)
		x.mergeMutex.Unlock()
		x.mutex.Lock()
		isDue := x.isMergeDue() || x.changeCount >= minMergeChanges && time.Now().After(lazyDeadline)
		x.mutex.Unlock()
		if !isDue {
			continue
		}
		start := time.Now()
		_ = x.Merge(ctx) // Insert reports x.mergeError.
		lazyDeadline = time.Now().Add(lazyMergeFactor * time.Since(start))
		select {
		case <-ctx.Done():
		case <-time.After(min(mergeDelayFactor*time.Since(start), maxMergeDelay)):
		}
	}
}

// Merge rebuilds the live segment, moves its deleted rows to history segments,
// and drops expired rows. The index calls it in the background as rows change.
func (x *Index) Merge(ctx context.Context) error {
	x.mergeMutex.Lock()
	defer x.mergeMutex.Unlock()
	sources, floor, err := x.beginMerge()
	if err != nil {
		return err
	}
	start := time.Now()
	result, err := x.buildSegments(ctx, sources, floor)
	if err != nil {
		if ctx.Err() == nil {
			x.mutex.Lock()
			x.mergeError = fmt.Errorf("merge vector segments: %w", err)
			x.mutex.Unlock()
		}
		return err
	}
	// While the index grows, no spare mapping is large enough, so those that this merge left are freed.
	x.spareMemory.Trim(time.Since(start))
	x.finishMerge(sources, result)
	return nil
}

// beginMerge returns segments that no longer change, and the floor.
func (x *Index) beginMerge() (view, uint64, error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.isClosed {
		return view{}, 0, ErrClosed
	}
	x.openTail, x.changeCount = nil, 0
	return x.view, x.floor, nil
}

// mergeResult is the successor of the sorted segments of a view.
type mergeResult struct {
	sorted []*sortedSegment
	// dropped has the slots of the rows that sorted does not hold.
	dropped []Slot
}

// buildSegments returns segments that hold every row of sources that is visible at or above floor.
func (x *Index) buildSegments(ctx context.Context, sources view, floor uint64) (result mergeResult, err error) {
	live, rewrittenCount := sources.getLive(), 1
	if len(sources.sorted) > 1 {
		if newest := sources.sorted[1]; newest.anchors == live.anchors && len(newest.rows) < minSealedRows+len(live.rows)/liveRowsPerSealedRow {
			rewrittenCount++
		}
	}
	err = x.rewriteSegments(ctx, sources, sources.sorted[:rewrittenCount], floor, &result)
	for _, sealed := range sources.sorted[rewrittenCount:] {
		if err == nil && sealed.countExpiredRows(floor)*expiredShareDivisor >= len(sealed.rows) {
			err = x.rewriteSegments(ctx, sources, []*sortedSegment{sealed}, floor, &result)
		} else {
			result.sorted = append(result.sorted, sealed)
		}
	}
	if err != nil {
		releaseSegments(subtractSegments(result.sorted, sources.sorted))
		return mergeResult{}, err
	}
	return result, nil
}

// rewriteSegments appends the successors of sorted to result. If sorted starts with the live segment, they also hold the tails.
func (x *Index) rewriteSegments(ctx context.Context, sources view, sorted []*sortedSegment, floor uint64, result *mergeResult) (err error) {
	input := mergeInput{floor: floor, scratch: offheap.Arena{Pool: &x.spareMemory}}
	defer input.scratch.Release()
	anchors, hasLiveRows := sorted[0].anchors, sorted[0] == sources.getLive()
	var tails []*segment
	if hasLiveRows {
		tails = sources.getTails()
	}
	if err = input.collectRows(x, sorted, tails, &result.dropped); err != nil {
		return err
	}
	appendSegment := func(isLive bool) error {
		built, err := input.buildSegment(ctx, anchors, isLive)
		if err == nil {
			result.sorted = append(result.sorted, built)
		}
		return err
	}
	if hasLiveRows {
		if anchors, err = x.assignRows(ctx, sources, &input); err != nil {
			return err
		}
		if err = appendSegment(true); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(input.rows, func(row mergeRow) bool { return row.deleted != notDeleted }) {
		return appendSegment(false)
	}
	return nil
}

// countExpiredRows may overestimate where encodeGeneration saturates.
func (s *segment) countExpiredRows(floor uint64) (count int) {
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

// finishMerge replaces sources by result, and frees what the searches of sources were still using.
func (x *Index) finishMerge(sources view, result mergeResult) {
	x.mutex.Lock()
	x.viewMutex.Lock()
	x.view, x.mergeError = newView(result.sorted, x.view.segments[len(sources.segments):]), nil
	x.viewMutex.Unlock()
	x.mutex.Unlock()
	sources.readers.Wait()
	releaseSegments(subtractSegments(sources.sorted, result.sorted))
	// Small batches keep inserts from waiting for the mutex.
	for batch := range slices.Chunk(result.dropped, 256) {
		x.mutex.Lock()
		x.slots.free(batch)
		x.mutex.Unlock()
	}
}
