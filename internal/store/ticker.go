package store

import (
	"context"
	"sync"
	"time"

	"github.com/bilmora/genpin/internal/wait"
)

const (
	// tickInterval is the period of the replica's only frequent timer, and of the coordinator's directives. Timeouts are
	// counted in ticks, so the time for which the process itself was paused does not count.
	tickInterval = 100 * time.Millisecond
	// A directive causes a tick that is due within maxTickShift, and the timer waits that much longer for a directive.
	maxTickShift = tickInterval / 5
)

// ticker calls handleTick about once every tickInterval. While directives arrive they cause the ticks, so that one
// wake-up of the process serves both, and all reports reach the coordinator together. See journal/idle-cpu.md.
type ticker struct {
	// handleTick must be safe for concurrent use.
	handleTick func()

	mutex    sync.Mutex
	timer    *time.Timer
	tickTime time.Time
}

func newTicker(handleTick func()) *ticker {
	return &ticker{handleTick: handleTick, timer: time.NewTimer(tickInterval), tickTime: time.Now()}
}

func (t *ticker) run(ctx context.Context) error {
	for wait.Receive(ctx, t.timer.C) == nil {
		t.tickIfDue(tickInterval)
	}
	return nil
}

// synchronize must be called for each directive.
func (t *ticker) synchronize() { t.tickIfDue(tickInterval + maxTickShift) }

func (t *ticker) tickIfDue(timerDelay time.Duration) {
	t.mutex.Lock()
	t.timer.Reset(timerDelay)
	isDue := time.Since(t.tickTime) >= tickInterval-maxTickShift
	if isDue {
		t.tickTime = time.Now()
	}
	t.mutex.Unlock()
	if isDue {
		t.handleTick()
	}
}
