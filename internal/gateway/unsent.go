package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/wait"
)

const unsentCheckPeriod = 100 * time.Millisecond

// unsentResults bounds the results of all callers that are delivered and not written. Above
// limits.MaxGatewayUnsentBytes only small reads of callers that take their results start, and callers that take none
// are disconnected, which frees the memory for the others.
type unsentResults struct {
	// totalBytes is recomputed by each check, because a broken connection does not release its results.
	totalBytes atomic.Int64

	mutex sync.Mutex
	// stalledTimes has the callers with results, and for how long each has taken none.
	stalledTimes map[weak.Pointer[caller]]time.Duration
}

func newUnsentResults() *unsentResults {
	return &unsentResults{stalledTimes: map[weak.Pointer[caller]]time.Duration{}}
}

func (u *unsentResults) isFull() bool { return u.totalBytes.Load() >= limits.MaxGatewayUnsentBytes }

// isBlocked reports whether the reads of c must not start in the loop with loopIndex, which holds executedBytes of
// their results. Those become unsent all at once, when their generation is confirmed.
func (u *unsentResults) isBlocked(c *caller, loopIndex, executedBytes int) bool {
	ownBytes := c.unsentBytes.Load()
	if u.isFull() {
		return loopIndex == largeLoop || ownBytes >= limits.MinUnsentResultBytes
	}
	return ownBytes+int64(executedBytes) >= limits.MaxUnsentResultBytes
}

func (u *unsentResults) acquireBytes(c *caller, size int) {
	c.unsentBytes.Add(int64(size))
	u.totalBytes.Add(int64(size))
	if !c.isListed.Swap(true) {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		u.stalledTimes[c.weakPointer] = 0
	}
}

func (u *unsentResults) releaseBytes(c *caller, size int) {
	c.unsentBytes.Add(-int64(size))
	u.totalBytes.Add(-int64(size))
	c.hasReleased.Store(true)
	wait.Notify(c.released)
}

func (u *unsentResults) run(ctx context.Context) {
	for wait.Sleep(ctx, unsentCheckPeriod) == nil {
		for _, c := range u.checkCallers() {
			c.disconnect()
		}
	}
}

// checkCallers returns the callers to disconnect.
func (u *unsentResults) checkCallers() (stalled []*caller) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	var totalBytes int64
	for pointer := range u.stalledTimes {
		c := pointer.Value()
		if c == nil || c.isClosed.Load() {
			delete(u.stalledTimes, pointer)
			continue
		}
		// An acquireBytes that this Load misses lists the caller again.
		c.isListed.Store(false)
		ownBytes := c.unsentBytes.Load()
		if ownBytes == 0 {
			delete(u.stalledTimes, pointer)
			continue
		}
		c.isListed.Store(true)
		// One caller is bounded by its own limit and its executing reads, whose sizes are unknown when they start. Alone it
		// must not block others' large reads, or lose a connection that it may share with other calls.
		totalBytes += min(ownBytes, limits.MaxGatewayUnsentBytes/2)
		if c.hasReleased.Swap(false) || c.preparingCount.Load() > 0 {
			u.stalledTimes[pointer] = 0
			continue
		}
		if u.stalledTimes[pointer] >= limits.UnsentResultTimeout {
			stalled = append(stalled, c)
		}
		u.stalledTimes[pointer] += unsentCheckPeriod
	}
	u.totalBytes.Store(totalBytes)
	if totalBytes < limits.MaxGatewayUnsentBytes {
		return nil
	}
	return stalled
}
