// Package host is the runtime of a process that serves any set of shards of one store. It follows the outbox, reports
// progress to the coordinator and answers reads, each once for all its shards.
//
// Invariants:
//   - A query is answered only if every shard that it reads is on the host, had floor <= generation <= durable
//     generation before and after it was read, and was not replaced in between.
//   - A shard that is behind, paused or restoring delays no other shard.
//   - The data of a shard is deleted only when the coordinator releases it, or its halves on this host have all of it.
package host

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/store/shard"
	"github.com/bilmora/genpin/internal/wait"
)

// Failpoints of a host. Packages shard and local add those of restores and checkpoints.
const (
	// FailpointReadAdmitted lies between the first floor check of a batch and its reads.
	FailpointReadAdmitted = "store.read_admitted"
	// FailpointCommitted lies between a commit and its report.
	FailpointCommitted = "store.committed"
)

// maxConcurrentRestores also bounds the cores that a new host takes from its peers, each of which spends half of one
// on a transfer.
const maxConcurrentRestores = 4

// changeIntervalPerShard separates two reports of changed phases by about one tick on a host with limits.MaxShardCount.
const changeIntervalPerShard = 25 * time.Microsecond

var storeByKind = map[cluster.StoreKind]genpinv1.Store{
	cluster.StoreFeature:  genpinv1.Store_STORE_FEATURE,
	cluster.StoreGraph:    genpinv1.Store_STORE_GRAPH,
	cluster.StoreDocument: genpinv1.Store_STORE_DOCUMENT,
}

// GetShardIdentity returns the identity of an initial shard of the store that n serves.
func GetShardIdentity(n *node.Node, index uint32) *genpinv1.ShardIdentity {
	return &genpinv1.ShardIdentity{
		ClusterId:  n.Config.ClusterID,
		Store:      storeByKind[n.Spec.Store],
		Shard:      index,
		ShardCount: uint32(n.Config.GetStore(n.Spec.Store).ShardCount),
	}
}

// heldShard is a shard on the host.
type heldShard struct {
	*shard.Shard
	// stop ends the shard's Run, and stopped is closed once that has returned.
	stop    context.CancelFunc
	stopped chan struct{}
	health  shardHealth
	// engineBackend is the backend if that is a built-in one, and nil otherwise.
	engineBackend engineBackend
}

// Host is one running store process.
type Host struct {
	node             *node.Node
	store            genpinv1.Store
	storage          Storage
	supersededBudget uint64
	// configuredShards are those of the cluster file at the start.
	configuredShards []uint32
	// erasureDelayFraction is random, so that the replicas of a shard do not rewrite their files at the same time.
	erasureDelayFraction float64

	metrics     *metrics
	reporter    *reporter
	ticker      *ticker
	scheduler   *scheduler
	environment *shard.Environment

	// shards and placementVersion are changed by the goroutine of runPlacement.
	shards           atomic.Pointer[shardTable]
	placementVersion atomic.Uint64
	// directive is the latest, and directiveArrived has capacity 1.
	directive        atomic.Pointer[genpinv1.HostDirective]
	directiveArrived chan struct{}
	// knownSplitCount is the highest of any directive or backup. splitTicked, of capacity 1, has runPlacement act on that.
	knownSplitCount atomic.Uint32
	splitTicked     chan struct{}
	splitObstacle   atomic.Pointer[string]
	// erasureObstacle is nil once cleanup is complete.
	erasureObstacle atomic.Pointer[string]
	cleanup         cleanup
	// firstDirective has the version of the placement that applied when the process started.
	firstDirective atomic.Pointer[genpinv1.HostDirective]

	// shardChanged, of capacity 1, has runShardChanges call handleChange.
	shardChanged chan struct{}
	// changeMutex orders the updates of durableGeneration and of the node's health.
	changeMutex sync.Mutex
	// durableGeneration is the lowest among the shards that keep up. advanced is notified after it is set.
	durableGeneration atomic.Uint64
	advanced          wait.Broadcast
}

func newHost(n *node.Node, storage Storage) *Host {
	settings := n.Config.GetStore(n.Spec.Store)
	h := &Host{
		node:             n,
		store:            storeByKind[n.Spec.Store],
		storage:          storage,
		supersededBudget: uint64(n.Config.GetHistoryBudget(n.Spec.Store)),
		directiveArrived: make(chan struct{}, 1),
		splitTicked:      make(chan struct{}, 1),
		shardChanged:     make(chan struct{}, 1),
	}
	for _, index := range n.Spec.Shards {
		h.configuredShards = append(h.configuredShards, uint32(index))
	}
	h.shards.Store(newShardTable(settings.ShardCount, 0, nil))
	h.splitObstacle.Store(new(string))
	h.erasureObstacle.Store(new(startObstacle))
	h.erasureDelayFraction = rand.Float64()
	h.metrics = registerMetrics(h)
	h.reporter = newReporter(h)
	h.ticker = &ticker{handleTick: h.handleTick}
	h.scheduler = newScheduler(h)
	h.environment = &shard.Environment{
		Node:             n,
		FollowOutbox:     h.scheduler.followOutbox,
		HandleChange:     func() { wait.Notify(h.shardChanged) },
		FindAncestor:     h.findAncestor,
		HandleSplitCount: h.learnSplitCount,
		RestorePermits:   semaphore.NewWeighted(maxConcurrentRestores),
		Restores:         h.metrics.restores,
		Backups:          h.metrics.backups,
	}
	return h
}

