package sequencer

import (
	"fmt"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/lineage"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// DescribeMismatch returns "" if generation of historyID is head, which was read linearizably, or an ancestor of it.
func DescribeMismatch(head *outboxpb.Cut, headLineage lineage.Lineage, historyID, generation uint64) string {
	switch {
	case historyID != 0 && historyID != head.HistoryId || generation > head.Generation:
		return fmt.Sprintf("generation %d of history %d, but the outbox has history %d up to generation %d",
			generation, historyID, head.HistoryId, head.Generation)
	case headLineage.HasSkipped(generation):
		return fmt.Sprintf("generation %d, which a rollback of the outbox has discarded", generation)
	}
	return ""
}

// GetLineage returns the lineage of cut, given that of its predecessor.
func GetLineage(cut *outboxpb.Cut, previous lineage.Lineage) lineage.Lineage {
	if len(cut.GetChangedStores()) == 0 {
		return previous
	}
	return cut.Lineage
}

// NewTrimmed returns the error for a generation at or below the trim generation of head.
func NewTrimmed(head *outboxpb.Cut, generation uint64) error {
	return apierror.New(apierror.HistoryTrimmed, "generation %d is not retained: the outbox is trimmed through generation %d", generation, head.TrimGeneration).
		WithGenerations(generation, head.TrimGeneration+1)
}
