package local

import (
	"context"
	"errors"
	"io"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/checkpoint"
)

// Restore implements storekit.Backend. It imports each chunk and writes it to the new checkpoint or segments in one pass.
func (b *Backend) Restore(ctx context.Context, state *genpinv1.ReplicaState, readChunk func() ([]byte, error)) error {
	defer b.restoredBytes.Store(0)
	if err := b.restoreData(ctx, state, readChunk); err != nil {
		return errors.Join(classifyError(err), b.Close())
	}
	b.beginServing(ctx)
	return nil
}

func (b *Backend) restoreData(ctx context.Context, state *genpinv1.ReplicaState, readChunk func() ([]byte, error)) error {
	if err := b.resetEngine(); err != nil {
		return err
	}
	hadCheckpoint := b.getCheckpoint() != nil
	if err := b.discardCheckpoint(); err != nil {
		return err
	}
	if state.Generation > 0 {
		if err := b.disk.admitOlderData(state.GetTombstoneFloor()); err != nil {
			return err
		}
	}
	// The new checkpoint may need the space of the discarded one's log. Trimming visits every shard, and all of a new host's get here.
	if hadCheckpoint {
		if err := b.disk.trimLog(); err != nil {
			return err
		}
	}
	if err := b.data.setSchema(state.Control); err != nil {
		return err
	}
	if b.data.diskEngine != nil {
		return b.restoreSegments(ctx, state, readChunk)
	}
	if err := b.files.fs.RemoveAll(b.getSegmentDirectory()); err != nil {
		return err
	}
	source := &restoredSnapshot{state: state, readChunk: func() ([]byte, error) {
		chunk, err := b.data.importChunk(state, readChunk)
		if err != nil {
			return nil, err
		}
		b.restoredBytes.Add(int64(len(chunk)))
		return chunk, b.disk.waitForRestoreSpace(ctx, int64(len(chunk)))
	}}
	// The shard has no records from here until the restore returns, so the log may be truncated past mark meanwhile.
	mark := b.disk.log.getEnd()
	byteCount, err := b.files.writeFile(mark.position, func(output io.Writer) error {
		err := checkpoint.Write(ctx, output, b.shard, source, nil)
		if err == nil && state.Generation > 0 {
			b.disk.options.Faults.Reach(FailpointCheckpointUnsynced)
		}
		return err
	})
	if err != nil {
		return err
	}
	b.setState(state)
	b.setCheckpoint(&checkpointInfo{mark: mark, byteCount: byteCount, time: time.Now()})
	return nil
}

// restoreSegments is the rest of restoreData for a disk engine.
func (b *Backend) restoreSegments(ctx context.Context, state *genpinv1.ReplicaState, readChunk func() ([]byte, error)) error {
	if err := b.data.importChunks(ctx, state, readChunk); err != nil {
		return err
	}
	b.setState(state)
	b.data.flushes.replayCost = b.disk.replayCost.Load()
	return b.writeManifest(b.data.diskEngine.Freeze(), b.buildLoadOptions(ctx), state, b.disk.log.getEnd())
}

// restoredSnapshot is a storekit.Snapshot of the chunks that readChunk returns before io.EOF.
type restoredSnapshot struct {
	state     *genpinv1.ReplicaState
	readChunk func() ([]byte, error)
}

func (s *restoredSnapshot) GetState() *genpinv1.ReplicaState { return s.state }

func (s *restoredSnapshot) AppendChunk(buffer []byte, _ int) ([]byte, bool, error) {
	chunk, err := s.readChunk()
	if errors.Is(err, io.EOF) {
		return buffer, true, nil
	}
	return append(buffer, chunk...), false, err
}

func (s *restoredSnapshot) Close() {}

func readNoChunk() ([]byte, error) { return nil, io.EOF }
