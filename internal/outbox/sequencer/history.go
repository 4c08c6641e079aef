package sequencer

import (
	"fmt"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// DescribeMismatch returns "" if head, which was read linearizably, includes generation of historyID.
func DescribeMismatch(head *outboxpb.Cut, historyID, generation uint64) string {
	if (historyID == 0 || historyID == head.HistoryId) && generation <= head.Generation {
		return ""
	}
	return fmt.Sprintf("generation %d of history %d, but the outbox has history %d up to generation %d", generation, historyID, head.HistoryId, head.Generation)
}

// NewTrimmed returns the error for a generation at or below the trim generation of head.
func NewTrimmed(head *outboxpb.Cut, generation uint64) error {
	return apierror.New(apierror.HistoryTrimmed, "generation %d is not retained: the outbox is trimmed through generation %d", generation, head.TrimGeneration).
		WithGenerations(generation, head.TrimGeneration+1)
}
