package shard

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/store/checkpoint"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	spoolFileName     = "backup.spool"
	spoolPollInterval = 100 * time.Millisecond
)

// spoolingSnapshot is the snapshot of a backup. Once the history has grown halfway to the budget, it moves the unread chunks to a
// local file and releases the data, so that a slow upload completes without pausing the replica. If the disk lacks the space, it
// expires when the replica pauses.
type spoolingSnapshot struct {
	*expiringSnapshot
	monitor sync.WaitGroup

	// readMutex guards the fields below, and is held while the spool file is written.
	readMutex sync.Mutex
	// unreadBytes is an estimate.
	unreadBytes uint64
	// isExhausted reports that expiringSnapshot must not be read again.
	isExhausted bool
	spoolFile   vfs.File
	// spoolReader is nil until spoolFile is complete.
	spoolReader *checkpoint.Reader
}

func (s *Shard) openSpoolingSnapshot(current *View) (*spoolingSnapshot, error) {
	inner, err := s.openSnapshot(current)
	if err != nil {
		return nil, err
	}
	statistics := s.Backend.GetStatistics()
	thresholdBytes := (statistics.HistoryBytes + uint64(s.node.Config.GetStore(s.node.Spec.Store).HistoryBudget)) / 2
	snapshot := &spoolingSnapshot{expiringSnapshot: inner, unreadBytes: statistics.LiveBytes + statistics.HistoryBytes}
	snapshot.monitor.Go(func() {
		for wait.Sleep(inner.ctx, spoolPollInterval) == nil {
			if s.Backend.GetStatistics().HistoryBytes >= thresholdBytes || s.isHistoryFull() {
				snapshot.spoolUnreadChunks()
			}
		}
	})
	return snapshot, nil
}

func (s *Shard) isHistoryFull() bool {
	return s.GetPhase() == genpinv1.ReplicaPhase_REPLICA_PHASE_HISTORY_FULL
}

// spoolUnreadChunks cancels ctx after a failure, before AppendChunk can skip the chunks that it has consumed.
func (s *spoolingSnapshot) spoolUnreadChunks() {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	if s.isExhausted {
		return
	}
	directory := s.shard.node.Directory
	var err error
	requiredBytes := s.unreadBytes + s.unreadBytes/4
	if usage, usageErr := s.shard.node.FS.GetDiskUsage(directory); usageErr != nil || usage.AvailBytes >= requiredBytes {
		err = s.writeSpoolFile()
	} else if s.shard.isHistoryFull() {
		err = fmt.Errorf("%d bytes are available, %d are required", usage.AvailBytes, requiredBytes)
	}
	if err != nil {
		s.timer.cancel(fmt.Errorf("the upload is too slow for history_budget, and cannot be spooled to %s: %w", directory, err))
	}
}

func (s *spoolingSnapshot) writeSpoolFile() error {
	fs := s.shard.node.FS
	path := fs.PathJoin(s.shard.node.Directory, spoolFileName)
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	s.spoolFile = file
	// The space of an unlinked file is freed even if the process crashes.
	if err := fs.Remove(path); err != nil {
		return err
	}
	output := &checkpoint.SyncingWriter{Output: file, File: file}
	if err := checkpoint.Write(s.ctx, output, s.shard.Identity, s.expiringSnapshot, &checkpoint.Pacer{}); err != nil {
		return err
	}
	s.releaseSource(storageTimeout)
	s.shard.logger.Info("spooled the rest of a slow backup to disk", "bytes", output.ByteCount)
	s.spoolReader, err = checkpoint.NewReader(io.NewSectionReader(file, 0, output.ByteCount), s.shard.Identity)
	return err
}

func (s *spoolingSnapshot) AppendChunk(buffer []byte, targetBytes int) ([]byte, bool, error) {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	if s.ctx.Err() != nil {
		return nil, false, context.Cause(s.ctx)
	}
	if s.spoolReader != nil {
		s.timer.restart()
		chunk, err := s.spoolReader.ReadChunk()
		if errors.Is(err, io.EOF) {
			return buffer, true, nil
		}
		return append(buffer, chunk...), false, err
	}
	extended, isLast, err := s.expiringSnapshot.AppendChunk(buffer, targetBytes)
	if isLast || err != nil {
		s.releaseSource(storageTimeout)
	} else {
		s.unreadBytes -= min(s.unreadBytes, uint64(len(extended)-len(buffer)))
	}
	return extended, isLast, err
}

// finishReading releases the data, and allows completionTimeout until the next progress. AppendChunk must not be called afterwards.
func (s *spoolingSnapshot) finishReading() {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	s.releaseSource(completionTimeout)
}

// releaseSource lets collection go on, and allows timeout until the next progress. The caller must hold readMutex.
func (s *spoolingSnapshot) releaseSource(timeout time.Duration) {
	s.isExhausted = true
	s.releaseData()
	s.timer.restartWith(timeout)
}

func (s *spoolingSnapshot) Close() {
	s.timer.cancel(nil)
	s.monitor.Wait()
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	s.expiringSnapshot.Close()
	if s.spoolFile != nil {
		_ = s.spoolFile.Close() // Its contents are discarded.
	}
}
