package archive

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// Every segment has the changes of the streams, but only some have the stream table, ArchiveSegment.partitions, to which those apply.

const (
	// A table of at most maxRepeatedTableBytes is in every segment.
	maxRepeatedTableBytes = 64 << 10
	// A larger one is repeated once the generations since the previous one have tableIntervalFactor times its size.
	tableIntervalFactor = 8
)

// TableSchedule decides which of one writer's segments have the stream table. It is a pure state machine. The zero value is
// that of a writer which has written nothing.
type TableSchedule struct {
	// tableSegment is the writer's newest segment with a table, and end the last generation of its newest segment.
	tableSegment backup.Segment
	end          uint64
	// byteCount is the size of the segments since tableSegment.
	byteCount int
}

// RecordSegment reports whether segment, which follows archived, must keep its table. backupGeneration is the oldest of the
// shards' newest backups. A table is repeated once that passes it, so a restore needs no segments that only have streams for it.
func (s *TableSchedule) RecordSegment(segment *outboxpb.ArchiveSegment, archived backup.Segments, backupGeneration uint64) (needsTable bool) {
	tableBytes := (&outboxpb.ArchiveSegment{Partitions: segment.Partitions}).SizeVT()
	s.byteCount += segment.SizeVT() - tableBytes
	continuesTable := s.end == segment.AfterGeneration && slices.Contains(archived, s.tableSegment) &&
		archived.FindChain(s.tableSegment.After).GetEnd() >= s.end
	needsTable = !continuesTable || tableBytes <= maxRepeatedTableBytes || s.byteCount >= tableIntervalFactor*tableBytes ||
		s.tableSegment.Through <= backupGeneration
	if needsTable {
		s.tableSegment = IdentifySegment(segment)
		s.byteCount = 0
	}
	s.end = GetLastCut(segment).Generation
	return needsTable
}

// HasTableAt reports whether segment has a stream table that includes no entry after cut.
func HasTableAt(segment *outboxpb.ArchiveSegment, cut *outboxpb.Cut) bool {
	return len(segment.Partitions) > 0 && !slices.ContainsFunc(segment.Partitions, func(streams *outboxpb.PartitionStreams) bool {
		return streams.Offset > outboxpb.GetCoveredOffset(cut, int(streams.Partition))
	})
}

// CollectStreams reads segments backwards from generation to the nearest one that has a table for it, and returns the streams
// after generation. oldestRequired is the generation for which it read that segment. If no segment holds oldestRequired, streams is nil.
func CollectStreams(segments backup.Segments, generation uint64, read func(backup.Segment) (*outboxpb.ArchiveSegment, error),
) (streams []*outboxpb.PartitionStreams, oldestRequired uint64, _ error) {
	// joined has the generations in descending order, without their mutations.
	joined := &outboxpb.ArchiveSegment{}
	for {
		key, isFound := findLongestSegment(segments, generation)
		if !isFound {
			return nil, generation, nil
		}
		whole, err := read(key)
		if err != nil {
			return nil, generation, err
		}
		segment := TruncateSegment(whole, generation)
		for _, archived := range slices.Backward(segment.Generations) {
			if len(joined.Generations) == 0 || len(archived.StreamChanges) > 0 {
				// A clone does not retain the buffer of the segment.
				reduced := &outboxpb.ArchivedGeneration{Cut: archived.Cut, StreamChanges: archived.StreamChanges}
				joined.Generations = append(joined.Generations, proto.CloneOf(reduced))
			}
		}
		if len(joined.Generations) > 0 && HasTableAt(segment, joined.Generations[0].Cut) {
			joined.Partitions = segment.Partitions
			slices.Reverse(joined.Generations)
			return ComputeFinalStreams(joined), generation, nil
		}
		generation = key.After
	}
}

// findLongestSegment returns the segment that holds generation and ends last, and of those begins first. With this choice among
// overlapping segments, CollectStreams of a later generation reads no segment that ends before the oldestRequired of an earlier one.
func findLongestSegment(segments backup.Segments, generation uint64) (longest backup.Segment, isFound bool) {
	for _, key := range segments {
		if key.After < generation && generation <= key.Through && (key.Through > longest.Through || key.After < longest.After) {
			longest = key
			isFound = true
		}
	}
	return longest, isFound
}
