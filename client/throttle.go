package client

import (
	"time"

	"github.com/bilmora/genpin/internal/apierror"
)

// After a refusal, the next throttledReadCount reads for the gateway fail without being sent, within throttleTimeout.
const (
	throttledReadCount = 8
	throttleTimeout    = 500 * time.Millisecond
)

var errThrottled = apierror.New(apierror.Overloaded, apierror.ThrottleMessage)

// throttle spares an overloaded gateway most of its refusals. With many clients each has a message to itself, and they
// would take half of the gateway's capacity. See journal/client-isolation.md.
type throttle struct {
	remainingCount int
	endTime        time.Duration
}

func (t *throttle) recordRefusal(now time.Duration) {
	t.remainingCount = throttledReadCount
	t.endTime = now + throttleTimeout
}

func (t *throttle) shouldRefuse(now time.Duration) bool {
	if t.remainingCount == 0 || now >= t.endTime {
		return false
	}
	t.remainingCount--
	return true
}
