package wal

import (
	"errors"
	"hash/crc32"
	"io"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/bilmora/genpin/internal/reclaim"
)

// ioStepBytes limits one read or write, because the race detector's check of its buffer cannot be preempted and would delay Raft's heartbeats.
const ioStepBytes = 1 << 20

const (
	segmentSuffix  = ".wal"
	readAheadBytes = 512 << 10
)

// Read returns the synced record at position, which Append returned or replay reported.
func (l *Log) Read(position Position) ([]byte, error) {
	var result []byte
	err := l.Scan(position, position+1, func(_ Position, record []byte) error {
		result = record
		return nil
	})
	if err == nil && result == nil {
		err = &CorruptionError{l.getSegmentPath(position.getSegment()), int64(position.getOffset()), "no synced record at this offset"}
	}
	return result, err
}

// Scan calls visit for each synced record with from <= position < to. from is zero for the oldest
// record, or a result of Append or GetEndPosition. visit may retain record, which shares an
// allocation with adjacent records. An error from visit is returned unchanged.
func (l *Log) Scan(from, to Position, visit func(position Position, record []byte) error) error {
	if from == 0 {
		l.mutex.Lock()
		from = makePosition(l.firstSegment, segmentHeaderBytes)
		l.mutex.Unlock()
	}
	for ; from < to; from = makePosition(from.getSegment()+1, segmentHeaderBytes) {
		length, err := l.getSyncedLength(from.getSegment())
		if err != nil || length == 0 {
			return err
		}
		stop := min(to, makePosition(from.getSegment(), length))
		reached, err := l.scanSegment(from, stop, visit)
		if err != nil {
			return err
		}
		if reached < stop {
			if _, err := l.getSyncedLength(from.getSegment()); err != nil {
				return err
			}
			return l.newCorruptionError(reached, "record is missing or fails its checksum")
		}
	}
	return nil
}

// evictRange makes the next read of the range come from the disk. The Scan that follows reports a missing segment.
func (l *Log) evictRange(from Position, byteCount uint32) {
	if file, err := l.fs.Open(l.getSegmentPath(from.getSegment())); err == nil {
		defer file.Close()
		new(reclaim.Evictor).Advance(file.Fd(), int64(from.getOffset())+int64(byteCount)+evictionMarginBytes)
	}
}

// Verify checks, on the disk and not in the page cache, the checksums of the synced records that begin within maxBytes of from, in its
// segment. from is a result of Append or Verify, and not zero. next is the position at which to
// continue, or zero after the last synced record and after an error.
func (l *Log) Verify(from Position, maxBytes uint32) (next Position, byteCount int, err error) {
	next = from
	l.evictRange(from, maxBytes)
	err = l.Scan(from, from+Position(maxBytes), func(position Position, record []byte) error {
		next = position + Position(recordHeaderBytes+len(record))
		return nil
	})
	if err != nil {
		return 0, 0, err
	}
	byteCount = int(next - from)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case next >= l.synced:
		next = 0
	case next.getSegment() < l.synced.getSegment() && next.getOffset() >= l.sealedLengths[next.getSegment()]:
		next = makePosition(next.getSegment()+1, segmentHeaderBytes)
	}
	return next, byteCount, nil
}

// getSyncedLength returns zero for a segment that holds no synced record yet.
func (l *Log) getSyncedLength(segment uint32) (uint32, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case segment < l.firstSegment:
		return 0, ErrRemoved
	case segment == l.synced.getSegment():
		return l.synced.getOffset(), nil
	case segment > l.synced.getSegment():
		return 0, nil
	}
	return l.sealedLengths[segment], nil
}

// scanSegment visits the records that begin in [from, stop) and returns the position after the
// last valid one.
func (l *Log) scanSegment(from, stop Position, visit func(Position, []byte) error) (Position, error) {
	file, err := l.fs.Open(l.getSegmentPath(from.getSegment()))
	if errors.Is(err, os.ErrNotExist) {
		return from, nil
	} else if err != nil {
		return from, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return from, err
	}
	reader := segmentReader{file: file, fileLength: info.Size(), readAheadEnd: int64(stop.getOffset())}
	for from < stop {
		data, err := reader.readRange(int64(from.getOffset()), recordHeaderBytes)
		header, valid := decodeRecordHeader(data, from)
		if !valid || header.length > MaxRecordBytes {
			return from, err
		}
		record, err := reader.readRange(int64(from.getOffset())+recordHeaderBytes, int64(header.length))
		if record == nil || crc32.Checksum(record, castagnoli) != header.checksum {
			return from, err
		}
		if err := visit(from, record); err != nil {
			return from, err
		}
		from += Position(recordHeaderBytes + header.length)
	}
	return from, nil
}

// evictionMarginBytes covers what an Evictor keeps, and a large page that straddles the end of a range.
const evictionMarginBytes = 4 << 20

// segmentReader reads ascending byte ranges with read-ahead. It never reuses a buffer.
type segmentReader struct {
	file         vfs.File
	fileLength   int64
	readAheadEnd int64
	buffer       []byte
	bufferOffset int64
}

