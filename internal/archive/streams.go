package archive

import (
	"maps"
	"slices"

	"github.com/bilmora/genpin/internal/outboxpb"
)

// ComputeFinalStreams returns the streams of a segment's partitions after its last generation, or nil if it has no table.
func ComputeFinalStreams(segment *outboxpb.ArchiveSegment) []*outboxpb.PartitionStreams {
	var partitions []*outboxpb.PartitionStreams
	for _, initial := range segment.Partitions {
		records := map[string]*outboxpb.StreamRecord{}
		for _, record := range initial.Streams {
			records[record.Name] = record
		}
		for _, generation := range segment.Generations {
			for _, change := range generation.StreamChanges {
				if change.Partition == initial.Partition && change.Offset > initial.Offset {
					records[change.Name] = change.Record
				}
			}
		}
		coveredOffset := outboxpb.GetCoveredOffset(GetLastCut(segment), int(initial.Partition))
		final := &outboxpb.PartitionStreams{Partition: initial.Partition, Offset: max(initial.Offset, coveredOffset)}
		for _, name := range slices.Sorted(maps.Keys(records)) {
			if record := records[name]; record != nil {
				final.Streams = append(final.Streams, record)
			}
		}
		partitions = append(partitions, final)
	}
	return partitions
}

// ListStreamChanges returns what the entry at offset of a partition does to its streams, in order.
func ListStreamChanges(partition int, offset uint64, header *outboxpb.EntryHeader) []*outboxpb.StreamChange {
	var changes []*outboxpb.StreamChange
	addChange := func(name string, record *outboxpb.StreamRecord) {
		changes = append(changes, &outboxpb.StreamChange{Partition: uint32(partition), Offset: offset, Name: name, Record: record})
	}
	for _, name := range header.ExpiredStreams {
		addChange(name, nil)
	}
	for _, record := range header.Restored.GetStreams() {
		addChange(record.Name, record)
	}
	if header.Stream != nil {
		addChange(header.Stream.Name, header.Stream)
	}
	return changes
}
