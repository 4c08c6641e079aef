package wal

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

// A segment file is a segment header followed by records and then, possibly, a sync marker and
// zeros. All integers are little-endian uint32.
//
//	segment header: magic (8 bytes), segment number, length of the previous segment, CRC32C
//	record header:  payload length, payload CRC32C, synced offset, CRC32C of these and the position
//
// The synced offset is the length of the segment's prefix that was durable when the header was
// encoded. A sync marker is a record header with length markerLength; the next record overwrites it.
const (
	segmentMagic       = "GPWAL\x00\x00\x01"
	segmentHeaderBytes = 20
	recordHeaderBytes  = 16
	markerLength       = 1<<32 - 1

	// MaxRecordBytes is the largest payload that Append accepts.
	MaxRecordBytes = 1 << 30
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Position addresses a record: the segment number in the high 32 bits and the byte offset in the
// low 32. Positions increase in append order. Zero precedes every record.
type Position uint64

func makePosition(segment, offset uint32) Position { return Position(segment)<<32 | Position(offset) }

func (p Position) getSegment() uint32 { return uint32(p >> 32) }
func (p Position) getOffset() uint32  { return uint32(p) }

// CorruptionError reports that bytes which were once durable are missing or fail their checksum.
type CorruptionError struct {
	Path   string
	Offset int64
	Reason string
}

func (e *CorruptionError) Error() string {
	return fmt.Sprintf("%s is corrupt at offset %d: %s", e.Path, e.Offset, e.Reason)
}

type recordHeader struct {
	length       uint32
	checksum     uint32
	syncedOffset uint32
}

// The position seeds the checksum, so a record that was written to the wrong offset, or that is
// part of another record's payload, is invalid.
func computeHeaderChecksum(fields []byte, position Position) uint32 {
	return crc32.Update(position.getSegment()*0x9e3779b1^position.getOffset(), castagnoli, fields)
}

func appendRecordHeader(buffer []byte, header recordHeader, position Position) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(buffer, header.length)
	buffer = binary.LittleEndian.AppendUint32(buffer, header.checksum)
	buffer = binary.LittleEndian.AppendUint32(buffer, header.syncedOffset)
	return binary.LittleEndian.AppendUint32(buffer, computeHeaderChecksum(buffer[start:], position))
}

func decodeRecordHeader(data []byte, position Position) (header recordHeader, valid bool) {
	if len(data) < recordHeaderBytes {
		return header, false
	}
	header = recordHeader{
		length:       binary.LittleEndian.Uint32(data),
		checksum:     binary.LittleEndian.Uint32(data[4:]),
		syncedOffset: binary.LittleEndian.Uint32(data[8:]),
	}
	valid = header.syncedOffset >= segmentHeaderBytes && header.syncedOffset <= position.getOffset() &&
		binary.LittleEndian.Uint32(data[12:]) == computeHeaderChecksum(data[:12], position)
	return header, valid
}

// encodeSegmentHeader returns the header without its checksum, which WriteFile appends.
func encodeSegmentHeader(segment, previousLength uint32) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32([]byte(segmentMagic), segment), previousLength)
}

func decodeSegmentHeader(data []byte, segment uint32) (previousLength uint32, valid bool) {
	data, valid = stripChecksum(data)
	if !valid || len(data) != segmentHeaderBytes-crc32.Size || string(data[:8]) != segmentMagic {
		return 0, false
	}
	return binary.LittleEndian.Uint32(data[12:]), binary.LittleEndian.Uint32(data[8:]) == segment
}

func stripChecksum(data []byte) (payload []byte, valid bool) {
	if len(data) < crc32.Size {
		return nil, false
	}
	payload = data[:len(data)-crc32.Size]
	return payload, binary.LittleEndian.Uint32(data[len(payload):]) == computeFileChecksum(payload)
}

// The seed is not zero, so that four zero bytes are not a valid empty file.
func computeFileChecksum(payload []byte) uint32 { return crc32.Update(1, castagnoli, payload) }
