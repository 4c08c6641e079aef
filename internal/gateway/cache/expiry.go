package cache

import (
	"context"
	"time"

	"github.com/bilmora/genpin/internal/wait"
)

const (
	// A sweep takes at most 1/sweepDivisor of the erasure deadline, and so does the pause before the next.
	sweepDivisor = 4
	// maxSweepStepInterval separates the drops of two segments, which spreads the fetches that follow.
	maxSweepStepInterval = 100 * time.Millisecond
)

// RunExpiry drops every body within 3/4 of erasureDeadline of the last time that it was added or used, until ctx ends.
// The cache does not learn of deletions, so a deleted document would otherwise stay for as long as there is room.
func (c *Cache) RunExpiry(ctx context.Context, erasureDeadline time.Duration) {
	period := erasureDeadline / sweepDivisor
	for wait.Sleep(ctx, period) == nil {
		for count := c.expireSegments(); c.dropExpiredSegment(); {
			if wait.Sleep(ctx, min(period/time.Duration(count), maxSweepStepInterval)) != nil {
				return
			}
		}
	}
}

// expireSegments marks all segments as expired, and returns their number.
func (c *Cache) expireSegments() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.expiredCount = len(c.segments)
	return c.expiredCount
}

// dropExpiredSegment reports whether there was one.
func (c *Cache) dropExpiredSegment() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.expiredCount == 0 {
		return false
	}
	c.dropOldestSegment()
	return true
}
