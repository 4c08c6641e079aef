package vector

import (
	"context"
	"fmt"
	"time"

	"github.com/bilmora/genpin/internal/wait"
)

const (
	// A merge starts after minMergeChanges changes plus one per rowsPerMergeChange rows of the live segment.
	// An update is three changes: an insert, a delete and an expiry.
	minMergeChanges    = 256
	rowsPerMergeChange = 3
	// PrepareSearches tolerates minMergeChanges changes plus one per rowsPerAwaitedChange rows.
	rowsPerAwaitedChange = 64
	// After a full merge the next waits for mergeDelayFactor times the duration of all its workers, at most maxMergeDelay.
	mergeDelayFactor = 3
	maxMergeDelay    = time.Second
	// minMergeChanges changes are enough once lazyMergeFactor times that duration has passed.
	lazyMergeFactor = 50
	// maxSpareAge is how long the memory of a replaced segment waits for the next merge.
	maxSpareAge = 5 * time.Second

	// A minor merge of at least minMinorRows is due once searches have spent as much time on
	// tails as the last one took, which minimizes the sum of both. The first assumes minMinorDuration.
	minMinorRows     = 64
	minMinorDuration = time.Millisecond
)

// recordChanges needs x.mutex.
func (x *Index) recordChanges(count int) {
	wasDue := x.isMergeDue()
	x.changeCount += count
	if !wasDue && x.isMergeDue() {
		x.requestMerge()
	}
}

// isMergeDue needs x.mutex.
func (x *Index) isMergeDue() bool {
	return x.mergeError != nil || x.changeCount >= minMergeChanges+len(x.view.getLive().rows)/rowsPerMergeChange
}

// isMinorMergeUseful needs x.mutex.
func (x *Index) isMinorMergeUseful() bool {
	live := x.view.getLive()
	// The filters of an approximate search are evaluated on each tail, whatever the layout.
	areTailsSlower := live.clusterCount > 0 || live.basis != nil || len(x.listApproximates()) > 0
	return areTailsSlower && x.countTailRows() >= minMinorRows
}

// countTailRows needs x.mutex.
func (x *Index) countTailRows() (rowCount int) {
	for _, tail := range x.view.getTails() {
		rowCount += int(tail.rowCount.Load())
	}
	return rowCount
}

func (x *Index) chargeTailTime(duration time.Duration) {
	if x.tailScanBudget.Add(-int64(duration)) < 0 {
		x.requestMerge()
	}
}

func (x *Index) requestMerge() {
	wait.Notify(x.mergeRequest)
}

// PrepareSearches returns once nearly all rows that were inserted before are in a trained layout, or ctx has ended. Merges use
// every processor meanwhile, unless the index is being searched. Searches are right without it, but after a bulk load they can cost tens of times as much.
func (x *Index) PrepareSearches(ctx context.Context) {
	x.mergeWaiterCount.Add(1)
	defer x.mergeWaiterCount.Add(-1)
	merged := make(chan struct{})
	select {
	case x.awaitedMerges <- merged:
		_ = wait.Receive(ctx, merged)
	case <-x.mergingStopped:
	case <-ctx.Done():
	}
}

// runAwaitedMerge closes merged when it is done.
func (x *Index) runAwaitedMerge(ctx context.Context, merged chan struct{}) {
	defer close(merged)
	x.mutex.Lock()
	isDue := x.changeCount >= minMergeChanges+len(x.view.getLive().rows)/rowsPerAwaitedChange
	x.mutex.Unlock()
	if isDue {
		_ = x.Merge(ctx)
	}
}

