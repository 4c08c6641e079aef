// Package local is the built-in store backend: an mvcc engine that is made durable by a commit log and checkpoints.
//
// Invariants:
//   - The committed state is the newest checkpoint plus the log from the position in that checkpoint's name.
//   - A checkpoint is durable before the log below its position and the older checkpoints are removed.
//   - The engine collects only up to a floor that is durable.
//   - The log may repeat generations, after a retried commit. It never skips one.
package local

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/fault"
	"github.com/bilmora/genpin/internal/store/mvcc"
	"github.com/bilmora/genpin/internal/wal"
	"github.com/bilmora/genpin/storekit"
)

const (
	// The log is truncated in whole segments, so they are small.
	segmentBytes = 16 << 20
	// A record of at least concurrentApplyBytes is applied while it is written. For a smaller one, waking another
	// goroutine costs more than the overlap saves.
	concurrentApplyBytes = 128 << 10
)

// Options configures a Backend.
type Options struct {
	FS        vfs.FS
	Directory string
	Shard     *genpinv1.ShardIdentity
	// OpenEngine returns an empty engine. The Backend closes the previous one first.
	OpenEngine func() (mvcc.Engine, error)
	Checkpoint cluster.Checkpoint
	Logger     *slog.Logger
	Faults     *fault.Injector
}

// Backend implements storekit.Backend and storekit.Searcher.
type Backend struct {
	options Options
	// readable is nil unless the data is completely loaded.
	readable        atomic.Pointer[dataset]
	checkpointCount atomic.Uint64
	logByteCount    atomic.Uint64

	// data and record belong to the writer.
	data             *dataset
	record           []byte
	stopCheckpointer func()

	// truncateMutex keeps the log from being closed, and so reopened, while segments are removed.
	truncateMutex sync.Mutex

	// mutex guards the writer's updates of the fields below, which the checkpointer and snapshots read.
	mutex sync.Mutex
	state *genpinv1.ReplicaState
	// log is nil after a failed write. position is its end as of state.
	log      *wal.Log
	position wal.Position
	// logBytes is the size of the records after the newest checkpoint, whose size is checkpointBytes.
	logBytes        int64
	checkpointBytes int64
}

// New returns a Backend that touches no file before Load.
func New(options Options) *Backend { return &Backend{options: options} }

// Commit implements storekit.Backend.
func (b *Backend) Commit(_ context.Context, batch *genpinv1.CommitBatch) error {
	size := batch.SizeVT()
	b.record = slices.Grow(b.record[:0], size)[:size]
	if _, err := batch.MarshalToSizedBufferVT(b.record); err != nil {
		return err
	}
	var writeErr, applyErr error
	if size >= concurrentApplyBytes {
		var writing sync.WaitGroup
		writing.Go(func() { writeErr = b.writeRecord() })
		applyErr = b.data.applyBatch(batch)
		writing.Wait()
	} else if writeErr = b.writeRecord(); writeErr == nil {
		applyErr = b.data.applyBatch(batch)
	}
	if applyErr != nil {
		return applyErr
	}
	if writeErr != nil {
		b.closeLog()
		return writeErr
	}
	b.logByteCount.Add(uint64(size))
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.state, b.position = storekit.AdvanceState(b.state, batch), b.log.GetEndPosition()
	b.logBytes += int64(size)
	return nil
}

func (b *Backend) writeRecord() error {
	if b.log == nil {
		if err := b.openLog(b.position, nil); err != nil {
			return err
		}
	}
	if _, err := b.log.Append(b.record); err != nil {
		return err
	}
	return b.log.Sync()
}

func (b *Backend) openLog(from wal.Position, replay func(wal.Position, []byte) error) error {
	log, err := wal.Open(b.options.FS, b.getPath(logDirectory), wal.Options{SegmentBytes: segmentBytes, ReplayFrom: from}, replay)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.log = log
	return err
}

// closeLog ignores the error of Close: every record that was committed has been synced.
func (b *Backend) closeLog() {
	b.truncateMutex.Lock()
	defer b.truncateMutex.Unlock()
	b.mutex.Lock()
	log := b.log
	b.log = nil
	b.mutex.Unlock()
	if log != nil {
		_ = log.Close()
	}
}

// Collect implements storekit.Backend.
func (b *Backend) Collect(_ context.Context, versionLimit int) (bool, error) {
	return b.data.engine.Collect(b.state.Floor, versionLimit)
}

// GetStatistics implements storekit.Backend.
func (b *Backend) GetStatistics() storekit.Statistics {
	data := b.readable.Load()
	if data == nil {
		return storekit.Statistics{}
	}
	statistics := data.engine.GetStatistics()
	return storekit.Statistics{
		LiveBytes:    uint64(statistics.LiveBytes + statistics.TombstoneBytes),
		HistoryBytes: uint64(statistics.HistoryBytes),
	}
}

// GetCheckpointCount returns the number of checkpoints that this Backend has written.
func (b *Backend) GetCheckpointCount() uint64 { return b.checkpointCount.Load() }

// GetLogByteCount returns the total size of the records that this Backend has committed.
func (b *Backend) GetLogByteCount() uint64 { return b.logByteCount.Load() }

// Close implements storekit.Backend.
func (b *Backend) Close() error {
	b.readable.Store(nil)
	if b.stopCheckpointer != nil {
		b.stopCheckpointer()
		b.stopCheckpointer = nil
	}
	b.closeLog()
	data := b.data
	if b.data = nil; data == nil {
		return nil
	}
	return data.engine.Close()
}

var errNotLoaded = fmt.Errorf("%w: the data is not loaded", storekit.ErrUnavailable)

// OpenSnapshot implements storekit.Backend.
func (b *Backend) OpenSnapshot(context.Context) (storekit.Snapshot, error) {
	return b.openSnapshot()
}

func (b *Backend) openSnapshot() (*snapshot, error) {
	// The mutex keeps the floor from rising between reading the state and starting the export.
	b.mutex.Lock()
	defer b.mutex.Unlock()
	data := b.readable.Load()
	if data == nil {
		return nil, errNotLoaded
	}
	exporter, err := data.engine.Export(b.state.Floor, b.state.Generation)
	return &snapshot{Exporter: exporter, state: b.state, position: b.position, logBytes: b.logBytes}, err
}

type snapshot struct {
	mvcc.Exporter
	state    *genpinv1.ReplicaState
	position wal.Position
	logBytes int64
}

func (s *snapshot) GetState() *genpinv1.ReplicaState { return s.state }

func (s *snapshot) AppendChunk(buffer []byte, targetBytes int) ([]byte, bool, error) {
	return s.Next(buffer, targetBytes)
}

// classifyError marks the errors that prove damaged files with storekit.ErrCorrupt.
func classifyError(err error) error {
	if _, isCorrupt := errors.AsType[*wal.CorruptionError](err); isCorrupt || errors.Is(err, mvcc.ErrCorruptChunk) {
		return fmt.Errorf("%w: %w", storekit.ErrCorrupt, err)
	}
	return err
}
