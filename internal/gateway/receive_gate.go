package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bilmora/genpin/internal/wait"
)

const (
	// admissionsPerPoll streams pass a receiveGate in each round of the network poller.
	admissionsPerPoll = 64
	// A stream that has waited for overloadGateDelay is throttled, and its requests have arrived during overload. After
	// maxGateDelay they are refused undecoded, which keeps the wait below the time after which clients check a stream.
	overloadGateDelay = 100 * time.Millisecond
	maxGateDelay      = 400 * time.Millisecond
)

// receiveGate gives the responses of stores and coordinators priority over new requests. See journal/gateway-overload.md.
//
// Go serves ready sockets in FIFO order. Without spare CPU time, each response would wait behind thousands of clients, and the
// gateway would start reads without finishing any. So a stream passes the gate before it decodes what it has received.
// The gate admits further streams whenever an alarm has come through the poller, and so after every socket that was ready
// before. A stream that waits does not poll, which keeps that round short. Streams pass in FIFO order.
type receiveGate struct {
	// remainingCount streams may pass without waiting. It is not positive while there are waiters.
	remainingCount atomic.Int64

	mutex sync.Mutex
	// alarm is nil after close.
	alarm   wait.Alarm
	waiters []chan struct{}
}

func newReceiveGate(ctx context.Context) (*receiveGate, error) {
	g := new(receiveGate)
	g.remainingCount.Store(admissionsPerPoll)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	var err error
	g.alarm, err = wait.NewAlarm(ctx, g.admitStreams)
	return g, err
}

// waitForTurn returns when the stream may pass, or ctx has ended. turn belongs to the stream, and has a capacity of 1.
// delay is 0 unless the stream has waited behind a whole round of others, so a pause of this process causes none by itself.
func (g *receiveGate) waitForTurn(ctx context.Context, turn chan struct{}) (delay time.Duration) {
	remainingCount := g.remainingCount.Add(-1)
	// The alarm starts early, so that no stream waits while the poller keeps up.
	if remainingCount >= 0 && remainingCount != admissionsPerPoll/2 {
		return 0
	}
	g.mutex.Lock()
	mustWait := remainingCount < 0 && g.remainingCount.Load() < 0
	if mustWait {
		g.waiters = append(g.waiters, turn)
	}
	if remainingCount == admissionsPerPoll/2 || len(g.waiters) == 1 {
		g.setAlarmLocked()
	}
	isBehindOthers := len(g.waiters) > admissionsPerPoll
	g.mutex.Unlock()
	if !mustWait {
		return 0
	}
	startTime := time.Now()
	select {
	case <-turn:
	case <-ctx.Done():
	}
	if !isBehindOthers {
		return 0
	}
	return time.Since(startTime)
}

func (g *receiveGate) admitStreams() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	admittedCount := min(len(g.waiters), admissionsPerPoll)
	for _, turn := range g.waiters[:admittedCount] {
		wait.Notify(turn)
	}
	g.waiters = g.waiters[admittedCount:]
	g.remainingCount.Store(int64(admissionsPerPoll - admittedCount))
	if admittedCount > 0 {
		g.setAlarmLocked()
	}
}

func (g *receiveGate) setAlarmLocked() {
	if g.alarm != nil {
		g.alarm.Set(time.Microsecond)
	}
}

// close follows the end of all streams.
func (g *receiveGate) close() {
	g.mutex.Lock()
	alarm := g.alarm
	g.alarm = nil
	g.mutex.Unlock()
	// Close waits for a call of admitStreams.
	alarm.Close()
}
