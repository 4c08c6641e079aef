package local

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"time"

	"github.com/bilmora/genpin/internal/checkpoint"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// minLogBytes keeps a small host from writing checkpoints continually.
	minLogBytes = 32 << 20
	// Each threshold is multiplied by a random factor in [1 - maxJitter, 1], so that replicas do not coincide.
	maxJitter = 0.3
	// Age alone makes a checkpoint due only after idleRatio times the duration of the previous round. Otherwise
	// checkpoints could saturate a disk, and starve the commits and the backups on it.
	idleRatio            = 9
	maxCheckpointPolling = time.Second
	// The mean delay after a failed checkpoint is checkpointRetryDelay, or retryRatio times its duration if that is more.
	checkpointRetryDelay = 5 * time.Second
	retryRatio           = 4
	// A failed checkpoint counts for at most its size at retryBytesPerSecond, because its duration includes any pause of the host.
	retryBytesPerSecond = 32 << 20
)

// Failpoints of a checkpoint: before its last fsync, and between its rename and the removal of what it replaces.
const (
	FailpointCheckpointUnsynced = "store.checkpoint_unsynced"
	FailpointCheckpointRenamed  = "store.checkpoint_renamed"
)

// diskUsage, summed over a host's shards, decides whether a checkpoint is due.
type diskUsage struct {
	dataBytes, checkpointBytes, logBytes int64
}

// isCheckpointDue reports whether a checkpoint would free enough disk space to be worth writing. logSize is the
// configured threshold; it is lowered for a small host, and raised for a large one to bound write amplification.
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

// computeRetryDelay returns a random delay, so that hosts whose checkpoints fit a shared disk only one at a time do not coincide again.
func computeRetryDelay(interval, failedDuration time.Duration, checkpointBytes int64) time.Duration {
	failedDuration = min(failedDuration, time.Duration(checkpointBytes/retryBytesPerSecond)*time.Second)
	return rand.N(2 * max(min(checkpointRetryDelay, interval), retryRatio*failedDuration))
}

// RunCheckpointer writes the checkpoints of memory engines until ctx ends: one at a time, which bounds the extra disk space, and always of
// the shard that holds the log back most.
func (d *Disk) RunCheckpointer(ctx context.Context) {
	settings := d.options.Checkpoint
	pollInterval := min(maxCheckpointPolling, settings.Interval/4)
	jitter := 1 - maxJitter*rand.Float64()
	for wait.SleepAligned(ctx, pollInterval) == nil {
		// The removal of a shard, or a crash after a checkpoint, leaves segments that no checkpoint needs.
		if err := d.trimLog(); err != nil {
			d.options.Logger.Warn("cannot trim the commit log", "error", err)
		}
		if err := d.advanceErasure(ctx); err != nil && ctx.Err() == nil {
			d.options.Logger.Warn("cannot advance erasure", "error", err)
		}
		// One round at most, so that shards which are due again at once do not keep the disk busy.
		for range d.listBackends() {
			due := d.findDueBackend(jitter)
			if due == nil {
				break
			}
			startedAt := time.Now()
			if err := d.replaceCheckpoint(ctx, due); err != nil {
				if ctx.Err() == nil {
					d.options.Logger.Warn("checkpoint failed", "shard", cluster.GetShardID(due.shard), "error", err)
				}
				space := d.estimateRound().space
				_ = wait.Sleep(ctx, computeRetryDelay(settings.Interval, time.Since(startedAt), space.getRequiredBytes()))
				break
			}
			jitter = 1 - maxJitter*rand.Float64()
		}
	}
}

// roundEstimate describes the next round of the loaded shards.
type roundEstimate struct {
	// oldest has the oldest checkpoint. It is nil if no shard is loaded.
	oldest           *Backend
	oldestCheckpoint *checkpointInfo
	usage            diskUsage
	// space has neither availableBytes nor requestedBytes set.
	space    roundSpace
	duration time.Duration
}

