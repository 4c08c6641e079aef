package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/checkpoint"
	"github.com/bilmora/genpin/internal/lineage"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/storekit"
)

const (
	recoveryRetryDelay = 500 * time.Millisecond
	// An empty replica waits this long for the coordinator to name the history, and otherwise replays the outbox.
	historyTimeout      = 2 * time.Second
	historyPollInterval = 5 * time.Millisecond
	// A source of a checkpoint is abandoned if it delivers nothing for this long.
	peerTimeout    = 3 * time.Second
	storageTimeout = 30 * time.Second
)

// ErrHistoryTrimmed from Environment.FollowOutbox makes the shard restore from a peer or a backup.
var ErrHistoryTrimmed = errors.New("the outbox no longer has the next generation")

// DiscardedError reports a generation that is no ancestor of the outbox's head, because one of the two was on old disks.
// From Environment.FollowOutbox it makes the shard stop until the right disks are back.
type DiscardedError struct{ Generation uint64 }

func (e DiscardedError) Error() string {
	return fmt.Sprintf("the outbox has continued without generation %d", e.Generation)
}

// IsDiscarded reports whether err wraps a DiscardedError.
func IsDiscarded(err error) bool { return errors.As(err, new(DiscardedError)) }

// errRestoreInterrupted reports that a restore failed after the replica had stopped serving its data.
var errRestoreInterrupted = errors.New("the restore was interrupted")

// errPeerBusy reports that a peer has the data, and can send it once another transfer has ended.
var errPeerBusy = errors.New("a peer is busy with other transfers")

// Run loads, restores and follows until ctx ends, which is not an error. It does not close the backend.
func (s *Shard) Run(ctx context.Context) error {
	for {
		err := s.loadAndFollow(ctx)
		historyID := s.GetView().HistoryId
		s.stopServing()
		if ctx.Err() != nil {
			return nil
		}
		if discarded, isDiscarded := errors.AsType[DiscardedError](err); isDiscarded {
			s.logger.Error("this replica or the outbox has run on old disks; the shard keeps its data and refuses reads. "+
				"Put the right disks back, or move this replica's data away if the outbox has them", "error", err)
			s.restoreGeneration.Store(0)
			if s.waitForAncestry(ctx, historyID, discarded.Generation) != nil {
				return nil
			}
			continue
		}
		if !errors.Is(err, storekit.ErrUnavailable) && !storekit.IsDiskFull(err) && !errors.Is(err, errRestoreInterrupted) {
			return err
		}
		s.logger.Warn("reloading the data", "error", err)
		if wait.Sleep(ctx, recoveryRetryDelay) != nil {
			return nil
		}
	}
}

// waitForAncestry returns nil once a new directive shows that generation precedes the outbox's head again.
func (s *Shard) waitForAncestry(ctx context.Context, historyID, generation uint64) error {
	previous := s.GetDirective(historyID)
	for {
		if err := wait.Sleep(ctx, recoveryRetryDelay); err != nil {
			return err
		}
		directive := s.GetDirective(historyID)
		isReached := directive != previous && directive.GetVerifiedHeadGeneration() >= generation
		if isReached && !lineage.Lineage(directive.GetLineage()).HasSkipped(generation) {
			return nil
		}
	}
}

// loadAndFollow loads the data and keeps it current. It always returns an error.
func (s *Shard) loadAndFollow(ctx context.Context) error {
	state, err := s.loadData(ctx)
	if err != nil {
		return err
	}
	if state.Generation == 0 {
		if err := s.copyAncestor(ctx); err != nil {
			return err
		}
	}
	if state.Generation == 0 && s.GetView().Lifetime == nil {
		waitForDirective(ctx, func() bool { return s.directive.Load().HistoryId != 0 })
		_, err := s.restoreData(ctx, state)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if err != nil && s.directive.Load().PublishedGeneration > 0 {
			s.logger.Info("replaying the outbox from its start, because no peer or backup could be copied", "error", err)
		}
		if errors.Is(err, errRestoreInterrupted) {
			// The outbox may still have everything, so the failed sources are not tried again first.
			if state, err = s.loadData(ctx); err != nil {
				return err
			}
		}
	}
	if s.GetView().Lifetime == nil {
		s.startServing(ctx, state)
	}
	for {
		if err := s.environment.FollowOutbox(ctx, s); !errors.Is(err, ErrHistoryTrimmed) {
			return err
		}
		state = s.GetView().ReplicaState
		isRestored, err := s.restoreData(ctx, state)
		s.lacksOtherSource = !isRestored
		if errors.Is(err, errRestoreInterrupted) {
			return err
		}
		if !isRestored {
			s.logger.Warn("the outbox is trimmed past this replica, and no peer or backup is newer", "generation", state.Generation, "error", err)
			if err := wait.Sleep(ctx, recoveryRetryDelay); err != nil {
				return err
			}
		}
	}
}

