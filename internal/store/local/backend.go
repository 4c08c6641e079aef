package local

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/storekit"

	"github.com/bilmora/genpin/internal/wait"
)

// maxRetainedRecordBytes bounds the buffer that a shard keeps between commits.
const maxRetainedRecordBytes = 8 << 20

var errNotLoaded = fmt.Errorf("%w: the data is not loaded", storekit.ErrUnavailable)

// Backend is one shard of a Disk. It implements storekit.Backend.
type Backend struct {
	disk  *Disk
	shard *genpinv1.ShardIdentity
	// number is the packed id of shard, by which the log and the Disk know it.
	number uint32
	files  checkpointFiles
	// readable is nil unless the data is completely loaded.
	readable atomic.Pointer[dataset]

	// hasBeenLoaded is set by the first load. If another shard's Load ran that, earlyLoad holds the result.
	hasBeenLoaded bool
	earlyLoad     *loadResult

	// data and record belong to the writer.
	data   *dataset
	record []byte
	// damage is the error of a closed disk engine that could not read its files. Load reports it until a restore.
	damage error

	// checkpointMutex is held while the checkpointer works on the shard's files.
	checkpointMutex wait.Mutex
	// pendingCheckpointBytes is the estimated size of the checkpoint that is being written, or 0. A later floor does not shrink it.
	pendingCheckpointBytes atomic.Int64
	// restoredBytes is the size of the chunks that the restore in progress has read, or 0.
	restoredBytes atomic.Int64

	// mutex guards the fields below, which the writer, the checkpointer and snapshots share.
	mutex sync.Mutex
	state *genpinv1.ReplicaState
	// commitStart precedes the records of a commit that is in progress or has failed. It is zero otherwise.
	commitStart logMark
	// checkpoint is nil if the shard has no checkpoint.
	checkpoint *checkpointInfo
}

// checkpointInfo describes a shard's newest checkpoint. It is immutable.
type checkpointInfo struct {
	// mark precedes every record of the shard that the checkpoint does not contain.
	mark      logMark
	byteCount int64
	// time is when the checkpoint was written or loaded, and duration how long the checkpointer took to write it.
	time     time.Time
	duration time.Duration
	// isManifest says that a disk engine wrote it, so its data is in segments.
	isManifest bool
}

// Commit implements storekit.Backend. Disk.Commit commits to several shards at once.
func (b *Backend) Commit(_ context.Context, batch *genpinv1.CommitBatch) error {
	var results [1]error
	b.disk.Commit([]*Backend{b}, []*genpinv1.CommitBatch{batch}, 1, results[:])
	return results[0]
}

// beginCommit labels batch with the shard and encodes it to b.record, which is valid until finishCommit. It moves
// the record's controls to controls.
func (b *Backend) beginCommit(batch *genpinv1.CommitBatch, controls *sharedControls) {
	batch.Shard = &b.number
	batch = controls.extractControls(batch)
	size := batch.SizeVT()
	b.record = slices.Grow(b.record[:0], size)[:size]
	_, _ = batch.MarshalToSizedBufferVT(b.record) // It cannot fail for this message.
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.commitStart = b.disk.log.getEnd()
}

// isOpenedBy reports whether batch ends the initial load, and so holds the first generation that can be published.
func (b *Backend) isOpenedBy(batch *genpinv1.CommitBatch) bool {
	return b.state.Control.GetOpenGeneration() == 0 && storekit.AdvanceState(b.state, batch).Control.GetOpenGeneration() != 0
}

