package document

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
)

// markHistory has the number of invalid documents of one Store at each readable generation. One goroutine at a time
// may change it, concurrently with any number of readers.
type markHistory struct {
	// hasSteps lets the searches of a shard without marks skip the mutex.
	hasSteps atomic.Bool

	mutex sync.Mutex
	// steps is ascending. The count is 0 before its first element.
	steps []markStep
}

// markStep gives the count from generation until the next step.
type markStep struct {
	generation uint64
	count      int64
}

// addChange adds change to the count from generation on, which is not below that of an earlier call.
func (h *markHistory) addChange(generation uint64, change int64) {
	if change == 0 {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var newest markStep
	if len(h.steps) > 0 {
		newest = h.steps[len(h.steps)-1]
	}
	if newest.generation == generation {
		h.steps = h.steps[:len(h.steps)-1]
	}
	h.steps = append(h.steps, markStep{generation, newest.count + change})
	h.hasSteps.Store(true)
}

// addChanges calls addChange for each generation of changeByGeneration, in ascending order.
func (h *markHistory) addChanges(changeByGeneration map[uint64]int64) {
	for _, generation := range slices.Sorted(maps.Keys(changeByGeneration)) {
		h.addChange(generation, changeByGeneration[generation])
	}
}

// getCount returns the count at generation. It is valid only if the floor has not passed generation after the call.
func (h *markHistory) getCount(generation uint64) int64 {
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
func (h *markHistory) raiseFloor(floor uint64) {
	if !h.hasSteps.Load() {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.steps = h.steps[max(h.findStepLocked(floor), 0):]
}

// findStepLocked returns the index of the last step at or below generation, or -1.
func (h *markHistory) findStepLocked(generation uint64) int {
	index, isFound := slices.BinarySearchFunc(h.steps, generation, func(step markStep, target uint64) int {
		return cmp.Compare(step.generation, target)
	})
	if isFound {
		return index
	}
	return index - 1
}