func (d *Disk) estimateRound() (round roundEstimate) {
	for _, b := range d.listBackends() {
		// Once its restore ends, a shard's next checkpoint coexists with the restored one.
		round.space.maxOverlapBytes = max(round.space.maxOverlapBytes, b.restoredBytes.Load())
		info, data := b.getCheckpoint(), b.readable.Load()
		if info == nil || data == nil {
			continue
		}
		statistics := data.engine.GetStatistics()
		if data.diskEngine != nil {
			round.space.flushBytes += statistics.ReservedDiskBytes
			continue
		}
		dataBytes := max(data.history.estimateCheckpointBytes(statistics), b.pendingCheckpointBytes.Load())
		round.space.addShard(dataBytes, info.byteCount)
		round.usage.dataBytes += dataBytes
		round.usage.checkpointBytes += info.byteCount
		round.duration += info.duration
		if round.oldest == nil || info.mark.position < round.oldestCheckpoint.mark.position {
			round.oldest = b
			round.oldestCheckpoint = info
		}
	}
	if round.oldest != nil {
		round.usage.logBytes = d.log.getEnd().byteCount - round.oldestCheckpoint.mark.byteCount
	}
	return round
}

// findDueBackend returns the loaded shard with the oldest checkpoint if that is due, and nil otherwise.
func (d *Disk) findDueBackend(jitter float64) *Backend {
	round := d.estimateRound()
	settings, usage, space := d.options.Checkpoint, round.usage, round.space
	// The margin is for the smallest log that starts a round, and as much again during the round.
	d.reservedBytes.Store(space.getRequiredBytes() + space.flushBytes + 2*usage.dataBytes/maxWriteAmplification)
	if round.oldest == nil {
		return nil
	}
	isOld := time.Since(round.oldestCheckpoint.time) >= computeMaxAge(settings.Interval, round.duration, jitter)
	space.requestedBytes = d.requestedBytes.Swap(0)
	space.availableBytes = d.reclaimSpace(max(space.getRequiredBytes()+usage.logBytes, space.requestedBytes))
	if d.isBeforeErasureBoundary(round.oldestCheckpoint) {
		return round.oldest
	}
	if usage.logBytes == 0 {
		d.admission.isRoundRequested.Store(false)
		return nil
	}
	space.isRequested = d.admission.isRoundRequested.Load()
	if isOld || usage.isCheckpointDue(int64(settings.LogSize), jitter) || space.isRoundDue(usage, jitter) {
		return round.oldest
	}
	return nil
}

func (d *Disk) replaceCheckpoint(ctx context.Context, b *Backend) error {
	if err := b.writeCheckpoint(ctx); errors.Is(err, errNotLoaded) {
		return nil // The shard is being restored or removed.
	} else if err != nil {
		return err
	}
	d.checkpointCount.Add(1)
	return d.trimLog()
}

// trimLog removes the segments that precede every shard's checkpoint.
func (d *Disk) trimLog() error {
	if !d.hasCheckpointPositions.Load() {
		return nil
	}
	// A shard that gets a checkpoint during the loop has no record below keptPosition.
	keptPosition := d.log.getEnd().position
	for _, other := range d.listBackends() {
		if info := other.getCheckpoint(); info != nil {
			keptPosition = min(keptPosition, info.mark.position)
		}
	}
	return d.log.removeBefore(keptPosition)
}

func (b *Backend) writeCheckpoint(ctx context.Context) error {
	b.checkpointMutex.Lock()
	defer b.checkpointMutex.Unlock()
	options, admission := &b.disk.options, &b.disk.admission
	startedAt := time.Now()
	source, err := b.openSnapshot(0)
	if err != nil {
		return err
	}
	b.pendingCheckpointBytes.Store(source.data.history.estimateCheckpointBytes(source.data.engine.GetStatistics()))
	defer b.pendingCheckpointBytes.Store(0)
	byteCount, err := b.files.writeFile(source.mark.position, func(output io.Writer) error {
		defer source.Close()
		if err := checkpoint.Write(ctx, countingWriter{output, &admission.temporaryBytes}, b.shard, source, &checkpoint.Pacer{}); err != nil {
			return err
		}
		options.Faults.Reach(FailpointCheckpointUnsynced)
		return nil
	})
	source.Close()
	if err != nil {
		admission.temporaryBytes.Store(0)
		return err
	}
	options.Faults.Reach(FailpointCheckpointRenamed)
	admission.replacementMutex.Lock()
	defer admission.replacementMutex.Unlock()
	admission.temporaryBytes.Store(0)
	info := &checkpointInfo{mark: source.mark, byteCount: byteCount, time: time.Now(), duration: time.Since(startedAt)}
	b.setCheckpoint(info)
	options.Logger.Info("wrote checkpoint", "shard", cluster.GetShardID(b.shard), "generation", source.state.Generation, "bytes", byteCount, "duration", info.duration)
	if _, _, err = b.files.removeOld(); err != nil {
		return err
	}
	return b.files.fs.RemoveAll(b.getSegmentDirectory())
}
