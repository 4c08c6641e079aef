package archive

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/bilmora/genpin/internal/compression"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// From format version 5 on, a segment has sections between its magic and its checksum, so that a subscriber reads only the
// mutations of its shards. See journal/repair-speed.md.
//
//	segment: magic, section count, an entry for each section, the sections, checksum
//	entry:   the section's length, and its CRC32C
//
// The numbers are little-endian uint32, and a section is a protobuf message as one S2 block. The first is the ArchiveSegment
// with each list empty. One for each shard follows: an ArchivedGeneration that has the shard's lists of all generations.
const (
	listsPerShard     = 2
	sectionCountBytes = 4
	sectionEntryBytes = 8
	sectionIndexStart = magicBytes + sectionCountBytes
)

// rangeReader returns the bytes of an object from start to end, or fewer if the object ends before.
type rangeReader func(start, end int) ([]byte, error)

func newSliceReader(data []byte) rangeReader {
	return func(start, end int) ([]byte, error) { return data[min(start, len(data)):min(end, len(data))], nil }
}

func (read rangeReader) readExactly(start, end int) ([]byte, error) {
	data, err := read(start, end)
	if err == nil && len(data) != end-start {
		err = fmt.Errorf("%w: it has %d bytes between the offsets %d and %d", ErrDamaged, len(data), start, end)
	}
	return data, err
}

// getShardLists returns the part of the lists of generation that belongs to shard, which may be none.
func getShardLists(generation *outboxpb.ArchivedGeneration, shard int) [][]byte {
	count := len(generation.Lists)
	return generation.Lists[min(listsPerShard*shard, count):min(listsPerShard*(shard+1), count)]
}

// countShards returns the number of shards for which a generation of segment has lists.
func countShards(segment *outboxpb.ArchiveSegment) (shardCount int) {
	for _, generation := range segment.Generations {
		shardCount = max(shardCount, (len(generation.Lists)+listsPerShard-1)/listsPerShard)
	}
	return shardCount
}

// copyWithEmptyLists returns a copy of segment that shares all but the lists.
func copyWithEmptyLists(segment *outboxpb.ArchiveSegment) *outboxpb.ArchiveSegment {
	copied := &outboxpb.ArchiveSegment{
		Set: segment.Set, AfterGeneration: segment.AfterGeneration, Partitions: segment.Partitions, Lineage: segment.Lineage,
	}
	for _, generation := range segment.Generations {
		emptied := &outboxpb.ArchivedGeneration{Cut: generation.Cut, StreamChanges: generation.StreamChanges}
		if len(generation.Lists) > 0 {
			emptied.Lists = make([][]byte, len(generation.Lists))
		}
		copied.Generations = append(copied.Generations, emptied)
	}
	return copied
}

func encodeSections(magic string, segment *outboxpb.ArchiveSegment) ([]byte, error) {
	sections := []message{copyWithEmptyLists(segment)}
	for shard := range countShards(segment) {
		section := &outboxpb.ArchivedGeneration{}
		for _, generation := range segment.Generations {
			section.Lists = append(section.Lists, getShardLists(generation, shard)...)
		}
		sections = append(sections, section)
	}
	indexBytes := len(sections) * sectionEntryBytes
	data := make([]byte, 0, sectionIndexStart+indexBytes+s2.MaxEncodedLen(segment.SizeVT())+checksumBytes)
	data = binary.LittleEndian.AppendUint32(append(data, magic...), uint32(len(sections)))
	data = append(data, make([]byte, indexBytes)...)
	for index, section := range sections {
		encoded, err := section.MarshalVT()
		if err != nil {
			return nil, err
		}
		start := len(data)
		if data, err = compression.AppendBlock(data, encoded); err != nil {
			return nil, err
		}
		entry := data[sectionIndexStart+index*sectionEntryBytes:]
		binary.LittleEndian.PutUint32(entry, uint32(len(data)-start))
		binary.LittleEndian.PutUint32(entry[4:], crc32.Checksum(data[start:], castagnoli))
	}
	return appendChecksum(data), nil
}

// sectionEntry is the position of a section in its object, and its checksum.
type sectionEntry struct {
	start, end int
	checksum   uint32
}

// readSectionIndex returns at least one entry. The index has no checksum, because a section fails its own if its entry is damaged.
func readSectionIndex(read rangeReader) (entries []sectionEntry, _ error) {
	count, err := read.readExactly(magicBytes, sectionIndexStart)
	if err != nil {
		return nil, err
	}
	offset := sectionIndexStart + int(max(binary.LittleEndian.Uint32(count), 1))*sectionEntryBytes
	index, err := read.readExactly(sectionIndexStart, offset)
	if err != nil {
		return nil, err
	}
	for entry := range slices.Chunk(index, sectionEntryBytes) {
		end := offset + int(binary.LittleEndian.Uint32(entry))
		entries = append(entries, sectionEntry{offset, end, binary.LittleEndian.Uint32(entry[4:])})
		offset = end
	}
	return entries, nil
}

// decodeSection decodes the section of e from data, which begins at the object's offset dataStart.
func (e sectionEntry) decodeSection(data []byte, dataStart int, content message) error {
	block := data[e.start-dataStart : e.end-dataStart]
	if crc32.Checksum(block, castagnoli) != e.checksum {
		return fmt.Errorf("%w: checksum mismatch in the section at offset %d", ErrDamaged, e.start)
	}
	return decodeBlock(block, content)
}

// decodeSections returns a segment with the lists of shards, which must be ascending, or of all if that is nil. The other
// lists are empty.
func decodeSections(read rangeReader, shards []int) (*outboxpb.ArchiveSegment, error) {
	entries, err := readSectionIndex(read)
	if err != nil {
		return nil, err
	}
	segment := &outboxpb.ArchiveSegment{}
	data, err := read.readExactly(entries[0].start, entries[0].end)
	if err == nil {
		err = entries[0].decodeSection(data, entries[0].start, segment)
	}
	if err != nil {
		return nil, err
	}
	if entries = entries[1:]; len(entries) != countShards(segment) {
		return nil, fmt.Errorf("%w: it has sections for %d shards, expected %d", ErrDamaged, len(entries), countShards(segment))
	}
	var selected []int
	for shard := range entries {
		if _, isListed := slices.BinarySearch(shards, shard); isListed || shards == nil {
			selected = append(selected, shard)
		}
	}
	if len(selected) == 0 {
		return segment, nil
	}
	start := entries[selected[0]].start
	if data, err = read.readExactly(start, entries[selected[len(selected)-1]].end); err != nil {
		return nil, err
	}
	for _, shard := range selected {
		section := &outboxpb.ArchivedGeneration{}
		if err := entries[shard].decodeSection(data, start, section); err != nil {
			return nil, err
		}
		if err := fillShardLists(segment, shard, section.Lists); err != nil {
			return nil, err
		}
	}
	return segment, nil
}

// fillShardLists distributes lists, those of the section of shard, over the generations of segment.
func fillShardLists(segment *outboxpb.ArchiveSegment, shard int, lists [][]byte) error {
	expectedCount := 0
	for _, generation := range segment.Generations {
		target := getShardLists(generation, shard)
		copy(target, lists[min(expectedCount, len(lists)):])
		expectedCount += len(target)
	}
	if len(lists) != expectedCount {
		return fmt.Errorf("%w: the section of shard %d has %d lists, expected %d", ErrDamaged, shard, len(lists), expectedCount)
	}
	return nil
}
