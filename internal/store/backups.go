package store

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"time"

	"github.com/bilmora/genpin/internal/store/backup"
	"github.com/bilmora/genpin/internal/store/checkpoint"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// The outbox keeps its log back to the second-newest backup of every shard, so a shard is backed up as often as
	// backupBytesPerSecond allows, between a tenth of the checkpoint interval and the whole.
	backupBytesPerSecond  = 16 << 20
	backupIntervalDivisor = 10
	maxBackupJitter       = 0.3
	maxBackupPollInterval = time.Second
)

func computeBackupInterval(dataBytes uint64, checkpointInterval time.Duration) time.Duration {
	interval := time.Duration(dataBytes/backupBytesPerSecond) * time.Second
	return min(max(interval, checkpointInterval/backupIntervalDivisor), checkpointInterval)
}

// runBackups writes the shard's backups whenever the coordinator makes this replica the backup writer.
func (r *replica) runBackups(ctx context.Context) error {
	checkpointInterval := r.node.Config.Checkpoint.Interval
	pollInterval := min(maxBackupPollInterval, checkpointInterval/backupIntervalDivisor)
	// The first backups of a store's shards are spread over one interval, so that they do not compete with reads all at once.
	attemptedAt, jitter, wasWriter := time.Now(), float64(r.shard.Shard+1)/float64(r.shard.ShardCount), false
	for wait.SleepAligned(ctx, pollInterval) == nil {
		current, statistics := r.view.Load(), r.backend.GetStatistics()
		isWriter := current.Generation > 0 && r.getDirective(current.HistoryId).GetIsBackupWriter()
		interval := computeBackupInterval(statistics.LiveBytes+statistics.HistoryBytes, checkpointInterval)
		isDue := float64(time.Since(attemptedAt)) >= float64(interval)*jitter && r.backupGeneration.Load() < current.Generation
		// A new writer first reports the backups that exist.
		if isWriter && (isDue || !wasWriter) {
			if isDue {
				attemptedAt, jitter = time.Now(), 1-maxBackupJitter*rand.Float64()
			}
			if err := r.updateBackups(current, isDue); err != nil && current.session.Err() == nil {
				r.metrics.backups.WithLabelValues("failure").Inc()
				r.node.Logger.Warn("backup failed", "error", err)
			}
		}
		wasWriter = isWriter
	}
	return nil
}

// openRepository also records the second-newest backup. The caller must close the repository.
func (r *replica) openRepository(ctx context.Context, historyID uint64) (*backup.Repository, []backup.Backup, error) {
	ctx, cancel := context.WithTimeout(ctx, storageTimeout)
	defer cancel()
	repository, err := backup.Open(ctx, r.node.Config.BackupURL, r.shard, historyID)
	if err != nil {
		return nil, nil, err
	}
	backups, err := r.listBackups(ctx, repository)
	if err != nil {
		return nil, nil, errors.Join(err, repository.Close())
	}
	return repository, backups, nil
}

func (r *replica) listBackups(ctx context.Context, repository *backup.Repository) ([]backup.Backup, error) {
	backups, err := repository.ListBackups(ctx)
	if err != nil {
		return nil, err
	}
	var secondNewest uint64
	if len(backups) >= backup.RetainedCount {
		secondNewest = backups[backup.RetainedCount-1].Generation
	}
	r.backupGeneration.Store(secondNewest)
	return backups, nil
}

func (r *replica) updateBackups(current *view, isDue bool) error {
	repository, backups, err := r.openRepository(current.session, current.HistoryId)
	if err != nil {
		return err
	}
	defer repository.Close()
	// An idle shard is backed up twice at its last generation, which lets the outbox trim all of its log.
	if !isDue || r.backupGeneration.Load() >= current.Generation || len(backups) > 0 && backups[0].Generation > current.Generation {
		return nil
	}
	startedAt := time.Now()
	snapshot, err := r.openSnapshot(current)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	err = repository.WriteBackup(snapshot.ctx, snapshot.state.Generation, func(output io.Writer) error {
		defer snapshot.releaseData()
		return checkpoint.Write(snapshot.ctx, output, r.shard, snapshot, &checkpoint.Pacer{})
	}, snapshot.timer.restart)
	if err != nil {
		return getCause(snapshot.ctx, err)
	}
	r.metrics.backups.WithLabelValues("success").Inc()
	r.node.Logger.Info("wrote backup", "generation", snapshot.state.Generation, "duration", time.Since(startedAt))
	_, err = r.listBackups(snapshot.ctx, repository)
	return err
}
