package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/checkpoint"
	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/wal"
	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/internal/wire/fieldnumber"
	"github.com/bilmora/genpin/storekit"
)

const (
	segmentDirectory = "segments"
	// pebbleDirectory was the scratch space of the pebble engine of release 1f8b8a7, whose data is in its checkpoint and log.
	pebbleDirectory = "engine"
	// replayCollectLimit is large because nothing else runs during a replay.
	replayCollectLimit = 1 << 30
	// replayQueueLength is the number of records by which the scan of the log may be ahead of a shard.
	replayQueueLength = 32
)

// loadResult is the outcome of loading one shard.
type loadResult struct {
	backend *Backend
	// checkpoint is nil if the shard has none.
	checkpoint *checkpointInfo
	records    chan replayedRecord
	err        error
}

// replayedRecord is a record of one shard, with the controls of its commit.
type replayedRecord struct {
	data     []byte
	controls sharedControls
}

// Load implements storekit.Backend. It also loads the Disk's other backends that have never been loaded, in parallel
// and in the same pass over the log. Their own Load then returns that result.
func (b *Backend) Load(ctx context.Context) (*genpinv1.ReplicaState, error) {
	d := b.disk
	d.loadMutex.Lock()
	defer d.loadMutex.Unlock()
	if b.earlyLoad == nil {
		loads := map[uint32]*loadResult{}
		for _, other := range d.listBackends() {
			if other == b || !other.hasBeenLoaded {
				loads[other.number] = &loadResult{backend: other}
			}
		}
		if err := d.loadBackends(ctx, loads); err != nil {
			return nil, err
		}
	}
	err := b.earlyLoad.err
	b.earlyLoad = nil
	if err != nil {
		return nil, err
	}
	return b.state, nil
}

// loadBackends sets earlyLoad of each backend, unless it returns an error, which concerns all of them.
func (d *Disk) loadBackends(ctx context.Context, loads map[uint32]*loadResult) error {
	runForEach(loads, func(load *loadResult) {
		load.checkpoint, load.err = load.backend.loadCheckpoint(ctx)
	})
	err := d.replayLog(ctx, loads)
	if isFileCorruption(err) {
		for _, load := range loads {
			load.err = err
		}
		err = nil
		if !d.log.hasBeenOpened() {
			err = d.log.discard()
		}
	}
	if err == nil {
		runForEach(loads, func(load *loadResult) { load.finish(ctx) })
		err = ctx.Err()
	}
	for _, load := range loads {
		if err != nil || load.err != nil {
			load.err = errors.Join(classifyError(load.err), load.backend.Close())
		}
		if err == nil {
			load.backend.hasBeenLoaded = true
			load.backend.earlyLoad = load
		}
	}
	return err
}

func runForEach(loads map[uint32]*loadResult, run func(*loadResult)) {
	var running sync.WaitGroup
	for _, load := range loads {
		running.Go(func() { run(load) })
	}
	running.Wait()
}

// finish makes the shard readable, after the log has been replayed.
func (l *loadResult) finish(ctx context.Context) {
	b := l.backend
	switch end := b.disk.log.getEnd(); {
	case l.err != nil:
	case l.checkpoint == nil:
		l.err = b.Restore(ctx, &genpinv1.ReplicaState{}, readNoChunk)
	case l.checkpoint.mark.position > end.position:
		l.err = fmt.Errorf("%w: the checkpoint continues at log position %016x, but the log ends at %016x",
			storekit.ErrCorrupt, uint64(l.checkpoint.mark.position), uint64(end.position))
	default:
		b.beginServing(ctx)
	}
}

// replayLog reads the log once, and applies the records of each shard that has a checkpoint on a goroutine of its own.
func (d *Disk) replayLog(ctx context.Context, loads map[uint32]*loadResult) error {
	var replayed []*loadResult
	var applying sync.WaitGroup
	for _, load := range loads {
		if load.checkpoint != nil && load.err == nil {
			load.records = make(chan replayedRecord, replayQueueLength)
			replayed = append(replayed, load)
			applying.Go(func() { load.applyRecords(ctx) })
		}
	}
	var controls sharedControls
	dispatchRecord := func(start logMark, record []byte) error {
		shard, isKnown := d.getRecordShard(record)
		if shard == controlRecordShard {
			controls = decodeControlRecord(record)
		}
		load := loads[shard]
		if isKnown && load != nil && load.records != nil && start.position >= load.checkpoint.mark.position {
			load.records <- replayedRecord{record, controls}
		}
		return ctx.Err()
	}
	var err error
	if !d.log.hasBeenOpened() {
		// unreached are the shards whose checkpoints follow all records so far.
		unreached := slices.SortedFunc(slices.Values(replayed), func(a, b *loadResult) int {
			return cmp.Compare(a.checkpoint.mark.position, b.checkpoint.mark.position)
		})
		var byteCount int64
		err = d.log.open(func(start logMark, record []byte) error {
			for ; len(unreached) > 0 && unreached[0].checkpoint.mark.position <= start.position; unreached = unreached[1:] {
				unreached[0].checkpoint.mark.byteCount = byteCount
			}
			byteCount += int64(len(record))
			return dispatchRecord(start, record)
		})
		for _, load := range unreached {
			load.checkpoint.mark.byteCount = byteCount
		}
	} else if len(replayed) > 0 {
		err = d.log.scan(dispatchRecord)
	}
	for _, load := range replayed {
		close(load.records)
	}
	applying.Wait()
	for _, load := range loads {
		// A shard that failed for a reason that passes, such as a full disk, still needs its records.
		load.backend.setCheckpoint(load.checkpoint)
	}
	d.hasCheckpointPositions.Store(true)
	return err
}

