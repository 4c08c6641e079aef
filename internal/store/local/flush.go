package local

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/checkpoint"
	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/storekit"
)

const (
	// A host's replay cost is the size of its log records plus mvcc.DiskEngine.TakeReplayCost. A shard is flushed
	// once that has grown by maxReplayCost, which bounds the time of a restart and the memtables.
	maxReplayCost = 48 << 20
	// maxDirtyBytes bounds what one flush writes, where small changes rewrite large blocks.
	maxDirtyBytes = 128 << 20
	// The writer waits for a flush while the next one is overdue by maxOverdueFactor.
	maxOverdueFactor = 2
	// idleFlushInterval is the least time between the flushes that only free disk space.
	idleFlushInterval = time.Second
	// spaceRetryDelay separates the attempts of a flush to write to a full disk.
	spaceRetryDelay = 250 * time.Millisecond
	// processorsPerFlush leaves most processors to reads and commits while flushes keep up.
	processorsPerFlush = 4
	// A compaction takes up to 1/compactionSpaceDivisor of the free space, because those of other shards run beside it.
	compactionSpaceDivisor = 8
)

func newFlushPermits() chan struct{} {
	return make(chan struct{}, max(runtime.GOMAXPROCS(0)/processorsPerFlush, 1))
}

// flushSchedule says when the next flush of a disk engine is due. It belongs to the writer.
type flushSchedule struct {
	// running is the flush in progress, or one whose result has not been seen. It is nil otherwise.
	running *runningFlush
	// replayCost is the Disk's when the last flush began, less a random amount that keeps the shards from coinciding.
	replayCost int64
	checkedAt  time.Time
	startCount int
}

// runningFlush is a flush and the checkpoint that follows it, on their own goroutine.
type runningFlush struct {
	cancel context.CancelFunc
	// urgent is closed once the next flush is due. This one then needs no permit, and stops pausing.
	urgent   chan struct{}
	isUrgent atomic.Bool
	// lacksSpace has capacity 1, and is notified at each attempt that fails for that reason.
	lacksSpace chan struct{}
	// done is closed once err is set.
	done chan struct{}
	err  error
}

// getDueFactor returns a number that reaches 1 when the changes since the last flush call for another.
func (b *Backend) getDueFactor() float64 {
	d := b.disk
	replayCost := d.replayCost.Load() - b.data.flushes.replayCost
	return max(
		float64(replayCost)/float64(min(maxReplayCost, int64(d.options.Checkpoint.LogSize))),
		float64(b.data.diskEngine.GetDirtyBytes())/maxDirtyBytes,
	)
}

// scheduleFlush starts a flush of the disk engine if one is due. It waits while flushes do not keep up with the commits.
// It belongs to the writer.
func (b *Backend) scheduleFlush(ctx context.Context) error {
	schedule := &b.data.flushes
	dueFactor := b.getDueFactor()
	if running := schedule.running; running != nil {
		if !running.wait(ctx, dueFactor) {
			return nil
		}
		if running.err != nil {
			return fmt.Errorf("%w: flush: %w", storekit.ErrUnavailable, running.err)
		}
		schedule.running = nil
	}
	// A checkpoint must not hold a generation that the log lacks.
	if isCommitted := b.commitStart.position == 0; isCommitted && (dueFactor >= 1 || b.needsIdleFlush()) {
		b.startFlush()
	}
	return nil
}

// wait reports whether the flush has ended. dueFactor is that of the next one.
func (f *runningFlush) wait(ctx context.Context, dueFactor float64) (hasEnded bool) {
	if dueFactor >= 1 && !f.isUrgent.Swap(true) {
		close(f.urgent)
	}
	if dueFactor >= maxOverdueFactor {
		select {
		case <-f.done:
		case <-f.lacksSpace: // AdmitCommit refuses commits instead, so that the shard reports its full disk.
		case <-ctx.Done():
		}
	}
	select {
	case <-f.done:
		return true
	default:
		return false
	}
}

// needsIdleFlush reports whether a flush would free disk space or shorten a restart, although few changes wait for it.
func (b *Backend) needsIdleFlush() bool {
	d, data := b.disk, b.data
	if time.Since(data.flushes.checkedAt) < min(idleFlushInterval, d.options.Checkpoint.Interval) {
		return false
	}
	data.flushes.checkedAt = time.Now()
	b.limitGarbage()
	info := b.getCheckpoint()
	isWanted := d.admission.isRoundRequested.Load() || time.Since(info.time) >= d.options.Checkpoint.Interval
	hasLog := d.log.getEnd().position > info.mark.position
	// The engine knows how far it has erased only after a flush.
	isErasureUnknown := d.erasure.requestedGeneration.Load() > d.erasure.erasedGeneration.Load() && data.flushes.startCount == 0
	isErasureDue := isErasureUnknown || d.isBeforeErasureBoundary(info)
	return !info.isManifest || (isWanted && hasLog) || isErasureDue || data.diskEngine.CanFreeSpace()
}

// limitGarbage keeps the garbage of all shards below the free space, so that it does not fill a disk that the data fits.
func (b *Backend) limitGarbage() {
	b.data.diskEngine.LimitGarbage(b.disk.getAvailableBytes() / int64(max(len(b.disk.listBackends()), 1)))
}

