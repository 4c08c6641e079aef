package archive

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/outboxpb"
)

const testHistoryID = 1

// newSegment returns a segment without a table, in which each generation has the entry that creates the stream of its number.
func newSegment(after, through uint64) *outboxpb.ArchiveSegment {
	segment := &outboxpb.ArchiveSegment{AfterGeneration: after}
	for generation := after + 1; generation <= through; generation++ {
		record := newRecord(generation)
		segment.Generations = append(segment.Generations, &outboxpb.ArchivedGeneration{
			Cut:           &outboxpb.Cut{HistoryId: testHistoryID, Generation: generation, Offsets: []uint64{generation}},
			StreamChanges: []*outboxpb.StreamChange{{Offset: generation, Name: record.Name, Record: record}},
		})
	}
	return segment
}

func newRecord(generation uint64) *outboxpb.StreamRecord {
	return &outboxpb.StreamRecord{Name: fmt.Sprintf("%02d", generation)}
}

// addTable gives segment the streams up to offset.
func addTable(segment *outboxpb.ArchiveSegment, offset uint64) *outboxpb.ArchiveSegment {
	table := &outboxpb.PartitionStreams{Offset: offset}
	for generation := range offset {
		table.Streams = append(table.Streams, newRecord(generation+1))
	}
	segment.Partitions = []*outboxpb.PartitionStreams{table}
	return segment
}

func TestTrimmingKeepsTheStreamsOfEveryLaterGeneration(t *testing.T) {
	const end = 16
	a := newMarkedArchive(t, "file://"+t.TempDir())
	for _, segment := range []*outboxpb.ArchiveSegment{
		addTable(newSegment(0, 2), 0), newSegment(2, 4), addTable(newSegment(4, 6), 4),
		// Two writers overlap, and the second one's table is ahead of its generations.
		newSegment(6, 8), addTable(newSegment(7, 9), 11), newSegment(8, 10), newSegment(9, 12),
		addTable(newSegment(12, 14), 12), newSegment(14, end),
	} {
		encoded, err := EncodeSegment(segment)
		require.NoError(t, err)
		require.NoError(t, a.AddSegment(encoded))
	}
	read := func(key backup.Segment) (*outboxpb.ArchiveSegment, error) { return a.readSegment(testHistoryID, key) }
	for trimGeneration := uint64(1); trimGeneration <= end; trimGeneration++ {
		require.NoError(t, a.RemoveSegments(testHistoryID, trimGeneration))
		require.NoError(t, a.RefreshSegments(testHistoryID))
		segments := a.GetSegments()
		for generation := trimGeneration; generation <= end; generation++ {
			streams, _, err := CollectStreams(segments, generation, read)
			require.NoError(t, err)
			require.Len(t, streams, 1, "generation %d after a trim to %d", generation, trimGeneration)
			require.Len(t, streams[0].Streams, int(generation))
			require.Equal(t, newRecord(generation).Name, streams[0].Streams[generation-1].Name)
		}
	}
	require.Len(t, a.GetSegments(), 2)
}

func TestStreamsAreNotCollectedAcrossAGap(t *testing.T) {
	stored := map[backup.Segment]*outboxpb.ArchiveSegment{}
	var segments backup.Segments
	for _, segment := range []*outboxpb.ArchiveSegment{addTable(newSegment(0, 2), 0), newSegment(2, 4), newSegment(4, 6)} {
		segments = append(segments, IdentifySegment(segment))
		stored[IdentifySegment(segment)] = segment
	}
	read := func(key backup.Segment) (*outboxpb.ArchiveSegment, error) { return stored[key], nil }

	streams, oldestRequired, err := CollectStreams(slices.Delete(slices.Clone(segments), 1, 2), 6, read)
	require.NoError(t, err)
	require.Nil(t, streams)
	require.EqualValues(t, 4, oldestRequired)
}

func TestTableSchedule(t *testing.T) {
	const largeBytes = 2 * maxRepeatedTableBytes
	var schedule TableSchedule
	var archived backup.Segments
	var end uint64
	recordSegment := func(tableBytes, listBytes int, backupGeneration uint64) bool {
		segment := addTable(newSegment(end, end+1), 1)
		segment.Partitions[0].Streams[0].Checkpoint = make([]byte, tableBytes)
		segment.Generations[0].Lists = [][]byte{make([]byte, listBytes)}
		needsTable := schedule.RecordSegment(segment, archived, backupGeneration)
		archived = archived.Insert(IdentifySegment(segment))
		end++
		return needsTable
	}
	require.True(t, recordSegment(largeBytes, 0, 0), "the first segment")
	require.False(t, recordSegment(largeBytes, 0, 0))
	require.True(t, recordSegment(100, 0, 0), "a small table")
	require.False(t, recordSegment(largeBytes, tableIntervalFactor/2*largeBytes, 0))
	require.True(t, recordSegment(largeBytes, (tableIntervalFactor/2+1)*largeBytes, 0), "after many events")
	require.False(t, recordSegment(largeBytes, 0, end-1))
	require.True(t, recordSegment(largeBytes, 0, end-1), "after the backups have reached the table")
	require.False(t, recordSegment(largeBytes, 0, 0))
	archived = archived[:len(archived)-1]
	require.True(t, recordSegment(largeBytes, 0, 0), "after a gap")
	end++
	require.True(t, recordSegment(largeBytes, 0, 0), "after another writer's segment")
}
