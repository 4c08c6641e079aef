package outbox

import (
	"context"
	"sync"
	"time"

	"github.com/bilmora/genpin/internal/wait"
)

// maxStagingDelay bounds the wait of one part.
const maxStagingDelay = time.Second

// partPacer spaces the parts of all staged transactions on one node, which at full speed take CPU and disk time from
// reads and from other appends. See journal/staged-transactions.md.
type partPacer struct {
	// eventsPerSecond is 0 for no limit.
	eventsPerSecond int

	mutex sync.Mutex
	// paidUntil is when eventsPerSecond covers the parts so far.
	paidUntil time.Time
}

// reserveDelay returns how long a part of eventCount events waits for the earlier ones. The bound keeps a low rate
// from making a producer's call time out.
func (p *partPacer) reserveDelay(eventCount int, now time.Time) time.Duration {
	if p.eventsPerSecond == 0 || eventCount == 0 {
		return 0
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delay := min(max(p.paidUntil.Sub(now), 0), maxStagingDelay)
	p.paidUntil = now.Add(delay + time.Duration(eventCount)*time.Second/time.Duration(p.eventsPerSecond))
	return delay
}

// pacePart delays a part of eventCount events, unless the cluster is closed and so has no readers.
func (s *appendService) pacePart(ctx context.Context, eventCount int) error {
	if s.groups.cuts.GetHead().GetOpenGeneration() == 0 {
		return nil
	}
	if delay := s.partPacer.reserveDelay(eventCount, time.Now()); delay > 0 {
		return wait.Sleep(ctx, delay)
	}
	return nil
}
