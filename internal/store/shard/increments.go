package shard

import (
	"context"

	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/checkpoint"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/storekit"
)

// changeTracker is a backend that may be able to back up only what has changed.
type changeTracker interface {
	// RememberChanges is mvcc.DiskEngine.RememberChanges. It reports false if the backend never knows its changes.
	RememberChanges(generation uint64) bool
	// OpenChanges is OpenSnapshot of the keys that have changed after generation. See mvcc.DiskEngine.ExportChanges.
	// The result is a changeSnapshot.
	OpenChanges(ctx context.Context, afterGeneration uint64) (storekit.Snapshot, error)
}

type changeSnapshot interface {
	// OpenAllKeys returns a snapshot of the same state that has the unchanged keys too.
	OpenAllKeys() (storekit.Snapshot, error)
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

// selectParent returns the parent of the next backup, which is zero for a full backup.
func (s *Shard) selectParent(current *View, repository *backup.Repository, backups []backup.Backup) (backup.Backup, error) {
	// The restore of an earlier release can misread an increment. It refuses the archive from format version 5 on.
	if !s.rememberChanges(backups, current.Generation) || current.Control.GetFormatVersion() < format.V5 {
		return backup.Backup{}, nil
	}
	ctx, cancel := context.WithTimeout(current.Lifetime, storageTimeout)
	defer cancel()
	return repository.SelectParent(ctx, backups)
}

// openBackupSnapshot returns the snapshot of a backup. increment is nil if parent is zero.
func (s *Shard) openBackupSnapshot(current *View, parent backup.Backup) (_ *spoolingSnapshot, increment *backup.Increment, _ error) {
	open := s.Backend.OpenSnapshot
	if parent.Generation != 0 {
		increment = &backup.Increment{Parent: parent}
		open = func(ctx context.Context) (storekit.Snapshot, error) {
			changes, err := s.Backend.(changeTracker).OpenChanges(ctx, parent.Generation)
			if err != nil {
				return nil, err
			}
			allKeys, err := changes.(changeSnapshot).OpenAllKeys()
			if err != nil {
				changes.Close()
				return nil, err
			}
			digester := checkpoint.NewDigester(s.Identity, changes.GetState())
			increment.GetShardDigest = digester.GetDigest
			return &incrementSnapshot{Snapshot: changes, allKeys: allKeys, digester: digester}, nil
		}
	}
	snapshot, err := s.openSnapshotWith(current.Lifetime, open)
	if err != nil {
		return nil, nil, err
	}
	return s.startSpooling(snapshot, expireOnSpoolFailure), increment, nil
}

// incrementSnapshot has the chunks of the changed keys, and then an empty chunk for each one of allKeys that it gives to digester.
// So that scan is paced, timed and hurried by the spool like a full backup.
type incrementSnapshot struct {
	storekit.Snapshot
	allKeys     storekit.Snapshot
	digester    *checkpoint.Digester
	isDigesting bool
}

func (s *incrementSnapshot) AppendChunk(buffer []byte, targetBytes int) (extended []byte, isLast bool, err error) {
	if !s.isDigesting {
		extended, s.isDigesting, err = s.Snapshot.AppendChunk(buffer, targetBytes)
		return extended, false, err
	}
	if extended, isLast, err = s.allKeys.AppendChunk(buffer, targetBytes); err != nil {
		return nil, false, err
	}
	return extended[:len(buffer)], isLast, s.digester.AddChunk(extended[len(buffer):])
}

func (s *incrementSnapshot) Close() {
	s.Snapshot.Close()
	s.allKeys.Close()
}