func (x *Index) runMerger(ctx context.Context) {
	timer := time.NewTimer(maxMergeDelay)
	defer timer.Stop()
	// A full merge starts no earlier than earliestStart, and needs few changes from lazyStart on.
	var earliestStart, lazyStart time.Time
	minorDuration := minMinorDuration
	for {
		select {
		case <-ctx.Done():
			return
		case merged := <-x.awaitedMerges:
			x.runAwaitedMerge(ctx, merged)
		case <-x.mergeRequest:
		case <-timer.C:
		}
		x.mergeMutex.Lock()
		x.spareMemory.Trim(maxSpareAge)
		x.mergeMutex.Unlock()
		start := time.Now()
		x.mutex.Lock()
		isFullDue := x.isMergeDue() || x.changeCount >= minMergeChanges && start.After(lazyStart)
		isMinorUseful := x.isMinorMergeUseful()
		x.mutex.Unlock()
		// Insert reports the error of a merge.
		switch {
		case isFullDue && start.After(earliestStart):
			x.mergeHelperTime.Store(0)
			_ = x.Merge(ctx)
			duration := time.Since(start) + time.Duration(x.mergeHelperTime.Load())
			earliestStart = time.Now().Add(min(mergeDelayFactor*duration, maxMergeDelay))
			lazyStart = time.Now().Add(lazyMergeFactor * duration)
			x.tailScanBudget.Store(int64(minorDuration))
		case x.tailScanBudget.Load() < 0:
			if isMinorUseful {
				_ = x.mergeSegments(ctx, minorMerge)
				minorDuration = max(time.Since(start), minMinorDuration)
			}
			x.tailScanBudget.Store(int64(minorDuration))
		}
		if delay := time.Until(earliestStart); delay > 0 {
			timer.Reset(delay)
		} else {
			timer.Reset(maxMergeDelay)
		}
	}
}

// Merge rebuilds the live segment, moves its deleted rows to superseded segments,
// and drops expired rows. The index calls it in the background as rows change.
func (x *Index) Merge(ctx context.Context) error { return x.mergeSegments(ctx, fullMerge) }

type mergeKind int

const (
	fullMerge mergeKind = iota
	// minorMerge rebuilds only the young segment, from its rows and the tails.
	minorMerge
	// purgingMerge is a fullMerge that also rewrites the superseded segments with few expired rows.
	purgingMerge
)

func (x *Index) mergeSegments(ctx context.Context, kind mergeKind) error {
	x.mergeMutex.Lock()
	defer x.mergeMutex.Unlock()
	err := x.runMerge(ctx, kind)
	if err != nil && ctx.Err() == nil {
		x.mutex.Lock()
		x.mergeError = fmt.Errorf("merge vector segments: %w", err)
		x.mutex.Unlock()
	}
	return err
}

func (x *Index) runMerge(ctx context.Context, kind mergeKind) error {
	sources, baseGeneration, err := x.beginMerge(kind)
	if err != nil {
		return err
	}
	start := time.Now()
	result, err := x.buildSegments(ctx, sources, baseGeneration, kind)
	if err != nil {
		return err
	}
	if len(result.sorted[0].rows) > len(sources.getLive().rows)*17/16 {
		// While the index grows, the spare mappings that this merge left are too small for the next as well.
		x.spareMemory.Trim(time.Since(start))
	}
	return x.finishMerge(ctx, sources, result, kind)
}

// beginMerge returns segments that no longer change, and the base generation of their successors.
func (x *Index) beginMerge(kind mergeKind) (view, uint64, error) {
	x.mergingExpiredCount = x.records.countExpiredRecords()
	baseGeneration := findHighestFloor(x.records.listShards())
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.isClosed {
		return view{}, 0, ErrClosed
	}
	if x.openTail = nil; kind == fullMerge {
		x.changeCount = 0
	}
	return x.view, baseGeneration, nil
}

// finishMerge replaces sources by result, and frees what the searches of sources were still using.
func (x *Index) finishMerge(ctx context.Context, sources view, result mergeResult, kind mergeKind) error {
	if len(x.listApproximates()) > 0 {
		// Otherwise filtered searches would wait for it.
		result.sorted[0].getRecordAttributes()
	}
	x.mutex.Lock()
	x.viewMutex.Lock()
	x.view, x.mergeError = newView(result.sorted, x.view.segments[len(sources.segments):]), nil
	x.viewMutex.Unlock()
	x.mutex.Unlock()
	sources.readers.Wait()
	releaseSegments(subtractSegments(sources.sorted, result.sorted))
	reusable, err := x.removeEntries(ctx, result.dropped, kind)
	x.records.reclaim(x.mergingExpiredCount, reusable)
	return err
}
