// Package local is the built-in storage of a store host: an mvcc engine for each shard, made durable by one commit log
// that all shards share and by a checkpoint for each.
//
// The checkpoint of a memory engine holds all its versions, and RunCheckpointer writes it. That of a disk engine holds a
// manifest of its segments, and the shard writes one after each flush (flush.go). Either engine loads the other's.
//
// Invariants:
//   - The committed state of a shard is its newest checkpoint plus its records from the log position in that
//     checkpoint's name. A shard without a checkpoint is empty, whatever the log holds.
//   - A checkpoint is durable before the shard's older checkpoints are removed, and the log is removed only below the
//     positions of all checkpoints.
//   - An engine collects only up to a floor that is durable.
//   - The records of a shard may repeat generations, after a retried commit. They never skip one.
package local

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/fault"
	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/wal"

	"github.com/bilmora/genpin/internal/wait"
)

const (
	logDirectory         = "log"
	shardDirectoryPrefix = "shard-"
	// Batches that reach concurrentApplyBytes together are applied on a goroutine of their own, while the log is written.
	// For less, waking another goroutine costs more than the overlap saves.
	concurrentApplyBytes = 128 << 10
)

// Options configures a Disk.
type Options struct {
	FS        vfs.FS
	Directory string
	// Format1Shard is the shard that Directory held in format 1, or nil if it was created in a later format.
	Format1Shard *genpinv1.ShardIdentity
	// OpenEngine returns an empty engine, which may keep its segments in directory. The shard's previous one is closed first.
	OpenEngine func(directory string) (mvcc.Engine, error)
	Checkpoint cluster.Checkpoint
	Logger     *slog.Logger
	Faults     *fault.Injector
}

// Disk is the data directory of a host. Its methods are safe for concurrent use.
type Disk struct {
	options         Options
	log             *commitLog
	checkpointCount atomic.Uint64
	// hasCheckpointPositions is set by the first load. Until then, a Backend without a checkpointInfo may need the whole log.
	hasCheckpointPositions atomic.Bool
	// The checkpointer sets reservedBytes and clears requestedBytes. See Backend.RequestSpace.
	reservedBytes, requestedBytes atomic.Int64
	admission                     admission
	erasure                       diskErasure
	// replayCost grows with each record that is committed or replayed. See maxReplayCost.
	replayCost atomic.Int64
	// flushPermits has an element for each flush that runs without being urgent.
	flushPermits chan struct{}
	// warmUpPermit has an element while a shard runs a step of mvcc.DiskEngine.WarmCache.
	warmUpPermit chan struct{}

	// loadMutex serializes loads, and guards Backend.hasBeenLoaded and Backend.earlyLoad.
	loadMutex wait.Mutex

	mutex    sync.Mutex
	backends map[uint32]*Backend
}

// Open migrates a directory of format 1. It loads nothing.
func Open(options Options) (*Disk, error) {
	d := &Disk{
		options:  options,
		log:      newCommitLog(options.FS, options.FS.PathJoin(options.Directory, logDirectory)),
		backends: map[uint32]*Backend{},

		flushPermits: newFlushPermits(),
		warmUpPermit: make(chan struct{}, 1),
	}
	d.loadErasedGeneration()
	if err := d.migrateFormat1(); err != nil {
		return nil, fmt.Errorf("migrate %s from format 1: %w", options.Directory, err)
	}
	return d, nil
}

// Close closes the log. Every Backend must be closed, and RunCheckpointer must have returned.
func (d *Disk) Close() {
	d.log.close()
}

// ListShards returns the shards that have a directory. A Backend must be opened for each before any is loaded, because
// the log is kept only for the shards that have one.
func (d *Disk) ListShards() ([]cluster.ShardID, error) {
	names, err := d.options.FS.List(d.options.Directory)
	if err != nil {
		return nil, err
	}
	var shards []cluster.ShardID
	for _, name := range names {
		text, isShard := strings.CutPrefix(name, shardDirectoryPrefix)
		if shard, isValid := cluster.ParseShardID(text); isShard && isValid {
			shards = append(shards, shard)
		}
	}
	return shards, nil
}

