package sequencer

import "github.com/bilmora/genpin/internal/outboxpb"

// deliveredStepBytes is the most log that an idle outbox retains because no cut carries the delivered generation.
const deliveredStepBytes = 16 << 20

// TrimTrigger decides when progress of the stores is worth a generation without entries. While appends are refused, only
// such a generation lets the logs be trimmed. Each one adds a cut to trim later, so they must not follow each other without end.
type TrimTrigger struct {
	term uint64
	// lastDataGeneration is at least the newest generation with entries.
	lastDataGeneration uint64
	// By stepGeneration, the entries had reached stepCount times deliveredStepBytes.
	stepCount, stepGeneration uint64
}

// RaiseTrim is Draft.RaiseTrim for the successor of head, in the leader's term, after its entries were added.
// It also marks the draft as changed if its delivered generation releases much of the log.
func (t *TrimTrigger) RaiseTrim(draft *Draft, head *outboxpb.Cut, term, generation uint64) {
	// Other leaders may have added entries since this member's previous term.
	if draft.ByteCount > 0 || term != t.term {
		t.term, t.lastDataGeneration = term, draft.Cut.Generation
	}
	draft.RaiseTrim(generation, t.lastDataGeneration)

	var totalBytes uint64
	for _, byteCount := range head.ByteCounts {
		totalBytes += byteCount
	}
	if stepCount := totalBytes / deliveredStepBytes; stepCount != t.stepCount {
		t.stepCount, t.stepGeneration = stepCount, head.Generation
	}
	if draft.Cut.PartialEntry == nil && t.IsStepDelivered(head.DeliveredGeneration, draft.Cut.DeliveredGeneration) {
		draft.IsChanged = true
	}
}

// IsStepDelivered reports whether raising the delivered generation from previous to next is worth a generation.
func (t *TrimTrigger) IsStepDelivered(previous, next uint64) bool {
	return previous < t.stepGeneration && t.stepGeneration <= next
}
