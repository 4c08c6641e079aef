package client

import (
	"time"

	"github.com/bilmora/genpin/internal/apierror"
)

const (
	// After a result with is_overloaded, a gateway gets none of the next throttledReadCount reads within throttleTimeout.
	throttledReadCount = 8
	throttleTimeout    = 500 * time.Millisecond
	// It gets no hedge, probe or retry of a refusal for overloadMemory, which spans the gaps of a client with few reads.
	overloadMemory = 2 * time.Second
)

var errThrottled = apierror.New(apierror.Overloaded, apierror.ThrottleMessage)

// throttle spares an overloaded gateway its refusals. With many clients each has a message to itself, and they would take
// half of the gateway's capacity. The zero value withholds nothing. See journal/gateway-overload.md.
type throttle struct {
	remainingCount  int
	throttledUntil  time.Duration
	overloadedUntil time.Duration
}

func (t *throttle) recordOverload(now time.Duration) {
	t.remainingCount = throttledReadCount
	t.throttledUntil = now + throttleTimeout
	t.overloadedUntil = now + overloadMemory
}

func (t *throttle) isOverloaded(now time.Duration) bool { return now < t.overloadedUntil }

// shouldWithhold decides on one new read, and counts it.
func (t *throttle) shouldWithhold(now time.Duration) bool {
	if t.remainingCount == 0 || now >= t.throttledUntil {
		return false
	}
	t.remainingCount--
	return true
}
