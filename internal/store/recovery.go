package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/store/backup"
	"github.com/bilmora/genpin/internal/store/checkpoint"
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

// errRestoreInterrupted reports that a restore failed after the replica had stopped serving its data.
var errRestoreInterrupted = errors.New("the restore was interrupted")

// runWriter is the goroutine that calls the backend's writer methods.
func (r *replica) runWriter(ctx context.Context) error {
	for {
		err := r.runSession(ctx)
		r.stopServing()
		if ctx.Err() != nil {
			return nil
		}
		if !errors.Is(err, storekit.ErrUnavailable) && !storekit.IsDiskFull(err) && !errors.Is(err, errRestoreInterrupted) {
			return err
		}
		r.node.Logger.Warn("reloading the data", "error", err)
		if wait.Sleep(ctx, recoveryRetryDelay) != nil {
			return nil
		}
	}
}

// runSession loads the data and keeps it current. It always returns an error.
func (r *replica) runSession(ctx context.Context) error {
	state, err := r.loadData(ctx)
	if err != nil {
		return err
	}
	if state.Generation == 0 {
		r.waitForHistory(ctx)
		if _, err := r.restoreData(ctx, state); errors.Is(err, errRestoreInterrupted) {
			// The outbox may still have everything, so the failed sources are not tried again first.
			if state, err = r.loadData(ctx); err != nil {
				return err
			}
		}
	}
	if r.view.Load().session == nil {
		r.startServing(ctx, state)
	}
	for {
		if err := r.followOutbox(ctx); !errors.Is(err, errHistoryTrimmed) {
			return err
		}
		state = r.view.Load().ReplicaState
		isRestored, err := r.restoreData(ctx, state)
		if errors.Is(err, errRestoreInterrupted) {
			return err
		}
		if !isRestored {
			r.node.Logger.Warn("the outbox is trimmed past this replica, and no peer or backup is newer", "generation", state.Generation, "error", err)
			if err := wait.Sleep(ctx, recoveryRetryDelay); err != nil {
				return err
			}
		}
	}
}

func (r *replica) loadData(ctx context.Context) (*genpinv1.ReplicaState, error) {
	startedAt := time.Now()
	state, err := r.backend.Load(ctx)
	if errors.Is(err, storekit.ErrCorrupt) {
		r.node.Logger.Error("discarding corrupt data", "error", err)
		state = &genpinv1.ReplicaState{}
		err = r.backend.Restore(ctx, state, func() ([]byte, error) { return nil, io.EOF })
	}
	if err != nil {
		return nil, fmt.Errorf("load the data of replica %s: %w", r.node.Name, err)
	}
	r.node.Logger.Info("loaded data", "generation", state.Generation, "floor", state.Floor, "duration", time.Since(startedAt))
	return state, nil
}

func (r *replica) waitForHistory(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, historyTimeout)
	defer cancel()
	for r.directive.Load().HistoryId == 0 && ctx.Err() == nil {
		_ = wait.Sleep(ctx, historyPollInterval)
	}
}

// restoreData replaces state by a newer checkpoint of a peer or, failing that, of a backup, and starts serving it.
// Otherwise it returns the failures of all sources, which may be none.
func (r *replica) restoreData(ctx context.Context, state *genpinv1.ReplicaState) (isRestored bool, err error) {
	request := &genpinv1.FetchCheckpointRequest{
		HistoryId: cmp.Or(state.HistoryId, r.directive.Load().HistoryId), AfterGeneration: state.Generation,
	}
	if request.HistoryId == 0 {
		return false, errors.New("no coordinator has named the history")
	}
	var failures []error
	trySource := func(kind, name string, timeout time.Duration, open func(context.Context) (io.ReadCloser, error)) bool {
		startedAt := time.Now()
		err := r.restoreFrom(ctx, request, timeout, open)
		if err != nil {
			failures = append(failures, fmt.Errorf("%s %s: %w", kind, name, err))
			if errors.Is(err, errRestoreInterrupted) || errors.Is(err, storekit.ErrCorrupt) {
				r.node.Logger.Warn("restore failed", kind, name, "error", err)
			}
			return false
		}
		r.metrics.restores.WithLabelValues(kind).Inc()
		r.node.Logger.Info("restored data", kind, name, "generation", r.view.Load().Generation, "duration", time.Since(startedAt))
		return true
	}
	for _, peer := range r.listPeers() {
		if trySource("peer", peer.Node, peerTimeout, func(ctx context.Context) (io.ReadCloser, error) {
			return r.fetchCheckpoint(ctx, peer, request)
		}) {
			return true, nil
		}
	}
	repository, backups, err := r.openRepository(ctx, request.HistoryId)
	if err != nil {
		return false, errors.Join(append(failures, err)...)
	}
	defer repository.Close()
	for _, candidate := range slices.DeleteFunc(backups, func(b backup.Backup) bool { return b.Generation <= state.Generation }) {
		if trySource("backup", fmt.Sprint(candidate.Generation), storageTimeout, func(ctx context.Context) (io.ReadCloser, error) {
			return repository.OpenBackup(ctx, candidate)
		}) {
			return true, nil
		}
	}
	return false, errors.Join(failures...)
}

// listPeers returns the shard's other replicas: those in sync, those that report, and then the cluster file's.
func (r *replica) listPeers() []*genpinv1.ReplicaRoute {
	var inSync, others []*genpinv1.ReplicaRoute
	isListed := map[string]bool{r.node.Name: true}
	routes := slices.Clone(r.directive.Load().Peers)
	for _, spec := range r.node.Config.ListReplicas(r.node.Spec.Store, r.node.Spec.Shard) {
		routes = append(routes, &genpinv1.ReplicaRoute{Node: spec.Name, Address: spec.Address})
	}
	for _, route := range routes {
		switch {
		case isListed[route.Node]:
		case route.IsInSync:
			inSync = append(inSync, route)
		default:
			others = append(others, route)
		}
		isListed[route.Node] = true
	}
	return append(inSync, others...)
}

func (r *replica) restoreFrom(ctx context.Context, request *genpinv1.FetchCheckpointRequest, timeout time.Duration,
	open func(context.Context) (io.ReadCloser, error),
) error {
	sourceContext, timer := startProgressTimer(ctx, timeout)
	defer timer.close()
	input, err := open(sourceContext)
	if err != nil {
		return err
	}
	defer input.Close()
	reader, err := checkpoint.NewReader(input, r.shard)
	if err != nil {
		return err
	}
	state := reader.State
	if state.HistoryId != request.HistoryId || state.Generation <= request.AfterGeneration {
		return fmt.Errorf("the checkpoint has generation %d of history %016x, expected one above %d of history %016x",
			state.Generation, state.HistoryId, request.AfterGeneration, request.HistoryId)
	}
	timer.suspend()
	r.restoreGeneration.Store(state.Generation)
	r.stopServing()
	err = r.backend.Restore(ctx, state, func() ([]byte, error) {
		r.node.Faults.Reach(FailpointRestoreChunk)
		timer.restart()
		defer timer.suspend()
		return reader.ReadChunk()
	})
	if err != nil {
		r.restoreGeneration.Store(0)
		return fmt.Errorf("%w: %w", errRestoreInterrupted, err)
	}
	r.startServing(ctx, state)
	r.updateRestoreGeneration()
	return nil
}

// updateRestoreGeneration keeps the outbox from being trimmed past a restored replica until that has caught up.
func (r *replica) updateRestoreGeneration() {
	generation := r.view.Load().Generation
	if generation >= r.observedPublished.Load() {
		generation = 0
	}
	r.restoreGeneration.Store(generation)
}