func (b *Backend) finishCommit(batch *genpinv1.CommitBatch) {
	b.addReplayCost(len(b.record))
	if cap(b.record) > maxRetainedRecordBytes {
		b.record = nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.state = storekit.AdvanceState(b.state, batch)
	b.commitStart = logMark{}
	b.data.history.raiseFloor(b.state.Floor)
}

// addReplayCost counts a record of recordBytes that has been applied.
func (b *Backend) addReplayCost(recordBytes int) {
	if engine := b.data.diskEngine; engine != nil {
		b.disk.replayCost.Add(int64(recordBytes) + engine.TakeReplayCost())
	}
}

// Collect implements storekit.Backend.
func (b *Backend) Collect(ctx context.Context, versionLimit int) (bool, error) {
	more, err := b.data.engine.Collect(b.state.Floor, versionLimit)
	if err == nil && b.data.diskEngine != nil {
		err = b.scheduleFlush(ctx)
	}
	return more, classifyEngineError(err)
}

// GetEngine returns the engine for reading, or nil unless the data is loaded.
func (b *Backend) GetEngine() mvcc.Reader {
	data := b.readable.Load()
	if data == nil {
		return nil
	}
	return data.engine
}

// GetReader returns what lookups and walks read, or nil unless the data is loaded. A disk engine reads through session.
func (b *Backend) GetReader(session *mvcc.DiskSession) mvcc.Reader {
	data := b.readable.Load()
	switch {
	case data == nil:
		return nil
	case data.diskEngine != nil:
		return session.Bind(data.diskEngine)
	}
	return data.engine
}

// GetStatistics implements storekit.Backend.
func (b *Backend) GetStatistics() storekit.Statistics {
	engine := b.GetEngine()
	if engine == nil {
		return storekit.Statistics{}
	}
	statistics := engine.GetStatistics()
	return storekit.Statistics{
		LiveBytes:        uint64(statistics.LiveBytes + statistics.TombstoneBytes),
		HistoryBytes:     uint64(statistics.SupersededBytes),
		InvalidItemCount: uint64(statistics.MarkCount),
	}
}

// ListCapabilities implements storekit.CapabilityLister.
func (b *Backend) ListCapabilities() []storekit.Capability { return cluster.Capabilities }

// Close implements storekit.Backend. It waits for the shard's checkpoint in progress to be abandoned.
func (b *Backend) Close() error {
	b.readable.Store(nil)
	b.checkpointMutex.Lock()
	defer b.checkpointMutex.Unlock()
	data := b.data
	b.data = nil
	if data == nil {
		return nil
	}
	data.stopWarmUp()
	data.stopFlush()
	if data.diskEngine != nil {
		b.damage = data.diskEngine.GetDamage()
	}
	return data.engine.Close()
}

// OpenSnapshot implements storekit.Backend.
func (b *Backend) OpenSnapshot(context.Context) (storekit.Snapshot, error) {
	return b.openSnapshot(0)
}

// RememberChanges is mvcc.DiskEngine.RememberChanges. It reports false for another engine.
func (b *Backend) RememberChanges(generation uint64) bool {
	data := b.readable.Load()
	if data == nil || data.diskEngine == nil {
		return false
	}
	data.diskEngine.RememberChanges(generation)
	return true
}

// OpenChanges is OpenSnapshot of the keys that have changed after afterGeneration. See mvcc.DiskEngine.ExportChanges.
func (b *Backend) OpenChanges(_ context.Context, afterGeneration uint64) (storekit.Snapshot, error) {
	return b.openSnapshot(afterGeneration)
}

// openSnapshot includes all keys if afterGeneration is 0.
func (b *Backend) openSnapshot(afterGeneration uint64) (*snapshot, error) {
	// The mutex keeps the floor from rising between reading the state and starting the export.
	b.mutex.Lock()
	defer b.mutex.Unlock()
	data := b.readable.Load()
	if data == nil {
		return nil, errNotLoaded
	}
	mark := b.commitStart
	if mark.position == 0 {
		mark = b.disk.log.getEnd()
	}
	exporter, err := data.export(b.state, afterGeneration)
	return &snapshot{Exporter: exporter, backend: b, data: data, state: b.state, mark: mark}, err
}

type snapshot struct {
	mvcc.Exporter
	backend *Backend
	data    *dataset
	state   *genpinv1.ReplicaState
	// mark precedes every record of the shard that state does not contain.
	mark logMark
}

func (s *snapshot) GetState() *genpinv1.ReplicaState { return s.state }

func (s *snapshot) AppendChunk(buffer []byte, targetBytes int) ([]byte, bool, error) {
	if s.backend.readable.Load() != s.data {
		return nil, false, errNotLoaded
	}
	return s.Next(buffer, targetBytes)
}

func (b *Backend) getCheckpoint() *checkpointInfo {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.checkpoint
}

func (b *Backend) setCheckpoint(info *checkpointInfo) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.checkpoint = info
}

// discardCheckpoint makes the shard empty on disk. The Backend must be closed.
func (b *Backend) discardCheckpoint() error {
	if err := b.files.removeAll(); err != nil {
		return err
	}
	b.setCheckpoint(nil)
	b.damage = nil
	return nil
}

// classifyError marks the errors that prove damaged files with storekit.ErrCorrupt.
func classifyError(err error) error {
	if isFileCorruption(err) || errors.Is(err, mvcc.ErrCorruptChunk) || errors.Is(err, mvcc.ErrDamaged) {
		return fmt.Errorf("%w: %w", storekit.ErrCorrupt, err)
	}
	return err
}

// classifyEngineError marks damage to a loaded engine with storekit.ErrUnavailable. The Load that follows then reports
// storekit.ErrCorrupt, so the shard is restored from a peer or a backup.
func classifyEngineError(err error) error {
	if errors.Is(err, mvcc.ErrDamaged) {
		return fmt.Errorf("%w: %w", storekit.ErrUnavailable, err)
	}
	return err
}
