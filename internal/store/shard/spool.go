package shard

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/checkpoint"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/internal/wal"
	"github.com/bilmora/genpin/storekit"
)

const (
	spoolFileName     = "snapshot.spool"
	spoolChunkBytes   = 256 << 10
	spoolPollInterval = 100 * time.Millisecond
	// A growth of less than 1/minGrowthDivisor of a shard's stored bytes fits the margin of the documented disk size.
	minGrowthDivisor = 64
	// A stored byte takes up to growthSpaceFactor bytes of disk, in checkpoints and segments.
	growthSpaceFactor = 5
)

var errNoSpoolSpace = errors.New("the disk lacks the space")

// spoolNameMutex is held while a file has spoolFileName, so that concurrent snapshots get different files.
var spoolNameMutex sync.Mutex

// spaceReserver is a storekit.Backend that needs free space on the disk of the spool files.
type spaceReserver interface {
	// RequestSpace asks for byteCount of free space, and returns what must stay free beyond that.
	RequestSpace(byteCount uint64) (reservedBytes uint64)
}

// spoolFailurePolicy says what happens to a snapshot that cannot be spooled.
type spoolFailurePolicy int

const (
	// expireOnSpoolFailure fails the consumer after a write error, or when the replica pauses and the disk lacks the space.
	expireOnSpoolFailure spoolFailurePolicy = iota
	// retainOnSpoolFailure lets the consumer complete, even if the replica pauses.
	retainOnSpoolFailure
)

// spoolingSnapshot is the snapshot of a backup or a transfer. Once the history has grown halfway to the budget, or the disk runs
// short, it moves the unread chunks to a local file and releases the data, so that a slow consumer completes without pausing the replica.
// AppendChunk never waits for a write of that file, because a peer abandons a transfer after peerTimeout.
type spoolingSnapshot struct {
	*expiringSnapshot
	monitor sync.WaitGroup
	// spoolFile is set by monitor before it adds to queue.
	spoolFile vfs.File
	// output and reservedBytes, which spooling leaves free on the disk, are used by monitor only.
	output        checkpoint.SyncingWriter
	reservedBytes uint64

	// readMutex guards the fields below and the chunks of queue.
	readMutex wait.Mutex
	// unreadBytes estimates what remains in expiringSnapshot.
	unreadBytes uint64
	// isExhausted reports that expiringSnapshot must not be read again.
	isExhausted bool
	// queue has the chunks that precede those of expiringSnapshot.
	queue []*spooledChunk
}

type spooledChunk struct {
	// data is nil once spoolFile has it.
	data     []byte
	offset   int64
	length   int
	checksum uint32
}

func (s *Shard) openSpoolingSnapshot(current *View, policy spoolFailurePolicy) (*spoolingSnapshot, error) {
	inner, err := s.openSnapshot(current)
	if err != nil {
		return nil, err
	}
	return s.startSpooling(inner, policy), nil
}

