package sequencer

import (
	"slices"

	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/sourcelag"
)

// maxDeletedSourceBytes bounds Cut.deleted_sources, unless that has only one element.
const maxDeletedSourceBytes = 8 << 10

// addDeletedSources keeps the streams of previous that sources lacks. The generations before this cut have their items,
// and may be published only later, by a coordinator that has never read a head with those streams.
func (d *Draft) addDeletedSources(sources, previous []*genpinv1.SourceProgress) {
	if d.Cut.FormatVersion < format.V5 {
		return
	}
	for _, earlier := range previous {
		if findSource(sources, earlier.Stream) != nil {
			continue
		}
		added := proto.CloneOf(earlier)
		added.EndGeneration = d.Cut.Generation
		deleted := append(slices.Clip(d.Cut.DeletedSources), added)
		for len(deleted) > 1 && (&outboxpb.Cut{DeletedSources: deleted}).SizeVT() > maxDeletedSourceBytes {
			deleted[1] = mergeDeletedSources(deleted[0], deleted[1])
			deleted = deleted[1:]
		}
		d.Cut.DeletedSources = deleted
	}
}

// mergeDeletedSources returns a stream that has the data of both, and an unknown lag.
func mergeDeletedSources(earlier, later *genpinv1.SourceProgress) *genpinv1.SourceProgress {
	return &genpinv1.SourceProgress{
		Stream: later.Stream, Marker: sourcelag.UnreportedMarker, MarkerEpoch: later.MarkerEpoch + 1, EndGeneration: later.EndGeneration,
		WriteSet: sourcelag.Union(getTotalWriteSet(earlier), getTotalWriteSet(later)), IsWriteSetDeclared: true,
	}
}

// takeDeletedSource removes the deleted stream whose name a new one has, and returns its data. It returns nil if there is none.
func (d *Draft) takeDeletedSource(stream string) *genpinv1.FormerWriteSet {
	deleted := d.Cut.DeletedSources
	index := slices.IndexFunc(deleted, func(source *genpinv1.SourceProgress) bool { return source.Stream == stream })
	if index < 0 {
		return nil
	}
	d.Cut.DeletedSources = slices.Concat(deleted[:index], deleted[index+1:])
	taken := deleted[index]
	return &genpinv1.FormerWriteSet{
		WriteSet: getTotalWriteSet(taken), EndGeneration: taken.EndGeneration,
		HasDeletedBound: taken.Former.GetHasDeletedBound() || sourcelag.GetMaxLag(taken.MaxSourceLag) < limits.MaxSourceLag,
	}
}

// DropDeletedSources removes the streams whose deletion is published. That alone is not worth a generation.
func (d *Draft) DropDeletedSources(publication *Publication) {
	for len(d.Cut.DeletedSources) > 0 && d.Cut.DeletedSources[0].EndGeneration <= publication.published {
		d.Cut.DeletedSources = d.Cut.DeletedSources[1:]
	}
}