func (s *Shard) loadData(ctx context.Context) (*genpinv1.ReplicaState, error) {
	startedAt := time.Now()
	state, err := s.Backend.Load(ctx)
	if errors.Is(err, storekit.ErrCorrupt) {
		s.logger.Error("discarding corrupt data", "error", err)
		state = &genpinv1.ReplicaState{}
		err = s.Backend.Restore(ctx, state, func() ([]byte, error) { return nil, io.EOF })
	}
	if err != nil {
		return nil, fmt.Errorf("load shard %d of replica %s: %w", s.Identity.Shard, s.node.Name, err)
	}
	s.isKnownEmpty.Store(state.Generation == 0)
	s.logger.Info("loaded data", "generation", state.Generation, "floor", state.Floor, "duration", time.Since(startedAt))
	return state, nil
}

// waitForDirective waits at most historyTimeout.
func waitForDirective(ctx context.Context, hasArrived func() bool) {
	ctx, cancel := context.WithTimeout(ctx, historyTimeout)
	defer cancel()
	for !hasArrived() && ctx.Err() == nil {
		_ = wait.Sleep(ctx, historyPollInterval)
	}
}

// restoreData replaces state by a newer checkpoint of a peer or, failing that, of a backup, and starts serving it.
// Otherwise it returns the failures of all sources, which may be none.
//
// It waits for a busy peer, because a backup or the outbox can leave hours of log to replay. That peer ends any transfer that stalls.
func (s *Shard) restoreData(ctx context.Context, state *genpinv1.ReplicaState) (isRestored bool, err error) {
	// The caller must reload the backend after an interrupted attempt, unless a later one succeeds.
	var interruption error
	for isWaiting := false; ; isWaiting = true {
		if isRestored, err = s.trySources(ctx, state); isRestored {
			return true, nil
		}
		if !errors.Is(err, errPeerBusy) {
			return false, errors.Join(err, interruption)
		}
		if errors.Is(err, errRestoreInterrupted) {
			interruption = errRestoreInterrupted
		}
		if !isWaiting {
			s.logger.Info("waiting for a peer", "error", err)
		}
		if err := wait.Sleep(ctx, recoveryRetryDelay); err != nil {
			return false, err
		}
	}
}

// trySources is one attempt of restoreData.
//
// A peer whose disk cannot spool a slow transfer ends it rather than pause, and with that hold back publication. Only
// if all sources have failed does the next call let a peer pause, and it then tries the backups first.
func (s *Shard) trySources(ctx context.Context, state *genpinv1.ReplicaState) (isRestored bool, err error) {
	request := &genpinv1.FetchCheckpointRequest{
		HistoryId: cmp.Or(state.HistoryId, s.directive.Load().HistoryId), AfterGeneration: state.Generation,
		Shard: &s.Identity.Shard, SplitCount: s.ID.SplitCount, HasOtherSource: !s.lacksOtherSource,
	}
	if request.HistoryId == 0 {
		return false, errors.New("no coordinator has named the history")
	}
	if err := s.environment.RestorePermits.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer s.environment.RestorePermits.Release(1)
	var failures []error
	isPeerBusy := false
	trySource := func(kind, name string, timeout time.Duration, open sourceOpener) bool {
		startedAt := time.Now()
		err := s.restoreFrom(ctx, request, timeout, open)
		if err != nil {
			failures = append(failures, fmt.Errorf("%s %s: %w", kind, name, err))
			isPeerBusy = isPeerBusy || apierror.GetReason(err) == apierror.Overloaded
			if errors.Is(err, errRestoreInterrupted) || errors.Is(err, storekit.ErrCorrupt) || IsDiscarded(err) {
				s.logger.Warn("restore failed", kind, name, "error", err)
			}
			return false
		}
		s.environment.Restores.WithLabelValues(kind).Inc()
		s.logger.Info("restored data", kind, name, "generation", s.GetView().Generation, "duration", time.Since(startedAt))
		return true
	}
	tryPeers := func() bool {
		return slices.ContainsFunc(s.listPeers(), func(peer *genpinv1.ReplicaRoute) bool {
			return trySource("peer", peer.Node, peerTimeout, func(ctx context.Context, notifyRead func()) (io.ReadCloser, error) {
				return s.fetchCheckpoint(ctx, peer, request, notifyRead)
			})
		})
	}
	tryBackups := func() bool {
		repository, backups, err := s.openRepository(ctx, request.HistoryId)
		if err != nil {
			failures = append(failures, err)
			return false
		}
		defer repository.Close()
		getHead := func() uint64 { return s.GetDirective(request.HistoryId).GetVerifiedHeadGeneration() }
		return slices.ContainsFunc(orderBackups(backups, state.Generation, getHead()), func(candidate backup.Backup) bool {
			// The coordinator learns of a new epoch a moment after it has begun. Only then does its lineage judge candidate.
			waitForDirective(ctx, func() bool { return getHead() >= candidate.Generation })
			return trySource("backup", fmt.Sprint(candidate.Generation), storageTimeout, func(ctx context.Context, _ func()) (io.ReadCloser, error) {
				return repository.OpenBackup(ctx, candidate)
			})
		})
	}
	if request.HasOtherSource {
		isRestored = tryPeers() || !isPeerBusy && tryBackups()
	} else {
		isRestored = tryBackups() || tryPeers()
	}
	if !isRestored {
		if isPeerBusy {
			failures = append(failures, errPeerBusy)
		}
		return false, errors.Join(failures...)
	}
	s.lacksOtherSource = false
	return true, nil
}

