package store

import (
	"context"
	"fmt"
	"sync"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/storekit"
)

// progressTimer cancels a context if it is not restarted within its timeout.
type progressTimer struct {
	timer   *time.Timer
	timeout time.Duration
	cancel  context.CancelCauseFunc
}

func startProgressTimer(ctx context.Context, timeout time.Duration) (context.Context, *progressTimer) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("no progress for %s", timeout)) })
	return ctx, &progressTimer{timer: timer, timeout: timeout, cancel: cancel}
}

func (p *progressTimer) restart() { p.timer.Reset(p.timeout) }
func (p *progressTimer) suspend() { p.timer.Stop() }

func (p *progressTimer) close() {
	p.timer.Stop()
	p.cancel(nil)
}

// expiringSnapshot closes itself when its consumer stalls or its session ends. An open snapshot delays collection,
// so a stalled one would fill the history budget and stop the replica.
type expiringSnapshot struct {
	// ctx ends when the snapshot expires or is closed.
	ctx   context.Context
	timer *progressTimer
	state *genpinv1.ReplicaState

	mutex sync.Mutex
	inner storekit.Snapshot
}

func (r *replica) openSnapshot(current *view) (*expiringSnapshot, error) {
	ctx, timer := startProgressTimer(current.session, storageTimeout)
	inner, err := r.backend.OpenSnapshot(ctx)
	if err != nil {
		timer.close()
		return nil, err
	}
	snapshot := &expiringSnapshot{ctx: ctx, timer: timer, state: inner.GetState(), inner: inner}
	context.AfterFunc(ctx, snapshot.releaseData)
	return snapshot, nil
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

// releaseData lets collection go on. AppendChunk must not be called afterwards unless ctx has ended.
func (s *expiringSnapshot) releaseData() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.inner != nil {
		s.inner.Close()
		s.inner = nil
	}
}

func (s *expiringSnapshot) Close() {
	s.releaseData()
	s.timer.close()
}
