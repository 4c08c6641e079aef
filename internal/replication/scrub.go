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

// runScrubber verifies the retained log in a cycle, and returns the first corruption that it finds.
// Without it, a corrupt old entry would be found only when another member needs a copy of it.
func (g *Group) runScrubber(ctx context.Context, d *disk) error {
	var position wal.Position
	for byteCount := 0; wait.SleepAligned(ctx, g.host.config.TickInterval*scrubTicks*time.Duration(max(byteCount/scrubBytes, 1))) == nil; {
		if byteCount = 0; !g.isRepairPossible() {
			continue
		}
		var err error
		position, byteCount, err = d.verifyRecords(position)
		if _, isCorrupt := errors.AsType[*wal.CorruptionError](err); isCorrupt {
			return err
		} else if err != nil && !errors.Is(err, wal.ErrRemoved) {
			g.logger.Warn("the scrub of the log failed; restarting at the oldest record", "error", err)
		}
	}
	return nil
}

// isRepairPossible reports whether this member serves, has peers, and has a stream to each. A repair
// waits for all peers, so with one of them down it would cost a group of 3 its majority.
func (g *Group) isRepairPossible() bool {
	for _, l := range g.host.links {
		if l != nil && !l.hasStream() {
			return false
		}
	}
	return len(g.host.voters) > 1 && g.GetTermState().Serving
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
