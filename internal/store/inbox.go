package store

import (
	"fmt"
	"math"
	"slices"
	"sync"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/storekit"
)

const (
	// A subscriber stops receiving while its set has more than maxQueuedBytes in the inbox.
	maxQueuedBytes = 16 << 20
	// sliceOverheadBytes makes slices without mutations count towards the limits.
	sliceOverheadBytes = 128
)

// pendingSlice is a validated generation slice.
type pendingSlice struct {
	*genpinv1.GenerationSlice
	mutationCount int
}

func (s pendingSlice) getByteCount() int {
	return len(s.LiveMutations) + len(s.BackfillMutations) + sliceOverheadBytes
}

type setQueue struct {
	slices    []pendingSlice
	byteCount int
	// through is the newest generation that has been received completely.
	through uint64
}

// inbox merges the subscriptions to all outbox sets into one sequence of generations. It does no I/O.
type inbox struct {
	mutex     sync.Mutex
	historyID uint64
	queues    []setQueue
}

func newInbox(state *genpinv1.ReplicaState, setCount int) *inbox {
	queues := slices.Repeat([]setQueue{{through: state.Generation}}, setCount)
	return &inbox{historyID: state.HistoryId, queues: queues}
}

// getPosition returns what a subscription to set continues from, and whether the set's queue is full.
func (b *inbox) getPosition(set int) (historyID, through uint64, isFull bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.historyID, b.queues[set].through, b.queues[set].byteCount > maxQueuedBytes
}

// addResponse queues a response of set. It changes nothing if the response is malformed or does not continue the
// previous one.
func (b *inbox) addResponse(set int, response *genpinv1.SubscribeResponse) error {
	pending, err := validateResponse(response)
	if err != nil {
		return err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	queue := &b.queues[set]
	if response.AfterGeneration != queue.through {
		return fmt.Errorf("after_generation is %d, expected %d", response.AfterGeneration, queue.through)
	}
	if isOtherHistory(b.historyID, response.HistoryId) {
		return fmt.Errorf("history_id is %016x, expected %016x", response.HistoryId, b.historyID)
	}
	if response.ThroughGeneration == queue.through {
		return nil
	}
	b.historyID, queue.through = response.HistoryId, response.ThroughGeneration
	queue.slices = append(queue.slices, pending...)
	for _, slice := range pending {
		queue.byteCount += slice.getByteCount()
	}
	return nil
}

func validateResponse(response *genpinv1.SubscribeResponse) ([]pendingSlice, error) {
	previous, through := response.AfterGeneration, response.ThroughGeneration
	if through < previous || through > previous && response.HistoryId == 0 {
		return nil, fmt.Errorf("the response covers generations (%d, %d] of history %016x", previous, through, response.HistoryId)
	}
	pending := make([]pendingSlice, len(response.Slices))
	for index, slice := range response.Slices {
		if slice.Generation <= previous || slice.Generation > through {
			return nil, fmt.Errorf("slices[%d].generation is %d, expected a generation in (%d, %d]", index, slice.Generation, previous, through)
		}
		previous = slice.Generation
		pending[index].GenerationSlice = slice
		err := storekit.VisitMutations(slice, func(storekit.Mutation) error {
			pending[index].mutationCount++
			return nil
		})
		if err != nil {
			return nil, fmt.Errorf("generation %d: %w", slice.Generation, err)
		}
	}
	return pending, nil
}

// takeSlice removes the oldest slice of a generation that every set has delivered. If there is none, the slice is
// nil. Every slice up to and including generation through has then been taken.
func (b *inbox) takeSlice() (merged pendingSlice, historyID, through uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	through = math.MaxUint64
	for _, queue := range b.queues {
		through = min(through, queue.through)
		if len(queue.slices) > 0 {
			through = min(through, queue.slices[0].Generation)
		}
	}
	for set := range b.queues {
		queue := &b.queues[set]
		if len(queue.slices) == 0 || queue.slices[0].Generation != through {
			continue
		}
		next := queue.slices[0]
		queue.slices[0] = pendingSlice{}
		queue.slices, queue.byteCount = queue.slices[1:], queue.byteCount-next.getByteCount()
		if merged.GenerationSlice == nil {
			merged = next
			continue
		}
		// The lists alias their responses, so appending in place would overwrite another slice.
		merged.LiveMutations = append(slices.Clip(merged.LiveMutations), next.LiveMutations...)
		merged.BackfillMutations = append(slices.Clip(merged.BackfillMutations), next.BackfillMutations...)
		merged.mutationCount += next.mutationCount
	}
	return merged, b.historyID, through
}