func (d *Disk) getShardDirectory(shard cluster.ShardID) string {
	return d.options.FS.PathJoin(d.options.Directory, shardDirectoryPrefix+shard.String())
}

// OpenBackend returns the Backend of a shard that has none. It touches no file.
func (d *Disk) OpenBackend(shard *genpinv1.ShardIdentity) *Backend {
	b := &Backend{
		disk:   d,
		shard:  shard,
		number: cluster.GetShardID(shard).Pack(),
		files:  checkpointFiles{fs: d.options.FS, directory: d.getShardDirectory(cluster.GetShardID(shard))},
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.backends[b.number] = b
	return b
}

// RemoveBackend closes b and deletes its shard's files.
func (d *Disk) RemoveBackend(b *Backend) error {
	// Another shard's Load may be loading b.
	d.loadMutex.Lock()
	d.mutex.Lock()
	delete(d.backends, b.number)
	d.mutex.Unlock()
	d.loadMutex.Unlock()
	if err := b.Close(); err != nil {
		return err
	}
	if err := b.discardCheckpoint(); err != nil {
		return err
	}
	if err := d.options.FS.RemoveAll(b.files.directory); err != nil {
		return err
	}
	return cmp.Or(wal.SyncDirectory(d.options.FS, d.options.Directory), d.RemoveUnusedLog())
}

func (d *Disk) listBackends() []*Backend {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Collect(maps.Values(d.backends))
}

// Commit commits batches[i] to backends[i], with one fsync for all, and sets results[i]. It is a writer method of each of
// backends. After a result for which storekit.IsDiskFull holds, that batch must be committed again. At most maxGoroutineCount
// goroutines apply batches while the log is written.
func (d *Disk) Commit(backends []*Backend, batches []*genpinv1.CommitBatch, maxGoroutineCount int, results []error) {
	records := make([]logRecord, 0, len(backends))
	totalBytes := 0
	var writeErr error
	var controls sharedControls
	for index, b := range backends {
		writeErr = cmp.Or(writeErr, d.admitOlderData(batches[index].AfterGeneration))
		b.beginCommit(batches[index], &controls)
		records = appendRecords(records, b.record, b.number)
		totalBytes += len(b.record)
	}
	records = controls.prependRecord(records)
	minAssignedBytes := concurrentApplyBytes
	hasGoroutineForEach := maxGoroutineCount >= len(backends)
	if !hasGoroutineForEach {
		minAssignedBytes = max(minAssignedBytes, totalBytes/maxGoroutineCount)
	}
	clear(results)
	applyRange := func(start, end int) {
		for index := start; index < end; index++ {
			results[index] = classifyEngineError(backends[index].data.applyBatch(batches[index]))
		}
	}
	var applying sync.WaitGroup
	unassignedStart := 0
	unassignedBytes := 0
	for index, b := range backends {
		unassignedBytes += len(b.record)
		// The reads of a disk engine overlap with those of the other shards, and with the log's write.
		mayRead := b.data.diskEngine != nil && len(batches[index].Slices) > 0
		if unassignedBytes >= minAssignedBytes || (mayRead && hasGoroutineForEach) {
			start := unassignedStart
			applying.Go(func() { applyRange(start, index+1) })
			unassignedStart = index + 1
			unassignedBytes = 0
		}
	}
	if writeErr == nil {
		writeErr = d.log.writeRecords(records)
	}
	if writeErr == nil {
		applyRange(unassignedStart, len(backends))
	}
	applying.Wait()
	var preparing sync.WaitGroup
	for index, b := range backends {
		results[index] = cmp.Or(results[index], writeErr)
		if results[index] == nil && b.isOpenedBy(batches[index]) {
			preparing.Go(func() { b.data.prepareSearches(context.Background()) })
		}
	}
	preparing.Wait()
	for index, b := range backends {
		if results[index] == nil {
			b.finishCommit(batches[index])
		}
	}
}

// GetCheckpointCount returns the number of checkpoints that RunCheckpointer has written.
func (d *Disk) GetCheckpointCount() uint64 { return d.checkpointCount.Load() }

// GetLogByteCount returns the total size of the records that were replayed or committed.
func (d *Disk) GetLogByteCount() uint64 { return uint64(d.log.getEnd().byteCount) }
