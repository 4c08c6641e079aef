package local

import (
	"errors"
	"math"
	"os"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/bilmora/genpin/internal/wal"

	"github.com/bilmora/genpin/internal/wait"
)

const (
	// The log is truncated in whole segments, so they are small, also in proportion to a small disk.
	minSegmentBytes = 256 << 10
	maxSegmentBytes = 16 << 20
	segmentsPerDisk = 256
	discardedSuffix = ".discarded"
)

// logMark is a position in the log, with the size of the records before it that this process has seen.
type logMark struct {
	position  wal.Position
	byteCount int64
}

// logRecord is the concatenation of prefix, which is usually empty, and data.
type logRecord struct{ prefix, data []byte }

// commitLog is a wal.Log that reopens itself after a failed write. Its methods are safe for concurrent use.
type commitLog struct {
	fs           vfs.FS
	directory    string
	segmentBytes int
	// end follows the last synced record. Its position is 0 until the log has been opened.
	end atomic.Pointer[logMark]

	// writeMutex serializes writing, opening and closing. It is acquired before segmentMutex.
	writeMutex wait.Mutex
	// segmentMutex keeps segments from being removed while they are scanned, and the log from being reopened meanwhile.
	segmentMutex wait.Mutex
	// log is nil after a failed write. A change needs both mutexes.
	log *wal.Log
}

func newCommitLog(fs vfs.FS, directory string) *commitLog {
	l := &commitLog{fs: fs, directory: directory, segmentBytes: maxSegmentBytes}
	if usage, err := fs.GetDiskUsage(fs.PathDir(directory)); err == nil && usage.TotalBytes > 0 {
		l.segmentBytes = int(min(max(usage.TotalBytes/segmentsPerDisk, minSegmentBytes), maxSegmentBytes))
	}
	l.end.Store(&logMark{})
	return l
}

func (l *commitLog) getEnd() logMark { return *l.end.Load() }

func (l *commitLog) hasBeenOpened() bool { return l.getEnd().position != 0 }

// open opens the log for the first time, and passes every record to visit, which may retain it.
func (l *commitLog) open(visit func(start logMark, record []byte) error) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if err := l.fs.RemoveAll(l.directory + discardedSuffix); err != nil {
		return err
	}
	var byteCount int64
	err := l.openLocked(0, func(position wal.Position, record []byte) error {
		start := logMark{position, byteCount}
		byteCount += int64(len(record))
		return visit(start, record)
	})
	if err == nil {
		l.end.Store(&logMark{l.log.GetEndPosition(), byteCount})
	}
	return err
}

func (l *commitLog) openLocked(from wal.Position, replay func(wal.Position, []byte) error) error {
	l.segmentMutex.Lock()
	defer l.segmentMutex.Unlock()
	var err error
	l.log, err = wal.Open(l.fs, l.directory, wal.Options{SegmentBytes: l.segmentBytes, ReplayFrom: from}, replay)
	return err
}

// discard replaces a log that could not be opened by an empty one. The rename leaves all of it or none after a crash.
func (l *commitLog) discard() error {
	if err := l.fs.Rename(l.directory, l.directory+discardedSuffix); err != nil {
		return err
	}
	if err := wal.SyncDirectory(l.fs, l.fs.PathDir(l.directory)); err != nil {
		return err
	}
	return l.open(func(logMark, []byte) error { return nil })
}

// scan passes every record of a log that has been opened to visit, with only the position of start set.
func (l *commitLog) scan(visit func(start logMark, record []byte) error) error {
	// An empty write reopens a failed log.
	if err := l.writeRecords(nil); err != nil {
		return err
	}
	l.segmentMutex.Lock()
	defer l.segmentMutex.Unlock()
	if l.log == nil {
		return errNotLoaded
	}
	return l.log.Scan(0, math.MaxUint64, func(position wal.Position, record []byte) error {
		return visit(logMark{position: position}, record)
	})
}

// writeRecords appends records and makes them durable. After an error, any prefix of them may be in the log.
func (l *commitLog) writeRecords(records []logRecord) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	end := l.getEnd()
	if l.log == nil {
		if err := l.openLocked(end.position, nil); err != nil {
			return err
		}
	}
	for _, record := range records {
		if _, err := l.log.Append(record.prefix, record.data); err != nil {
			l.closeLocked()
			return err
		}
		end.byteCount += int64(len(record.prefix) + len(record.data))
	}
	if err := l.log.Sync(); err != nil {
		l.closeLocked()
		return err
	}
	end.position = l.log.GetEndPosition()
	l.end.Store(&end)
	return nil
}

// removeBefore removes the segments that end at or below position.
func (l *commitLog) removeBefore(position wal.Position) error {
	l.segmentMutex.Lock()
	defer l.segmentMutex.Unlock()
	if l.log == nil {
		return nil
	}
	return l.log.RemoveBefore(position)
}

func (l *commitLog) close() {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.closeLocked()
}

// closeLocked ignores the error of Close: every record that was committed has been synced.
func (l *commitLog) closeLocked() {
	l.segmentMutex.Lock()
	defer l.segmentMutex.Unlock()
	if l.log != nil {
		_ = l.log.Close()
		l.log = nil
	}
}

// isFileCorruption reports whether err proves a damaged log record or an unreadable file. A read fails with EIO at a bad
// sector, and at a checksum mismatch on btrfs and ZFS.
func isFileCorruption(err error) bool {
	if pathError, isPathError := errors.AsType[*os.PathError](err); isPathError && pathError.Op == "read" && errors.Is(pathError, syscall.EIO) {
		return true
	}
	_, isCorrupt := errors.AsType[*wal.CorruptionError](err)
	return isCorrupt
}
