package shard

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/checkpoint"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/storekit"
)

// FailpointBackupUpload precedes the upload of a backup, whose snapshot is open.
const FailpointBackupUpload = "store.backup_upload"

const (
	// A host that backs up fullIntervalBytes or more does so once in each checkpoint interval. A smaller one does so
	// proportionally more often, up to backupIntervalDivisor times, which shortens the replay after a restore.
	fullIntervalBytes     = 1 << 30
	backupIntervalDivisor = 10
	maxBackupJitter       = 0.3
	maxBackupPollInterval = time.Second
	// A failed backup is repeated after this fraction of the interval.
	backupRetryFraction = 0.1
)

func computeBackupInterval(dataBytes uint64, checkpointInterval time.Duration) time.Duration {
	fraction := min(float64(dataBytes)/fullIntervalBytes, 1)
	return max(time.Duration(fraction*float64(checkpointInterval)), checkpointInterval/backupIntervalDivisor)
}

// GetBackupPollInterval returns how often UpdateBackups should be called.
func GetBackupPollInterval(checkpointInterval time.Duration) time.Duration {
	return min(maxBackupPollInterval, checkpointInterval/backupIntervalDivisor)
}

// backupSchedule says when a shard's next backup is due: after jitter times the interval since attemptedAt.
type backupSchedule struct {
	attemptedAt time.Time
	jitter      float64
	// inheritedTime is the estimated time of the backup that this writer found, and zero after an attempt. A backup is also
	// due one interval after it, because attemptedAt restarts with the process and with each move.
	inheritedTime time.Time
	wasWriter     bool
	// wasClosed is set if the previous check found the cluster in its initial load.
	wasClosed bool
	// retained has the newest backups of the latest listing, those of the shard's ancestors included. archiveStart is a result of
	// findArchiveStart from before that listing.
	retained     []backup.Backup
	archiveStart uint64
	// nextReplacementTime keeps the attempts to replace one of retained apart.
	nextReplacementTime time.Time
}

// needsReplacement reports whether a backup of current would displace one from which a restore loses data: one before a gap of the
// archive, or an unchecked increment.
func (s *backupSchedule) needsReplacement(current *View) bool {
	var oldestGeneration uint64
	if len(s.retained) > 0 {
		oldestGeneration = s.retained[len(s.retained)-1].Generation
	}
	isBeforeGap := oldestGeneration < s.archiveStart && s.archiveStart <= current.Generation
	// Until format version 5, a host of the earlier release may write another, and an idle shard has no later generation.
	return isBeforeGap || current.Control.GetFormatVersion() >= format.V5 && slices.ContainsFunc(s.retained, backup.Backup.HasUncheckedIncrement)
}

func (s *backupSchedule) isDue(interval time.Duration) bool {
	return float64(time.Since(s.attemptedAt)) >= float64(interval)*s.jitter || !s.inheritedTime.IsZero() && time.Since(s.inheritedTime) >= interval
}

// newBackupSchedule spreads the first backups of a store's shards over one interval, so that they do not compete with
// reads all at once.
func newBackupSchedule(identity *genpinv1.ShardIdentity) backupSchedule {
	return backupSchedule{attemptedAt: time.Now(), jitter: float64(identity.Shard+1) / float64(identity.ShardCount)}
}

// observeLoad begins the schedule again at the end of the initial load, because a backup from within that may have almost none of it.
func (s *backupSchedule) observeLoad(identity *genpinv1.ShardIdentity, isClosed bool) {
	if s.wasClosed && !isClosed {
		first := newBackupSchedule(identity)
		s.attemptedAt, s.jitter = first.attemptedAt, first.jitter
	}
	s.wasClosed = isClosed
}

func (s *Shard) isBackupWriter(current *View) bool {
	return current.Generation > 0 && s.GetDirective(current.HistoryId).GetIsBackupWriter()
}

// GetBackupBytes returns about the size of a backup, or 0 if another replica writes them.
func (s *Shard) GetBackupBytes() uint64 {
	if !s.isBackupWriter(s.GetView()) {
		return 0
	}
	statistics := s.Backend.GetStatistics()
	return statistics.LiveBytes + statistics.HistoryBytes
}

// GetBackupFailureCount returns the number of consecutive backups that have failed, or 0 if another replica writes them.
func (s *Shard) GetBackupFailureCount() uint64 { return s.backupFailureCount.Load() }

