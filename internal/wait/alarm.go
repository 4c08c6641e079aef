package wait

import (
	"context"
	"time"
)

// Alarm calls a function once after a delay.
type Alarm interface {
	// Set replaces the pending delay with a positive one.
	Set(delay time.Duration)
	// Close ends the calls. Set must not be called afterwards.
	Close()
}

// NewAlarm returns an Alarm that calls fire on another goroutine, also once at the start. ctx only identifies a
// simulated process; the Alarm outlasts it.
func NewAlarm(ctx context.Context, fire func()) (Alarm, error) {
	if !isSimulated {
		return newSystemAlarm(fire)
	}
	return newRuntimeAlarm(func() {
		waitWhilePaused(ctx)
		fire()
	}), nil
}

// runtimeAlarm is a timer of the Go runtime.
type runtimeAlarm struct{ timer *time.Timer }

func newRuntimeAlarm(fire func()) Alarm { return runtimeAlarm{time.AfterFunc(0, fire)} }

func (a runtimeAlarm) Set(delay time.Duration) { a.timer.Reset(delay) }

func (a runtimeAlarm) Close() { a.timer.Stop() }
