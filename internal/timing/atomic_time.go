// Package timing has the timeouts that depend on the network, and the clock values that goroutines share.
package timing

import (
	"math"
	"sync/atomic"
	"time"
)

var processStartTime = time.Now()

// AtomicTime is a monotonic time that is safe for concurrent use. The zero value is infinitely old.
type AtomicTime struct{ sinceStart atomic.Int64 }

// Set stores value.
func (a *AtomicTime) Set(value time.Time) { a.sinceStart.Store(int64(value.Sub(processStartTime))) }

// Reset makes the time infinitely old.
func (a *AtomicTime) Reset() { a.sinceStart.Store(0) }

// GetAge returns the duration since the stored time.
func (a *AtomicTime) GetAge() time.Duration {
	if sinceStart := a.sinceStart.Load(); sinceStart != 0 {
		return time.Since(processStartTime) - time.Duration(sinceStart)
	}
	return math.MaxInt64
}
