package sequencer

import (
	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/format"
)

// SetSourceMarker gives marker to the backfill of store, if that begins in the draft. No live event has a generation after liveGeneration.
func (d *Draft) SetSourceMarker(store genpinv1.Store, marker, liveGeneration uint64) error {
	backfill := FindBackfill(d.Cut, store)
	if marker == 0 || backfill.BeginGeneration != d.Cut.Generation || d.Cut.FormatVersion < format.V5 {
		return nil
	}
	if marker >= d.Cut.Generation {
		return apierror.NewInvalidField("source_marker", marker, "the newest generation is %d", d.Cut.Generation-1)
	}
	backfill.SourceMarker = marker
	backfill.HasEarlierWrites = liveGeneration > marker
	return nil
}

// limitTrimGeneration lowers generation to the source marker of each open backfill whose chunks need the log after it.
func (d *Draft) limitTrimGeneration(generation uint64) uint64 {
	for _, backfill := range d.Cut.Backfills {
		if IsOpen(backfill) && backfill.HasEarlierWrites {
			generation = min(generation, backfill.SourceMarker)
		}
	}
	return generation
}
