package shard

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/checkpoint"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/storekit"
)

// completionTimeout replaces storageTimeout while S3 assembles the parts of an upload, which can take minutes and shows
// no progress. The snapshot's data is released by then, so the wait does not delay collection.
const completionTimeout = 10 * time.Minute

// progressTimer cancels a context if it is not restarted within its timeout.
type progressTimer struct {
	timer   *time.Timer
	timeout time.Duration
	cancel  context.CancelCauseFunc
	// currentTimeout is the time.Duration that timer was last started with.
	currentTimeout atomic.Int64
}

func startProgressTimer(ctx context.Context, timeout time.Duration) (context.Context, *progressTimer) {
	ctx, cancel := context.WithCancelCause(ctx)
	p := &progressTimer{timeout: timeout, cancel: cancel}
	p.currentTimeout.Store(int64(timeout))
	p.timer = time.AfterFunc(timeout, func() { cancel(fmt.Errorf("no progress for %s", time.Duration(p.currentTimeout.Load()))) })
	return ctx, p
}

func (p *progressTimer) restart() { p.restartWith(p.timeout) }
func (p *progressTimer) suspend() { p.timer.Stop() }

// extend is restart without a change of the current timeout.
func (p *progressTimer) extend() { p.timer.Reset(time.Duration(p.currentTimeout.Load())) }

// restartWith replaces the timeout until the next restart.
func (p *progressTimer) restartWith(timeout time.Duration) {
	p.currentTimeout.Store(int64(timeout))
	p.timer.Reset(timeout)
}

func (p *progressTimer) close() {
	p.timer.Stop()
	p.cancel(nil)
}

// expiringSnapshot closes itself when its consumer stalls or its view's lifetime ends. An open snapshot delays collection,
// so a stalled one would fill the history budget and stop the replica.
type expiringSnapshot struct {
	// ctx ends when the snapshot expires or is closed.
	ctx   context.Context
	timer *progressTimer
	state *genpinv1.ReplicaState
	shard *Shard

	mutex sync.Mutex
	inner storekit.Snapshot
}

func (s *Shard) openSnapshot(current *View) (*expiringSnapshot, error) {
	return s.openSnapshotWithin(current.Lifetime)
}

func (s *Shard) openSnapshotWithin(lifetime context.Context) (*expiringSnapshot, error) {
	return s.openSnapshotWith(lifetime, s.Backend.OpenSnapshot)
}

func (s *Shard) openSnapshotWith(
	lifetime context.Context, open func(context.Context) (storekit.Snapshot, error),
) (*expiringSnapshot, error) {
	ctx, timer := startProgressTimer(lifetime, storageTimeout)
	committed := s.GetView()
	inner, err := open(ctx)
	if err != nil {
		timer.close()
		return nil, err
	}
	if err := s.checkSnapshotState(inner.GetState(), committed); err != nil {
		inner.Close()
		timer.close()
		return nil, err
	}
	snapshot := &expiringSnapshot{ctx: ctx, timer: timer, state: inner.GetState(), shard: s, inner: inner}
	s.snapshotCount.Add(1)
	context.AfterFunc(ctx, snapshot.releaseData)
	return snapshot, nil
}

// checkSnapshotState refuses a snapshot that lacks a commit from before it was opened, as after the failover of a database.
// So whatever lower bound a caller has checked against the view also holds for the data.
func (s *Shard) checkSnapshotState(state *genpinv1.ReplicaState, committed *View) error {
	isOlder := state.GetGeneration() < committed.Generation || state.GetFloor() < committed.Floor
	if !isOlder && !IsOtherHistory(state.GetHistoryId(), committed.HistoryId) {
		return nil
	}
	return apierror.New(apierror.StoreUnavailable,
		"the data of replica %s has generation %d and floor %d of history %016x, but it has committed %d and %d of history %016x", s.node.Name,
		state.GetGeneration(), state.GetFloor(), state.GetHistoryId(), committed.Generation, committed.Floor, committed.HistoryId)
}

// VisitVersions calls visit with each version of a snapshot and the snapshot's floor. The caller must cancel ctx and wait for the
// return before the writer loads or restores the data.
func (s *Shard) VisitVersions(ctx context.Context, visit func(version storekit.Version, floor uint64)) error {
	const chunkBytes = 256 << 10
	snapshot, err := s.openSnapshotWithin(ctx)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	var pacer checkpoint.Pacer
	var chunk []byte
	for isLast := false; !isLast && err == nil; pacer.Pause() {
		if chunk, isLast, err = snapshot.AppendChunk(chunk[:0], chunkBytes); err == nil {
			err = storekit.VisitVersions(chunk, func(version storekit.Version) error {
				visit(version, snapshot.state.Floor)
				return nil
			})
		}
	}
	return err
}

// HasOpenSnapshot reports whether a backup or a transfer delays collection.
func (s *Shard) HasOpenSnapshot() bool {
	return s.snapshotCount.Load() > 0 && s.snapshotsDelayCollection()
}

// snapshotsDelayCollection is false for PostgreSQL, where a snapshot is an MVCC transaction.
func (s *Shard) snapshotsDelayCollection() bool {
	return s.node.Config.GetStore(s.node.Spec.Store).Engine != cluster.EnginePostgres
}

func (s *expiringSnapshot) GetState() *genpinv1.ReplicaState { return s.state }

func (s *expiringSnapshot) AppendChunk(buffer []byte, targetBytes int) ([]byte, bool, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() != nil {
		return nil, false, context.Cause(s.ctx)
	}
	s.timer.restart()
	return s.inner.AppendChunk(buffer, targetBytes)
}

// releaseData lets collection go on, and allows completionTimeout until the next progress. AppendChunk must not be
// called afterwards unless ctx has ended.
func (s *expiringSnapshot) releaseData() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.inner != nil {
		s.inner.Close()
		s.inner = nil
		s.shard.snapshotCount.Add(-1)
		s.timer.restartWith(completionTimeout)
	}
}

func (s *expiringSnapshot) Close() {
	s.releaseData()
	s.timer.close()
}