// Run serves the shards that the cluster file assigns to n, those that storage holds and those that the coordinator
// adds, until ctx ends. It closes their backends.
func Run(ctx context.Context, n *node.Node, storage Storage) (err error) {
	h := newHost(n, storage)
	defer func() {
		for _, held := range append(h.shards.Load().listShards(), h.cleanup.removed...) {
			err = errors.Join(err, held.Backend.Close())
		}
	}()
	if err := h.openInitialShards(); err != nil {
		return err
	}
	genpinv1.RegisterStoreServiceServer(n.GRPC, &readService{Host: h})
	genpinv1.RegisterCheckpointServiceServer(n.GRPC, &transferService{host: h})
	genpinv1.RegisterErasureServiceServer(n.GRPC, &erasureService{host: h})

	group, groupContext := errgroup.WithContext(ctx)
	if maintainer, isMaintainer := storage.(Maintainer); isMaintainer {
		run := maintainer.StartMaintenance(h.listShards)
		group.Go(func() error { return run(groupContext) })
	}
	for _, held := range h.shards.Load().listShards() {
		h.startShard(groupContext, group, held)
	}
	group.Go(func() error { return h.runPlacement(groupContext, group) })
	for _, run := range []func(context.Context) error{n.Serve, h.scheduler.run, h.ticker.run, h.reporter.runCalls, h.runBackups, h.runSpaceChecks, h.runShardChanges} {
		group.Go(func() error { return run(groupContext) })
	}
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

// listShards returns the shards that the host holds, ascending.
func (h *Host) listShards() (shards []*shard.Shard) {
	for _, held := range h.shards.Load().held {
		shards = append(shards, held.Shard)
	}
	return shards
}

func (h *Host) openInitialShards() error {
	stored, err := h.storage.ListShards()
	if err != nil {
		return fmt.Errorf("list the stored shards: %w", err)
	}
	for _, id := range stored {
		if _, err := h.openShard(id, true); err != nil {
			return err
		}
	}
	splitCount := h.shards.Load().splitCount
	for _, index := range cluster.SplitShards(h.configuredShards, splitCount) {
		id := cluster.ShardID{Index: index, SplitCount: splitCount}
		if h.shards.Load().findShard(id) != nil {
			continue
		}
		if _, err := h.openShard(id, true); err != nil {
			return err
		}
	}
	return nil
}

// runShardChanges handles the changes of phase that are close in time together. A call of handleChange visits and reports
// every shard, and all shards change their phases at about the same time.
func (h *Host) runShardChanges(ctx context.Context) error {
	for wait.Receive(ctx, h.shardChanged) == nil {
		h.handleChange()
		_ = wait.Sleep(ctx, time.Duration(len(h.shards.Load().held))*changeIntervalPerShard)
	}
	return nil
}

// handleChange publishes the effects of a commit, or of any other change of a shard.
func (h *Host) handleChange() {
	h.changeMutex.Lock()
	h.durableGeneration.Store(computeDurableGeneration(h.shards.Load().held))
	h.updateHealthLocked()
	h.changeMutex.Unlock()
	h.advanced.Notify()
	h.reporter.sendReport()
}

// computeDurableGeneration returns the lowest durable generation of the shards that are near the newest one.
func computeDurableGeneration(shards []*heldShard) uint64 {
	var newest uint64
	for _, held := range shards {
		newest = max(newest, held.GetView().Generation)
	}
	lowest := newest
	for _, held := range shards {
		current := held.GetView()
		if held.GetPhase() == genpinv1.ReplicaPhase_REPLICA_PHASE_SERVING && current.Generation+mergeGenerations >= newest {
			lowest = min(lowest, current.Generation)
		}
	}
	return lowest
}

func (h *Host) handleTick() {
	h.reporter.handleTick()
	h.scheduler.handleTick()
	h.expireWatchedKeys()
	if h.hasSplitWork() {
		wait.Notify(h.splitTicked)
	}
	h.changeMutex.Lock()
	defer h.changeMutex.Unlock()
	for _, held := range h.shards.Load().held {
		current := held.GetView()
		held.UpdateErasure(h.erasureDelayFraction)
		held.health.observeTick(current.Generation, held.GetDirective(current.HistoryId).GetHeadGeneration())
	}
	h.updateHealthLocked()
}

// runBackups backs up one shard at a time.
func (h *Host) runBackups(ctx context.Context) error {
	pollInterval := shard.GetBackupPollInterval(h.node.Config.Checkpoint.Interval)
	for wait.SleepAligned(ctx, pollInterval) == nil {
		shards := h.shards.Load().held
		var hostBytes uint64
		for _, held := range shards {
			hostBytes += held.GetBackupBytes()
		}
		for _, held := range shards {
			held.UpdateBackups(hostBytes)
		}
	}
	return nil
}
