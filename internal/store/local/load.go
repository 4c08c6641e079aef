package local

import (
	"context"
	"errors"
	"fmt"
	"os"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/store/checkpoint"
	"github.com/bilmora/genpin/internal/wal"
	"github.com/bilmora/genpin/storekit"
)

// The data is in Options.Directory/data. It is discarded by a rename, so that a crash leaves all of it or none.
const (
	dataDirectory      = "data"
	discardedDirectory = "discarded"
	logDirectory       = "log"
	// replayCollectLimit is large because nothing else runs during a replay.
	replayCollectLimit = 1 << 30
)

func (b *Backend) getPath(name string) string {
	return b.options.FS.PathJoin(b.options.Directory, dataDirectory, name)
}

// Load implements storekit.Backend.
func (b *Backend) Load(ctx context.Context) (*genpinv1.ReplicaState, error) {
	if err := b.resetEngine(); err != nil {
		return nil, err
	}
	if err := b.loadFiles(ctx); err != nil {
		return nil, errors.Join(classifyError(err), b.Close())
	}
	b.startServing()
	return b.state, nil
}

func (b *Backend) resetEngine() error {
	if err := b.Close(); err != nil {
		return err
	}
	engine, err := b.options.OpenEngine()
	if err != nil {
		return err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.data, b.state, b.logBytes, b.checkpointBytes = newDataset(engine), &genpinv1.ReplicaState{}, 0, 0
	return nil
}

func (b *Backend) startServing() {
	b.position = b.log.GetEndPosition()
	b.readable.Store(b.data)
	b.startCheckpointer()
}

func (b *Backend) prepareDirectory() error {
	fs := b.options.FS
	if err := fs.RemoveAll(fs.PathJoin(b.options.Directory, discardedDirectory)); err != nil {
		return err
	}
	return wal.CreateDirectory(fs, fs.PathJoin(b.options.Directory, dataDirectory))
}

func (b *Backend) loadFiles(ctx context.Context) error {
	if err := b.prepareDirectory(); err != nil {
		return err
	}
	position, err := b.pruneCheckpoints()
	if err != nil {
		return err
	}
	if position != 0 {
		if err := b.loadCheckpoint(ctx, position); err != nil {
			return err
		}
	}
	return b.openLog(position, func(_ wal.Position, record []byte) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		return b.replayRecord(record)
	})
}

func (b *Backend) loadCheckpoint(ctx context.Context, position wal.Position) error {
	file, err := b.options.FS.Open(b.getCheckpointPath(position))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	reader, err := checkpoint.NewReader(file, b.options.Shard)
	if err != nil {
		return err
	}
	b.state, b.checkpointBytes = reader.State, info.Size()
	return b.data.importChunks(reader.State, func() ([]byte, error) {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		return reader.ReadChunk()
	})
}

func (b *Backend) replayRecord(record []byte) error {
	batch := &genpinv1.CommitBatch{}
	err := batch.UnmarshalVTUnsafe(record)
	if err == nil && (batch.Floor < b.state.Floor || batch.Floor > batch.ThroughGeneration) {
		err = fmt.Errorf("floor %d is outside [%d, %d]", batch.Floor, b.state.Floor, batch.ThroughGeneration)
	}
	if err == nil {
		err = b.data.applyBatch(batch)
	}
	if storekit.IsDiskFull(err) {
		return err
	} else if err != nil {
		return fmt.Errorf("%w: commit log: %w", storekit.ErrCorrupt, err)
	}
	b.state = storekit.AdvanceState(b.state, batch)
	b.logBytes += int64(len(record))
	_, err = b.data.engine.Collect(b.state.Floor, replayCollectLimit)
	return err
}

// Restore implements storekit.Backend.
func (b *Backend) Restore(ctx context.Context, state *genpinv1.ReplicaState, readChunk func() ([]byte, error)) error {
	if err := b.resetEngine(); err != nil {
		return err
	}
	if err := b.restoreFiles(ctx, state, readChunk); err != nil {
		return errors.Join(classifyError(err), b.Close())
	}
	b.startServing()
	return nil
}

func (b *Backend) restoreFiles(ctx context.Context, state *genpinv1.ReplicaState, readChunk func() ([]byte, error)) error {
	if err := b.discardFiles(); err != nil {
		return err
	}
	if err := b.openLog(0, nil); err != nil {
		return err
	}
	if err := b.data.importChunks(state, readChunk); err != nil {
		return err
	}
	b.state = state
	if state.Generation == 0 {
		return nil
	}
	exporter, err := b.data.engine.Export(state.Floor, state.Generation)
	if err != nil {
		return err
	}
	defer exporter.Close()
	return b.writeCheckpoint(ctx, &snapshot{Exporter: exporter, state: state, position: b.log.GetEndPosition()}, nil)
}

func (b *Backend) discardFiles() error {
	fs, directory := b.options.FS, b.options.Directory
	if err := fs.RemoveAll(fs.PathJoin(directory, discardedDirectory)); err != nil {
		return err
	}
	err := fs.Rename(fs.PathJoin(directory, dataDirectory), fs.PathJoin(directory, discardedDirectory))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := wal.SyncDirectory(fs, directory); err != nil {
		return err
	}
	return b.prepareDirectory()
}
