package host

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/store/shard"
	"github.com/bilmora/genpin/internal/wait"
)

// This file divides the shards that have a lower split count than the host, one at a time. See journal/shard-split.md.
//
// A half is an ordinary replica of fewer keys. It is restored from the undivided shard, with the history, and follows the
// log. It is pending until both halves have every generation of that shard, which is then deleted. The shards on the disk
// are the only state, so a start after a crash goes on from any step.

// The failpoints of the division of a shard, in order. shard.FailpointRestoreChunk lies within the copy of each half.
const (
	// FailpointHalfOpened precedes the copy of a half.
	FailpointHalfOpened = "store.split_half_opened"
	// FailpointHalvesReady precedes the change of the reads to the halves.
	FailpointHalvesReady = "store.split_halves_ready"
	// FailpointShardStopped precedes the deletion of a shard that is divided or released.
	FailpointShardStopped = "store.shard_stopped"
)

const spaceCheckInterval = time.Second

// Splitter is a Storage that keeps the shards of different split counts apart.
type Splitter interface {
	// CheckSplitSpace returns an error unless the host has the space for a further copy of a shard of byteCount.
	CheckSplitSpace(byteCount uint64) error
}

// learnSplitCount notes that the store has been split at least splitCount times. The next tick adopts that.
func (h *Host) learnSplitCount(splitCount uint32) {
	_, canSplit := h.storage.(Splitter)
	if !canSplit || !cluster.IsValidSplitCount(h.shards.Load().getInitialCount(), splitCount) {
		return
	}
	for known := h.knownSplitCount.Load(); known < splitCount; known = h.knownSplitCount.Load() {
		h.knownSplitCount.CompareAndSwap(known, splitCount)
	}
}

// adoptSplitCount raises the split count of the table to knownSplitCount.
func (h *Host) adoptSplitCount() {
	table := h.shards.Load()
	if splitCount := h.knownSplitCount.Load(); splitCount > table.splitCount {
		h.shards.Store(newShardTable(table.getInitialCount(), splitCount, table.listShards()))
		h.node.Logger.Info("the store is split", "shard_count", table.getInitialCount()<<splitCount)
	}
}

func (h *Host) hasSplitWork() bool {
	table := h.shards.Load()
	return table.isSplitting || h.knownSplitCount.Load() > table.splitCount
}

// findAncestor is shard.Environment.FindAncestor.
func (h *Host) findAncestor(id cluster.ShardID) *shard.Shard {
	if held := h.shards.Load().findShard(id); held != nil && held.ID != id {
		return held.Shard
	}
	return nil
}

// advanceSplit replaces the undivided shards that are empty, and takes the next step of the division of one other.
func (h *Host) advanceSplit(ctx context.Context, group *errgroup.Group) error {
	h.adoptSplitCount()
	table := h.shards.Load()
	var next *heldShard
	for _, held := range table.held {
		switch {
		case !table.isUndivided(held):
		case held.IsKnownEmpty():
			if err := h.replaceEmptyShard(ctx, group, held); err != nil {
				return err
			}
		case !isReadable(held):
		case next == nil || table.findPending(held.ID.GetHalves()[0]) != nil:
			next = held
		}
	}
	if next == nil {
		return nil
	}
	return h.divideShard(ctx, group, next)
}

func isReadable(held *heldShard) bool {
	current := held.GetView()
	return current.Generation > 0 && held.CheckReadable(current) == nil
}

// replaceEmptyShard leaves it to the halves of empty to find their data, as any new replica does.
func (h *Host) replaceEmptyShard(ctx context.Context, group *errgroup.Group, empty *heldShard) error {
	h.changeMutex.Lock()
	isRequired := empty.health.isRequired
	h.changeMutex.Unlock()
	var opened []*heldShard
	for _, id := range empty.ID.GetHalves() {
		if h.shards.Load().findPending(id) != nil {
			continue
		}
		half, err := h.openShard(id, isRequired)
		if err != nil {
			return err
		}
		opened = append(opened, half)
	}
	h.removeShard(ctx, empty)
	for _, half := range opened {
		h.startShard(ctx, group, half)
	}
	return nil
}

// divideShard starts the copy of the next half of undivided, or replaces it by its halves, or waits.
func (h *Host) divideShard(ctx context.Context, group *errgroup.Group, undivided *heldShard) error {
	current := undivided.GetView()
	for position, id := range undivided.ID.GetHalves() {
		half := h.shards.Load().findPending(id)
		if half == nil && position == 0 && h.checkSplitSpace(undivided) != nil {
			return nil
		}
		if half == nil {
			half, err := h.openShard(id, false)
			if err == nil {
				h.node.Faults.Reach(FailpointHalfOpened)
				h.startShard(ctx, group, half)
			}
			return err
		}
		// The floor of a half needs no check: it was that of undivided, and only the coordinator has raised it.
		copied := half.GetView()
		if !isReadable(half) || copied.HistoryId != current.HistoryId || copied.Generation < current.Generation {
			return nil
		}
	}
	h.node.Faults.Reach(FailpointHalvesReady)
	h.removeShard(ctx, undivided)
	return nil
}

func (h *Host) checkSplitSpace(held *heldShard) error {
	splitter, canSplit := h.storage.(Splitter)
	if !canSplit {
		return nil
	}
	statistics := held.Backend.GetStatistics()
	return splitter.CheckSplitSpace(statistics.LiveBytes + statistics.HistoryBytes)
}

// runSpaceChecks keeps HostReport.split_obstacle current.
func (h *Host) runSpaceChecks(ctx context.Context) error {
	for wait.SleepAligned(ctx, spaceCheckInterval) == nil {
		h.updateSplitObstacle()
	}
	return nil
}

func (h *Host) updateSplitObstacle() {
	table := h.shards.Load()
	var largest *heldShard
	var largestBytes uint64
	for _, held := range table.held {
		byteCount := held.Backend.GetStatistics().LiveBytes
		if isNext := table.isUndivided(held) || !table.isSplitting; isNext && byteCount >= largestBytes {
			largest = held
			largestBytes = byteCount
		}
	}
	var obstacle string
	// Pending halves already take the space.
	if largest != nil && len(table.pending) == 0 {
		if err := h.checkSplitSpace(largest); err != nil {
			obstacle = err.Error()
		}
	}
	h.splitObstacle.Store(&obstacle)
}

// addPendingShards makes the report of held keep the log that its pending halves need, and wait for their erasure.
func (t *shardTable) addPendingShards(held *heldShard, report *genpinv1.ReplicaReport) {
	for _, half := range t.pending {
		if !held.ID.Contains(half.ID) {
			continue
		}
		halfReport := half.BuildReport()
		report.ErasedGeneration = min(report.ErasedGeneration, halfReport.ErasedGeneration)
		if generation := halfReport.RestoreGeneration; generation != 0 {
			report.RestoreGeneration = min(cmp.Or(report.RestoreGeneration, generation), generation)
		}
	}
}
