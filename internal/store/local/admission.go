package local

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"github.com/bilmora/genpin/internal/wait"
)

const (
	// A commit takes its size in the log, and up to as much again in the next checkpoints.
	commitSpaceFactor = 2
	// New data may take 1/logMarginDivisor of its size in the log more in a checkpoint than the engine's statistics count.
	logMarginDivisor = 4
	// restorePollInterval is the time between the checks of a restore that waits for a round.
	restorePollInterval = 50 * time.Millisecond
)

// admission keeps commits and restores out of the space of the next round of checkpoints.
type admission struct {
	// admittedBytes is the space of the commits that are in progress.
	admittedBytes atomic.Int64
	// isRoundRequested is set by a refused commit, and cleared by an admitted one or an empty log.
	isRoundRequested atomic.Bool
	// stalledFlushCount is the number of flushes that wait for disk space. Commits would grow their shards' memtables.
	stalledFlushCount atomic.Int32
	// temporaryBytes is the size of the checkpoint that is being written. The round's estimate already includes it.
	temporaryBytes atomic.Int64
	// replacementMutex is held while a checkpoint replaces its predecessor, when temporaryBytes and the disk disagree.
	replacementMutex wait.Mutex
}

// countingWriter adds the size of each completed write to byteCount.
type countingWriter struct {
	output    io.Writer
	byteCount *atomic.Int64
}

func (w countingWriter) Write(data []byte) (int, error) {
	count, err := w.output.Write(data)
	w.byteCount.Add(int64(count))
	return count, err
}

// getMarginBytes covers the error of getRequiredBytes, and the commits that only raise a floor.
func (u diskUsage) getMarginBytes() int64 {
	return u.dataBytes/maxWriteAmplification + u.logBytes/logMarginDivisor
}

// getAdmissionBytes returns the free space that a commit must leave.
func (s *roundSpace) getAdmissionBytes(usage diskUsage) int64 {
	return s.getRequiredBytes() + s.flushBytes + usage.getMarginBytes()
}

// GetMaxCommitBytes returns the size beyond which a commit should take no further generation.
func (b *Backend) GetMaxCommitBytes() int { return b.disk.log.segmentBytes }

// AdmitCommit reports whether a commit of byteCount, to any shards of the Disk, leaves the space for a round of checkpoints.
// If so, the caller must call release after the commit. Otherwise a round starts if it fits, and the caller tries again.
func (b *Backend) AdmitCommit(byteCount int) (release func(), isAdmitted bool) {
	d := b.disk
	commitBytes := commitSpaceFactor * int64(byteCount)
	admittedBytes := d.admission.admittedBytes.Add(commitBytes)
	release = func() { d.admission.admittedBytes.Add(-commitBytes) }
	isAdmitted = d.admission.stalledFlushCount.Load() == 0 && d.hasSpareBytes(admittedBytes)
	d.admission.isRoundRequested.Store(!isAdmitted)
	if !isAdmitted {
		release()
		return nil, false
	}
	return release, true
}

// waitForRestoreSpace returns once a restore can write byteCount and leave the space for a round, or no round can free space.
// Meanwhile it requests a round, and byteCount counts as admitted, so that commits do not take the space first.
func (d *Disk) waitForRestoreSpace(ctx context.Context, byteCount int64) error {
	d.admission.admittedBytes.Add(byteCount)
	defer d.admission.admittedBytes.Add(-byteCount)
	for !d.hasSpareBytes(d.admission.admittedBytes.Load()) && d.canRoundFreeSpace() {
		d.admission.isRoundRequested.Store(true)
		if err := wait.Sleep(ctx, restorePollInterval); err != nil {
			return err
		}
	}
	return nil
}

// canRoundFreeSpace reports whether a round fits the disk, and would trim a significant amount of log.
func (d *Disk) canRoundFreeSpace() bool {
	d.admission.replacementMutex.Lock()
	defer d.admission.replacementMutex.Unlock()
	round := d.estimateRound()
	targetBytes := round.space.getMinRequiredBytes() - d.admission.temporaryBytes.Load()
	return round.usage.logBytes > round.usage.dataBytes/maxWriteAmplification && targetBytes <= d.reclaimSpace(targetBytes)
}

func (d *Disk) hasSpareBytes(byteCount int64) bool {
	computeTargetBytes := func() int64 {
		round := d.estimateRound()
		// Any commit can extend the current segment with zeros.
		return byteCount + int64(d.log.segmentBytes) + round.space.getAdmissionBytes(round.usage)
	}
	// A disk with ample space does not wait for the fsyncs under replacementMutex.
	if computeTargetBytes() <= d.getAvailableBytes() {
		return true
	}
	d.admission.replacementMutex.Lock()
	defer d.admission.replacementMutex.Unlock()
	targetBytes := computeTargetBytes() - d.admission.temporaryBytes.Load()
	return targetBytes <= d.reclaimSpace(targetBytes)
}

// GetSpareBytes returns the free space beyond what the next round of checkpoints needs.
func (d *Disk) GetSpareBytes() uint64 {
	return uint64(max(d.getAvailableBytes()-d.reservedBytes.Load(), 0))
}
