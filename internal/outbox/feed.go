package outbox

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/bilmora/genpin/internal/wait"
)

const (
	// confirmationInterval separates the checks that this node keeps up with the sequencer.
	confirmationInterval = 200 * time.Millisecond
	// maxFeedAge is how old the newest confirmed head may be before subscribers are sent elsewhere.
	// It exceeds the duration of most elections.
	maxFeedAge = 900 * time.Millisecond
)

var processStartTime = time.Now()

// atomicTime is a monotonic time. The zero value is infinitely old.
type atomicTime struct{ sinceStart atomic.Int64 }

func (a *atomicTime) set(value time.Time) { a.sinceStart.Store(int64(value.Sub(processStartTime))) }

func (a *atomicTime) reset() { a.sinceStart.Store(0) }

func (a *atomicTime) getAge() time.Duration {
	if sinceStart := a.sinceStart.Load(); sinceStart != 0 {
		return time.Since(processStartTime) - time.Duration(sinceStart)
	}
	return math.MaxInt64
}

// feed tracks which generations this node can deliver, and wakes its subscribers.
type feed struct {
	server *server
	cache  *sliceCache
	// available is the newest generation whose entries this node has applied.
	available atomic.Uint64
	// changed is notified when available advances, and every heartbeatInterval otherwise.
	changed         wait.Broadcast
	subscriberCount atomic.Int64
	// At contactTime this node last began a successful linearizable read of the head. The head that
	// it read at currentTime is available.
	contactTime, currentTime atomicTime
}

func newFeed(s *server) *feed { return &feed{server: s, cache: newSliceCache(s)} }

// run advances available. It loads new generations before it wakes the subscribers, so that each wakes once.
func (f *feed) run(ctx context.Context) error {
	s := f.server
	for ctx.Err() == nil {
		cutAdded := s.cuts.changed.Subscribe()
		head, previous := s.cuts.getHead(), f.available.Load()
		if head.GetGeneration() == previous {
			_ = wait.Receive(ctx, cutAdded)
			continue
		}
		if err := f.waitForEntries(ctx, head); err != nil {
			_ = wait.Sleep(ctx, heartbeatInterval)
			continue
		}
		if f.subscriberCount.Load() > 0 && previous > 0 {
			// A subscriber that needs these generations gets the same error.
			_, _ = f.cache.loadGenerations(ctx, previous+1, head.Generation)
		}
		f.available.Store(head.Generation)
		f.changed.Notify()
	}
	return nil
}

func (f *feed) waitForEntries(ctx context.Context, head *cutHead) error {
	for _, member := range f.server.allPartitions {
		if err := member.group.WaitApplied(ctx, head.Offsets[member.index]); err != nil {
			return err
		}
	}
	return nil
}

// confirmPeriodically measures how current this node is. One test covers a node that is recovering,
// cut off, behind, or stalled by its disk.
func (f *feed) confirmPeriodically(ctx context.Context) error {
	for ctx.Err() == nil {
		start := time.Now()
		if due := wait.AfterAligned(confirmationInterval); f.confirmHead(ctx, start) == nil {
			_ = wait.Receive(ctx, due)
		} else {
			_ = wait.Sleep(ctx, leaderRetryInterval-time.Since(start))
		}
	}
	return nil
}

func (f *feed) confirmHead(ctx context.Context, start time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, maxFeedAge)
	defer cancel()
	head, err := f.server.cuts.syncHead(ctx)
	if err != nil {
		return err
	}
	f.contactTime.set(start)
	if err := f.waitForEntries(ctx, head); err != nil {
		return err
	}
	f.currentTime.set(start)
	return nil
}

func (f *feed) isCurrent() bool { return f.currentTime.getAge() <= maxFeedAge }

// sendHeartbeats wakes the subscribers of an idle node, all in one wake-up of the process, and the
// waiters for a cut, which then test for their timeouts. It also sets the node's health.
func (f *feed) sendHeartbeats(ctx context.Context) error {
	s := f.server
	for wasServing, previous := false, uint64(0); wait.SleepAligned(ctx, heartbeatInterval) == nil; {
		if available := f.available.Load(); available == previous {
			f.changed.Notify()
			s.cuts.changed.Notify()
		} else {
			previous = available
		}
		isServing := f.isCurrent() && s.cuts.checkHalt() == nil
		for _, member := range s.allPartitions {
			isServing = isServing && member.group.GetTermState().Serving
		}
		if isServing != wasServing {
			s.node.SetServing(isServing)
			wasServing = isServing
		}
	}
	return nil
}
