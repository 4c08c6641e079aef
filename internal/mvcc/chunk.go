package mvcc

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// A chunk is a sequence of versions, each encoded as:
//
//	flags (1 byte), generation (uvarint), [key], subkey, value
//
// Byte strings are prefixed by a uvarint length. The key is omitted if
// flagSameKey is set, which it never is in the first version of a chunk.
// Checksums are the job of the checkpoint file.
const (
	flagDelete   = 1 << 0
	flagBackfill = 1 << 1
	flagSameKey  = 1 << 2
)

// ErrCorruptChunk reports a chunk that no Exporter produced.
var ErrCorruptChunk = errors.New("mvcc: corrupt export chunk")

func (m *Mutation) encodeFlags() (flags byte) {
	if m.Delete {
		flags |= flagDelete
	}
	if m.Backfill {
		flags |= flagBackfill
	}
	return flags
}

func (m *Mutation) decodeFlags(flags byte) {
	m.Delete, m.Backfill = flags&flagDelete != 0, flags&flagBackfill != 0
}

func appendField(buffer, field []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
}

// consumeField splits a length-prefixed field off data. rest is nil if data is
// truncated or the field is longer than maxBytes.
func consumeField(data []byte, maxBytes int) (field, rest []byte) {
	length, width := binary.Uvarint(data)
	if width <= 0 || length > uint64(min(maxBytes, len(data)-width)) {
		return nil, nil
	}
	end := width + int(length)
	return data[width:end:end], data[end:]
}

// AppendChunkVersion appends version to an export chunk, for wrappers that
// rewrite values. Versions must keep the order that DecodeChunk describes.
func AppendChunkVersion(chunk []byte, version Version) []byte {
	return appendChunkVersion(chunk, version.Key, version.Subkey, version.Value, version.Generation, version.encodeFlags())
}

func appendChunkVersion(chunk, key, subkey, value []byte, generation uint64, flags byte) []byte {
	return append(appendChunkHeader(chunk, key, subkey, len(value), generation, flags), value...)
}

// appendChunkHeader appends all of a version but the contents of its value.
func appendChunkHeader(chunk, key, subkey []byte, valueLength int, generation uint64, flags byte) []byte {
	chunk = binary.AppendUvarint(append(chunk, flags), generation)
	if flags&flagSameKey == 0 {
		chunk = appendField(chunk, key)
	}
	return binary.AppendUvarint(appendField(chunk, subkey), uint64(valueLength))
}

// DecodeChunk calls visit for every version of an export chunk and returns the
// first error. The slices of a version alias chunk.
//
// Across the chunks of an export, keys appear in no particular order. The
// versions of one key are consecutive, ordered by ascending subkey and then by
// descending generation.
func DecodeChunk(chunk []byte, visit func(Version) error) error {
	var version Version
	for rest := chunk; len(rest) > 0; {
		offset, flags := len(chunk)-len(rest), rest[0]
		generation, width := binary.Uvarint(rest[1:])
		if width <= 0 || generation == 0 || flags >= flagSameKey<<1 || offset == 0 && flags&flagSameKey != 0 {
			return fmt.Errorf("%w: invalid flags %#x or generation %d at offset %d", ErrCorruptChunk, flags, generation, offset)
		}
		rest = rest[1+width:]
		version.Generation = generation
		version.decodeFlags(flags)
		if flags&flagSameKey == 0 {
			version.Key, rest = consumeField(rest, MaxKeyBytes)
		}
		version.Subkey, rest = consumeField(rest, MaxSubkeyBytes)
		version.Value, rest = consumeField(rest, MaxValueBytes)
		if rest == nil || version.Delete && len(version.Value) > 0 {
			return fmt.Errorf("%w: invalid field length in the version at offset %d", ErrCorruptChunk, offset)
		}
		if err := visit(version); err != nil {
			return err
		}
	}
	return nil
}

// VisitChunks calls visit with each remaining chunk of exporter, and returns the first error. A chunk is valid during the call.
func VisitChunks(exporter Exporter, visit func(chunk []byte) error) (err error) {
	const chunkBytes = 256 << 10
	var chunk []byte
	for isDone := false; !isDone && err == nil; {
		if chunk, isDone, err = exporter.Next(chunk[:0], chunkBytes); err == nil {
			err = visit(chunk)
		}
	}
	return err
}
