package coordinator

import (
	"sort"
	"time"
)

// maxHeadSamples bounds the samples kept during a publication stall.
const maxHeadSamples = 4096

// freshness derives staleness from linearizable reads of the sequencer's head. A read that was sent at
// time t and returned head h shows that h holds every event acknowledged before t.
type freshness struct {
	pending   []timedGeneration // samples that are ahead of the published generation, ascending
	freshTime time.Duration     // the published generation held every acknowledged event at this time
	isKnown   bool
}

func (f *freshness) addSample(head uint64, sendTime time.Duration) {
	if len(f.pending) >= maxHeadSamples {
		// Dropping samples only loosens the bound.
		for i := range maxHeadSamples / 2 {
			f.pending[i] = f.pending[2*i]
		}
		f.pending = f.pending[:maxHeadSamples/2]
	}
	f.pending = append(f.pending, timedGeneration{head, sendTime})
}

// advance consumes the samples that published covers. published must not decrease between calls.
func (f *freshness) advance(published uint64) {
	for len(f.pending) > 0 && f.pending[0].generation <= published {
		f.freshTime, f.isKnown, f.pending = f.pending[0].time, true, f.pending[1:]
	}
}

// getLag returns for how long the head has been known to be ahead of the published generation.
func (f *freshness) getLag(now time.Duration) time.Duration {
	if len(f.pending) == 0 {
		return 0
	}
	return now - f.pending[0].time
}

// findHeadAt returns the newest unpublished head that was known at limit, or 0.
func (f *freshness) findHeadAt(limit time.Duration) uint64 {
	if count := sort.Search(len(f.pending), func(i int) bool { return f.pending[i].time > limit }); count > 0 {
		return f.pending[count-1].generation
	}
	return 0
}
