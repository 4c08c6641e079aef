package sequencer

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/outbox/partition"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/sourcelag"
)

// setSources replaces the followed streams of partition index with those of position.
func (d *Draft) setSources(index int, position partition.Position) {
	var all []*outboxpb.PartitionSource
	var previous []*genpinv1.SourceProgress
	for _, other := range d.Cut.Sources {
		if int(other.Partition) != index {
			all = append(all, other)
		} else {
			previous = other.Sources
		}
	}
	if position.OldestSource != nil {
		all = append(all, &outboxpb.PartitionSource{
			Partition: uint32(index), Source: position.OldestSource, Sources: d.addFormerWriteSets(position.Sources, previous),
		})
	}
	d.Cut.Sources = all
	d.addDeletedSources(position.Sources, previous)
}

// addFormerWriteSets returns sources with the data that their write sets have lost, in this cut or in an earlier one. The
// earlier generations keep its items, and can be read for as long as they are retained. Both lists ascend by stream.
func (d *Draft) addFormerWriteSets(sources, previous []*genpinv1.SourceProgress) []*genpinv1.SourceProgress {
	if d.Cut.FormatVersion < format.V5 {
		return sources
	}
	completed := slices.Clone(sources)
	formerBytes := 0
	for index, source := range sources {
		var former *genpinv1.FormerWriteSet
		if earlier := findSource(previous, source.Stream); earlier == nil {
			former = d.takeDeletedSource(source.Stream)
		} else if former = earlier.Former; !sourcelag.Includes(source.WriteSet, earlier.WriteSet) {
			former = &genpinv1.FormerWriteSet{
				WriteSet: getTotalWriteSet(earlier), EndGeneration: d.Cut.Generation, HasDeletedBound: former.GetHasDeletedBound(),
			}
		}
		if former == nil {
			continue
		}
		if formerBytes += former.WriteSet.SizeVT(); formerBytes > limits.MaxWriteSetBytesPerPartition {
			former = &genpinv1.FormerWriteSet{EndGeneration: former.EndGeneration, HasDeletedBound: former.HasDeletedBound}
		}
		completed[index] = proto.CloneOf(source)
		completed[index].Former = former
	}
	return completed
}

// findSource returns the element of sources, which ascend by stream, that has the name stream, or nil.
func findSource(sources []*genpinv1.SourceProgress, stream string) *genpinv1.SourceProgress {
	index, exists := slices.BinarySearchFunc(sources, stream, func(source *genpinv1.SourceProgress, stream string) int {
		return strings.Compare(source.Stream, stream)
	})
	if !exists {
		return nil
	}
	return sources[index]
}

// getTotalWriteSet returns the data for which source counts at any generation.
func getTotalWriteSet(source *genpinv1.SourceProgress) *genpinv1.WriteSet {
	return sourcelag.GetWriteSetAt(source.WriteSet, source.Former, 0)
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
