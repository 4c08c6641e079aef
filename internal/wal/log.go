// Package wal is an append-only log of checksummed records in segment files.
//
// Invariants:
//   - After a crash, Open replays a prefix of the appended records that includes every record
//     appended before a successful Sync, and makes that prefix durable.
//   - A damaged record that a later header or sync marker proves to have been durable is a
//     *CorruptionError. Damage without such proof is a torn tail and is discarded.
//   - A segment is durable before its successor exists, and the successor records its length.
//   - The first failed write or fsync fails every later Append and Sync, because the state of the
//     page cache is unknown after it. Open does not trust the page cache either.
package wal

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/bilmora/genpin/internal/wait"
)

const (
	defaultSegmentBytes = 64 << 20
	maxSegmentBytes     = 1 << 30
	// Append writes its buffer to the file when it exceeds maxBufferedBytes.
	maxBufferedBytes = 4 << 20
	// Append writes a part of at least directWriteBytes from the caller's memory, without a copy.
	directWriteBytes = 256 << 10
	// A write that extends the file makes fdatasync commit the file system's journal. Writes below
	// largeWriteBytes avoid that by overwriting zeros, which are written ahead in doubling steps.
	// Larger writes would lose more to the doubled bandwidth (journal/outbox-log-storage.md).
	minZeroFillBytes = 16 << 10
	maxZeroFillBytes = 1 << 20
	largeWriteBytes  = 128 << 10
)

// segmentCategory tells a file system that the writer of a log opens a file. See NewDirectFS.
const segmentCategory vfs.DiskWriteCategory = "log-segment"

var zeros [maxZeroFillBytes]byte

// ErrClosed is returned by Append and Sync after Close.
var ErrClosed = errors.New("log is closed")

// ErrRemoved is returned for a read of a position that RemoveBefore has removed.
var ErrRemoved = errors.New("log position was removed")

// Options configures Open. The zero value is valid.
type Options struct {
	// SegmentBytes is the size after which a new segment begins. The default is 64 MiB.
	SegmentBytes int
	// ReplayFrom is where replay begins: a result of Append or GetEndPosition that was synced, or
	// zero for the oldest record. Earlier records stay readable.
	ReplayFrom Position
}

// Log is a write-ahead log. All methods are safe for concurrent use.
type Log struct {
	fs           vfs.FS
	directory    string
	segmentBytes uint32

	// fileMutex serializes writes and fsyncs. It is acquired before mutex.
	fileMutex   wait.Mutex
	file        vfs.File
	fileLength  uint32
	written     Position
	removeMutex wait.Mutex

	mutex         sync.Mutex
	batches       []batch
	bufferedBytes int
	spareBuffer   []byte
	end           Position
	synced        Position
	firstSegment  uint32
	sealedLengths map[uint32]uint32
	err           error
}

// batch is a run of encoded records of one segment that has not been written yet.
type batch struct {
	start Position
	data  []byte
	// isBorrowed is true if data belongs to a caller of Append, which waits until it is written.
	isBorrowed bool
}

// Open opens or creates the log in directory, which must hold no other log, and calls replay for
// each record from options.ReplayFrom on. replay may be nil. It may retain record, which shares an
// allocation with adjacent records. An error from replay is returned unchanged.
func Open(fs vfs.FS, directory string, options Options, replay func(position Position, record []byte) error) (*Log, error) {
	if options.SegmentBytes < 0 || options.SegmentBytes > maxSegmentBytes {
		return nil, fmt.Errorf("SegmentBytes is %d, expected 0 to %d", options.SegmentBytes, maxSegmentBytes)
	}
	if replay == nil {
		replay = skipRecord
	}
	l := &Log{
		fs:            fs,
		directory:     directory,
		segmentBytes:  uint32(cmp.Or(options.SegmentBytes, defaultSegmentBytes)),
		firstSegment:  1,
		sealedLengths: map[uint32]uint32{},
	}
	if err := CreateDirectory(fs, directory); err != nil {
		return nil, err
	}
	if err := l.replaySegments(options.ReplayFrom, replay); err != nil {
		return nil, err
	}
	// vfs.File cannot truncate, so a torn tail is cut off by beginning a new segment.
	if err := l.beginSegment(); err != nil {
		return nil, err
	}
	l.end, l.synced = l.written, l.written
	return l, nil
}

