// Package shard is one shard on a store host: what can be read from it, and its recovery, transfers and backups.
//
// Invariants:
//   - A generation or floor is visible to reads and reports only after the backend has committed it, and the backend
//     collects only below a visible floor.
//   - Generations are committed without gaps and from one history. Data of another history is never discarded.
//   - A read is answered only at an ancestor of the shard's generation. Discarded generations are never continued.
//   - One goroutine at a time calls the backend's writer methods: that of Run, or the follower that Run waits for.
package shard

import (
	"context"
	"log/slog"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/erasure"
	"github.com/bilmora/genpin/internal/lineage"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/storekit"
)

// FailpointRestoreChunk precedes each chunk of a restore.
const FailpointRestoreChunk = "store.restore_chunk"

// Environment is what the shards of a host share.
type Environment struct {
	Node *node.Node
	// FollowOutbox commits generations to the shard until ctx ends or an error occurs, such as ErrHistoryTrimmed.
	FollowOutbox func(ctx context.Context, s *Shard) error
	// HandleChange is called after the shard's phase has changed or its data was replaced.
	HandleChange func()
	// FindAncestor returns the shard that the host is dividing to get id, or nil.
	FindAncestor func(id cluster.ShardID) *Shard
	// HandleSplitCount is called with the store's split count in the backup location.
	HandleSplitCount func(splitCount uint32)
	// RestorePermits bounds the restores in progress.
	RestorePermits *semaphore.Weighted
	// Restores counts by source, and Backups by result.
	Restores, Backups *prometheus.CounterVec
	// WatchedKeys are about to be erased.
	WatchedKeys erasure.WatchedKeys

	erasureScanMutex wait.Mutex
	// archive belongs to the caller of UpdateBackups.
	archive archiveMonitor
}

// View is an immutable description of what can be read.
type View struct {
	*genpinv1.ReplicaState
	// Lifetime lasts until the data is reloaded or replaced. It is nil while nothing can be read.
	Lifetime context.Context
}

// GetLineage returns the lineage of the view's generation.
func (v *View) GetLineage() lineage.Lineage { return v.Control.GetLineage() }

// Shard is safe for concurrent use, except for the methods that belong to the writer.
type Shard struct {
	Identity *genpinv1.ShardIdentity
	ID       cluster.ShardID
	Backend  storekit.Backend

	environment *Environment
	node        *node.Node
	logger      *slog.Logger

	view      atomic.Pointer[View]
	directive atomic.Pointer[genpinv1.ReplicaDirective]

	awaitedOutboxSet atomic.Pointer[uint32]

	phase                atomic.Int32
	restoreGeneration    atomic.Uint64
	backupGeneration     atomic.Uint64
	backupFailureCount   atomic.Uint64
	observedPublished    atomic.Uint64
	appliedMutationCount atomic.Uint64
	queryCount           atomic.Uint64
	restoredBytes        atomic.Uint64
	transferCount        atomic.Int32
	snapshotCount        atomic.Int32
	erasure              shardErasure
	isKnownEmpty         atomic.Bool

	// endLifetime belongs to the writer.
	endLifetime context.CancelFunc
	// lacksOtherSource is set while neither the outbox nor a backup has given the replica its data. It belongs to Run.
	lacksOtherSource bool
	// backupSchedule belongs to the caller of UpdateBackups.
	backupSchedule backupSchedule
}

// New returns a shard that is restoring until Run has loaded backend.
func New(environment *Environment, identity *genpinv1.ShardIdentity, backend storekit.Backend) *Shard {
	s := &Shard{
		Identity:       identity,
		ID:             cluster.GetShardID(identity),
		Backend:        backend,
		environment:    environment,
		node:           environment.Node,
		logger:         environment.Node.Logger.With("shard", cluster.GetShardID(identity)),
		endLifetime:    func() {},
		backupSchedule: newBackupSchedule(identity),
	}
	s.view.Store(&View{ReplicaState: &genpinv1.ReplicaState{}})
	s.directive.Store(&genpinv1.ReplicaDirective{})
	s.erasure.watchlist.Store(erasure.NewWatchlist(&environment.WatchedKeys))
	s.phase.Store(int32(genpinv1.ReplicaPhase_REPLICA_PHASE_RESTORING))
	return s
}

// GetView returns what can be read now.
func (s *Shard) GetView() *View { return s.view.Load() }

// setView makes state readable, once the gateways that would misread it are disconnected.
func (s *Shard) setView(lifetime context.Context, state *genpinv1.ReplicaState) {
	if state.HistoryId != 0 {
		s.node.MarkDiskUsed()
	}
	s.node.RaiseFormatVersion(state.Control.GetFormatVersion())
	s.isKnownEmpty.Store(state.Generation == 0)
	s.view.Store(&View{ReplicaState: state, Lifetime: lifetime})
}

// startServing makes the data of a completed Load or Restore readable.
func (s *Shard) startServing(ctx context.Context, state *genpinv1.ReplicaState) {
	lifetime, endLifetime := context.WithCancel(ctx)
	s.endLifetime = endLifetime
	s.setView(lifetime, state)
	s.SetPhase(genpinv1.ReplicaPhase_REPLICA_PHASE_SERVING)
}

// stopServing must precede Load and Restore. It invalidates the reads in progress.
func (s *Shard) stopServing() {
	s.phase.Store(int32(genpinv1.ReplicaPhase_REPLICA_PHASE_RESTORING))
	s.view.Store(&View{ReplicaState: &genpinv1.ReplicaState{}})
	s.erasure.collectedGeneration.Store(0)
	s.erasure.watchlist.Store(erasure.NewWatchlist(&s.environment.WatchedKeys))
	s.endLifetime()
	s.environment.HandleChange()
}

