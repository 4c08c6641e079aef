package client

import (
	"math/rand/v2"
	"time"

	"github.com/bilmora/genpin/internal/apierror"
)

const (
	// After a result with is_overloaded, a gateway gets none of the next throttledReadCount reads, for at most a random time
	// between half and all of throttleTimeout.
	throttledReadCount = 8
	throttleTimeout    = 500 * time.Millisecond
	// The gateway counts as overloaded for overloadMemory, and beyond that while it is silent.
	overloadMemory = time.Second
)

var errThrottled = apierror.New(apierror.Overloaded, apierror.ThrottleMessage)

// throttle spares an overloaded gateway its refusals. With many clients each has a message to itself, and they would take
// most of the gateway's capacity. The zero value withholds nothing. See journal/gateway-overload.md.
//
// An overloaded gateway gets no hedge, probe or retry, and new reads only within a window. The pause covers the case of
// so many clients that a window of one read is too much.
type throttle struct {
	remainingCount  int
	throttledUntil  time.Duration
	overloadedUntil time.Duration
	// window bounds the unanswered reads while the gateway is overloaded.
	window int
}

// recordOverload takes a message with is_overloaded, after which attemptCount reads are unanswered.
func (t *throttle) recordOverload(attemptCount int, now time.Duration, random *rand.Rand) {
	t.remainingCount = throttledReadCount
	t.throttledUntil = now + throttleTimeout - time.Duration(random.Int64N(int64(throttleTimeout/2)))
	t.overloadedUntil = now + overloadMemory
	t.window = attemptCount + 1
}

// recordResults takes a message without is_overloaded. The window thus doubles in each round trip.
func (t *throttle) recordResults(resultCount int) { t.window += resultCount }

func (t *throttle) isOverloaded(now time.Duration) bool { return now < t.overloadedUntil }

// shouldWithhold decides on one new read for the gateway, and counts it.
func (g *gatewayState) shouldWithhold(now time.Duration) bool {
	t := &g.throttle
	if !t.isOverloaded(now) {
		return false
	}
	if g.silence.isSilent(now) {
		t.overloadedUntil = now + overloadMemory
	}
	if t.remainingCount > 0 && now < t.throttledUntil {
		t.remainingCount--
		return true
	}
	return g.attemptCount >= t.window
}
