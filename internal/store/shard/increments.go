package shard

import (
	"context"
	"errors"

	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/storekit"
)

// changeTracker is a backend that may be able to back up only what has changed.
type changeTracker interface {
	// RememberChanges is mvcc.DiskEngine.RememberChanges. It reports false if the backend never knows its changes.
	RememberChanges(generation uint64) bool
	// OpenChanges is OpenSnapshot of the keys that have changed after generation. See mvcc.DiskEngine.ExportChanges.
	OpenChanges(ctx context.Context, afterGeneration uint64) (storekit.Snapshot, error)
}

// rememberChanges makes the backend track the changes since each of backups that can still become a parent, and since
// generation. It reports whether the backend does.
func (s *Shard) rememberChanges(backups []backup.Backup, generation uint64) bool {
	for _, retained := range backups[:min(len(backups), backup.RetainedCount)] {
		generation = min(generation, retained.Generation)
	}
	// The keys of the deletions that a round erases must go, and its backups are full ones.
	if generation != 0 {
		generation = max(generation, s.erasure.dueGeneration.Load())
	}
	tracker, isTracker := s.Backend.(changeTracker)
	return isTracker && tracker.RememberChanges(generation)
}

// openBackupSnapshot returns the snapshot of the next backup, and its parent, which is zero for a full backup.
func (s *Shard) openBackupSnapshot(
	current *View, repository *backup.Repository, backups []backup.Backup,
) (snapshot *spoolingSnapshot, parent backup.Backup, err error) {
	// Release 1f8b8a7 would take an increment for a full backup.
	if s.rememberChanges(backups, current.Generation) && current.Control.GetFormatVersion() >= format.V4 {
		ctx, cancel := context.WithTimeout(current.Lifetime, storageTimeout)
		defer cancel()
		if parent, err = repository.SelectParent(ctx, backups); err != nil {
			return nil, parent, err
		}
	}
	if parent.Generation != 0 {
		changes, err := s.openSnapshotWith(current.Lifetime, func(ctx context.Context) (storekit.Snapshot, error) {
			return s.Backend.(changeTracker).OpenChanges(ctx, parent.Generation)
		})
		if err == nil {
			return s.startSpooling(changes, expireOnSpoolFailure), parent, nil
		}
		if !errors.Is(err, mvcc.ErrChangesForgotten) {
			return nil, parent, err
		}
	}
	snapshot, err = s.openSpoolingSnapshot(current, expireOnSpoolFailure)
	return snapshot, backup.Backup{}, err
}