// GetPhase returns the phase to report.
func (s *Shard) GetPhase() genpinv1.ReplicaPhase { return genpinv1.ReplicaPhase(s.phase.Load()) }

// SetPhase belongs to the writer.
func (s *Shard) SetPhase(phase genpinv1.ReplicaPhase) {
	if s.GetPhase() == phase {
		return
	}
	s.phase.Store(int32(phase))
	if phase == genpinv1.ReplicaPhase_REPLICA_PHASE_DISK_FULL {
		// A shard that cannot catch up must not fill the outbox's disks as well.
		s.restoreGeneration.Store(0)
	}
	s.logger.Info("phase changed", "phase", phase, "generation", s.GetView().Generation)
	s.environment.HandleChange()
}

// PublishCommit makes a batch that the backend has committed readable. It belongs to the writer.
func (s *Shard) PublishCommit(batch *genpinv1.CommitBatch, mutationCount int) {
	previous := s.GetView()
	s.setView(previous.Lifetime, storekit.AdvanceState(previous.ReplicaState, batch))
	s.GetWatchlist().ObserveBatch(batch)
	s.appliedMutationCount.Add(uint64(mutationCount))
	if s.restoreGeneration.Load() != 0 {
		s.updateRestoreGeneration()
	}
}

// SetAwaitedOutboxSet sets ReplicaReport.awaited_outbox_set. It belongs to the writer.
func (s *Shard) SetAwaitedOutboxSet(set *uint32) { s.awaitedOutboxSet.Store(set) }

// CountQueries adds to the reported load.
func (s *Shard) CountQueries(count uint64) { s.queryCount.Add(count) }

// AcceptDirective records the coordinator's latest directive. Calls must not be concurrent.
func (s *Shard) AcceptDirective(directive *genpinv1.ReplicaDirective) {
	if directive.GetHistoryId() == 0 {
		return
	}
	previous := s.directive.Swap(directive)
	historyID := s.GetView().HistoryId
	if !IsOtherHistory(historyID, directive.HistoryId) {
		s.observedPublished.Store(max(s.observedPublished.Load(), directive.PublishedGeneration))
	} else if previous.HistoryId != directive.HistoryId {
		s.logger.Error("the coordinator has another history; this shard refuses reads until the data directory is replaced",
			"history_id", historyID, "coordinator_history_id", directive.HistoryId)
	}
}

// GetDirective returns the latest directive, or nil if that belongs to a history other than historyID.
func (s *Shard) GetDirective(historyID uint64) *genpinv1.ReplicaDirective {
	directive := s.directive.Load()
	if directive.HistoryId != historyID {
		return nil
	}
	return directive
}

// BuildReport describes the shard's present state.
func (s *Shard) BuildReport() *genpinv1.ReplicaReport {
	phase := s.GetPhase()
	current := s.GetView()
	if current.Lifetime == nil {
		phase = genpinv1.ReplicaPhase_REPLICA_PHASE_RESTORING
	}
	statistics := s.Backend.GetStatistics()
	var invalidItemCount *uint64
	if storekit.HasCapability(s.Backend, storekit.InvalidItems) {
		invalidItemCount = &statistics.InvalidItemCount
	}
	return &genpinv1.ReplicaReport{
		HistoryId:                   current.HistoryId,
		DurableGeneration:           current.Generation,
		Floor:                       current.Floor,
		Phase:                       phase,
		BackupGeneration:            s.backupGeneration.Load(),
		RestoreGeneration:           s.restoreGeneration.Load(),
		ObservedPublishedGeneration: s.observedPublished.Load(),
		LiveBytes:                   statistics.LiveBytes,
		HistoryBytes:                statistics.HistoryBytes,
		InvalidItemCount:            invalidItemCount,
		AppliedMutationCount:        s.appliedMutationCount.Load(),
		QueryCount:                  s.queryCount.Load(),
		RestoredBytes:               s.restoredBytes.Load(),
		ErasedGeneration:            s.getErasedGeneration(current),
		BackupsErasedGeneration:     s.erasure.backupsGeneration.Load(),
		AwaitedOutboxSet:            s.awaitedOutboxSet.Load(),
	}
}

// CheckReadable returns why current cannot be read, or nil.
func (s *Shard) CheckReadable(current *View) *apierror.Error {
	if current.Lifetime == nil {
		return apierror.New(apierror.StoreUnavailable, "replica %s is restoring", s.node.Name)
	}
	directive := s.directive.Load()
	if IsOtherHistory(current.HistoryId, directive.HistoryId) {
		return apierror.New(apierror.StoreUnavailable, "replica %s holds history %016x, but the coordinator has history %016x",
			s.node.Name, current.HistoryId, directive.HistoryId)
	}
	return nil
}

// CheckAncestor returns an error if current has skipped generation. Its data at that number would be the parent's.
func (s *Shard) CheckAncestor(current *View, generation uint64) *apierror.Error {
	if !current.GetLineage().HasSkipped(generation) {
		return nil
	}
	return apierror.New(apierror.StoreUnavailable, "replica %s has skipped generation %d, because a rollback has discarded that",
		s.node.Name, generation)
}

// IsOtherHistory reports whether two history ids are known and differ.
func IsOtherHistory(first, second uint64) bool {
	return first != 0 && second != 0 && first != second
}
