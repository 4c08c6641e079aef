package coordinator

import (
	"fmt"
	"sort"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/wire"
)

const (
	// sourceBlockerLag is how far a stream must lag behind its source to be named as the blocker.
	sourceBlockerLag = time.Second
	// A timeline that reaches maxTimelineLength keeps only entries that are 1/timelinePrecision of their age apart,
	// so their number grows only with the logarithm of the process's age.
	maxTimelineLength = 4096
	timelinePrecision = 64
)

// sourceFreshness is freshness that includes the sources which streams follow. A stream reports a marker: a generation
// that existed before its producer read the source. If a read of the head that was sent at time t returned a lower
// generation, the stream holds everything that the source had committed at t. No time passes between machines.
type sourceFreshness struct {
	freshness
	// timeline has the send time of the latest read that returned each head, ascending.
	timeline []timedGeneration
	// oldest is the stream with the lowest marker at the latest head, or nil.
	oldest *genpinv1.SourceProgress
	// coveredTime is the latest time as of which a head held every source and acknowledged event, if isCovered.
	coveredTime time.Duration
	isCovered   bool
	// hasSeenUnreportedSource is set once a head has had a source without a marker.
	hasSeenUnreportedSource bool
	// unreportedGeneration is the latest generation that is known to lack the first marker of a source, or 0.
	unreportedGeneration uint64
	// blocker is set while oldest lags by more than sourceBlockerLag, or by an unknown time.
	blocker *genpinv1.PublicationBlocker
}

// recordHead adds a read of the head that was sent at sendTime. oldest is the same at head and at completeHead.
func (f *sourceFreshness) recordHead(head, completeHead uint64, oldest *genpinv1.SourceProgress, sendTime time.Duration) {
	f.extendTimeline(head, sendTime)
	f.oldest = oldest
	coveredTime, isCovered := sendTime, true
	if oldest.GetMarker() == wire.UnreportedSourceMarker {
		f.discardSamples(head)
		f.hasSeenUnreportedSource = true
		isCovered = false
	} else if oldest != nil {
		if oldest.UnreportedGeneration > f.unreportedGeneration {
			f.discardSamples(oldest.UnreportedGeneration)
		}
		coveredTime, isCovered = f.findTimeBefore(oldest.Marker)
	}
	if isCovered {
		f.coveredTime = max(f.coveredTime, coveredTime)
		f.isCovered = true
		f.addSample(completeHead, f.coveredTime)
	}
	f.blocker = nil
	if lag, isKnown := f.getLag(); oldest != nil && (!isKnown || lag > sourceBlockerLag) {
		f.blocker = describeSourceBlocker(oldest)
	}
}

// discardSamples records a source that has no marker at unreportedGeneration. The earlier samples did not cover it.
func (f *sourceFreshness) discardSamples(unreportedGeneration uint64) {
	f.unreportedGeneration = unreportedGeneration
	f.freshness = freshness{}
	f.coveredTime, f.isCovered = 0, false
}

// getHead returns the latest head that was recorded, or 0.
func (f *sourceFreshness) getHead() uint64 {
	if len(f.timeline) == 0 {
		return 0
	}
	return f.timeline[len(f.timeline)-1].generation
}

// isSourceUnreported reports whether the first marker of a source has yet to be published.
func (f *sourceFreshness) isSourceUnreported() bool {
	return f.hasSeenUnreportedSource && !f.isKnown
}

// getLag returns how far the latest head was behind the oldest source. It is unknown if no stream follows
// a source, if the oldest has not reported, or if this process started after its marker was created.
func (f *sourceFreshness) getLag() (lag time.Duration, isKnown bool) {
	if f.oldest == nil || !f.isCovered {
		return 0, false
	}
	return f.timeline[len(f.timeline)-1].time - f.coveredTime, true
}

// findTimeBefore returns a time at which generation did not exist yet.
func (f *sourceFreshness) findTimeBefore(generation uint64) (time.Duration, bool) {
	count := sort.Search(len(f.timeline), func(i int) bool { return f.timeline[i].generation >= generation })
	if count == 0 {
		return 0, false
	}
	return f.timeline[count-1].time, true
}

func (f *sourceFreshness) extendTimeline(head uint64, sendTime time.Duration) {
	if last := len(f.timeline) - 1; last >= 0 && f.timeline[last].generation == head {
		f.timeline[last].time = sendTime
		return
	}
	if len(f.timeline) >= maxTimelineLength {
		f.thinTimeline(sendTime)
	}
	f.timeline = append(f.timeline, timedGeneration{head, sendTime})
}

// thinTimeline drops each entry whose neighbors are close for their age. That only loosens the bound.
func (f *sourceFreshness) thinTimeline(now time.Duration) {
	last := len(f.timeline) - 1
	kept := f.timeline[:1]
	for index := 1; index < last; index++ {
		next := f.timeline[index+1].time
		if gap := next - kept[len(kept)-1].time; gap > (now-next)/timelinePrecision {
			kept = append(kept, f.timeline[index])
		}
	}
	f.timeline = append(kept, f.timeline[last])
}

func describeSourceBlocker(source *genpinv1.SourceProgress) *genpinv1.PublicationBlocker {
	cause := fmt.Sprintf("stream %q lags behind its source", source.Stream)
	if source.Status != "" {
		cause += fmt.Sprintf(" and reports %q", source.Status)
	}
	return &genpinv1.PublicationBlocker{Stream: source.Stream, Cause: cause}
}
