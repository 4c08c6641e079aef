package local

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/bilmora/genpin/internal/store/checkpoint"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/internal/wal"
)

const (
	checkpointPrefix    = "checkpoint-"
	temporaryCheckpoint = "checkpoint.tmp"
	// minLogBytes keeps a small shard from writing checkpoints continually.
	minLogBytes = 32 << 20
	// Each threshold is multiplied by a random factor in [1 - maxJitter, 1], so that replicas do not coincide.
	maxJitter = 0.3
	// Age alone makes a checkpoint due only after idleRatio times the duration of the previous one. Otherwise
	// checkpoints could saturate a disk, and starve the commits and the backups on it.
	idleRatio            = 9
	maxCheckpointPolling = time.Second
	checkpointRetryDelay = 5 * time.Second
)

// Failpoints of a checkpoint: before its last fsync, and between its rename and the removal of what it replaces.
const (
	FailpointCheckpointUnsynced = "store.checkpoint_unsynced"
	FailpointCheckpointRenamed  = "store.checkpoint_renamed"
)

// diskUsage is what decides whether a checkpoint is due.
type diskUsage struct {
	dataBytes, checkpointBytes, logBytes int64
}

// isCheckpointDue reports whether a checkpoint would free enough disk space to be worth writing. logSize is the
// configured threshold; it is lowered for a small shard, and raised for a large one to bound write amplification.
// A log that holds only new keys, as in an initial load, is as compact as a checkpoint and triggers none.
func (u diskUsage) isCheckpointDue(logSize int64, jitter float64) bool {
	threshold := max(u.dataBytes/2, min(logSize, max(minLogBytes, u.dataBytes)))
	reclaimableBytes := min(u.logBytes, u.checkpointBytes+u.logBytes-u.dataBytes)
	return float64(reclaimableBytes) >= float64(threshold)*jitter
}

// computeMaxAge returns the time after a checkpoint of the given duration at which the next is due, whatever the log's size.
func computeMaxAge(interval, duration time.Duration, jitter float64) time.Duration {
	return time.Duration(float64(max(interval, idleRatio*duration)) * jitter)
}

func (b *Backend) getDiskUsage() diskUsage {
	statistics := b.GetStatistics()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return diskUsage{int64(statistics.LiveBytes + statistics.HistoryBytes), b.checkpointBytes, b.logBytes}
}

func (b *Backend) startCheckpointer() {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { b.runCheckpointer(ctx) })
	b.stopCheckpointer = func() {
		cancel()
		running.Wait()
	}
}

func (b *Backend) runCheckpointer(ctx context.Context) {
	settings := b.options.Checkpoint
	pollInterval := min(maxCheckpointPolling, settings.Interval/4)
	writtenAt, jitter := time.Now(), 1-maxJitter*rand.Float64()
	var duration time.Duration
	for delay := pollInterval; ; {
		if wait.SleepAligned(ctx, delay) != nil {
			return
		}
		delay = pollInterval
		usage := b.getDiskUsage()
		isOld := time.Since(writtenAt) >= computeMaxAge(settings.Interval, duration, jitter)
		if usage.logBytes == 0 || !isOld && !usage.isCheckpointDue(int64(settings.LogSize), jitter) {
			continue
		}
		startedAt := time.Now()
		if err := b.replaceCheckpoint(ctx); err == nil {
			writtenAt, duration, jitter = time.Now(), time.Since(startedAt), 1-maxJitter*rand.Float64()
		} else if ctx.Err() == nil {
			b.options.Logger.Warn("checkpoint failed", "error", err)
			delay = min(checkpointRetryDelay, settings.Interval)
		}
	}
}

func (b *Backend) replaceCheckpoint(ctx context.Context) error {
	startedAt := time.Now()
	view, err := b.openSnapshot()
	if err != nil {
		return err
	}
	err = b.writeCheckpoint(ctx, view, &checkpoint.Pacer{})
	view.Close()
	if err != nil {
		return err
	}
	b.options.Faults.Reach(FailpointCheckpointRenamed)
	if _, err := b.pruneCheckpoints(); err != nil {
		return err
	}
	b.truncateMutex.Lock()
	defer b.truncateMutex.Unlock()
	b.mutex.Lock()
	log, size := b.log, b.checkpointBytes
	b.mutex.Unlock()
	b.checkpointCount.Add(1)
	b.options.Logger.Info("wrote checkpoint", "generation", view.state.Generation, "bytes", size, "duration", time.Since(startedAt))
	if log == nil {
		return nil
	}
	return log.RemoveBefore(view.position)
}

func (b *Backend) writeCheckpoint(ctx context.Context, view *snapshot, pacer *checkpoint.Pacer) error {
	fs, temporaryPath := b.options.FS, b.getPath(temporaryCheckpoint)
	file, err := fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	output := &checkpoint.SyncingWriter{Output: file, File: file}
	if err = checkpoint.Write(ctx, output, b.options.Shard, view, pacer); err == nil {
		b.options.Faults.Reach(FailpointCheckpointUnsynced)
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = fs.Rename(temporaryPath, b.getCheckpointPath(view.position))
	}
	if err != nil {
		return errors.Join(err, fs.Remove(temporaryPath))
	}
	if err := wal.SyncDirectory(fs, fs.PathDir(temporaryPath)); err != nil {
		return err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.logBytes -= view.logBytes
	b.checkpointBytes = output.ByteCount
	return nil
}

func (b *Backend) getCheckpointPath(position wal.Position) string {
	return b.getPath(fmt.Sprintf("%s%016x", checkpointPrefix, uint64(position)))
}

// pruneCheckpoints removes every checkpoint except the newest, and returns its log position, or 0 if there is none.
func (b *Backend) pruneCheckpoints() (wal.Position, error) {
	fs, temporaryPath := b.options.FS, b.getPath(temporaryCheckpoint)
	if err := fs.Remove(temporaryPath); err != nil && !errors.Is(err, os.ErrNotExist) {
		return 0, err
	}
	// A process that was killed may have renamed the newest checkpoint without syncing the directory.
	if err := wal.SyncDirectory(fs, fs.PathDir(temporaryPath)); err != nil {
		return 0, err
	}
	names, err := fs.List(fs.PathDir(temporaryPath))
	if err != nil {
		return 0, err
	}
	var positions []wal.Position
	for _, name := range names {
		digits, isCheckpoint := strings.CutPrefix(name, checkpointPrefix)
		if position, err := strconv.ParseUint(digits, 16, 64); isCheckpoint && err == nil {
			positions = append(positions, wal.Position(position))
		}
	}
	if len(positions) == 0 {
		return 0, nil
	}
	newest := slices.Max(positions)
	for _, position := range positions {
		if position != newest {
			if err := wal.RemoveFile(fs, b.getCheckpointPath(position)); err != nil {
				return 0, err
			}
		}
	}
	return newest, nil
}