// Append copies one record, the concatenation of parts, to the end of the log and returns its
// position. The record is durable and readable after the next Sync.
func (l *Log) Append(parts ...[]byte) (Position, error) {
	length, checksum := 0, uint32(0)
	for _, part := range parts {
		length += len(part)
		checksum = crc32.Update(checksum, castagnoli, part)
	}
	if length > MaxRecordBytes {
		return 0, fmt.Errorf("record has %d bytes, the limit is %d", length, MaxRecordBytes)
	}
	l.mutex.Lock()
	if l.err != nil {
		defer l.mutex.Unlock()
		return 0, l.err
	}
	position := l.bufferRecord(recordHeader{length: uint32(length), checksum: checksum}, parts)
	mustWrite := l.bufferedBytes > maxBufferedBytes || length >= directWriteBytes
	l.mutex.Unlock()
	if !mustWrite {
		return position, nil
	}
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	return position, l.recordFailure(l.writeBatches())
}

func (l *Log) bufferRecord(header recordHeader, parts [][]byte) Position {
	if l.end.getOffset() > l.segmentBytes {
		l.end = makePosition(l.end.getSegment()+1, segmentHeaderBytes)
	}
	position := l.end
	header.syncedOffset = max(l.synced, makePosition(position.getSegment(), segmentHeaderBytes)).getOffset()
	l.bufferBytes(appendRecordHeader(make([]byte, 0, recordHeaderBytes), header, position))
	for _, part := range parts {
		l.bufferBytes(part)
	}
	return position
}

func (l *Log) bufferBytes(data []byte) {
	last := len(l.batches) - 1
	switch {
	case len(data) >= directWriteBytes:
		l.batches = append(l.batches, batch{start: l.end, data: data, isBorrowed: true})
	case last < 0 || l.batches[last].isBorrowed || l.batches[last].start.getSegment() != l.end.getSegment():
		l.batches = append(l.batches, batch{start: l.end, data: append(l.spareBuffer, data...)})
		l.spareBuffer = nil
	default:
		l.batches[last].data = append(l.batches[last].data, data...)
	}
	l.end += Position(len(data))
	l.bufferedBytes += len(data)
}

// GetEndPosition returns a position above every appended record and not above any future one.
func (l *Log) GetEndPosition() Position {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.end
}

// Sync makes every record appended before the call durable. Concurrent calls share one fdatasync,
// and Append proceeds during it.
func (l *Log) Sync() error {
	target := l.GetEndPosition()
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	l.mutex.Lock()
	synced, err := l.synced, l.err
	l.mutex.Unlock()
	if err != nil || synced >= target {
		return err
	}
	return l.recordFailure(l.syncBatches())
}

func (l *Log) syncBatches() error {
	if err := l.writeBatches(); err != nil {
		return err
	}
	if err := l.file.SyncData(); err != nil {
		return err
	}
	l.markSynced()
	// The marker is not synced. If it survives, it proves that the last batch is not a torn tail.
	return l.writeMarker(l.written)
}

func (l *Log) markSynced() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.synced = l.written
}

// writeMarker records that the current segment is durable up to position.
func (l *Log) writeMarker(position Position) error {
	offset := position.getOffset()
	return l.writeAt(appendRecordHeader(nil, recordHeader{length: markerLength, syncedOffset: offset}, position), offset)
}

