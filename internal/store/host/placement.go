package host

import (
	"context"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/store/shard"
	"github.com/bilmora/genpin/internal/wait"
)

// readConfiguredShards returns the shards that this host is to hold if the coordinators have no placement for it. A move outdates
// h.configuredShards, so the cluster file is then read again. If that fails or lacks the host, the host keeps what it holds.
func (h *Host) readConfiguredShards() []uint32 {
	var heldShards, fileShards []uint32
	for _, held := range h.shards.Load().held {
		heldShards = append(heldShards, held.Identity.Shard)
	}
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

// acceptDirective passes directive to the shards, and wakes runPlacement if it adds or releases one.
func (h *Host) acceptDirective(directive *genpinv1.HostDirective) {
	table := h.shards.Load()
	hasWork := directive.PlacementVersion != h.placementVersion.Load()
	for _, entry := range directive.Shards {
		held := table.findShard(entry.Shard)
		if held != nil {
			held.AcceptDirective(entry.Directive)
		}
		hasWork = hasWork || (held != nil) == entry.IsReleased
	}
	h.firstDirective.CompareAndSwap(nil, directive)
	h.directive.Store(directive)
	if hasWork {
		wait.Notify(h.directiveArrived)
	}
}

// runPlacement adds and removes the shards that directives name. Their goroutines join group.
func (h *Host) runPlacement(ctx context.Context, group *errgroup.Group) error {
	for wait.Receive(ctx, h.directiveArrived) == nil {
		directive := h.directive.Load()
		for _, entry := range directive.Shards {
			held := h.shards.Load().findShard(entry.Shard)
			if held != nil && entry.IsReleased {
				h.removeShard(ctx, held)
			} else if held == nil && !entry.IsReleased {
				added, err := h.openShard(entry.Shard, directive.PlacementVersion == h.firstDirective.Load().PlacementVersion)
				if err != nil {
					return err
				}
				h.node.Logger.Info("adding a shard", "shard", entry.Shard)
				h.startShard(ctx, group, added)
			}
		}
		h.placementVersion.Store(directive.PlacementVersion)
		h.handleChange()
	}
	return nil
}

// openShard adds a shard to the table. isRequired is the initial shardHealth.isRequired.
func (h *Host) openShard(index uint32, isRequired bool) (*heldShard, error) {
	identity := GetShardIdentity(h.node, index)
	if index >= identity.ShardCount {
		return nil, fmt.Errorf("open shard %d: the %s store has %d shards", index, h.node.Spec.Store, identity.ShardCount)
	}
	backend, err := h.storage.OpenBackend(identity)
	if err != nil {
		return nil, fmt.Errorf("open shard %d: %w", index, err)
	}
	held := &heldShard{Shard: shard.New(h.environment, identity, backend), stopped: make(chan struct{}), health: shardHealth{isRequired: isRequired}}
	held.engineBackend, _ = backend.(engineBackend)
	h.shards.Store(h.shards.Load().withShard(index, held))
	return held, nil
}

func (h *Host) startShard(ctx context.Context, group *errgroup.Group, held *heldShard) {
	ctx, held.stop = context.WithCancel(ctx)
	group.Go(func() error {
		defer close(held.stopped)
		return held.Run(ctx)
	})
}

func (h *Host) removeShard(ctx context.Context, held *heldShard) {
	index := held.Identity.Shard
	h.shards.Store(h.shards.Load().withShard(index, nil))
	held.stop()
	<-held.stopped
	if err := h.storage.RemoveBackend(ctx, index, held.Backend); err != nil {
		// Nothing depends on the files, and the next start tries again.
		h.node.Logger.Warn("cannot delete the data of a released shard", "shard", index, "error", err)
		return
	}
	h.node.Logger.Info("removed a shard that other hosts have taken over", "shard", index)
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
	held := table.findShard(*request.Shard)
	if held == nil {
		return s.host.newAbsentShardError(*request.Shard)
	}
	return held.SendCheckpoint(request, stream)
}
