package local

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/bilmora/genpin/internal/checkpoint"
	"github.com/bilmora/genpin/internal/wal"
)

const (
	checkpointPrefix    = "checkpoint-"
	temporaryCheckpoint = "checkpoint.tmp"
)

// checkpointFiles are the checkpoints in the directory of one shard. Each is named after its log position.
type checkpointFiles struct {
	fs        vfs.FS
	directory string
}

func (f checkpointFiles) getPath(position wal.Position) string {
	return f.fs.PathJoin(f.directory, fmt.Sprintf("%s%016x", checkpointPrefix, uint64(position)))
}

// writeFile durably and atomically stores what write produces as the checkpoint at position, and returns its size.
func (f checkpointFiles) writeFile(position wal.Position, write func(io.Writer) error) (int64, error) {
	temporaryPath := f.fs.PathJoin(f.directory, temporaryCheckpoint)
	file, err := f.fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	output := &checkpoint.SyncingWriter{Output: file, File: file}
	err = write(output)
	if err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = f.fs.Rename(temporaryPath, f.getPath(position))
	}
	if err != nil {
		return 0, errors.Join(err, f.fs.Remove(temporaryPath))
	}
	return output.ByteCount, wal.SyncDirectory(f.fs, f.directory)
}

// removeOld creates the directory and removes every checkpoint except the newest, whose position it returns.
func (f checkpointFiles) removeOld() (newest wal.Position, exists bool, err error) {
	if err := wal.CreateDirectory(f.fs, f.directory); err != nil {
		return 0, false, err
	}
	if err := f.fs.Remove(f.fs.PathJoin(f.directory, temporaryCheckpoint)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return 0, false, err
	}
	// A process that was killed may have renamed the newest checkpoint without syncing the directory.
	if err := wal.SyncDirectory(f.fs, f.directory); err != nil {
		return 0, false, err
	}
	names, err := f.fs.List(f.directory)
	if err != nil {
		return 0, false, err
	}
	var positions []wal.Position
	for _, name := range names {
		digits, isCheckpoint := strings.CutPrefix(name, checkpointPrefix)
		position, err := strconv.ParseUint(digits, 16, 64)
		if isCheckpoint && err == nil {
			positions = append(positions, wal.Position(position))
		}
	}
	if len(positions) == 0 {
		return 0, false, nil
	}
	newest = slices.Max(positions)
	for _, position := range positions {
		if position == newest {
			continue
		}
		if err := wal.RemoveFile(f.fs, f.getPath(position)); err != nil {
			return 0, false, err
		}
	}
	return newest, true, nil
}

func countCheckpoints(names []string) (count int) {
	for _, name := range names {
		if strings.HasPrefix(name, checkpointPrefix) {
			count++
		}
	}
	return count
}

// removeAll removes the newest checkpoint last, so that a crash never uncovers an older one.
func (f checkpointFiles) removeAll() error {
	newest, exists, err := f.removeOld()
	if err != nil || !exists {
		return err
	}
	return wal.RemoveFile(f.fs, f.getPath(newest))
}
