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

// internalBackfill is a kind of backfill that the outbox begins whenever the schema needs it.
type internalBackfill struct {
	namePrefix string
	purpose    string
	isNeeded   func(*genpinv1.Schema) bool
	// complete records in its argument that a backfill has finished, and reports whether that changed it.
	complete func(changed *genpinv1.Schema, beginGeneration, endGeneration uint64) bool
}

var internalBackfills = map[genpinv1.Store]internalBackfill{
	genpinv1.Store_STORE_GRAPH: {
		"reverse-edges-", "for reversible_edge_types", schema.HasIncompleteReverseEdges, schema.CompleteReverseEdges,
	},
	genpinv1.Store_STORE_FEATURE: {"sweep-", "to delete replaced rows", schema.HasUnsweptGroups, completeSweeps},
}

// NeedsInternalBackfill reports whether an internal backfill of store, the feature or the graph store, is due after cut,
// whose schema is current.
func NeedsInternalBackfill(cut *outboxpb.Cut, current *genpinv1.Schema, store genpinv1.Store) bool {
	return internalBackfills[store].isNeeded(current) && !IsOpen(FindBackfill(cut, store))
}

// IsOpen reports whether backfill, which may be nil, has not ended.
func IsOpen(backfill *outboxpb.BackfillRecord) bool {
	return backfill != nil && backfill.EndGeneration == 0
}

// FindInternalBackfill returns the open internal backfill of store at cut, or nil.
func FindInternalBackfill(cut *outboxpb.Cut, store genpinv1.Store) *outboxpb.BackfillRecord {
	if backfill := FindBackfill(cut, store); IsOpen(backfill) && backfill.IsInternal {
		return backfill
	}
	return nil
}

// CheckCallerOwns refuses a call that would begin, resume, extend or end a backfill while backfill is internal.
func CheckCallerOwns(backfill *outboxpb.BackfillRecord) error {
	if !backfill.IsInternal {
		return nil
	}
	storeName := apierror.GetStoreName(backfill.Store)
	failure := apierror.New(apierror.BackfillConflict, "the %s store has the open backfill %q, which the cluster "+
		"itself runs %s; it cannot be resumed, finished or cancelled, so wait until it ends",
		storeName, backfill.Name, internalBackfills[backfill.Store].purpose)
	return failure.With(apierror.KeyStore, storeName)
}

// BeginInternalBackfill opens an internal backfill of store, if one is due. The draft must be otherwise unchanged.
func (d *Draft) BeginInternalBackfill(store genpinv1.Store) {
	if !NeedsInternalBackfill(d.Cut, d.Schema, store) {
		return
	}
	d.setBackfill(&outboxpb.BackfillRecord{
		Store: store, Name: fmt.Sprint(internalBackfills[store].namePrefix, d.Cut.Generation),
		BeginGeneration: d.Cut.Generation, Phase: genpinv1.BackfillPhase_BACKFILL_PHASE_OPEN, IsInternal: true,
	})
	d.changeControl(store)
}

// completeBackfill makes the change of the schema, if any, that belongs to backfill, which ends in the draft.
func (d *Draft) completeBackfill(backfill *outboxpb.BackfillRecord) {
	if backfill.Phase != genpinv1.BackfillPhase_BACKFILL_PHASE_FINISHED {
		return
	}
	if backfill.ReplacedGroup != "" {
		d.switchSlots(backfill.ReplacedGroup)
	}
	if !backfill.IsInternal {
		return
	}
	completed := proto.CloneOf(d.Schema)
	if internalBackfills[backfill.Store].complete(completed, backfill.BeginGeneration, d.Cut.Generation) {
		completed.Version++
		d.setSchema(completed)
	}
}

// isEmptyHistory reports whether no store has any data at the draft's generation, and no backfill has begun. A type
// that is declared then needs no backfill of reverse edges.
func (d *Draft) isEmptyHistory() bool {
	return d.Cut.RestoreGeneration == 0 && len(d.Cut.Backfills) == 0 && slices.Max(d.Cut.ByteCounts) == 0
}
