package host

import (
	"cmp"
	"slices"
)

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
//
// A backfill that deletes or shrinks rows turns live data into history, which takes no more space than before, and which its
// pacing cannot foresee. So the amount by which the live data is below its size before such a commit is exempt too.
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

	// peaks has the live size before backfill commits that lowered it and that the floor has not passed. Its sizes descend.
	peaks     []liveSample
	liveBytes uint64
}

// liveSample is an upper bound on the size of the live data before generation.
type liveSample struct{ generation, byteCount uint64 }

// recordLiveBytes notes that the commit of generation has changed the size of the live data from previousBytes to currentBytes.
func (b *historyBudget) recordLiveBytes(generation, previousBytes, currentBytes uint64, hasBackfill bool) {
	b.liveBytes = currentBytes
	if hasBackfill && currentBytes < previousBytes {
		b.addPeak(generation, previousBytes)
	}
}

// mergePeaks adds the peaks, in any order, of commits that recordLiveBytes may not have seen.
func (b *historyBudget) mergePeaks(peaks []liveSample) {
	peaks = slices.Concat(peaks, b.peaks)
	slices.SortFunc(peaks, func(first, second liveSample) int { return cmp.Compare(first.generation, second.generation) })
	b.peaks = nil
	for _, peak := range peaks {
		b.addPeak(peak.generation, peak.byteCount)
	}
}

func (b *historyBudget) addPeak(generation, previousBytes uint64) {
	for len(b.peaks) > 0 && b.peaks[len(b.peaks)-1].byteCount <= previousBytes {
		b.peaks = b.peaks[:len(b.peaks)-1]
	}
	if last := len(b.peaks) - 1; last >= 0 && b.peaks[last].byteCount-previousBytes < b.budgetBytes/samplesPerBudget {
		b.peaks[last].generation = generation
	} else {
		b.peaks = append(b.peaks, liveSample{generation, previousBytes})
	}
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
	for len(b.peaks) > 0 && b.peaks[0].generation <= floor {
		b.peaks = b.peaks[1:]
	}
	if floor >= b.backlog.generation {
		b.backlog = historySample{}
	}
	if b.catchUp.byteCount > b.backlog.byteCount && b.catchUp.generation > floor {
		b.backlog = b.catchUp
	}
}

// getLimit returns the history size at which applying pauses. With the live data, that is at most twice budgetBytes
// above the peak of the live data.
func (b *historyBudget) getLimit() uint64 {
	var freedBytes uint64
	if len(b.peaks) > 0 {
		freedBytes = b.peaks[0].byteCount - min(b.peaks[0].byteCount, b.liveBytes)
	}
	return b.budgetBytes + freedBytes + min(b.budgetBytes, b.backlog.byteCount-min(b.backlog.byteCount, b.unpublishedBytes))
}
