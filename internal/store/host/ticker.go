package host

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
	// A directive causes a tick that is due within maxTickShift, and the alarm waits that much longer for a directive.
	maxTickShift = tickInterval / 5
)

// ticker calls handleTick about once every tickInterval. While directives arrive they cause the ticks, so that one
// wake-up of the process serves both, and all reports reach the coordinator together. See journal/idle-cpu.md.
type ticker struct {
	// handleTick must be safe for concurrent use.
	handleTick func()

	mutex sync.Mutex
	// setAlarm is nil unless the ticker runs.
	setAlarm func(delay time.Duration)
	tickTime time.Time
}

func (t *ticker) run(ctx context.Context) error {
	alarm, err := wait.NewAlarm(ctx, t.handleAlarm)
	if err != nil {
		return err
	}
	defer alarm.Close()
	t.attachAlarm(alarm.Set)
	defer t.attachAlarm(nil)
	t.handleAlarm()
	<-ctx.Done()
	return nil
}

func (t *ticker) attachAlarm(setAlarm func(time.Duration)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.setAlarm, t.tickTime = setAlarm, time.Now()
}

func (t *ticker) handleAlarm()     { t.tickIfDue(tickInterval) }
func (t *ticker) handleDirective() { t.tickIfDue(tickInterval + maxTickShift) }

func (t *ticker) tickIfDue(alarmDelay time.Duration) {
	if t.rearmAlarm(alarmDelay) {
		t.handleTick()
	}
}

func (t *ticker) rearmAlarm(delay time.Duration) (isTickDue bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.setAlarm == nil {
		return false
	}
	t.setAlarm(delay)
	if isTickDue = time.Since(t.tickTime) >= tickInterval-maxTickShift; isTickDue {
		t.tickTime = time.Now()
	}
	return isTickDue
}