// UpdateBackups writes a backup if one is due and the coordinator has made this replica the shard's backup writer.
// hostBytes is the sum of GetBackupBytes on the host. Calls for the shards of a host must not be concurrent.
func (s *Shard) UpdateBackups(hostBytes uint64) {
	schedule := &s.backupSchedule
	current := s.GetView()
	schedule.observeLoad(s.Identity, current.Generation > 0 && current.Control.GetOpenGeneration() == 0)
	wasWriter := schedule.wasWriter
	schedule.wasWriter = s.isBackupWriter(current)
	if !schedule.wasWriter {
		// Only the writer would notice that the backups are lost.
		s.backupGeneration.Store(0)
		s.erasure.backupsGeneration.Store(0)
		s.backupFailureCount.Store(0)
		schedule.inheritedTime, schedule.retained, schedule.archiveStart = time.Time{}, nil, 0
		if s.GetDirective(current.HistoryId) != nil && current.Generation > 0 {
			s.rememberChanges(nil, 0)
		}
		return
	}
	// While the location hangs, the listing's timeout would delay each failure that the alert counts.
	if s.backupFailureCount.Load() == 0 {
		s.observeArchive(current)
	}
	interval := computeBackupInterval(hostBytes, s.node.Config.Checkpoint.Interval)
	// A shard that has not changed is due too, because only a listing shows whether its backups still exist.
	isDue := schedule.isDue(interval) || s.isErasureBackupDue(current) ||
		schedule.needsReplacement(current) && !time.Now().Before(schedule.nextReplacementTime)
	// A new writer first reports the backups that exist.
	if !isDue && wasWriter && !s.needsErasureListing() {
		return
	}
	s.erasure.listedGeneration = s.erasure.dueGeneration.Load()
	if isDue {
		schedule.nextReplacementTime = time.Now().Add(s.getListingInterval())
		schedule.attemptedAt, schedule.inheritedTime = time.Now(), time.Time{}
		schedule.jitter = 1 - maxBackupJitter*rand.Float64()
	}
	if err := s.updateRepository(current, isDue); err == nil {
		s.backupFailureCount.Store(0)
	} else if current.Lifetime.Err() == nil {
		s.backupFailureCount.Add(1)
		schedule.jitter = min(schedule.jitter, backupRetryFraction)
		schedule.nextReplacementTime = schedule.attemptedAt.Add(time.Duration(backupRetryFraction * float64(interval)))
		s.environment.Backups.WithLabelValues("failure").Inc()
		s.logger.Warn("backup failed", "error", err)
	}
}

// openHistory opens the backup location. The caller must close it.
func (s *Shard) openHistory(ctx context.Context, historyID uint64) (*backup.History, error) {
	ctx, cancel := context.WithTimeout(ctx, storageTimeout)
	defer cancel()
	return backup.OpenHistory(ctx, s.node.Config.BackupURL, s.node.Config.ClusterID, historyID)
}

// openRepository returns the backups from which the shard can be restored, and its repository. The caller must close that.
func (s *Shard) openRepository(ctx context.Context, historyID uint64) (*backup.Repository, []backup.Backup, error) {
	history, err := s.openHistory(ctx, historyID)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, storageTimeout)
	defer cancel()
	repository := history.GetBackups(s.Identity)
	if err := s.readSplitCount(ctx, repository); err != nil {
		return nil, nil, errors.Join(err, history.Close())
	}
	backups, err := repository.ListUsableBackups(ctx)
	if err != nil {
		return nil, nil, errors.Join(err, history.Close())
	}
	return repository, backup.DropSkipped(backups, s.GetView().GetLineage()), nil
}

// readSplitCount passes the location's split count to the host. It is the only record of a split after a restore, or a
// rollback of all disks.
func (s *Shard) readSplitCount(ctx context.Context, repository *backup.Repository) error {
	ctx, cancel := context.WithTimeout(ctx, storageTimeout)
	defer cancel()
	splitCount, err := repository.FindStoreSplitCount(ctx)
	if err == nil {
		s.environment.HandleSplitCount(splitCount)
	}
	return err
}

// removeReplacedBackups deletes the backups of the shard's ancestors once their descendants have enough of their own.
func (s *Shard) removeReplacedBackups(current *View, repository *backup.Repository) error {
	ctx, cancel := context.WithTimeout(current.Lifetime, storageTimeout)
	defer cancel()
	return repository.RemoveReplacedBackups(ctx, len(s.node.Config.Outbox.Sets), current.GetLineage())
}

// listBackups omits the backups of generations that the replica's lineage has skipped, and records the newest ones.
func (s *Shard) listBackups(ctx context.Context, repository *backup.Repository) ([]backup.Backup, error) {
	ctx, cancel := context.WithTimeout(ctx, storageTimeout)
	defer cancel()
	backups, err := repository.ListBackups(ctx)
	if err != nil {
		return nil, err
	}
	usable := backups
	if s.ID.SplitCount > 0 {
		if usable, err = repository.ListUsableBackups(ctx); err != nil {
			return nil, err
		}
	}
	path := s.GetView().GetLineage()
	backups, usable = backup.DropSkipped(backups, path), backup.DropSkipped(usable, path)
	s.backupSchedule.retained = usable[:min(len(usable), backup.RetainedCount)]
	var secondNewest uint64
	if len(backups) >= backup.RetainedCount {
		secondNewest = backups[backup.RetainedCount-1].Generation
	}
	s.backupGeneration.Store(secondNewest)
	return backups, nil
}

