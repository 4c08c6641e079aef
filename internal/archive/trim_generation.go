package archive

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// The trim generation of a cut rests on the reports of the store hosts, and the backups that they report may have been
// deleted since, or lost with the location. So each outbox node trims only below the backups that it has listed itself.

// backupSummary is what one listing of all shards' backups has shown.
type backupSummary struct {
	// trimGeneration is the oldest backup that a restore may need, and at most the trim generation of the head.
	trimGeneration uint64
	// retentionGeneration is the oldest backup that a restore within archive_retention may need, and at most trimGeneration.
	retentionGeneration uint64
	// newestGeneration is the oldest of the shards' newest backups, among the shards that have one, or 0.
	newestGeneration uint64
	// restoreStart is where a restore begins in the archive: newestGeneration, or 0 if a shard has no backup. archiveStart is the
	// archive's FindGaplessStart before the listing.
	restoreStart, archiveStart uint64
	// missingErr names a shard that lacks the backups which its host has reported, or is nil.
	missingErr error
}

// ConfirmTrimGeneration lists the backups and lowers the trim generation of head to the oldest one that is retained, or
// to 0 if a shard has none. A listing that fails changes nothing.
func (a *Archive) ConfirmTrimGeneration(head *outboxpb.Cut) error {
	return a.CallHistory(head.HistoryId, func(ctx context.Context, history *backup.History) error {
		summary, err := a.summarizeBackups(ctx, history, head.TrimGeneration)
		if err == nil {
			a.backups.Store(summary)
		}
		return err
	})
}

// MarkIfBackupsAreCurrent writes the marker if the location has a backup of head's history, and for every shard those
// that its host has reported. They are the only record that the first release keeps of a history.
func (a *Archive) MarkIfBackupsAreCurrent(head *outboxpb.Cut) error {
	return a.CallHistory(head.HistoryId, func(ctx context.Context, history *backup.History) error {
		summary, err := a.summarizeBackups(ctx, history.IgnoreMarker(), head.TrimGeneration)
		if err != nil {
			return err
		}
		if areCurrent := summary.newestGeneration > 0 && summary.missingErr == nil; !areCurrent {
			return nil
		}
		return history.WriteMarker(ctx)
	})
}

func (a *Archive) summarizeBackups(
	ctx context.Context, history *backup.History, headTrimGeneration uint64,
) (*backupSummary, error) {
	_, path := a.getHead()
	segments := a.GetSegments()
	summary := &backupSummary{
		trimGeneration: headTrimGeneration, retentionGeneration: headTrimGeneration,
		restoreStart: math.MaxUint64, archiveStart: segments.FindGaplessStart(),
	}
	findArchivedGeneration := sync.OnceValues(func() (uint64, error) {
		return history.FindArchivedGeneration(ctx, len(a.config.Outbox.Sets), path)
	})
	for index, kind := range cluster.StoreKinds {
		store := genpinv1.Store_STORE_FEATURE + genpinv1.Store(index)
		shards, err := history.ListShards(ctx, store, a.config.GetStore(kind).ShardCount)
		if err != nil {
			return nil, err
		}
		for shard, identity := range shards {
			repository := history.GetBackups(identity)
			repository.SetRetention(a.config.ArchiveRetention)
			backups, err := repository.ListUsableBackups(ctx)
			if err != nil {
				return nil, err
			}
			backups = backup.DropSkipped(backups, path)
			required, err := findRequiredGeneration(backups, segments, findArchivedGeneration)
			if err != nil {
				return nil, err
			}
			retentionStart, err := repository.FindRetentionStart(ctx, backups)
			if err != nil {
				return nil, err
			}
			summary.trimGeneration = min(summary.trimGeneration, required)
			summary.retentionGeneration = min(summary.retentionGeneration, required, retentionStart.Generation)
			var newest uint64
			if len(backups) > 0 {
				newest = backups[0].Generation
				summary.newestGeneration = min(cmp.Or(summary.newestGeneration, newest), newest)
			}
			summary.restoreStart = min(summary.restoreStart, newest)
			if newest < headTrimGeneration {
				summary.missingErr = fmt.Errorf(
					"backup_url has no backup of %s store shard %d at or above generation %d, "+
						"which its host has reported; it was deleted, or is in another location", kind, shard,
					headTrimGeneration)
			}
		}
	}
	return summary, nil
}

