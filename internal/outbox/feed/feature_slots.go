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

// assignFeatureSlots gives each feature row in the sections of cut the subkey of its slot (see package schema). newest is
// the schema of cut or of a descendant, and the result is the same for each of those.
//
// A live mutation goes to the slot that was active before cut. So a replacement that finishes in cut follows it.
func assignFeatureSlots(sections []section, layout *entry.Layout, newest *genpinv1.Schema, cut *outboxpb.Cut) error {
	const store = genpinv1.Store_STORE_FEATURE
	// secondSlots has the groups whose mutations go to the second slot, for each kind of list.
	var secondSlots [2]map[string]bool
	backfill := sequencer.FindBackfill(cut, store)
	for _, group := range newest.GetFeatureGroups() {
		isSecondSlot := schema.UsesSecondSlot(group, cut.Generation-1)
		// A sweep's mutations have their subkeys already.
		isSecondBackfillSlot := !backfill.GetIsInternal() && isSecondSlot != (backfill.GetReplacedGroup() == group.Name)
		for listOffset, isSelected := range [...]bool{isSecondSlot, backfillSliceOffset: isSecondBackfillSlot} {
			if !isSelected {
				continue
			}
			if secondSlots[listOffset] == nil {
				secondSlots[listOffset] = map[string]bool{}
			}
			secondSlots[listOffset][group.Name] = true
		}
	}
	firstShard := layout.GetShardIndex(store, 0)
	endShard := firstShard + int(layout.GetShardCount(store))
	for index, original := range sections {
		groups := secondSlots[original.list%2]
		if shard := original.list / 2; shard < firstShard || shard >= endShard || groups == nil {
			continue
		}
		var err error
		if sections[index].data, err = moveToSecondSlots(original.data, groups); err != nil {
			return fmt.Errorf("assign the feature slots of generation %d: %w", cut.Generation, err)
		}
	}
	return nil
}

// moveToSecondSlots returns a copy of an encoded MutationList in which the rows of groups have their second slot.
func moveToSecondSlots(list []byte, groups map[string]bool) ([]byte, error) {
	// A mutation has at least 8 bytes, and grows by 1.
	moved := make([]byte, 0, len(list)+len(list)/8)
	var mutation genpinv1.Mutation
	err := storekit.VisitMutations(&genpinv1.GenerationSlice{LiveMutations: list}, func(m storekit.Mutation) (err error) {
		mutation.Key = m.Key
		mutation.Subkey = schema.AppendSlot(mutation.Subkey[:0], m.Subkey, groups[string(m.Subkey)])
		mutation.Value = m.Value
		mutation.Delete = m.Delete
		moved, err = entry.AppendMutation(moved, &mutation)
		return err
	})
	return moved, err
}