func (l *Log) writeBatches() error {
	l.mutex.Lock()
	batches, totalBytes, err := l.batches, l.bufferedBytes, l.err
	l.batches, l.bufferedBytes = nil, 0
	l.mutex.Unlock()
	if err != nil || len(batches) == 0 {
		return err
	}
	for _, batch := range batches {
		if err := l.writeBatch(batch); err != nil {
			return err
		}
	}
	l.mutex.Lock()
	l.spareBuffer = batches[0].data[:0] // The first batch begins with a header, so it is not borrowed.
	l.mutex.Unlock()
	offset := l.written.getOffset()
	if offset+recordHeaderBytes <= l.fileLength || offset >= l.segmentBytes || totalBytes >= largeWriteBytes {
		return nil
	}
	return l.writeAt(zeros[:min(max(offset, minZeroFillBytes), maxZeroFillBytes, l.segmentBytes-offset)], offset)
}

func (l *Log) writeBatch(batch batch) error {
	if batch.start.getSegment() != l.written.getSegment() {
		if err := l.file.SyncData(); err != nil {
			return err
		}
		// The next segment records this length, so recordFailure must not shorten it.
		l.markSynced()
		if err := l.beginSegment(); err != nil {
			return err
		}
	}
	if err := l.writeAt(batch.data, batch.start.getOffset()); err != nil {
		return err
	}
	l.written = batch.start + Position(len(batch.data))
	return nil
}

func (l *Log) writeAt(data []byte, offset uint32) error {
	l.fileLength = max(l.fileLength, offset+uint32(len(data)))
	for start := 0; start < len(data); start += ioStepBytes {
		if _, err := l.file.WriteAt(data[start:min(start+ioStepBytes, len(data))], int64(offset)+int64(start)); err != nil {
			return err
		}
	}
	return nil
}

// beginSegment seals the current segment, which must be durable, at l.written.
func (l *Log) beginSegment() error {
	sealed, length := l.written.getSegment(), l.written.getOffset()
	path := l.getSegmentPath(sealed + 1)
	if err := WriteFile(l.fs, path, encodeSegmentHeader(sealed+1, length)); err != nil {
		return err
	}
	file, err := l.fs.OpenReadWrite(path, segmentCategory)
	if err != nil {
		return err
	}
	previous := l.file
	l.file, l.fileLength, l.written = file, segmentHeaderBytes, makePosition(sealed+1, segmentHeaderBytes)
	l.mutex.Lock()
	l.sealedLengths[sealed] = length
	l.mutex.Unlock()
	if previous == nil {
		return nil
	}
	return previous.Close()
}

func (l *Log) recordFailure(err error) error {
	if err == nil {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.err != nil {
		return l.err
	}
	l.err = fmt.Errorf("write log %s: %w", l.directory, err)
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		// A marker after the synced records drops the others, so that Open needs no space for a copy of the segment.
		// If this write fails too, Open makes that copy.
		_ = l.writeMarker(max(l.synced, makePosition(l.written.getSegment(), segmentHeaderBytes)))
	}
	return l.err
}

// RemoveBefore removes the segments that hold only synced records below position.
func (l *Log) RemoveBefore(position Position) error {
	l.removeMutex.Lock()
	defer l.removeMutex.Unlock()
	for {
		l.mutex.Lock()
		segment := l.firstSegment
		if segment >= min(position, l.synced).getSegment() {
			l.mutex.Unlock()
			return nil
		}
		l.firstSegment++
		delete(l.sealedLengths, segment)
		l.mutex.Unlock()
		// One directory fsync per segment: a crash must not leave a gap in the segment numbers.
		if err := RemoveFile(l.fs, l.getSegmentPath(segment)); err != nil {
			l.mutex.Lock()
			l.err = cmp.Or(l.err, err)
			l.mutex.Unlock()
			return err
		}
	}
}

// Close syncs the appended records and closes the log.
func (l *Log) Close() error {
	err := l.Sync()
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	if l.file == nil {
		return nil
	}
	err = errors.Join(err, l.file.Close())
	l.file = nil
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.err = ErrClosed
	return err
}

func (l *Log) getSegmentPath(segment uint32) string {
	return l.fs.PathJoin(l.directory, fmt.Sprintf("%010d%s", segment, segmentSuffix))
}
