package host

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/lineage"
	"github.com/bilmora/genpin/internal/store/shard"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/storekit"
)

const (
	// A subscriber stops receiving while its set has more than maxQueuedBytes in the inbox.
	maxQueuedBytes = 16 << 20
	// sliceOverheadBytes makes slices without mutations count towards the limits.
	sliceOverheadBytes = 128
	// A set is awaited after overdueDeliveryTicks (200 to 300 ms) without a known generation. A shorter wait is ordinary delivery.
	overdueDeliveryTicks = 3
)

// pendingSlice is a validated generation slice.
type pendingSlice struct {
	*genpinv1.GenerationSlice
	mutationCount int
	hasErasure    bool
	// controlBytes is the encoded size of Control.
	controlBytes int
}

func (s pendingSlice) getByteCount() int {
	return len(s.LiveMutations) + len(s.BackfillMutations) + s.controlBytes + sliceOverheadBytes
}

type setQueue struct {
	slices    []pendingSlice
	byteCount int
	// through is the newest generation that has been received completely.
	through uint64
	// waitTicks counts the consecutive ticks at which slices was empty, and through was unchanged and below the cluster's head.
	waitTicks int
}

// inbox merges the subscriptions to all outbox sets into one sequence of generations. It does no I/O.
type inbox struct {
	// shardCount is the number of shards that each subscription covers.
	shardCount uint32
	// appliedGenerations has each shard's generation at the start. It must not change after the first response.
	appliedGenerations []uint64

	mutex     sync.Mutex
	historyID uint64
	queues    []setQueue
	// lineage is the newest that a response has had.
	lineage lineage.Lineage
}

func newInbox(state *genpinv1.ReplicaState, setCount, shardCount int) *inbox {
	queues := slices.Repeat([]setQueue{{through: state.Generation}}, setCount)
	return &inbox{shardCount: uint32(shardCount), historyID: state.HistoryId, queues: queues}
}

// getPosition returns what a subscription to set continues from, and whether the set's queue is full.
func (b *inbox) getPosition(set int) (historyID, through uint64, isFull bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.historyID, b.queues[set].through, b.queues[set].byteCount > maxQueuedBytes
}

// observeTick reports whether the delivery of a set has become overdue. clusterHead is the newest generation that the
// coordinator knows of.
func (b *inbox) observeTick(clusterHead uint64) (hasBecomeOverdue bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for set := range b.queues {
		queue := &b.queues[set]
		if queue.waitTicks++; queue.through >= clusterHead || len(queue.slices) > 0 {
			queue.waitTicks = 0
		}
		hasBecomeOverdue = hasBecomeOverdue || queue.waitTicks == overdueDeliveryTicks
	}
	return hasBecomeOverdue
}

// findAwaitedSet returns the set that has delivered least, if it has no slices to take, and either another set has
// delivered more or its delivery is overdue. Otherwise it returns nil.
func (b *inbox) findAwaitedSet() *uint32 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	var oldest, newest int
	for set, queue := range b.queues {
		if queue.through < b.queues[oldest].through {
			oldest = set
		} else if queue.through > b.queues[newest].through {
			newest = set
		}
	}
	queue := &b.queues[oldest]
	if len(queue.slices) > 0 || queue.through == b.queues[newest].through && queue.waitTicks < overdueDeliveryTicks {
		return nil
	}
	return new(uint32(oldest))
}