func (s *Shard) startSpooling(inner *expiringSnapshot, policy spoolFailurePolicy) *spoolingSnapshot {
	statistics := s.Backend.GetStatistics()
	thresholdBytes := (statistics.HistoryBytes + uint64(s.node.Config.GetHistoryBudget(s.node.Spec.Store))) / 2
	snapshot := &spoolingSnapshot{expiringSnapshot: inner, unreadBytes: statistics.LiveBytes + statistics.HistoryBytes}
	if !s.snapshotsDelayCollection() {
		return snapshot
	}
	snapshot.monitor.Go(func() {
		defer snapshot.closeSpoolFileAtExpiry()
		minStoredBytes, isDiskShort := s.computeStoredBytes(statistics), false
		for wait.Sleep(inner.ctx, spoolPollInterval) == nil {
			latest, isPaused := s.Backend.GetStatistics(), s.isHistoryFull()
			storedBytes := s.computeStoredBytes(latest)
			minStoredBytes = min(minStoredBytes, storedBytes)
			if growthBytes := storedBytes - minStoredBytes; !isDiskShort && growthBytes > minStoredBytes/minGrowthDivisor {
				isDiskShort = snapshot.requestSpoolSpace(growthSpaceFactor*growthBytes) != nil
			}
			if latest.HistoryBytes < thresholdBytes && !isPaused && !isDiskShort {
				continue
			}
			err := snapshot.spoolUnreadChunks()
			if _, isExhausted := snapshot.getUnreadBytes(); isExhausted || inner.ctx.Err() != nil {
				return
			}
			if errors.Is(err, errNoSpoolSpace) && (!isPaused || policy == retainOnSpoolFailure) {
				continue
			}
			if policy == expireOnSpoolFailure {
				inner.timer.cancel(fmt.Errorf("the backup or transfer is too slow for history_budget, and cannot be spooled to %s: %w", s.node.Directory, err))
			} else {
				s.logger.Warn("cannot spool a slow transfer, which may pause the replica at history_budget", "error", err)
			}
			return
		}
	})
	return snapshot
}

// computeStoredBytes returns the size of the versions that take disk space. An open snapshot lets it grow: checkpoints contain
// the uncollected tombstones, which LiveBytes includes, and a disk engine's segments contain all uncollected versions.
func (s *Shard) computeStoredBytes(statistics storekit.Statistics) uint64 {
	if s.node.Config.GetStore(s.node.Spec.Store).Engine == cluster.EngineDisk {
		return statistics.LiveBytes + statistics.HistoryBytes
	}
	return statistics.LiveBytes
}

func (s *Shard) isHistoryFull() bool {
	return s.GetPhase() == genpinv1.ReplicaPhase_REPLICA_PHASE_HISTORY_FULL
}

func (s *spoolingSnapshot) getUnreadBytes() (unreadBytes uint64, isExhausted bool) {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	return s.unreadBytes, s.isExhausted
}

// spoolUnreadChunks loses no chunk if it fails. It may be called again after errNoSpoolSpace.
func (s *spoolingSnapshot) spoolUnreadChunks() error {
	for pacer := new(checkpoint.Pacer); ; pacer.Pause() {
		if _, isExhausted := s.getUnreadBytes(); isExhausted {
			break
		}
		// The check precedes each chunk, because other snapshots spool to the same disk.
		if err := s.requestSpoolSpace(0); err != nil {
			return err
		}
		if s.spoolFile == nil {
			if err := s.createSpoolFile(); err != nil {
				return err
			}
		}
		if err := s.spoolNextChunk(); err != nil {
			return err
		}
	}
	if s.spoolFile != nil {
		s.shard.logger.Info("spooled the rest of a slow backup or transfer to disk", "bytes", s.output.ByteCount)
	}
	return nil
}

// requestSpoolSpace returns errNoSpoolSpace unless the disk has the space for the unread chunks and marginBytes more.
func (s *spoolingSnapshot) requestSpoolSpace(marginBytes uint64) error {
	unreadBytes, _ := s.getUnreadBytes()
	if s.spoolFile == nil {
		s.reservedBytes = unreadBytes / 4
	}
	requiredBytes := unreadBytes + s.reservedBytes
	if backend, isReserver := s.shard.Backend.(spaceReserver); isReserver {
		requiredBytes += backend.RequestSpace(requiredBytes)
	}
	requiredBytes += marginBytes
	if usage, err := s.shard.node.FS.GetDiskUsage(s.shard.node.Directory); err == nil && usage.AvailBytes < requiredBytes {
		return fmt.Errorf("%w: %d bytes are available, %d are required", errNoSpoolSpace, usage.AvailBytes, requiredBytes)
	}
	return nil
}