func (s *Shard) updateRepository(current *View, isDue bool) error {
	history, err := s.openHistory(current.Lifetime, current.HistoryId)
	if err != nil {
		return err
	}
	defer history.Close()
	repository := history.GetBackups(s.Identity)
	repository.SetRetention(s.node.Config.ArchiveRetention)
	if err := s.readSplitCount(current.Lifetime, repository); err != nil {
		return err
	}
	backups, err := s.listBackups(current.Lifetime, repository)
	if err != nil {
		return err
	}
	s.rememberChanges(backups, current.Generation)
	if err := s.checkBackupErasure(current.Lifetime, repository); err != nil {
		return err
	}
	if !isDue {
		age, err := s.estimateBackupAge(current, history, backups)
		s.backupSchedule.inheritedTime = time.Now().Add(-age)
		return err
	}
	if err := s.removeReplacedBackups(current, repository); err != nil {
		s.logger.Warn("cannot remove the backups from before a split", "error", err)
	}
	var previous backup.Backup
	if len(backups) > 0 {
		previous = backups[0]
	}
	// An idle shard is backed up twice at its last generation, which lets the outbox trim all of its log.
	if s.backupGeneration.Load() >= current.Generation || previous.Generation > current.Generation {
		return nil
	}
	if canReplace, err := s.canReplaceBackup(current, history, previous); err != nil || !canReplace {
		return err
	}
	repository.SetErasedGeneration(s.getErasedGeneration(current))
	parent, err := s.selectParent(current, repository, backups)
	if err != nil {
		return err
	}
	err = s.writeBackup(current, repository, parent, previous)
	if parent.Generation == 0 {
		return err
	}
	if errors.Is(err, storekit.ErrCorrupt) || backup.IsNotFound(err) {
		s.logger.Error("an increment does not restore the shard; writing a full backup", "parent_generation", parent.Generation, "error", err)
	} else if !errors.Is(err, mvcc.ErrChangesForgotten) {
		return err
	}
	return s.writeBackup(current, repository, backup.Backup{}, previous)
}

// writeBackup writes an increment of parent, or a full backup if that is zero. previous is the newest backup.
func (s *Shard) writeBackup(current *View, repository *backup.Repository, parent, previous backup.Backup) error {
	startedAt := time.Now()
	snapshot, increment, err := s.openBackupSnapshot(current, parent)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	uploadContext := backup.WithTransferProgress(snapshot.ctx, snapshot.timer.extend)
	err = repository.WriteIncrement(uploadContext, snapshot.state.Generation, increment, previous, func(output io.Writer) error {
		defer snapshot.finishReading()
		s.node.Faults.Reach(FailpointBackupUpload)
		return checkpoint.Write(snapshot.ctx, output, s.Identity, snapshot, &checkpoint.Pacer{})
	}, snapshot.timer.restart)
	if err != nil {
		return cmp.Or(context.Cause(snapshot.ctx), err)
	}
	s.environment.Backups.WithLabelValues("success").Inc()
	s.logger.Info("wrote backup", "generation", snapshot.state.Generation, "parent_generation", parent.Generation,
		"duration", time.Since(startedAt))
	backups, err := s.listBackups(snapshot.ctx, repository)
	if err != nil {
		return err
	}
	s.rememberChanges(backups, snapshot.state.Generation)
	abortErr := repository.AbortOldUploads(snapshot.ctx, backups)
	err = s.checkBackupErasure(snapshot.ctx, repository)
	if abortErr != nil {
		s.logger.Warn("cannot remove abandoned uploads", "error", abortErr)
		if s.erasure.unerasedGeneration != 0 && s.erasure.unerasedGeneration < s.backupGeneration.Load() {
			// A further backup would remove nothing, so the round waits for the regular ones.
			s.erasure.unerasedGeneration = math.MaxUint64
		}
	}
	return err
}

// estimateBackupAge returns for how long the cluster has changed since the first of backups, or since its start if backups is empty.
// It counts the segments of set 0, because no monotonic clock spans a restart.
func (s *Shard) estimateBackupAge(current *View, history *backup.History, backups []backup.Backup) (age time.Duration, _ error) {
	ctx, cancel := context.WithTimeout(current.Lifetime, storageTimeout)
	defer cancel()
	segments, err := history.GetArchive(0).ListSegments(ctx)
	for _, segment := range segments {
		if len(backups) == 0 || segment.Through > backups[0].Generation {
			age += backup.ComputeArchiveInterval(s.node.Config.Checkpoint.Interval)
		}
	}
	return age, err
}

// canReplaceBackup reports whether the archive reaches previous, so that the next backup may remove the older ones.
// Without a backup that it reaches, a lost cluster could not be restored.
func (s *Shard) canReplaceBackup(current *View, history *backup.History, previous backup.Backup) (bool, error) {
	if previous.Generation == 0 {
		return true, nil
	}
	ctx, cancel := context.WithTimeout(current.Lifetime, storageTimeout)
	defer cancel()
	archived, err := history.FindArchivedGeneration(ctx, len(s.node.Config.Outbox.Sets), current.GetLineage())
	return archived >= previous.Generation, err
}
