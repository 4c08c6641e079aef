package coordinator

import (
	"sort"
	"time"
)

// A timeline that reaches maxTimelineLength keeps only entries that are 1/timelinePrecision of their age apart,
// so their number grows only with the logarithm of the process's age.
const (
	maxTimelineLength = 4096
	timelinePrecision = 64
)

// timeline has, for each head of the outbox, the send time of the latest read that returned it, ascending.
// No later generation existed at that time.
type timeline []timedGeneration

// findTimeBefore returns a time at which generation did not exist yet. It knows none if the first head was no lower.
func (t timeline) findTimeBefore(generation uint64) (beforeTime time.Duration, isKnown bool) {
	count := sort.Search(len(t), func(i int) bool { return t[i].generation >= generation })
	if count == 0 {
		return 0, false
	}
	return t[count-1].time, true
}

// getLatest returns the last entry, or the zero value.
func (t timeline) getLatest() timedGeneration {
	if len(t) == 0 {
		return timedGeneration{}
	}
	return t[len(t)-1]
}

// addRead returns the timeline with a read that was sent at sendTime. It reuses the memory of t.
func (t timeline) addRead(head uint64, sendTime time.Duration) timeline {
	if last := len(t) - 1; last >= 0 && t[last].generation == head {
		t[last].time = sendTime
		return t
	}
	if len(t) >= maxTimelineLength {
		t = t.thinEntries(sendTime)
	}
	return append(t, timedGeneration{head, sendTime})
}

// thinEntries drops each entry whose neighbors are close for their age. That only loosens the bound.
func (t timeline) thinEntries(now time.Duration) timeline {
	last := len(t) - 1
	kept := t[:1]
	for index := 1; index < last; index++ {
		next := t[index+1].time
		if gap := next - kept.getLatest().time; gap > (now-next)/timelinePrecision {
			kept = append(kept, t[index])
		}
	}
	return append(kept, t[last])
}
