package host

// samplesPerBudget bounds the samples of a historyBudget during a publication stall, and sets their resolution.
const samplesPerBudget = 256

// historySample is the history that the commits up to generation have added since the previous sample.
type historySample struct{ generation, byteCount uint64 }

// historyBudget decides how much history one shard may hold. It is a pure state machine.
//
// A shard that applies ahead of a stalled publication builds a backlog of history, which the floor releases only one
// retention window after the stall. Counting it would make that shard stall publication for this window in turn. So the
// published part of the largest backlog is exempt, up to budgetBytes, until the floor has passed it. The shard that
// caused the stall builds the same backlog while publication follows it, so a backlog grows until the head is published.
type historyBudget struct {
	budgetBytes uint64

	// unpublished is ascending, and unpublishedBytes is its sum.
	unpublished      []historySample
	unpublishedBytes uint64
	// catchUp is the history that was unpublished when catchUpHead was the head, plus all that was committed since. It
	// restarts once catchUpHead is published.
	catchUp     historySample
	catchUpHead uint64
	// backlog is the largest catchUp that the floor has not passed.
	backlog historySample
}

// recordCommit notes that the commits up to generation have added byteCount of history.
func (b *historyBudget) recordCommit(generation, byteCount uint64) {
	if byteCount == 0 {
		return
	}
	b.unpublishedBytes += byteCount
	b.catchUp = historySample{generation, b.catchUp.byteCount + byteCount}
	if last := len(b.unpublished) - 1; last >= 0 && b.unpublished[last].byteCount < b.budgetBytes/samplesPerBudget {
		b.unpublished[last] = historySample{generation, b.unpublished[last].byteCount + byteCount}
	} else {
		b.unpublished = append(b.unpublished, historySample{generation, byteCount})
	}
}

// recordPublication notes the coordinator's published and head generations, and the shard's floor.
func (b *historyBudget) recordPublication(published, head, floor uint64) {
	// A closed cluster publishes nothing, and its floor follows the commits.
	for ; len(b.unpublished) > 0 && b.unpublished[0].generation <= max(published, floor); b.unpublished = b.unpublished[1:] {
		b.unpublishedBytes -= b.unpublished[0].byteCount
	}
	if max(published, floor) >= b.catchUpHead {
		b.catchUp.byteCount, b.catchUpHead = b.unpublishedBytes, head
	}
	if floor >= b.backlog.generation {
		b.backlog = historySample{}
	}
	if b.catchUp.byteCount > b.backlog.byteCount && b.catchUp.generation > floor {
		b.backlog = b.catchUp
	}
}

// getLimit returns the history size at which applying pauses, which is at most twice budgetBytes.
func (b *historyBudget) getLimit() uint64 {
	return b.budgetBytes + min(b.budgetBytes, b.backlog.byteCount-min(b.backlog.byteCount, b.unpublishedBytes))
}