func (b *Backend) startFlush() {
	d := b.disk
	b.limitGarbage()
	ctx, cancel := context.WithCancel(context.Background())
	running := &runningFlush{
		cancel: cancel, urgent: make(chan struct{}), lacksSpace: make(chan struct{}, 1), done: make(chan struct{}),
	}
	b.data.flushes.running = running
	b.data.flushes.startCount++
	jitter := int64(maxJitter * rand.Float64() * float64(min(maxReplayCost, int64(d.options.Checkpoint.LogSize))))
	b.data.flushes.replayCost = d.replayCost.Load() - jitter
	flush, state, mark := b.data.diskEngine.Freeze(), b.state, d.log.getEnd()
	go func() {
		defer close(running.done)
		defer cancel()
		select {
		case d.flushPermits <- struct{}{}:
			defer func() { <-d.flushPermits }()
		case <-running.urgent:
		case <-ctx.Done():
		}
		if running.err = b.writeManifest(flush, b.buildFlushOptions(ctx, running), state, mark); running.err == nil {
			d.checkpointCount.Add(1)
			running.err = d.trimLog()
		}
	}()
}

// stopFlush abandons the flush in progress, if there is one. It belongs to the writer.
func (d *dataset) stopFlush() {
	if running := d.flushes.running; running != nil {
		running.cancel()
		<-running.done
	}
}

func (b *Backend) buildFlushOptions(ctx context.Context, running *runningFlush) mvcc.FlushOptions {
	var pacer checkpoint.Pacer
	return mvcc.FlushOptions{
		GetSpareBytes: b.disk.getCompactionBytes,
		Pause: func() error {
			if !running.isUrgent.Load() {
				pacer.Pause()
			}
			return ctx.Err()
		},
		Retry: func(write func() error) error {
			err := write()
			if !storekit.IsDiskFull(err) {
				return err
			}
			b.disk.admission.stalledFlushCount.Add(1)
			defer b.disk.admission.stalledFlushCount.Add(-1)
			for ; storekit.IsDiskFull(err); err = write() {
				wait.Notify(running.lacksSpace)
				if err := wait.Sleep(ctx, spaceRetryDelay); err != nil {
					return err
				}
			}
			return err
		},
	}
}

// buildLoadOptions returns the options of a flush that is part of a load or a restore, for which the shard waits.
func (b *Backend) buildLoadOptions(ctx context.Context) mvcc.FlushOptions {
	return mvcc.FlushOptions{
		GetSpareBytes: b.disk.getCompactionBytes,
		Pause:         ctx.Err,
		Retry:         func(write func() error) error { return write() },
	}
}

func (d *Disk) getCompactionBytes() int64 { return d.getAvailableBytes() / compactionSpaceDivisor }

// writeManifest runs flush, and makes its result the shard's checkpoint. state and mark are those of its Freeze.
func (b *Backend) writeManifest(
	flush *mvcc.Flush, options mvcc.FlushOptions, state *genpinv1.ReplicaState, mark logMark,
) error {
	manifest, err := flush.Run(options)
	if err != nil {
		return err
	}
	faults := b.disk.options.Faults
	err = options.Retry(func() error {
		_, err := b.files.writeFile(mark.position, func(output io.Writer) error {
			err := checkpoint.Write(context.Background(), output, b.shard, &manifestSnapshot{state, manifest}, nil)
			if err == nil && state.Generation > 0 {
				faults.Reach(FailpointCheckpointUnsynced)
			}
			return err
		})
		return err
	})
	if err != nil {
		return err
	}
	if state.Generation > 0 {
		faults.Reach(FailpointCheckpointRenamed)
	}
	b.setCheckpoint(&checkpointInfo{mark: mark, time: time.Now(), isManifest: true})
	if _, _, err := b.files.removeOld(); err != nil {
		return err
	}
	return flush.RemoveObsoleteFiles()
}

// manifestSnapshot is a storekit.Snapshot whose only chunk is the manifest of a disk engine.
type manifestSnapshot struct {
	state    *genpinv1.ReplicaState
	manifest []byte
}

func (s *manifestSnapshot) GetState() *genpinv1.ReplicaState { return s.state }

func (s *manifestSnapshot) AppendChunk(buffer []byte, _ int) ([]byte, bool, error) {
	return append(buffer, s.manifest...), true, nil
}

func (s *manifestSnapshot) Close() {}

// flushWithoutManifest bounds the memtable while the long log of another engine is replayed. The checkpoint of that engine
// stays the shard's, so no manifest refers to the files that this removes.
func (b *Backend) flushWithoutManifest(ctx context.Context) error {
	flush := b.data.diskEngine.Freeze()
	if _, err := flush.Run(b.buildLoadOptions(ctx)); err != nil {
		return err
	}
	return flush.RemoveObsoleteFiles()
}

// loadManifest gives the shard's new engine the data of a checkpoint that a disk engine has written.
func (b *Backend) loadManifest(ctx context.Context, state *genpinv1.ReplicaState, manifest []byte) error {
	if data := b.data; data.diskEngine != nil {
		if err := data.diskEngine.LoadManifest(manifest); err != nil {
			return err
		}
		if data.documents != nil {
			if err := data.documents.RebuildIndex(ctx, state.Floor, state.Generation); err != nil {
				return err
			}
		}
		return data.finishImport(state)
	}
	// The store's engine has been changed to memory. Its first checkpoint removes the segments.
	pool := mvcc.NewDiskPool(0)
	defer pool.Close()
	source := mvcc.NewDiskEngine(pool, b.files.fs, b.getSegmentDirectory())
	defer source.Close()
	if err := source.LoadManifest(manifest); err != nil {
		return err
	}
	exporter, err := source.Export(state.Floor, state.Generation)
	if err != nil {
		return err
	}
	defer exporter.Close()
	err = mvcc.VisitChunks(exporter, func(chunk []byte) error { return errors.Join(b.data.engine.Import(chunk), ctx.Err()) })
	if err != nil {
		return err
	}
	return b.data.finishImport(state)
}
