package direct

import (
	"fmt"
	"time"

	"google.golang.org/grpc"

	"github.com/bilmora/genpin/internal/wait"
)

const (
	// keepaliveKey in the header frame requests keepalive frames. It takes effect with compressionPreface.
	keepaliveKey      = ":keepalive"
	keepaliveInterval = 500 * time.Millisecond
	// maxSilentIntervals counts intervals instead of time, so that a pause of this process does not count as silence.
	maxSilentIntervals = 8
)

var errSilent = fmt.Errorf("no byte arrived for %v", maxSilentIntervals*keepaliveInterval)

// Keepalive is the option of a Bulk call that ends with UNAVAILABLE once either direction has moved no byte for 4 s.
// A message may take any time while its bytes arrive. Both ends must receive continuously.
type Keepalive struct{ grpc.EmptyCallOption }

// runKeepalive fails the stream if no byte arrives for maxSilentIntervals. The client sends a keepalive frame in every
// interval, and the server only after bytes have arrived, so the client notices the silence of either direction.
func (s *stream) runKeepalive(isClient bool) {
	for silentCount := 0; wait.SleepAligned(s.ctx, keepaliveInterval) == nil; {
		hasReceived := s.socket.hasReceived.Swap(false)
		if silentCount++; hasReceived {
			silentCount = 0
		}
		if silentCount == maxSilentIntervals {
			_ = s.fail(errSilent)
			s.socket.Close()
			return
		}
		if (isClient || hasReceived) && s.writeMutex.TryLock() {
			putFrameHeader(s.header[:], kindKeepalive, 0)
			s.writeAndUnlock(s.header[:])
		}
	}
}
