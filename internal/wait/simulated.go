package wait

import (
	"context"
	"time"
)

// isSimulated is written only by UseSimulatedTime.
var isSimulated bool

// UseSimulatedTime makes this package use package time instead of the kernel's clocks and timers, so that it follows
// the clock of a testing/synctest bubble. It must be called before any other function of the package.
func UseSimulatedTime() { isSimulated = true }

// SimulatedProcess is one of the processes that share a bubble.
type SimulatedProcess interface {
	// GetStartTime returns the origin of the process's aligned timers.
	GetStartTime() time.Time
	// WaitWhilePaused returns once the process runs or has ended.
	WaitWhilePaused()
}

type processKey struct{}

// WithSimulatedProcess returns a context whose sleeps and alarms belong to process: none ends while it is paused.
func WithSimulatedProcess(ctx context.Context, process SimulatedProcess) context.Context {
	return context.WithValue(ctx, processKey{}, process)
}

// findSimulatedProcess returns nil unless ctx belongs to a simulated process.
func findSimulatedProcess(ctx context.Context) SimulatedProcess {
	if !isSimulated {
		return nil
	}
	process, _ := ctx.Value(processKey{}).(SimulatedProcess)
	return process
}

func waitWhilePaused(ctx context.Context) {
	if process := findSimulatedProcess(ctx); process != nil {
		process.WaitWhilePaused()
	}
}

// getAlignedDelay returns the time until a multiple of interval has passed since origin.
func getAlignedDelay(origin time.Time, interval time.Duration) time.Duration {
	interval = max(interval, minAlignedInterval)
	return interval - time.Since(origin)%interval
}

// afterAlignedSimulated is AfterAligned on the clock of a bubble.
func afterAlignedSimulated(interval time.Duration) <-chan struct{} {
	due := make(chan struct{})
	time.AfterFunc(getAlignedDelay(time.Unix(0, 0), interval), func() { close(due) })
	return due
}
