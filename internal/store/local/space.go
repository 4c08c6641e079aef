package local

import (
	"math"

	"github.com/bilmora/genpin/internal/reclaim"
)

const (
	// maxLogExcess is the fraction of the data by which the log may exceed it. The documented disk size of 2.1 times the
	// data leaves as much again for the commits during the round.
	maxLogExcess = 0.05
	// maxWriteAmplification bounds the ratio of the data to the log at which a lack of space starts a round.
	maxWriteAmplification = 64
)

// roundSpace estimates the disk space of a round, which is one checkpoint of each shard. The log is truncated only at the
// end of a round, so a disk that has no space for one stays full.
type roundSpace struct {
	// growthBytes is the data that exceeds the shards' current checkpoints.
	growthBytes int64
	// A checkpoint coexists with its successor, which takes between minOverlapBytes and maxOverlapBytes more. They differ
	// if a checkpoint exceeds its shard's data, either because the data has shrunk or by the overhead of its encoding.
	minOverlapBytes, maxOverlapBytes int64
	// flushBytes is the sum of the disk engines' mvcc.Statistics.ReservedDiskBytes. Those are in no round.
	flushBytes     int64
	availableBytes int64
	// isRequested is set if a commit waits for the round.
	isRequested bool
	// requestedBytes is the free space for which a spool file waits, including what it must leave, or 0.
	requestedBytes int64
}

func (s *roundSpace) addShard(dataBytes, checkpointBytes int64) {
	s.growthBytes += max(dataBytes-checkpointBytes, 0)
	s.minOverlapBytes = max(s.minOverlapBytes, min(dataBytes, checkpointBytes))
	s.maxOverlapBytes = max(s.maxOverlapBytes, checkpointBytes)
}

func (s *roundSpace) getRequiredBytes() int64 { return s.growthBytes + s.maxOverlapBytes }

func (s *roundSpace) getMinRequiredBytes() int64 { return s.growthBytes + s.minOverlapBytes }

// isRoundDue reports whether a round fits the disk now, and might not after more commits.
func (s *roundSpace) isRoundDue(usage diskUsage, jitter float64) bool {
	// A round that cannot complete would only take the remaining space from the log.
	if s.availableBytes < s.getMinRequiredBytes() {
		return false
	}
	if s.isRequested {
		return true
	}
	// This limit ignores availableBytes, which other hosts on the same disk may need for their own rounds.
	if usage.logBytes >= max(minLogBytes, int64(float64(usage.dataBytes)*(1+maxLogExcess*jitter))) {
		return true
	}
	spareBytes := s.availableBytes - s.getRequiredBytes()
	if missingBytes := s.requestedBytes - s.availableBytes; missingBytes > 0 && missingBytes <= usage.logBytes {
		spareBytes = 0
	}
	return float64(usage.logBytes) >= float64(max(spareBytes, usage.dataBytes/maxWriteAmplification))*jitter
}

// RequestSpace returns the free space that the host needs for its next round of checkpoints. If byteCount more is available
// only after a round, it starts one. The caller repeats the call while it waits.
func (b *Backend) RequestSpace(byteCount uint64) (reservedBytes uint64) {
	reservedBytes = uint64(b.disk.reservedBytes.Load())
	b.disk.requestedBytes.Store(int64(byteCount + reservedBytes))
	return reservedBytes
}

// reclaimSpace returns the available space. If that is below targetBytes, it first frees the blocks of the removed
// segments and checkpoints, which are otherwise freed more slowly than a round writes.
func (d *Disk) reclaimSpace(targetBytes int64) (availableBytes int64) {
	if availableBytes = d.getAvailableBytes(); availableBytes >= targetBytes {
		return availableBytes
	}
	reclaim.FreeRemovedFiles(d.log.directory)
	for _, b := range d.listBackends() {
		reclaim.FreeRemovedFiles(b.files.directory)
	}
	return d.getAvailableBytes()
}

// getAvailableBytes returns math.MaxInt64 if the file system does not report its usage.
func (d *Disk) getAvailableBytes() int64 {
	usage, err := d.options.FS.GetDiskUsage(d.options.Directory)
	if err != nil {
		return math.MaxInt64
	}
	return int64(min(usage.AvailBytes, math.MaxInt64))
}
