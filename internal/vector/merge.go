package vector

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/bilmora/genpin/internal/wait"
)

const (
	// A merge starts after minMergeChanges changes plus one per rowsPerMergeChange rows of the main segment.
	minMergeChanges    = 256
	rowsPerMergeChange = 12
	// After a merge the merger sleeps for mergeDelayFactor times its duration, at most maxMergeDelay.
	mergeDelayFactor = 3
	maxMergeDelay    = time.Second
	// minMergeChanges changes are enough once lazyMergeFactor times that duration has passed.
	lazyMergeFactor = 50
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
	return x.mergeError != nil || x.changeCount >= minMergeChanges+len(x.view.main.slots)/rowsPerMergeChange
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

// Merge rebuilds the main segment from all rows that are visible at or above
// the floor. The index calls it in the background as rows change.
func (x *Index) Merge(ctx context.Context) error {
	x.mergeMutex.Lock()
	defer x.mergeMutex.Unlock()
	sources, floor, err := x.beginMerge()
	if err != nil {
		return err
	}
	merged, dropped, err := x.buildMainSegment(ctx, sources, floor)
	if err != nil {
		if ctx.Err() == nil {
			x.mutex.Lock()
			x.mergeError = fmt.Errorf("merge vector segments: %w", err)
			x.mutex.Unlock()
		}
		return err
	}
	x.finishMerge(sources, merged, dropped)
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

// finishMerge replaces sources by merged, and frees what the searches of sources were still using.
func (x *Index) finishMerge(sources view, merged *mainSegment, dropped []Slot) {
	x.mutex.Lock()
	x.view, x.mergeError = view{main: merged, tails: slices.Clone(x.view.tails[len(sources.tails):])}, nil
	x.mutex.Unlock()
	sources.main.readers.Wait()
	sources.main.arena.Release()
	// Small batches keep searches from waiting for the mutex.
	for batch := range slices.Chunk(dropped, 256) {
		x.mutex.Lock()
		x.slots.free(batch)
		x.mutex.Unlock()
	}
}
