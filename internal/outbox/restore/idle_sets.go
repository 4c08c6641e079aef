package restore

import (
	"slices"

	"github.com/bilmora/genpin/internal/archive"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// A set that was lost before the others has not archived their last generations. The cuts in their archives show whether it
// had entries in those. Up to the first that it had, its share of each generation is known to be empty.

// segmentID names a segment among those of all sets.
type segmentID struct {
	set int
	key backup.Segment
}

// extendArchives returns objects with the empty segments that continue each set's archive, and the content of those.
func extendArchives(outbox *cluster.Outbox, objects *inventory, read func(segmentID) (*outboxpb.ArchiveSegment, error),
) (*inventory, map[segmentID]*outboxpb.ArchiveSegment, error) {
	extended := &inventory{backups: objects.backups, archives: slices.Clone(objects.archives)}
	derived := map[segmentID]*outboxpb.ArchiveSegment{}
	longest := 0
	for set, segments := range objects.archives {
		if segments.GetEnd() > objects.archives[longest].GetEnd() {
			longest = set
		}
	}
	for set, segments := range objects.archives {
		chain := objects.archives[longest].FindChain(segments.GetEnd())
		if len(segments) == 0 || len(chain) == 0 {
			continue
		}
		previous, err := read(segmentID{set, segments[len(segments)-1]})
		if err != nil {
			return nil, nil, err
		}
		for _, key := range chain {
			other, err := read(segmentID{longest, key})
			if err != nil {
				return nil, nil, err
			}
			if previous = deriveEmptySegment(outbox, previous, other); len(previous.Generations) == 0 {
				break
			}
			id := segmentID{set, archive.IdentifySegment(previous)}
			derived[id] = previous
			extended.archives[set] = extended.archives[set].Insert(id.key)
			if id.key.Through < key.Through {
				break
			}
		}
	}
	return extended, derived, nil
}

// deriveEmptySegment returns the successor of previous that has the generations of other, a segment of another set, up to the
// first in which a partition of previous's set has advanced. It may have none.
func deriveEmptySegment(outbox *cluster.Outbox, previous, other *outboxpb.ArchiveSegment) *outboxpb.ArchiveSegment {
	last := archive.GetLastCut(previous)
	segment := &outboxpb.ArchiveSegment{Set: previous.Set, AfterGeneration: last.Generation, Partitions: archive.ComputeFinalStreams(previous)}
	for _, generation := range other.Generations {
		cut := generation.Cut
		if cut.Generation <= last.Generation {
			continue
		}
		for index := range last.Offsets {
			if outbox.GetPartitionSet(index) == int(previous.Set) && (cut.Offsets[index] != last.Offsets[index] || cut.ByteCounts[index] != last.ByteCounts[index]) {
				return segment
			}
		}
		segment.Generations = append(segment.Generations, &outboxpb.ArchivedGeneration{Cut: cut})
	}
	return segment
}