// addResponse queues a response of set. It changes nothing if the response is malformed or does not continue the
// previous one.
func (b *inbox) addResponse(set int, response *genpinv1.SubscribeResponse) error {
	pending, err := validateResponse(response, b.shardCount)
	if err != nil {
		return err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	queue := &b.queues[set]
	if response.AfterGeneration != queue.through {
		return fmt.Errorf("after_generation is %d, expected %d", response.AfterGeneration, queue.through)
	}
	if shard.IsOtherHistory(b.historyID, response.HistoryId) {
		return fmt.Errorf("history_id is %016x, expected %016x", response.HistoryId, b.historyID)
	}
	if err := b.compareLineage(response); err != nil || response.ThroughGeneration == queue.through {
		return err
	}
	if lineage.Lineage(response.Lineage).GetNewestEpoch().GetFirstGeneration() > b.lineage.GetNewestEpoch().GetFirstGeneration() {
		b.lineage = response.Lineage
	}
	b.historyID = response.HistoryId
	queue.through = response.ThroughGeneration
	queue.slices, queue.waitTicks = append(queue.slices, pending...), 0
	for _, slice := range pending {
		queue.byteCount += slice.getByteCount()
	}
	return nil
}

// compareLineage returns an error unless response, the shards' data and the queues of all sets are on one lineage.
// A response states that its set has no mutation in a generation that it skips, so merging it with that generation's
// slices of another set would apply a part of a transaction.
func (b *inbox) compareLineage(response *genpinv1.SubscribeResponse) error {
	if b.lineage.HasSkipped(response.ThroughGeneration) {
		return fmt.Errorf("through_generation is %d, which another set has skipped", response.ThroughGeneration)
	}
	received := lineage.Lineage(response.Lineage)
	if len(received) == 0 {
		return nil
	}
	generations := slices.Clone(b.appliedGenerations)
	for _, queue := range b.queues {
		generations = append(generations, queue.through)
	}
	if index := slices.IndexFunc(generations, received.HasSkipped); index >= 0 {
		return shard.DiscardedError{Generation: generations[index]}
	}
	return nil
}

// validateResponse returns the slices of response, with each repeated control filled in.
func validateResponse(response *genpinv1.SubscribeResponse, shardCount uint32) ([]pendingSlice, error) {
	after := response.AfterGeneration
	through := response.ThroughGeneration
	if through < after || through > after && response.HistoryId == 0 {
		return nil, fmt.Errorf("the response covers generations (%d, %d] of history %016x", after, through, response.HistoryId)
	}
	if response.AdditionalShardCount != shardCount-1 {
		return nil, fmt.Errorf("additional_shard_count is %d, expected %d",
			response.AdditionalShardCount, shardCount-1)
	}
	pending := make([]pendingSlice, len(response.Slices))
	for index, slice := range response.Slices {
		if slice.Generation <= after || slice.Generation > through {
			return nil, fmt.Errorf("slices[%d].generation is %d, expected a generation in (%d, %d]", index, slice.Generation, after, through)
		}
		if slice.ShardOffset >= shardCount {
			return nil, fmt.Errorf("slices[%d].shard_offset is %d, expected less than %d", index, slice.ShardOffset, shardCount)
		}
		if index > 0 && compareSlices(response.Slices[index-1], slice) >= 0 {
			return nil, fmt.Errorf("slices[%d].generation is %d and its shard_offset is %d, which do not follow the previous slice",
				index, slice.Generation, slice.ShardOffset)
		}
		pending[index] = pendingSlice{GenerationSlice: slice, controlBytes: slice.Control.SizeVT()}
		if slice.RepeatsControl {
			if index == 0 || pending[index-1].Generation != slice.Generation || pending[index-1].Control == nil {
				return nil, fmt.Errorf("slices[%d].repeats_control is set, but no control of generation %d precedes it", index, slice.Generation)
			}
			slice.Control, slice.RepeatsControl = pending[index-1].Control, false
			pending[index].controlBytes = pending[index-1].controlBytes
		}
		err := storekit.VisitMutations(slice, func(mutation storekit.Mutation) error {
			pending[index].mutationCount++
			if storewire.IsErasure(mutation.Subkey) {
				pending[index].hasErasure = true
			}
			return nil
		})
		if err != nil {
			return nil, fmt.Errorf("generation %d: %w", slice.Generation, err)
		}
	}
	return pending, nil
}

func compareSlices(first, second *genpinv1.GenerationSlice) int {
	return cmp.Or(cmp.Compare(first.Generation, second.Generation), cmp.Compare(first.ShardOffset, second.ShardOffset))
}

// takeGeneration removes the slices of the oldest generation that has any and that every set has delivered. It stores
// them in merged, which it clears first, by shard offset. isFound is false if there is no such generation. Every slice
// up to and including generation through has then been taken.
func (b *inbox) takeGeneration(merged []pendingSlice) (historyID, through uint64, isFound bool) {
	clear(merged)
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
		for len(queue.slices) > 0 && queue.slices[0].Generation == through {
			next := queue.slices[0]
			queue.slices[0] = pendingSlice{}
			queue.slices = queue.slices[1:]
			queue.byteCount -= next.getByteCount()
			merged[next.ShardOffset].appendSlice(next)
			isFound = true
		}
	}
	return b.historyID, through, isFound
}

// appendSlice adds the slice that the next set has for the same shard and generation.
func (s *pendingSlice) appendSlice(next pendingSlice) {
	if s.GenerationSlice == nil {
		*s = next
		s.ShardOffset = 0 // It means nothing outside the response.
		return
	}
	// The lists alias their responses, so appending in place would overwrite another slice.
	s.LiveMutations = append(slices.Clip(s.LiveMutations), next.LiveMutations...)
	s.BackfillMutations = append(slices.Clip(s.BackfillMutations), next.BackfillMutations...)
	s.mutationCount += next.mutationCount
	s.hasErasure = s.hasErasure || next.hasErasure
}
