package document

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
)

// countHistory has a count of one Store, such as that of its marks, at each readable generation. One goroutine at a time
// may change it, concurrently with any number of readers.
type countHistory struct {
	// hasSteps lets the readers of a count that has always been 0 skip the mutex.
	hasSteps atomic.Bool

	mutex sync.Mutex
	// steps is ascending. The count is 0 before its first element.
	steps []countStep
	// importedChanges has the change at each generation, until finishImport. It belongs to the writer.
	importedChanges map[uint64]int64
}

// countStep gives the count from generation until the next step.
type countStep struct {
	generation uint64
	count      int64
}

// addChange adds change to the count from generation on, which is not below that of an earlier call.
func (h *countHistory) addChange(generation uint64, change int64) {
	if change == 0 {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var newest countStep
	if len(h.steps) > 0 {
		newest = h.steps[len(h.steps)-1]
	}
	if newest.generation == generation {
		h.steps = h.steps[:len(h.steps)-1]
	}
	h.steps = append(h.steps, countStep{generation, newest.count + change})
	h.hasSteps.Store(true)
}

// importVersion counts a version that is visible in visible. The versions of an import arrive in any order.
func (h *countHistory) importVersion(visible lifetime) {
	if h.importedChanges == nil {
		h.importedChanges = map[uint64]int64{}
	}
	h.importedChanges[visible.first]++
	if visible.end != noEnd {
		h.importedChanges[visible.end]--
	}
}

// finishImport makes the counts of importVersion readable.
func (h *countHistory) finishImport() {
	for _, generation := range slices.Sorted(maps.Keys(h.importedChanges)) {
		h.addChange(generation, h.importedChanges[generation])
	}
	h.importedChanges = nil
}

// getCount returns the count at generation. It is valid only if the floor has not passed generation after the call.
func (h *countHistory) getCount(generation uint64) int64 {
	if !h.hasSteps.Load() {
		return 0
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	index := h.findStepLocked(generation)
	if index < 0 {
		return 0
	}
	return h.steps[index].count
}

// raiseFloor removes the steps that no generation at or above floor needs.
func (h *countHistory) raiseFloor(floor uint64) {
	if !h.hasSteps.Load() {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.steps = h.steps[max(h.findStepLocked(floor), 0):]
}

// findStepLocked returns the index of the last step at or below generation, or -1.
func (h *countHistory) findStepLocked(generation uint64) int {
	index, isFound := slices.BinarySearchFunc(h.steps, generation, func(step countStep, target uint64) int {
		return cmp.Compare(step.generation, target)
	})
	if isFound {
		return index
	}
	return index - 1
}