// getRecordShard decodes nothing but the shard of an encoded CommitBatch.
func (d *Disk) getRecordShard(record []byte) (shard uint32, isKnown bool) {
	fields := wire.Reader{Rest: record}
	for fields.Next() {
		if fields.Number == fieldnumber.CommitBatchShard {
			return uint32(fields.Integer), true
		}
	}
	return d.options.Format1Shard.GetShard(), d.options.Format1Shard != nil
}

func (l *loadResult) applyRecords(ctx context.Context) {
	var assembler batchAssembler
	for replayed := range l.records {
		var record []byte
		isComplete := false
		if l.err == nil {
			record, isComplete, l.err = assembler.addRecord(replayed.data)
		}
		if isComplete {
			l.err = l.backend.replayRecord(record, replayed.controls)
		}
		engine := l.backend.data.diskEngine
		isMigrating := engine != nil && !l.checkpoint.isManifest
		if l.err == nil && isMigrating && engine.GetDirtyBytes() >= maxReplayCost {
			l.err = l.backend.flushWithoutManifest(ctx)
		}
	}
}

func (b *Backend) getSegmentDirectory() string {
	return b.files.fs.PathJoin(b.files.directory, segmentDirectory)
}

func (b *Backend) resetEngine() error {
	if err := b.Close(); err != nil {
		return err
	}
	if err := wal.CreateDirectory(b.files.fs, b.files.directory); err != nil {
		return err
	}
	if err := b.files.fs.RemoveAll(b.files.fs.PathJoin(b.files.directory, pebbleDirectory)); err != nil {
		return err
	}
	engine, err := b.disk.options.OpenEngine(b.getSegmentDirectory())
	if err != nil {
		return err
	}
	b.data = newDataset(engine)
	b.data.flushes.replayCost = b.disk.replayCost.Load()
	b.setState(&genpinv1.ReplicaState{})
	return nil
}

func (b *Backend) setState(state *genpinv1.ReplicaState) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.state = state
	b.commitStart = logMark{}
}

// loadCheckpoint imports the newest checkpoint into a new engine. It returns nil and no error if there is none.
func (b *Backend) loadCheckpoint(ctx context.Context) (*checkpointInfo, error) {
	// Until the position is known, the whole log is kept.
	info := &checkpointInfo{time: time.Now()}
	if err := b.Close(); err != nil || b.damage != nil {
		return info, cmp.Or(err, b.damage)
	}
	if err := b.resetEngine(); err != nil {
		return info, err
	}
	position, exists, err := b.files.removeOld()
	if err != nil {
		return info, err
	}
	if !exists {
		return nil, nil
	}
	info.mark.position = position
	file, err := b.files.fs.Open(b.files.getPath(position))
	if err != nil {
		return info, err
	}
	defer file.Close()
	fileInfo, err := file.Stat()
	if err != nil {
		return info, err
	}
	info.byteCount = fileInfo.Size()
	reader, err := checkpoint.NewReader(file, b.shard)
	if err != nil {
		return info, err
	}
	b.setState(reader.State)
	if err := b.data.setSchema(reader.State.Control); err != nil {
		return info, err
	}
	chunk, err := reader.ReadChunk()
	info.isManifest = mvcc.IsManifest(chunk)
	if info.isManifest {
		return info, b.loadManifest(ctx, reader.State, chunk)
	}
	if err == nil {
		err = b.data.engine.Import(chunk)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return info, err
	}
	return info, b.data.importChunks(ctx, reader.State, reader.ReadChunk)
}

func (b *Backend) replayRecord(record []byte, controls sharedControls) error {
	batch := &genpinv1.CommitBatch{}
	err := batch.UnmarshalVTUnsafe(record)
	if err == nil && (batch.Floor < b.state.Floor || batch.Floor > batch.ThroughGeneration) {
		err = fmt.Errorf("floor %d is outside [%d, %d]", batch.Floor, b.state.Floor, batch.ThroughGeneration)
	}
	if err == nil {
		err = controls.insertControls(batch)
	}
	if err == nil {
		err = b.data.applyBatch(batch)
	}
	if storekit.IsDiskFull(err) || errors.Is(err, mvcc.ErrDamaged) {
		return err
	} else if err != nil {
		return fmt.Errorf("%w: commit log: %w", storekit.ErrCorrupt, err)
	}
	b.setState(storekit.AdvanceState(b.state, batch))
	b.addReplayCost(len(record))
	b.data.history.raiseFloor(batch.Floor)
	_, err = b.data.engine.Collect(batch.Floor, replayCollectLimit)
	return err
}
