package host

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bilmora/genpin/internal/cluster"
)

// This file deletes the data that belongs to no shard of the host. No round of erasure covers that, so the host reports an
// erasure_obstacle from its start, and from before a shard leaves its reports, until there is none.

// cleanupInterval separates the attempts.
const cleanupInterval = time.Second

// cleanup is the work that is left. It belongs to the goroutine of runPlacement.
type cleanup struct {
	// hasDiscoveredShards and hasRemovedStrayData are set once those methods of Storage have succeeded.
	hasDiscoveredShards, hasRemovedStrayData bool
	// removed has the stopped shards whose data is not deleted yet.
	removed []*heldShard
}

func (c *cleanup) isComplete() bool { return c.hasRemovedStrayData && len(c.removed) == 0 }

const (
	startObstacle   = "it has not yet deleted what earlier processes have left"
	removalObstacle = "it is deleting a shard"
)

// advanceCleanup makes one attempt at each remaining step. Its error ends the host.
func (h *Host) advanceCleanup(ctx context.Context, group *errgroup.Group) error {
	var err error
	if !h.cleanup.hasDiscoveredShards {
		var ids []cluster.ShardID
		ids, err = h.storage.DiscoverShards(ctx)
		if err := h.adoptShards(ctx, group, ids); err != nil {
			return err
		}
		h.cleanup.hasDiscoveredShards = err == nil
	}
	// The data of a previous engine stays until this one has replaced it.
	hasData := !slices.ContainsFunc(h.shards.Load().held, func(held *heldShard) bool { return !isReadable(held) })
	if h.cleanup.hasDiscoveredShards && hasData && !h.cleanup.hasRemovedStrayData {
		err = h.storage.RemoveStrayData(ctx)
		h.cleanup.hasRemovedStrayData = err == nil
	}
	h.updateErasureObstacle(errors.Join(err, h.deleteRemovedShards(ctx)))
	return nil
}

// adoptShards starts those of ids that the host lacks. The coordinator then releases the ones that it is not to hold.
func (h *Host) adoptShards(ctx context.Context, group *errgroup.Group, ids []cluster.ShardID) error {
	for _, id := range ids {
		if slices.ContainsFunc(slices.Concat(h.shards.Load().listShards(), h.cleanup.removed), hasID(id)) {
			continue
		}
		found, err := h.openShard(id, false)
		if err != nil {
			return err
		}
		h.node.Logger.Info("adding a shard whose data an earlier process has left", "shard", id)
		h.startShard(ctx, group, found)
	}
	return nil
}

func hasID(id cluster.ShardID) func(*heldShard) bool {
	return func(held *heldShard) bool { return held.ID == id }
}

func (h *Host) removeShard(ctx context.Context, held *heldShard) {
	h.erasureObstacle.CompareAndSwap(nil, new(removalObstacle))
	h.shards.Store(h.shards.Load().withoutShard(held))
	held.stop()
	<-held.stopped
	h.node.Faults.Reach(FailpointShardStopped)
	h.cleanup.removed = slices.Insert(h.cleanup.removed, 0, held)
	h.updateErasureObstacle(h.deleteRemovedShards(ctx))
}

// deleteRemovedShards stops at the first failure, because each can take as long as a timeout.
func (h *Host) deleteRemovedShards(ctx context.Context) error {
	for len(h.cleanup.removed) > 0 {
		held := h.cleanup.removed[0]
		h.cleanup.removed = h.cleanup.removed[1:]
		if err := h.storage.RemoveBackend(ctx, held.ID, held.Backend); err != nil {
			h.cleanup.removed = append(h.cleanup.removed, held)
			return fmt.Errorf("it cannot delete the data of shard %s: %w", held.ID, err)
		}
		h.node.Logger.Info("removed a shard that other hosts or its halves have taken over", "shard", held.ID)
	}
	return nil
}

// cancelRemoval precedes the opening of the shard id, which takes over whatever is left of its data.
func (h *Host) cancelRemoval(id cluster.ShardID) error {
	index := slices.IndexFunc(h.cleanup.removed, hasID(id))
	if index < 0 {
		return nil
	}
	backend := h.cleanup.removed[index].Backend
	h.cleanup.removed = slices.Delete(h.cleanup.removed, index, index+1)
	return backend.Close()
}

// updateErasureObstacle follows an attempt that has ended with err, which may be nil.
func (h *Host) updateErasureObstacle(err error) {
	switch {
	case err != nil:
		if previous := h.erasureObstacle.Swap(new(err.Error())); previous == nil || *previous != err.Error() {
			h.node.Logger.Warn("data that no shard uses remains, and delays erasure", "error", err)
		}
	case h.cleanup.isComplete():
		h.erasureObstacle.Store(nil)
	default:
		h.erasureObstacle.Store(new(startObstacle))
	}
}
