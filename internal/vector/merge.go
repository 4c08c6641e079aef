package vector

import (
	"context"
	"fmt"
	"slices"
	"time"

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

	// From minTwoLevelBytes of clustered codes on, full merges are so rare that scanning the tails would dominate a search. Minor merges
	// then sort every minMinorBytes of new codes into a young segment, with a pause of minorDelayFactor times their duration.
	minTwoLevelBytes = 16 << 20
	minMinorBytes    = 256 << 10
	minorDelayFactor = 12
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

// isMinorMergeDue needs x.mutex.
func (x *Index) isMinorMergeDue() bool {
	tailRowCount := 0
	for _, tail := range x.view.getTails() {
		tailRowCount += int(tail.rowCount.Load())
	}
	live := x.view.getLive()
	return live.clusterCount > 0 && len(live.codes) >= minTwoLevelBytes && tailRowCount*x.stride >= minMinorBytes
}

func (x *Index) requestMerge() {
	wait.Notify(x.mergeRequest)
}

func (x *Index) runMerger(ctx context.Context) {
	ticker := time.NewTicker(maxMergeDelay)
	defer ticker.Stop()
	var lazyDeadline, minorDeadline time.Time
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
		isMinorDue := x.isMinorMergeDue()
		x.mutex.Unlock()
		// Insert reports x.mergeError.
		start := time.Now()
		if !isDue {
			if isMinorDue && start.After(minorDeadline) {
				_ = x.mergeSegments(ctx, minorMerge)
				minorDeadline = time.Now().Add(minorDelayFactor * time.Since(start))
			}
			continue
		}
		_ = x.Merge(ctx)
		lazyDeadline = time.Now().Add(lazyMergeFactor * time.Since(start))
		select {
		case <-ctx.Done():
		case <-time.After(min(mergeDelayFactor*time.Since(start), maxMergeDelay)):
		}
	}
}

// Merge rebuilds the live segment, moves its deleted rows to history segments,
// and drops expired rows. The index calls it in the background as rows change.
func (x *Index) Merge(ctx context.Context) error { return x.mergeSegments(ctx, fullMerge) }

type mergeKind int

const (
	fullMerge mergeKind = iota
	// minorMerge rebuilds only the young segment, from its rows and the tails.
	minorMerge
)

func (x *Index) mergeSegments(ctx context.Context, kind mergeKind) error {
	x.mergeMutex.Lock()
	defer x.mergeMutex.Unlock()
	sources, floor, err := x.beginMerge(kind)
	if err != nil {
		return err
	}
	start := time.Now()
	result, err := x.buildSegments(ctx, sources, floor, kind)
	if err != nil {
		if ctx.Err() == nil {
			x.mutex.Lock()
			x.mergeError = fmt.Errorf("merge vector segments: %w", err)
			x.mutex.Unlock()
		}
		return err
	}
	if len(result.sorted[0].rows) > len(sources.getLive().rows)*17/16 {
		// While the index grows, the spare mappings that this merge left are too small for the next as well.
		x.spareMemory.Trim(time.Since(start))
	}
	x.finishMerge(sources, result)
	return nil
}

// beginMerge returns segments that no longer change, and the floor.
func (x *Index) beginMerge(kind mergeKind) (view, uint64, error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.isClosed {
		return view{}, 0, ErrClosed
	}
	if x.openTail = nil; kind == fullMerge {
		x.changeCount = 0
	}
	x.mergingExpiredCount = len(x.expiredSlots)
	return x.view, x.floor, nil
}

// finishMerge replaces sources by result, and frees what the searches of sources were still using.
func (x *Index) finishMerge(sources view, result mergeResult) {
	x.mutex.Lock()
	x.viewMutex.Lock()
	x.view, x.mergeError = newView(result.sorted, x.view.segments[len(sources.segments):]), nil
	x.viewMutex.Unlock()
	expired := x.expiredSlots[:x.mergingExpiredCount]
	x.expiredSlots = slices.Clone(x.expiredSlots[len(expired):])
	x.mutex.Unlock()
	sources.readers.Wait()
	releaseSegments(subtractSegments(sources.sorted, result.sorted))
	// Small batches keep inserts from waiting for the mutex.
	freeInBatches := func(slots []Slot, free func([]Slot)) {
		for batch := range slices.Chunk(slots, 256) {
			x.mutex.Lock()
			free(batch)
			x.mutex.Unlock()
		}
	}
	freeInBatches(expired, x.slots.freeBlocks)
	freeInBatches(result.dropped, x.slots.free)
}