// findRequiredGeneration returns the generation from which a restore of the shard with backups may need segments. That
// is the second-newest backup, unless concurrent writers have written two that the archives of the sets have not
// reached.
func findRequiredGeneration(
	backups []backup.Backup, segments backup.Segments, findArchivedGeneration func() (uint64, error),
) (uint64, error) {
	if len(backups) == 0 {
		return 0, nil
	}
	retainedCount := min(len(backups), backup.RetainedCount)
	required := backups[retainedCount-1].Generation
	// The zero Backup stands for a replay of the whole archive.
	for _, older := range slices.Concat(backups[retainedCount:], []backup.Backup{{}}) {
		// segments is also empty before the first listing, so only findArchivedGeneration shows that there is no
		// archive.
		if len(segments) > 0 && older.Generation < segments[0].After {
			break
		}
		if archived, err := findArchivedGeneration(); err != nil || archived >= required {
			return required, err
		}
		required = older.Generation
	}
	return required, nil
}

func (a *Archive) getBackupSummary() backupSummary {
	if summary := a.backups.Load(); summary != nil {
		return *summary
	}
	return backupSummary{}
}

// GetConfirmedTrimGeneration returns the generation through which this node may discard, which is 0 until it has listed
// the backups.
func (a *Archive) GetConfirmedTrimGeneration() uint64 { return a.getBackupSummary().trimGeneration }

// GetRetentionGeneration returns the generation before which segments may be removed. Without an archive_retention it is
// the confirmed trim generation.
func (a *Archive) GetRetentionGeneration() uint64 { return a.getBackupSummary().retentionGeneration }

// GetBackupGeneration returns the oldest of the shards' newest backups that ConfirmTrimGeneration has listed, or 0.
func (a *Archive) GetBackupGeneration() uint64 { return a.getBackupSummary().newestGeneration }

// CheckBackups returns an error if ConfirmTrimGeneration has found a shard without the backups that its host has
// reported.
func (a *Archive) CheckBackups() error { return a.getBackupSummary().missingErr }

// MayHaveGap reports whether the archive lacks a generation after one of the newest backups that ConfirmTrimGeneration has listed.
func (a *Archive) MayHaveGap() bool {
	return a.GetSegments().FindGaplessStart() > a.getBackupSummary().restoreStart
}

// CheckGaps returns an error if the archive does not lead from each shard's newest backup to its end.
func (a *Archive) CheckGaps() error { return a.getBackupSummary().checkGaps(a.GetSegments()) }

func (s backupSummary) checkGaps(segments backup.Segments) error {
	start := segments.FindGaplessStart()
	// The writer may have removed the first segments for backups that are newer than s.
	if start <= s.restoreStart || start == segments[0].After && s.archiveStart <= s.restoreStart {
		return nil
	}
	return fmt.Errorf("the archive of backup_url lacks generation %d, and not every shard has a later backup yet; "+
		"until the store hosts have written those, a restore loses the writes from there on", start)
}

// GetTrimGeneration returns the generation after which this node archives and delivers. That is the confirmed one, or
// that of head until the node has listed the backups. head may be nil.
func (a *Archive) GetTrimGeneration(head *outboxpb.Cut) uint64 {
	if summary := a.backups.Load(); summary != nil {
		return summary.trimGeneration
	}
	return head.GetTrimGeneration()
}

// GetRestorableGeneration returns the newest generation that the archive reaches from the shards' backups without a
// gap. head may be nil.
func (a *Archive) GetRestorableGeneration(head *outboxpb.Cut) uint64 {
	return a.getBackupSummary().findRestorableGeneration(a.GetSegments(), head.GetTrimGeneration())
}

// findRestorableGeneration ignores missing segments before headTrimGeneration, because the writer may have removed them
// since the listing of s. It does not if backups are missing, because a restore would then need those segments.
func (s backupSummary) findRestorableGeneration(segments backup.Segments, headTrimGeneration uint64) uint64 {
	if s.missingErr != nil {
		return segments.FindGaplessEnd(s.trimGeneration)
	}
	return segments.FindGaplessEnd(max(s.trimGeneration, headTrimGeneration))
}
