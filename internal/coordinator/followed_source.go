package coordinator

import (
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/sourcelag"
)

// generationRange is the generations in [first, last].
type generationRange struct{ first, last uint64 }

// followedSource is what a member's reads of the head have shown about one stream that follows a source.
//
// A marker is a generation that existed before the producer read the source. So if a read of the head that was sent at
// time t returned a lower generation, a stream with that marker holds everything that the source had committed at t.
// t is the stream's covered time. Only this process's clock is involved, and any delay only lowers t.
type followedSource struct {
	// progress is that of head, the latest head that was read.
	progress *genpinv1.SourceProgress
	head     uint64
	// endHead is the first generation that is known to lack the stream, or 0. The stream counts for the generations below it.
	endHead uint64
	// hasBeenUnreported is set once a head has had the stream without a marker.
	hasBeenUnreported bool
	// coveredTime is that of head. isCovered is false until the stream has a marker that was created after this process
	// first read the head.
	coveredTime time.Duration
	isCovered   bool
	// freshness has the covered times of the published generation and of later heads.
	freshness freshness
	// laggingRanges are the generations up to head, from the published one on, at which the lag may have exceeded
	// max_source_lag. They ascend and do not touch.
	laggingRanges []generationRange
	// markerHead is the first head that was read with the marker of progress.
	markerHead uint64
	// recovery is the latest end of a lag.
	recovery sourceRecovery
}

// sourceRecovery is a pair of consecutive heads, of which the second has a marker that ends a lag. The generations
// between them may have that marker too.
type sourceRecovery struct {
	previousHead, head uint64
	// receiveTime is that of the read of head.
	receiveTime time.Duration
}

// headRead is one read of the sequencer's head.
type headRead struct {
	head uint64
	// completeHead is the newest generation up to head that holds no partial transaction.
	completeHead uint64
	// No generation above head existed at sendTime, and head existed at receiveTime.
	sendTime    time.Duration
	receiveTime time.Duration
}

// recordHead adds a read whose head has progress. It judges every generation since the previous read.
func (s *followedSource) recordHead(progress *genpinv1.SourceProgress, read headRead, reads timeline) {
	previousHead := s.head
	wasLagging := s.progress != nil && s.exceedsMaxLag(read.receiveTime)
	if progress.Marker != s.progress.GetMarker() {
		s.markerHead = read.head
	}
	s.progress = progress
	s.hasBeenUnreported = s.hasBeenUnreported || s.isUnreported()
	s.advanceHead(read)
	coveredTime, isCovered := reads.findTimeBefore(progress.Marker)
	if isCovered && (!s.isCovered || coveredTime > s.coveredTime) {
		s.coveredTime = coveredTime
		s.isCovered = true
		s.freshness.addSample(read.completeHead, coveredTime)
	}
	// A generation counts as cut anew for as long as it is the head, so an idle cluster notices a stopped source too.
	if s.exceedsMaxLag(read.receiveTime) {
		s.addLaggingRange(read.head, read.head)
	} else if wasLagging {
		s.recovery = sourceRecovery{previousHead: previousHead, head: read.head, receiveTime: read.receiveTime}
	}
}

// recordDeletion adds a read whose head is the first generation that is known to lack the stream.
func (s *followedSource) recordDeletion(read headRead) {
	s.advanceHead(read)
	s.endHead = read.head
}

// advanceHead judges the generations between two heads, which have at least the earlier marker.
func (s *followedSource) advanceHead(read headRead) {
	former := s.progress.Former
	switch {
	case read.head > s.head+1 && s.exceedsMaxLag(read.receiveTime):
		s.addLaggingRange(s.head+1, read.head-1)
	case former.GetHasDeletedBound() && !s.isCovered && former.EndGeneration > s.head+1:
		s.addLaggingRange(s.head+1, former.EndGeneration-1)
	}
	s.head = read.head
}

func (s *followedSource) isDeletedAt(generation uint64) bool {
	return s.endHead != 0 && generation >= s.endHead
}

func (s *followedSource) isUnreported() bool { return s.progress.Marker == sourcelag.UnreportedMarker }

// exceedsMaxLag reports whether a generation that has the marker of head may exceed the bound if it is cut at cutTime.
func (s *followedSource) exceedsMaxLag(cutTime time.Duration) bool {
	maxLag := sourcelag.GetMaxLag(s.progress.MaxSourceLag)
	return maxLag < limits.MaxSourceLag && (!s.isCovered || cutTime-s.coveredTime > maxLag)
}

func (s *followedSource) addLaggingRange(first, last uint64) {
	if index := len(s.laggingRanges) - 1; index >= 0 && s.laggingRanges[index].last+1 >= first {
		s.laggingRanges[index].last = last
		return
	}
	s.laggingRanges = append(s.laggingRanges, generationRange{first, last})
}

// isLaggingAt reports whether the lag may exceed the bound at generation, which exists at now and is not below the
// published one.
func (s *followedSource) isLaggingAt(generation uint64, now time.Duration) bool {
	if generation > s.head {
		return !s.isDeletedAt(generation) && s.exceedsMaxLag(now)
	}
	return slices.ContainsFunc(s.laggingRanges, func(r generationRange) bool {
		return r.first <= generation && generation <= r.last
	})
}

// findJudgedGeneration returns the newest generation up to limit that does not count as lagging only because its marker
// is unknown. That verdict would be final, and fail the reads of a generation in which the source has caught up. A
// recovery is awaited for at most markerWaitTimeout, because a replica may need a publication before it applies more.
func (s *followedSource) findJudgedGeneration(limit uint64, now time.Duration) uint64 {
	if limit > s.head && s.isLaggingAt(limit, now) {
		return s.head
	}
	isInRecovery := s.recovery.previousHead < limit && limit < s.recovery.head
	if isInRecovery && now-s.recovery.receiveTime < markerWaitTimeout {
		return s.recovery.previousHead
	}
	return limit
}

// advance discards what concerns only generations below published.
func (s *followedSource) advance(published uint64) {
	s.freshness.advance(published)
	for len(s.laggingRanges) > 0 && s.laggingRanges[0].last < published {
		s.laggingRanges = s.laggingRanges[1:]
	}
}

// describeState returns the state of the stream, with lag if isLagKnown.
func (s *followedSource) describeState(lag time.Duration, isLagKnown bool) *genpinv1.SourceState {
	state := &genpinv1.SourceState{
		Stream: s.progress.Stream, Status: s.progress.Status, WriteSet: s.progress.WriteSet, Former: s.progress.Former, MarkerEpoch: s.progress.MarkerEpoch,
		MaxSourceLag: durationpb.New(sourcelag.GetMaxLag(s.progress.MaxSourceLag)),
	}
	if isLagKnown {
		state.Lag = durationpb.New(max(lag, 0))
	}
	return state
}

// isWidenedBy reports whether some generation up to the head of progress may have data of the stream that is not known yet.
func (s *followedSource) isWidenedBy(progress *genpinv1.SourceProgress) bool {
	return s.progress == nil || !sourcelag.Includes(s.progress.WriteSet, progress.WriteSet) ||
		s.progress.Former.GetEndGeneration() != progress.Former.GetEndGeneration()
}

// hasUnpredictableWrites reports whether nothing shows yet what the stream is for: it has declared no write set, and
// is in its first copy or has written nothing.
func (s *followedSource) hasUnpredictableWrites() bool {
	return !s.progress.IsWriteSetDeclared && (s.isUnreported() || s.progress.WriteSet.SizeVT() == 0)
}
