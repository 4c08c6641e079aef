package replication

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/internal/wal"
)

// The scrubber reads scrubBytes in scrubTicks: 448 KiB/s by default, in one read of the file.
const (
	scrubTicks = 40
	scrubBytes = 448 << 10
)

// runScrubber verifies the retained log in a cycle. It reports corruption in the status, and returns it once a repair is possible.
// Without it, a corrupt old entry would be found only when another member needs a copy of it.
func (g *Group) runScrubber(ctx context.Context, current *incarnation) error {
	var position wal.Position
	interval := g.host.getTickInterval() * scrubTicks
	for byteCount := 0; wait.SleepAligned(ctx, interval*time.Duration(max(byteCount/scrubBytes, 1))) == nil; {
		if byteCount = 0; !g.GetTermState().Serving {
			continue
		}
		next, verifiedBytes, err := current.disk.verifyRecords(position)
		damage, isCorrupt := errors.AsType[*wal.CorruptionError](err)
		if previous := current.damage.Swap(damage); isCorrupt && previous == nil {
			g.logger.Error("the scrub has found damage, which is repaired once all other members serve", "error", err)
		}
		if isCorrupt {
			// The position stays, so the damage is found again unless it is trimmed first.
			if g.probePeers(ctx, interval) {
				return err
			}
			continue
		}
		if position, byteCount = next, verifiedBytes; err != nil && !errors.Is(err, wal.ErrRemoved) {
			g.logger.Warn("the scrub of the log failed; restarting at the oldest record", "error", err)
		}
	}
	return nil
}

// probePeers reports whether this member may begin a repair. It returns within a tick of the last response, because a peer can fail after its response.
func (g *Group) probePeers(ctx context.Context, timeout time.Duration) (mayRepair bool) {
	deadline := time.Now().Add(timeout)
	g.stepMember((*member).beginRepairProbe)
	for isFinished := false; !isFinished && wait.Sleep(ctx, g.host.getTickInterval()) == nil; {
		g.stepMember(func(m *member) {
			if isFinished = time.Now().After(deadline); isFinished {
				// The responses are of any age if the process was paused.
				m.cancelRepairProbe()
			} else if isFinished = m.areAllPeersServing(); isFinished {
				mayRepair = m.endRepairProbe()
			}
		})
	}
	return mayRepair
}

// verifyRecords is wal.Log.Verify for about scrubBytes of the records that the index still needs.
func (d *disk) verifyRecords(from wal.Position) (next wal.Position, byteCount int, err error) {
	d.mutex.Lock()
	retained := d.findRetainedPosition()
	d.mutex.Unlock()
	if retained == 0 {
		return 0, 0, nil
	}
	next, byteCount, err = d.log.Verify(max(from, retained), scrubBytes)
	if errors.Is(err, syscall.EIO) {
		err = d.newCorruptionError("a record is unreadable: %v", err)
	}
	return next, byteCount, err
}