// orderBackups returns the backups above generation after. Those above head come last: a rollback may have discarded their
// generations, which no lineage shows until the sequencer has begun its epoch.
func orderBackups(backups []backup.Backup, after, head uint64) []backup.Backup {
	var throughHead, aboveHead []backup.Backup
	for _, candidate := range backups {
		switch {
		case candidate.Generation <= after:
		case candidate.Generation <= head:
			throughHead = append(throughHead, candidate)
		default:
			aboveHead = append(aboveHead, candidate)
		}
	}
	return append(throughHead, aboveHead...)
}

// listPeers returns the shard's other replicas: those that publication awaits, those that report, and then the cluster file's. The
// shards of a host begin with different ones.
func (s *Shard) listPeers() []*genpinv1.ReplicaRoute {
	var awaited, others []*genpinv1.ReplicaRoute
	isListed := map[string]bool{s.node.Name: true}
	routes := slices.Clone(s.directive.Load().Peers)
	for _, spec := range s.node.Config.ListReplicas(s.node.Spec.Store, int(s.ID.GetAncestor(0).Index)) {
		routes = append(routes, &genpinv1.ReplicaRoute{Node: spec.Name, Address: spec.Address, Site: spec.Site})
	}
	for _, route := range routes {
		switch {
		case isListed[route.Node]:
		case route.IsAwaited:
			awaited = append(awaited, route)
		default:
			others = append(others, route)
		}
		isListed[route.Node] = true
	}
	first := int(s.Identity.Shard) % max(len(awaited), 1)
	return slices.Concat(awaited[first:], awaited[:first], others)
}

// sourceOpener returns a checkpoint. Its reader may call notifyRead to restart the timeout in the middle of a chunk.
type sourceOpener func(ctx context.Context, notifyRead func()) (io.ReadCloser, error)

func (s *Shard) restoreFrom(ctx context.Context, request *genpinv1.FetchCheckpointRequest, timeout time.Duration, open sourceOpener) error {
	sourceContext, timer := startProgressTimer(ctx, timeout)
	defer timer.close()
	input, err := open(sourceContext, timer.restart)
	if err != nil {
		return err
	}
	defer input.Close()
	reader, err := checkpoint.NewReader(input, s.Identity)
	if err != nil {
		return err
	}
	state := reader.State
	if state.HistoryId != request.HistoryId || state.Generation <= request.AfterGeneration {
		return fmt.Errorf("the checkpoint has generation %d of history %016x, expected one above %d of history %016x",
			state.Generation, state.HistoryId, request.AfterGeneration, request.HistoryId)
	}
	timer.suspend()
	if lineage.Lineage(s.GetDirective(state.HistoryId).GetLineage()).HasSkipped(state.Generation) {
		return DiscardedError{state.Generation}
	}
	s.restoreGeneration.Store(state.Generation)
	s.stopServing()
	err = s.Backend.Restore(ctx, state, func() ([]byte, error) {
		s.node.Faults.Reach(FailpointRestoreChunk)
		timer.restart()
		defer timer.suspend()
		chunk, err := reader.ReadChunk()
		s.restoredBytes.Add(uint64(len(chunk)))
		return chunk, err
	})
	s.restoredBytes.Store(0)
	if err != nil {
		s.restoreGeneration.Store(0)
		return fmt.Errorf("%w: %w", errRestoreInterrupted, err)
	}
	s.startServing(ctx, state)
	s.updateRestoreGeneration()
	return nil
}

// updateRestoreGeneration keeps the outbox from being trimmed past a restored replica until that has caught up.
func (s *Shard) updateRestoreGeneration() {
	generation := s.GetView().Generation
	if generation >= s.observedPublished.Load() {
		generation = 0
	}
	s.restoreGeneration.Store(generation)
}
