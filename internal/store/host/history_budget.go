package host

// samplesPerBudget bounds the samples of a historyBudget during a publication stall, and sets their resolution.
const samplesPerBudget = 256

// historySample is the history that the commits up to generation have added since the previous sample.
type historySample struct{ generation, byteCount uint64 }

// historyBudget decides how much history one shard may hold. It is a pure state machine.
//
// A shard that applies ahead of a stalled publication builds a backlog of history, which the floor releases only one
// retention window after the stall. Counting it would make that shard stall publication for this window in turn. So the
// published part of the largest backlog is exempt, up to budgetBytes, until the floor has passed it.
type historyBudget struct {
	budgetBytes uint64

	// unpublished is ascending, and unpublishedBytes is its sum.
	unpublished      []historySample
	unpublishedBytes uint64
	// backlog is the highest unpublishedBytes, with its generation, that the floor has not passed.
	backlog historySample
}

// recordCommit notes that the commits up to generation have added byteCount of history.
func (b *historyBudget) recordCommit(generation, byteCount uint64) {
	if byteCount == 0 {
		return
	}
	b.unpublishedBytes += byteCount
	if last := len(b.unpublished) - 1; last >= 0 && b.unpublished[last].byteCount < b.budgetBytes/samplesPerBudget {
		b.unpublished[last] = historySample{generation, b.unpublished[last].byteCount + byteCount}
	} else {
		b.unpublished = append(b.unpublished, historySample{generation, byteCount})
	}
}

// recordPublication notes the coordinator's published generation and the shard's floor.
func (b *historyBudget) recordPublication(published, floor uint64) {
	// A closed cluster publishes nothing, and its floor follows the commits.
	for ; len(b.unpublished) > 0 && b.unpublished[0].generation <= max(published, floor); b.unpublished = b.unpublished[1:] {
		b.unpublishedBytes -= b.unpublished[0].byteCount
	}
	if floor >= b.backlog.generation {
		b.backlog = historySample{}
	}
	if b.unpublishedBytes > b.backlog.byteCount {
		b.backlog = historySample{b.unpublished[len(b.unpublished)-1].generation, b.unpublishedBytes}
	}
}

// getLimit returns the history size at which applying pauses, which is at most twice budgetBytes.
func (b *historyBudget) getLimit() uint64 {
	return b.budgetBytes + min(b.budgetBytes, b.backlog.byteCount-min(b.backlog.byteCount, b.unpublishedBytes))
}
