package outbox

import (
	"context"
	"sync"
	"time"

	"github.com/bilmora/genpin/internal/wait"
)

const (
	// maxPacingDelay bounds the wait of one request, so that a low rate does not make a producer's call time out.
	maxPacingDelay = time.Second
	// An initial load slows to the rate that would take the disk's spare space in loadFillTime. That is twice the time in which a
	// node learns of the archive's progress. At minLoadBytesPerSecond, a load whose log is never trimmed still gets DISK_FULL.
	loadFillTime          = 20 * time.Second
	minLoadBytesPerSecond = 8 << 20
)

// appendPacer spaces the requests of all streams on one node. The zero value is ready to use.
type appendPacer struct {
	mutex sync.Mutex
	// paidUntil is when the rate covers the requests so far.
	paidUntil time.Time
}

// reserveDelay returns how long a request of amount waits for the earlier ones. amountPerSecond is 0 for no limit.
func (p *appendPacer) reserveDelay(amount, amountPerSecond int64, now time.Time) time.Duration {
	if amountPerSecond == 0 || amount == 0 {
		return 0
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delay := min(max(p.paidUntil.Sub(now), 0), maxPacingDelay)
	p.paidUntil = now.Add(delay + time.Duration(amount)*time.Second/time.Duration(amountPerSecond))
	return delay
}

func (p *appendPacer) waitForTurn(ctx context.Context, amount, amountPerSecond int64) error {
	if delay := p.reserveDelay(amount, amountPerSecond, time.Now()); delay > 0 {
		return wait.Sleep(ctx, delay)
	}
	return nil
}

func (s *appendService) isClusterOpen() bool { return s.groups.cuts.GetHead().GetOpenGeneration() != 0 }

// pacePart delays a part of a staged transaction, which at full speed takes CPU and disk time from reads and from other
// appends. A closed cluster has no readers. See journal/staged-transactions.md.
func (s *appendService) pacePart(ctx context.Context, eventCount int) error {
	if !s.isClusterOpen() {
		return nil
	}
	return s.partPacer.waitForTurn(ctx, int64(eventCount), int64(s.node.Config.Outbox.BackfillEventsPerSecond))
}

// paceInitialLoad makes a load that outruns the archive or the stores settle at their rate. At the disk's reserve, each refusal
// would instead move the leaders and the archive's writer, and make the producers send their windows again.
func (s *appendService) paceInitialLoad(ctx context.Context, byteCount uint64) error {
	if s.isClusterOpen() {
		return nil
	}
	return s.loadPacer.waitForTurn(ctx, int64(byteCount), computeLoadRate(s.admission.disk.spareBytes.Load()))
}

// computeLoadRate returns bytes of log a second, or 0 for no limit. spareBytes is diskMonitor.spareBytes.
func computeLoadRate(spareBytes int64) int64 {
	if spareBytes == 0 {
		return 0
	}
	return max(spareBytes/int64(loadFillTime/time.Second), minLoadBytesPerSecond)
}
