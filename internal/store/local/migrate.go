package local

import (
	"context"
	"errors"
	"io"
	"os"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/checkpoint"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/wal"
)

// Format 1 keeps one shard's checkpoint in data, and its log in data/log. The other two hold nothing durable.
const (
	format1DataDirectory      = "data"
	format1DiscardedDirectory = "discarded"
	format1EngineDirectory    = "pebble"
)

// migrateFormat1 moves the files of format 1 to their present paths, without rewriting any. Each step is atomic, and
// the last removes what the first tests for, so a migration that a crash interrupted is continued.
func (d *Disk) migrateFormat1() error {
	fs := d.options.FS
	root := d.options.Directory
	dataPath := fs.PathJoin(root, format1DataDirectory)
	_, err := fs.Stat(dataPath)
	if d.options.Format1Shard == nil || errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for _, name := range []string{format1DiscardedDirectory, format1EngineDirectory} {
		if err := fs.RemoveAll(fs.PathJoin(root, name)); err != nil {
			return err
		}
	}
	files := checkpointFiles{fs: fs, directory: dataPath}
	_, hasCheckpoint, err := files.removeOld()
	if err != nil {
		return err
	}
	if !hasCheckpoint {
		// Format 1 replays the whole log if it has no checkpoint.
		empty := &restoredSnapshot{state: &genpinv1.ReplicaState{}, readChunk: readNoChunk}
		_, err := files.writeFile(0, func(output io.Writer) error {
			return checkpoint.Write(context.Background(), output, d.options.Format1Shard, empty, nil)
		})
		if err != nil {
			return err
		}
	}
	if err := fs.Rename(fs.PathJoin(dataPath, logDirectory), d.log.directory); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := errors.Join(wal.SyncDirectory(fs, root), wal.SyncDirectory(fs, dataPath)); err != nil {
		return err
	}
	if err := fs.Rename(dataPath, d.getShardDirectory(cluster.GetShardID(d.options.Format1Shard))); err != nil {
		return err
	}
	return wal.SyncDirectory(fs, root)
}
