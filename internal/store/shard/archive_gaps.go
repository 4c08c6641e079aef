package shard

import (
	"context"
	"time"

	"github.com/bilmora/genpin/internal/backup"
)

// archiveMonitor is what a host knows about the gaps of the archive. A location has one if it was copied or put back while the
// outbox went on. No restore from an earlier backup gets past it.
type archiveMonitor struct {
	listedAt time.Time
	// start is the result of the latest History.FindGaplessStart.
	start uint64
}

func (s *Shard) getListingInterval() time.Duration {
	return backup.ListingIntervalFactor * backup.ComputeArchiveInterval(s.node.Config.Checkpoint.Interval)
}

// findArchiveStart returns the oldest generation from which the archive has no gap, or 0 if that is unknown.
// The shards of a host share one listing in each listing interval.
func (s *Shard) findArchiveStart(current *View) uint64 {
	monitor := &s.environment.archive
	if time.Since(monitor.listedAt) < s.getListingInterval() {
		return monitor.start
	}
	defer func() { monitor.listedAt = time.Now() }()
	// The backups and the outbox nodes report a location that fails.
	if history, err := s.openHistory(current.Lifetime, current.HistoryId); err == nil {
		defer history.Close()
		ctx, cancel := context.WithTimeout(current.Lifetime, storageTimeout)
		defer cancel()
		if start, err := history.FindGaplessStart(ctx, len(s.node.Config.Outbox.Sets), current.GetLineage()); err == nil {
			monitor.start = start
		}
	}
	return monitor.start
}

// observeArchive gives the schedule the archive's start. If that has changed, it lists the backups too, because a location that
// was put back from a copy lacks the newest.
func (s *Shard) observeArchive(current *View) {
	start := s.findArchiveStart(current)
	if start == s.backupSchedule.archiveStart {
		return
	}
	history, err := s.openHistory(current.Lifetime, current.HistoryId)
	if err != nil {
		return
	}
	defer history.Close()
	if _, err := s.listBackups(current.Lifetime, history.GetBackups(s.Identity)); err == nil {
		s.backupSchedule.archiveStart = start
	}
}
