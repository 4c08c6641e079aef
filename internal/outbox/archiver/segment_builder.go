package archiver

import (
	"context"
	"sort"

	"github.com/bilmora/genpin/internal/archive"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/outbox/feed"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// segmentBuilder turns the logs of a node into segments. It is not safe for concurrent use.
type segmentBuilder struct {
	config Config
	// streams are the set's streams after streamsGeneration, where the latest segment ended.
	streams           []*outboxpb.PartitionStreams
	streamsGeneration uint64
	tableSchedule     archive.TableSchedule
}

// prepareSegment returns the segment that follows segments, or nil if they reach available.
func (b *segmentBuilder) prepareSegment(
	ctx context.Context, head *outboxpb.Cut, segments backup.Segments, available uint64, maxBytes int,
) (*archive.EncodedSegment, error) {
	segment, err := b.buildNextSegment(ctx, head, segments, available, maxBytes)
	if segment == nil || err != nil {
		return nil, err
	}
	segment.Partitions = b.findStreams(ctx, head.HistoryId, segment.AfterGeneration)
	b.streams = archive.ComputeFinalStreams(segment)
	b.streamsGeneration = archive.GetLastCut(segment).Generation
	segment.Lineage = b.config.Cuts.GetLineage().Truncate(b.streamsGeneration)
	backupGeneration := b.config.Archive.GetBackupGeneration()
	// The earlier segments must not be needed for their stream table once the backups have passed a round.
	if segment.Generations[0].Cut.BeginsErasureRound() {
		backupGeneration = b.streamsGeneration
	}
	if !b.tableSchedule.RecordSegment(segment, segments, backupGeneration) {
		segment.Partitions = nil
	}
	return archive.EncodeSegment(segment)
}

// buildNextSegment fills the first gap of segments, or continues them. The logs may no longer have what follows, if
// segments were lost or the location is new. It then begins with the oldest generation that they have, so that the
// archive reaches the backups that were written meanwhile.
func (b *segmentBuilder) buildNextSegment(
	ctx context.Context, head *outboxpb.Cut, segments backup.Segments, available uint64, maxBytes int,
) (*outboxpb.ArchiveSegment, error) {
	// The first segment includes the trim generation, because that can be the generation of every backup.
	trimGeneration := b.config.Archive.GetTrimGeneration(head)
	first := max(trimGeneration, 1) - 1
	chainEnd := max(first, segments.FindChain(first).GetEnd())
	for _, after := range []uint64{chainEnd, max(segments.GetEnd(), trimGeneration)} {
		if after >= available {
			return nil, nil
		}
		if segment, err := b.buildSegment(ctx, after, available, maxBytes); !feed.IsTrimmed(err) {
			return segment, err
		}
	}
	return b.buildSegment(ctx, b.findLogStart(ctx, segments.GetEnd(), available), available, maxBytes)
}

// findLogStart returns the lowest generation from first and below available after which the logs still have a whole
// segment. One generation proves nothing, because it can be read if it is cached or has no entry of a trimmed
// partition.
func (b *segmentBuilder) findLogStart(ctx context.Context, first, available uint64) uint64 {
	path := b.config.Cuts.GetLineage()
	firstCount := path.CountThrough(first)
	index := sort.Search(int(path.CountThrough(available)-1-firstCount), func(index int) bool {
		_, err := b.buildSegment(ctx, path.FindByCount(firstCount+uint64(index)), available, maxSegmentLimit)
		return !feed.IsTrimmed(err)
	})
	return path.FindByCount(firstCount + uint64(index))
}

// buildSegment returns the generations that follow after, up to last: the first one, and as many more as fit maxBytes.
func (b *segmentBuilder) buildSegment(
	ctx context.Context, after, last uint64, maxBytes int,
) (*outboxpb.ArchiveSegment, error) {
	// The first generation of the history or of an epoch has no entries, so it stands for the number before it.
	previous, err := b.config.Cuts.ReadCuts(ctx, max(after, 1), 1)
	if err != nil {
		return nil, err
	}
	segment := &outboxpb.ArchiveSegment{Set: uint32(b.config.Node.Spec.Set), AfterGeneration: after}
	var readers []*streamChangeReader
	for _, partition := range b.config.Partitions {
		readers = append(readers, newStreamChangeReader(partition, previous[0]))
	}
	byteCount := 0
	for through := after; through < last && byteCount < maxBytes; {
		generations, err := b.config.Feed.ReadGenerations(ctx, through+1, last)
		if err != nil {
			return nil, err
		}
		for _, generation := range generations {
			// A round of erasure removes the segments before its generation.
			if generation.Cut.BeginsErasureRound() && through != after {
				return segment, nil
			}
			// The changes count towards maxBytes: each has its stream's source checkpoint, which can far exceed the
			// events.
			for _, reader := range readers {
				if err := reader.addChanges(generation, generations[len(generations)-1].Cut); err != nil {
					return nil, err
				}
			}
			byteCount += generation.SizeVT()
			if byteCount > maxBytes && through != after {
				break
			}
			segment.Generations = append(segment.Generations, generation)
			through = generation.Cut.Generation
		}
	}
	return segment, nil
}

// findStreams returns the set's streams after generation. If its segment is missing or has no table, it returns the
// applied ones, which are later.
func (b *segmentBuilder) findStreams(ctx context.Context, historyID, generation uint64) []*outboxpb.PartitionStreams {
	if b.streams != nil && b.streamsGeneration == generation {
		return b.streams
	}
	if generation > 0 && !b.config.Cuts.GetLineage().HasSkipped(generation) {
		loaded, err := b.config.Archive.LoadSegment(ctx, historyID, generation)
		if err == nil && len(loaded.Partitions) > 0 {
			return archive.ComputeFinalStreams(archive.TruncateSegment(loaded, generation))
		}
	}
	var partitions []*outboxpb.PartitionStreams
	for _, partition := range b.config.Partitions {
		streams := &outboxpb.PartitionStreams{Partition: uint32(partition.Index)}
		if generation > 0 {
			streams.Offset, streams.Streams = partition.ListStreams()
		}
		partitions = append(partitions, streams)
	}
	return partitions
}
