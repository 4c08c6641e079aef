package sequencer

import (
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/outbox/partition"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/sourcelag"
)

// setSources replaces the followed streams of partition index with those of position.
func (d *Draft) setSources(index int, position partition.Position) {
	var previous *genpinv1.SourceProgress
	var all []*outboxpb.PartitionSource
	for _, other := range d.Cut.Sources {
		if int(other.Partition) != index {
			all = append(all, other)
		} else {
			previous = other.Source
		}
	}
	if position.OldestSource != nil {
		position.OldestSource = proto.CloneOf(position.OldestSource)
		position.OldestSource.UnreportedGeneration = previous.GetUnreportedGeneration()
		if previous.GetMarker() == sourcelag.UnreportedMarker {
			position.OldestSource.UnreportedGeneration = d.Cut.Generation - 1
		}
		all = append(all, &outboxpb.PartitionSource{
			Partition: uint32(index), Source: position.OldestSource, Sources: position.Sources,
		})
	}
	d.Cut.Sources = all
}

// FindOldestSource returns the stream with the lowest marker at cut, or nil if none follows a source.
func FindOldestSource(cut *outboxpb.Cut) *genpinv1.SourceProgress {
	var oldest *genpinv1.SourceProgress
	var unreportedGeneration uint64
	for _, candidate := range cut.Sources {
		unreportedGeneration = max(unreportedGeneration, candidate.Source.UnreportedGeneration)
		if oldest == nil || candidate.Source.Marker < oldest.Marker {
			oldest = candidate.Source
		}
	}
	if oldest != nil {
		oldest = proto.CloneOf(oldest)
		oldest.UnreportedGeneration = unreportedGeneration
	}
	return oldest
}

// ListSources returns the streams that follow a source at cut, or nil before format version 4. If a position lacks the
// list of its partition, the oldest stream stands for all of them: it has the lowest marker, and no write set.
func ListSources(cut *outboxpb.Cut) (sources []*genpinv1.SourceProgress) {
	if cut.FormatVersion < format.V4 {
		return nil
	}
	for _, entry := range cut.Sources {
		if len(entry.Sources) == 0 {
			sources = append(sources, entry.Source)
		}
		sources = append(sources, entry.Sources...)
	}
	return sources
}