// readRange returns nil if the range extends beyond the end of the file.
func (r *segmentReader) readRange(offset, length int64) ([]byte, error) {
	if offset+length > r.fileLength {
		return nil, nil
	}
	if offset+length > r.bufferOffset+int64(len(r.buffer)) {
		buffer := make([]byte, max(length, min(readAheadBytes, r.readAheadEnd-offset, r.fileLength-offset)))
		for start := 0; start < len(buffer); start += ioStepBytes {
			step := buffer[start:min(start+ioStepBytes, len(buffer))]
			if count, err := r.file.ReadAt(step, offset+int64(start)); count < len(step) {
				return nil, err
			}
		}
		r.buffer, r.bufferOffset = buffer, offset
	}
	start := offset - r.bufferOffset
	return r.buffer[start : start+length : start+length], nil
}

// replaySegments sets l.written to the end of the valid records and makes them durable.
func (l *Log) replaySegments(from Position, replay func(Position, []byte) error) error {
	lastSegment, err := l.loadSegmentHeaders()
	if err != nil {
		return err
	}
	if from != 0 && (from.getSegment() < l.firstSegment || from.getSegment() > lastSegment) {
		return l.newCorruptionError(from, "the segment at which replay begins is missing")
	}
	if lastSegment == 0 {
		return nil
	}
	l.synced = makePosition(lastSegment, segmentHeaderBytes)
	if err := l.replaySealedSegments(from, lastSegment, replay); err != nil {
		return err
	}
	from = max(from, l.synced)
	if err := l.makeTailDurable(from); err != nil {
		return err
	}
	l.written, err = l.scanSegment(from, makePosition(lastSegment, markerLength), replay)
	if err != nil {
		return err
	}
	return l.checkTail()
}

// makeTailDurable makes the records of the last segment durable, given that those before from are.
//
// An fsync would not suffice. After a failed writeback, Linux keeps the pages readable and marks them clean. So unless
// a sync marker follows the last record, the segment is replaced by a copy (journal/failed-fsync.md).
func (l *Log) makeTailDurable(from Position) error {
	segment := from.getSegment()
	end, err := l.scanSegment(from, makePosition(segment, markerLength), skipRecord)
	if err != nil || end == from {
		return err
	}
	path := l.getSegmentPath(segment)
	file, err := l.fs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	data := make([]byte, recordHeaderBytes)
	count, err := file.ReadAt(data, int64(end.getOffset()))
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	header, valid := decodeRecordHeader(data[:count], end)
	if valid && header.length == markerLength {
		return nil
	}
	// The next segment's temporary name is reused, so that beginSegment replaces a copy that a crash interrupted.
	return replaceFile(l.fs, path, l.getSegmentPath(segment+1)+temporarySuffix, io.NewSectionReader(file, 0, math.MaxInt64))
}

func skipRecord(Position, []byte) error { return nil }

// checkTail returns a *CorruptionError if a header after l.written proves that the invalid bytes at
// l.written were durable.
func (l *Log) checkTail() error {
	file, err := l.fs.Open(l.getSegmentPath(l.written.getSegment()))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	offset := int64(l.written.getOffset())
	if info.Size() < offset {
		return l.newCorruptionError(l.written, "the segment ends before the position at which replay begins")
	}
	tail := make([]byte, info.Size()-offset)
	if count, err := file.ReadAt(tail, offset); count < len(tail) {
		return err
	}
	for i := range tail {
		if header, valid := decodeRecordHeader(tail[i:], l.written+Position(i)); valid && int64(header.syncedOffset) > offset {
			return l.newCorruptionError(l.written, "a synced record fails its checksum")
		}
	}
	return nil
}

// loadSegmentHeaders fills firstSegment and sealedLengths. It returns zero for an empty directory.
func (l *Log) loadSegmentHeaders() (lastSegment uint32, err error) {
	names, err := l.fs.List(l.directory)
	if err != nil {
		return 0, err
	}
	slices.Sort(names)
	for _, name := range names {
		digits, isSegment := strings.CutSuffix(name, segmentSuffix)
		number, err := strconv.ParseUint(digits, 10, 32)
		if !isSegment || err != nil {
			continue
		}
		segment := uint32(number)
		previousLength, err := l.readSegmentHeader(segment)
		switch {
		case err != nil:
			return 0, err
		case lastSegment == 0:
			l.firstSegment = segment
		case segment != lastSegment+1:
			return 0, l.newCorruptionError(makePosition(lastSegment+1, 0), "segment is missing")
		default:
			l.sealedLengths[lastSegment] = previousLength
		}
		lastSegment = segment
	}
	return lastSegment, nil
}

func (l *Log) readSegmentHeader(segment uint32) (previousLength uint32, err error) {
	file, err := l.fs.Open(l.getSegmentPath(segment))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	header := make([]byte, segmentHeaderBytes)
	count, err := file.ReadAt(header, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	previousLength, valid := decodeSegmentHeader(header[:count], segment)
	if !valid {
		return 0, l.newCorruptionError(makePosition(segment, 0), "segment header is invalid")
	}
	return previousLength, nil
}

func (l *Log) newCorruptionError(position Position, reason string) error {
	return &CorruptionError{Path: l.getSegmentPath(position.getSegment()), Offset: int64(position.getOffset()), Reason: reason}
}
