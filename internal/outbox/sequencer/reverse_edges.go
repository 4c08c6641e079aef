package sequencer

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/schema"
)

// NeedsReverseBackfill reports whether a backfill of reverse edges is due after cut, whose schema is current.
func NeedsReverseBackfill(cut *outboxpb.Cut, current *genpinv1.Schema) bool {
	return schema.HasIncompleteReverseEdges(current) && !IsOpen(FindBackfill(cut, genpinv1.Store_STORE_GRAPH))
}

// IsOpen reports whether backfill, which may be nil, has not ended.
func IsOpen(backfill *outboxpb.BackfillRecord) bool {
	return backfill != nil && backfill.EndGeneration == 0
}

// FindReverseBackfill returns the open backfill of reverse edges at cut, or nil.
func FindReverseBackfill(cut *outboxpb.Cut) *outboxpb.BackfillRecord {
	if backfill := FindBackfill(cut, genpinv1.Store_STORE_GRAPH); IsOpen(backfill) && backfill.AddsReverseEdges {
		return backfill
	}
	return nil
}

// CheckCallerOwns refuses a call that would begin, resume, extend or end a backfill while backfill adds reverse edges.
func CheckCallerOwns(backfill *outboxpb.BackfillRecord) error {
	if !backfill.AddsReverseEdges {
		return nil
	}
	failure := apierror.New(apierror.BackfillConflict, "the graph store has the open backfill %q, which the cluster "+
		"itself runs for reversible_edge_types; it cannot be resumed, finished or cancelled, so wait until it ends", backfill.Name)
	return failure.With(apierror.KeyStore, apierror.GetStoreName(backfill.Store))
}

// BeginReverseBackfill opens a backfill of reverse edges, if one is due. The draft must be otherwise unchanged.
func (d *Draft) BeginReverseBackfill() {
	if !NeedsReverseBackfill(d.Cut, d.Schema) {
		return
	}
	d.setBackfill(&outboxpb.BackfillRecord{
		Store: genpinv1.Store_STORE_GRAPH, Name: fmt.Sprint("reverse-edges-", d.Cut.Generation),
		BeginGeneration: d.Cut.Generation, Phase: genpinv1.BackfillPhase_BACKFILL_PHASE_OPEN, AddsReverseEdges: true,
	})
	d.changeControl(genpinv1.Store_STORE_GRAPH)
}

// completeReverseEdges marks the types as complete that backfill, which ends in the draft, has covered.
func (d *Draft) completeReverseEdges(backfill *outboxpb.BackfillRecord) {
	if !backfill.AddsReverseEdges || backfill.Phase != genpinv1.BackfillPhase_BACKFILL_PHASE_FINISHED {
		return
	}
	completed := proto.CloneOf(d.Schema)
	if schema.CompleteReverseEdges(completed, backfill.BeginGeneration, d.Cut.Generation) {
		completed.Version++
		d.setSchema(completed)
	}
}

// isEmptyHistory reports whether no store has any data at the draft's generation, and no backfill has begun. A type
// that is declared then needs no backfill of reverse edges.
func (d *Draft) isEmptyHistory() bool {
	return d.Cut.RestoreGeneration == 0 && len(d.Cut.Backfills) == 0 && slices.Max(d.Cut.ByteCounts) == 0
}
