package sequencer

import (
	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/outbox/partition"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// setSources replaces the followed streams of partition index with those of position.
func (d *Draft) setSources(index int, position partition.Position) {
	var all []*outboxpb.PartitionSource
	for _, other := range d.Cut.Sources {
		if int(other.Partition) != index {
			all = append(all, other)
		}
	}
	if position.OldestSource != nil {
		all = append(all, &outboxpb.PartitionSource{
			Partition: uint32(index), Source: position.OldestSource, Sources: position.Sources,
		})
	}
	d.Cut.Sources = all
}

// FindOldestSource returns the stream with the lowest marker at cut, or nil if none follows a source.
func FindOldestSource(cut *outboxpb.Cut) *genpinv1.SourceProgress {
	var oldest *genpinv1.SourceProgress
	for _, candidate := range cut.Sources {
		if oldest == nil || candidate.Source.Marker < oldest.Marker {
			oldest = candidate.Source
		}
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
