package host

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/checkpoint"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/store/shard"
	"github.com/bilmora/genpin/internal/wait"
)

// readConfiguredShards returns the shards that this host is to hold if the coordinators have no placement for it. A move outdates
// h.configuredShards, so the cluster file is then read again. If that fails or lacks the host, the host keeps what it holds.
func (h *Host) readConfiguredShards() []uint32 {
	var heldShards, fileShards []uint32
	for _, held := range h.shards.Load().held {
		heldShards = append(heldShards, held.ID.GetAncestor(0).Index)
	}
	heldShards = slices.Compact(heldShards)
	if slices.Equal(heldShards, h.configuredShards) {
		return h.configuredShards
	}
	// A pipe cannot be read again.
	path := h.node.Config.Path
	if info, err := os.Stat(path); path == "" || err == nil && !info.Mode().IsRegular() {
		return h.configuredShards
	}
	config, err := cluster.Load(path)
	if err != nil {
		return heldShards
	}
	spec, store := config.FindNode(h.node.Name), h.node.Spec.Store
	if spec == nil || spec.Store != store || config.GetStore(store).ShardCount != h.node.Config.GetStore(store).ShardCount {
		return heldShards
	}
	for _, index := range spec.Shards {
		fileShards = append(fileShards, uint32(index))
	}
	return fileShards
}

// acceptDirective passes directive to the shards, and wakes runPlacement if it adds or releases one. A shard that is
// undivided or pending takes the entry of its first index.
func (h *Host) acceptDirective(directive *genpinv1.HostDirective) {
	table := h.shards.Load()
	if directive.SplitCount < table.splitCount {
		// The next report tells the coordinator of the split.
		return
	}
	h.learnSplitCount(directive.SplitCount)
	hasWork := directive.PlacementVersion != h.placementVersion.Load()
	for _, entry := range directive.Shards {
		id := cluster.ShardID{Index: entry.Shard, SplitCount: directive.SplitCount}
		offerEntry := func(held *heldShard) {
			if first, _ := held.ID.GetRange(id.SplitCount); first == id.Index {
				held.AcceptDirective(entry.Directive)
			}
		}
		held := table.findShard(id)
		if held != nil {
			offerEntry(held)
		}
		for _, half := range table.pending {
			offerEntry(half)
		}
		hasWork = hasWork || (held != nil) == entry.IsReleased
	}
	h.firstDirective.CompareAndSwap(nil, directive)
	h.directive.Store(directive)
	if hasWork {
		wait.Notify(h.directiveArrived)
	}
}

// runPlacement adds and removes the shards that directives name, divides shards, and deletes unused data. Their goroutines join group.
func (h *Host) runPlacement(ctx context.Context, group *errgroup.Group) (err error) {
	cleanupTimer := time.NewTimer(0)
	defer cleanupTimer.Stop()
	for err == nil {
		var cleanupDue <-chan time.Time
		if h.erasureObstacle.Load() != nil {
			cleanupDue = cleanupTimer.C
		}
		select {
		case <-cleanupDue:
			err = h.advanceCleanup(ctx, group)
			cleanupTimer.Reset(cleanupInterval)
		case <-ctx.Done():
			return nil
		case <-h.directiveArrived:
			err = h.applyDirective(ctx, group, h.directive.Load())
		case <-h.splitTicked:
			err = h.advanceSplit(ctx, group)
		}
	}
	return err
}

func (h *Host) applyDirective(ctx context.Context, group *errgroup.Group, directive *genpinv1.HostDirective) error {
	h.adoptSplitCount()
	if directive.SplitCount != h.shards.Load().splitCount {
		return nil
	}
	releasedCounts := map[*heldShard]uint32{}
	for _, entry := range directive.Shards {
		id := cluster.ShardID{Index: entry.Shard, SplitCount: directive.SplitCount}
		held := h.shards.Load().findShard(id)
		if held != nil && entry.IsReleased {
			// An undivided shard goes once every shard in it is released.
			releasedCounts[held]++
			if first, end := held.ID.GetRange(id.SplitCount); releasedCounts[held] == end-first {
				h.releaseShard(ctx, held)
			}
		} else if held == nil && !entry.IsReleased {
			added, err := h.openShard(id, directive.PlacementVersion == h.firstDirective.Load().PlacementVersion)
			if err != nil {
				return err
			}
			h.node.Logger.Info("adding a shard", "shard", id)
			h.startShard(ctx, group, added)
		}
	}
	h.placementVersion.Store(directive.PlacementVersion)
	h.handleChange()
	return nil
}

// openShard adds a shard to the table. isRequired is the initial shardHealth.isRequired.
func (h *Host) openShard(id cluster.ShardID, isRequired bool) (*heldShard, error) {
	initial := GetShardIdentity(h.node, 0)
	if !id.IsValid(int(initial.ShardCount)) {
		return nil, fmt.Errorf("open shard %s: the %s store has %d shards", id, h.node.Spec.Store, initial.ShardCount)
	}
	if err := h.cancelRemoval(id); err != nil {
		return nil, fmt.Errorf("close the previous backend of shard %s: %w", id, err)
	}
	identity := checkpoint.GetRelative(initial, id)
	backend, err := h.storage.OpenBackend(identity)
	if err != nil {
		return nil, fmt.Errorf("open shard %s: %w", id, err)
	}
	held := &heldShard{Shard: shard.New(h.environment, identity, backend), stopped: make(chan struct{}), health: shardHealth{isRequired: isRequired}}
	held.engineBackend, _ = backend.(engineBackend)
	h.shards.Store(h.shards.Load().withShard(held))
	return held, nil
}

func (h *Host) startShard(ctx context.Context, group *errgroup.Group, held *heldShard) {
	ctx, held.stop = context.WithCancel(ctx)
	group.Go(func() error {
		defer close(held.stopped)
		return held.Run(ctx)
	})
}

// releaseShard removes held, and before it the pending shards that would take its place.
func (h *Host) releaseShard(ctx context.Context, held *heldShard) {
	for _, half := range h.shards.Load().pending {
		if held.ID.Contains(half.ID) {
			h.removeShard(ctx, half)
		}
	}
	h.removeShard(ctx, held)
}

func (h *Host) newAbsentShardError(index uint32) *apierror.Error {
	return apierror.New(apierror.StoreUnavailable, "the shard is not on host %s", h.node.Name).WithShard(h.store, int(index))
}

// transferService sends checkpoints to peers.
type transferService struct {
	genpinv1.UnimplementedCheckpointServiceServer
	host *Host
}

// FetchCheckpoint implements CheckpointService.
func (s *transferService) FetchCheckpoint(request *genpinv1.FetchCheckpointRequest, stream genpinv1.CheckpointService_FetchCheckpointServer) error {
	table := s.host.shards.Load()
	if request.Shard == nil && len(table.held) != 1 {
		return apierror.New(apierror.InvalidArgument, "shard is required, because host %s holds %d shards", s.host.node.Name, len(table.held))
	}
	if request.Shard == nil {
		return table.held[0].SendCheckpoint(request, stream)
	}
	held := table.findShard(cluster.GetShardID(request))
	if held == nil {
		return s.host.newAbsentShardError(*request.Shard)
	}
	return held.SendCheckpoint(request, stream)
}
