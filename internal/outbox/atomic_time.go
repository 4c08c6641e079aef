package outbox

import (
	"math"
	"sync/atomic"
	"time"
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
