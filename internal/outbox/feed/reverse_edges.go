package feed

import (
	"fmt"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/entry"
	"github.com/bilmora/genpin/internal/outbox/sequencer"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/storekit"
)

// appendReverseEdges appends to the sections of cut the reverse of each mutation of a reversible edge. newest is the
// schema of cut or of a descendant, and the result is the same for each of those.
//
// Reverse edges are derived here and not at ingest, because only the cut fixes the schema of an entry. Each reverse
// mutation is in the generation, the set and the kind of list of its original, and in the same order, so a store
// resolves both rows alike. It follows all erasures of that list, so a put that one of them undoes is reversed as a delete.
func appendReverseEdges(
	sections []section, layout *entry.Layout, newest *genpinv1.Schema, cut *outboxpb.Cut,
) ([]section, error) {
	if len(newest.GetReversibleEdgeTypes()) == 0 || len(sections) == 0 {
		return sections, nil
	}
	const store = genpinv1.Store_STORE_GRAPH
	// A store skips a backfill's mutation if a live one has changed the row since the backfill began. The reverse rows
	// have that history only if their type was declared by then. Otherwise a later backfill adds them.
	backfillGeneration := sequencer.FindBackfill(cut, store).GetBeginGeneration()
	reversers := [...]*schema.Reverser{
		schema.NewReverser(newest, cut.Generation, false),
		backfillSliceOffset: schema.NewReverser(newest, backfillGeneration, false),
	}
	var builders [len(reversers)]entry.Builder
	firstShard := layout.GetShardIndex(store, 0)
	endShard := firstShard + int(layout.GetShardCount(store))
	erasures := countErasures(sections)
	for _, original := range sections {
		shard := original.list / 2
		listOffset := original.list % 2
		if shard < firstShard || shard >= endShard || reversers[listOffset] == nil {
			continue
		}
		err := storekit.VisitMutations(&genpinv1.GenerationSlice{LiveMutations: original.data}, func(m storekit.Mutation) error {
			isDelete := m.Delete
			if erasures != nil {
				isDelete = erasures.passMutation(original.list, m) || isDelete
			}
			reverse := reversers[listOffset].ReverseMutation(m.Key, m.Subkey, m.Value, isDelete, cut.Generation)
			if reverse == nil {
				return nil
			}
			return builders[listOffset].AddMutation(layout.GetKeyIndex(store, reverse.Key), reverse)
		})
		if err != nil {
			return nil, fmt.Errorf("derive the reverse edges of generation %d: %w", cut.Generation, err)
		}
	}
	for listOffset := range builders {
		for shard, data := range builders[listOffset].IterateSections() {
			sections = append(sections, section{2*shard + listOffset, data})
		}
	}
	return sections, nil
}
