package archiver

import (
	"context"
	"errors"
	"time"

	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/wait"
)

// The backups are listed at least once in backupListingFactor archive intervals, so that their loss is noticed.
const backupListingFactor = 30

// RemoveSegments confirms the trim generation, and on the writer removes what no retained backup needs, until ctx ends.
// It is a task of its own, so that it delays no segment.
func (a *Archiver) RemoveSegments(ctx context.Context) error {
	setArchive := a.config.Archive
	var listingTime time.Time
	interval := backup.ListingIntervalFactor * a.interval
	return wait.Repeat(ctx, a.config.Node.Logger, interval, "cannot trim the archive", func() error {
		head := a.config.Cuts.GetHeadCut()
		if head == nil || !a.needsBackupListing(head, time.Since(listingTime)) {
			return nil
		}
		if err := setArchive.ConfirmTrimGeneration(head); err != nil {
			return a.countFailure(err)
		}
		listingTime = time.Now()
		err := setArchive.CheckBackups()
		if end := a.findRemovalEnd(); end != 0 {
			err = errors.Join(err, setArchive.RemoveSegments(head.HistoryId, end))
		}
		return a.countFailure(err)
	})
}

// needsBackupListing reports whether a listing of the backups, of which the latest has the given age, may change
// anything.
func (a *Archiver) needsBackupListing(head *outboxpb.Cut, age time.Duration) bool {
	// The trim generation follows the second-newest backups, so it does not show the newest ones, which make a table
	// due.
	if a.isWriter.Load() && a.isTableOmitted.Load() {
		return true
	}
	isUnconfirmed := head.TrimGeneration != a.config.Archive.GetConfirmedTrimGeneration()
	isOutdated := head.TrimGeneration > 0 && age >= backupListingFactor*a.interval
	// A removal needs a new listing, because a backup may have been deleted since the previous one.
	return isUnconfirmed || isOutdated || a.findRemovalEnd() != 0 || a.config.Archive.MayHaveGap()
}

// findRemovalEnd returns the generation before which this node should remove segments, or 0 if there are none.
func (a *Archiver) findRemovalEnd() uint64 {
	// The newest segment stays, because it has the streams.
	segments := a.config.Archive.GetSegments()
	end := min(a.config.Archive.GetRetentionGeneration(), segments.GetEnd())
	if !a.isWriter.Load() || len(segments) == 0 || segments[0].Through >= end {
		return 0
	}
	return end
}