func (s *spoolingSnapshot) createSpoolFile() error {
	spoolNameMutex.Lock()
	defer spoolNameMutex.Unlock()
	fs := s.shard.node.FS
	path := fs.PathJoin(s.shard.node.Directory, spoolFileName)
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	s.spoolFile, s.output = file, checkpoint.SyncingWriter{Output: file, File: file}
	// The space of an unlinked file is freed even if the process crashes. After a power loss, the name must not lead to
	// values that no round of erasure knows of.
	if err := fs.Remove(path); err != nil {
		return err
	}
	return wal.SyncDirectory(fs, s.shard.node.Directory)
}

func (s *spoolingSnapshot) spoolNextChunk() error {
	s.readMutex.Lock()
	data, _, err := s.appendSourceChunk(nil, spoolChunkBytes)
	if err != nil || len(data) == 0 {
		s.readMutex.Unlock()
		return err
	}
	chunk := &spooledChunk{data: data, offset: s.output.ByteCount, length: len(data), checksum: crc32.ChecksumIEEE(data)}
	s.queue = append(s.queue, chunk)
	s.readMutex.Unlock()

	// A vfs.File may modify the slice that it writes.
	if _, err := s.output.Write(slices.Clone(data)); err != nil {
		return err
	}
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	chunk.data = nil
	return nil
}

func (s *spoolingSnapshot) AppendChunk(buffer []byte, targetBytes int) ([]byte, bool, error) {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	if s.ctx.Err() != nil {
		return nil, false, context.Cause(s.ctx)
	}
	s.timer.restart()
	if len(s.queue) == 0 {
		return s.appendSourceChunk(buffer, targetBytes)
	}
	chunk := s.queue[0]
	s.queue = s.queue[1:]
	if chunk.data != nil {
		return append(buffer, chunk.data...), false, nil
	}
	extended := slices.Grow(buffer, chunk.length)[:len(buffer)+chunk.length]
	data := extended[len(buffer):]
	if _, err := io.ReadFull(io.NewSectionReader(s.spoolFile, chunk.offset, int64(chunk.length)), data); err != nil {
		return nil, false, fmt.Errorf("read the spool file at offset %d: %w", chunk.offset, err)
	}
	if checksum := crc32.ChecksumIEEE(data); checksum != chunk.checksum {
		return nil, false, fmt.Errorf("the chunk at offset %d of the spool file has checksum %08x, expected %08x", chunk.offset, checksum, chunk.checksum)
	}
	return extended, false, nil
}

// appendSourceChunk reads expiringSnapshot. It cancels ctx after a failure, so that AppendChunk cannot report a truncated snapshot
// as complete. The caller must hold readMutex.
func (s *spoolingSnapshot) appendSourceChunk(buffer []byte, targetBytes int) ([]byte, bool, error) {
	if s.isExhausted {
		return buffer, true, nil
	}
	extended, isLast, err := s.expiringSnapshot.AppendChunk(buffer, targetBytes)
	if err != nil {
		s.timer.cancel(err)
		return nil, false, err
	}
	s.unreadBytes -= min(s.unreadBytes, uint64(len(extended)-len(buffer)))
	if isLast {
		s.releaseSource(storageTimeout)
	}
	return extended, isLast, nil
}

// finishReading releases the data, and allows completionTimeout until the next progress. AppendChunk must not be called afterwards.
func (s *spoolingSnapshot) finishReading() {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	s.releaseSource(completionTimeout)
}

// releaseSource lets collection go on, and allows timeout until the next progress. The caller must hold readMutex.
func (s *spoolingSnapshot) releaseSource(timeout time.Duration) {
	s.isExhausted = true
	s.releaseData()
	s.timer.restartWith(timeout)
}

func (s *spoolingSnapshot) Close() {
	s.timer.cancel(nil)
	s.monitor.Wait()
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	s.expiringSnapshot.Close()
}

// closeSpoolFileAtExpiry does not wait for Close, which a consumer that is blocked in a send does not call.
func (s *spoolingSnapshot) closeSpoolFileAtExpiry() {
	<-s.ctx.Done()
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	if s.spoolFile != nil {
		_ = s.spoolFile.Close() // Its contents are discarded.
	}
}
