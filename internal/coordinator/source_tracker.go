package coordinator

import (
	"cmp"
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/sourcelag"
)

const (
	// maxReadGap is the longest time between two reads of the head that is no interruption.
	maxReadGap = time.Second
	// markerWaitTimeout is how long the streams have to report a new marker after an interruption.
	markerWaitTimeout = 1500 * time.Millisecond
)

// noSources is the table of a cluster in which no stream follows a source.
var noSources = &genpinv1.SourceList{}

// sourceTracker holds the streams that follow a source, as of the latest head that a member has read. A declaration
// therefore applies to all generations as soon as it is known, and a deletion once it is published.
// The zero value is ready for use.
type sourceTracker struct {
	reads timeline
	// resumeTime is when the latest interruption ended in which markers could not be reported or dated: a gap between
	// reads, a span, or the time before the first read.
	resumeTime time.Duration
	isInSpan   bool
	// sources ascend by stream.
	sources []*followedSource
	// published is the argument of the latest advance.
	published uint64
	// hasOnlyOldest is set if the head describes only the oldest stream, as before format version 4. The one element of
	// sources then stands for all streams, whatever its name.
	hasOnlyOldest bool
	// hasBoundedWriteSet is set if some stream does not count for all data. A generation above the latest head may then
	// hold a write that no write set has yet, so it must not be published.
	hasBoundedWriteSet bool
	// wideningHead is the latest head at which a write set had grown.
	wideningHead uint64
	// declarationCount increases whenever a stream appears that no earlier staleness has covered.
	declarationCount uint64
	// oldest is the state at the latest head of the stream with the lowest marker, or nil.
	oldest *genpinv1.SourceState
	// table is the result of getTable for tableFreshTime, or nil.
	table          *genpinv1.SourceList
	tableFreshTime time.Duration
}

// recordHead adds the response to a read.
func (t *sourceTracker) recordHead(response *genpinv1.SyncHeadResponse, read headRead) {
	isInSpan := read.completeHead != read.head
	hasSpanEnded := t.isInSpan && !isInSpan
	if hasSpanEnded || t.hasReadGap(read.receiveTime) {
		t.resumeTime = read.receiveTime
	}
	t.isInSpan = isInSpan
	t.reads = t.reads.addRead(read.head, read.sendTime)
	progresses := response.Sources
	hasOnlyOldest := len(progresses) == 0 && response.OldestSource != nil
	if hasOnlyOldest {
		progresses = []*genpinv1.SourceProgress{response.OldestSource}
	}
	var sources []*followedSource
	var oldest *followedSource
	t.hasBoundedWriteSet = false
	for _, progress := range progresses {
		source := t.takeOverSource(progress)
		if source.isWidenedBy(progress) {
			t.wideningHead = read.head
		}
		source.recordHead(progress, read, t.reads)
		sources = append(sources, source)
		t.hasBoundedWriteSet = t.hasBoundedWriteSet || progress.WriteSet != nil
		if oldest == nil || progress.Marker < oldest.progress.Marker {
			oldest = source
		}
	}
	for _, progress := range response.DeletedSources {
		if progress.EndGeneration > t.published {
			sources = append(sources, t.takeOverDeletedSource(progress, read))
		}
	}
	if len(sources) == 0 {
		hasOnlyOldest = t.hasOnlyOldest
	}
	if len(sources) == 0 || !t.hasOnlyOldest {
		sources = t.appendDeletedSources(sources, read)
	}
	sortSources(sources)
	t.sources = sources
	t.hasOnlyOldest = hasOnlyOldest && len(sources) > 0
	t.table = nil
	t.oldest = nil
	if oldest != nil {
		t.oldest = t.describeAtHead(oldest)
	}
}

// takeOverDeletedSource returns what is known of the stream of progress, an element of the deleted_sources of read.
func (t *sourceTracker) takeOverDeletedSource(progress *genpinv1.SourceProgress, read headRead) *followedSource {
	if index, exists := slices.BinarySearchFunc(t.sources, progress.Stream, compareStream); exists {
		known := t.sources[index]
		if known.endHead == progress.EndGeneration && known.progress.MarkerEpoch == progress.MarkerEpoch {
			return known
		}
	}
	source := t.takeOverSource(progress)
	if source.isWidenedBy(progress) {
		t.wideningHead = read.head
	}
	source.progress = progress
	read.head = progress.EndGeneration
	source.recordDeletion(read)
	return source
}

// appendDeletedSources appends the known streams that current lacks. Below format version 5, no head lists them.
func (t *sourceTracker) appendDeletedSources(current []*followedSource, read headRead) []*followedSource {
	sortSources(current)
	sources := current
	for _, source := range t.sources {
		if _, exists := slices.BinarySearchFunc(current, source.progress.Stream, compareStream); exists {
			continue
		}
		if source.endHead == 0 {
			source.recordDeletion(read)
		}
		sources = append(sources, source)
	}
	return sources
}

func sortSources(sources []*followedSource) {
	slices.SortFunc(sources, func(a, b *followedSource) int { return compareStream(a, b.progress.Stream) })
}

func (t *sourceTracker) hasReadGap(now time.Duration) bool {
	return len(t.reads) == 0 || now-t.reads.getLatest().time > maxReadGap
}

// isRecovering reports whether a healthy stream may seem to lag at now because of an interruption in the cluster.
func (t *sourceTracker) isRecovering(now time.Duration) bool {
	return t.hasReadGap(now) || now-t.resumeTime < markerWaitTimeout
}

func compareStream(source *followedSource, stream string) int {
	return cmp.Compare(source.progress.Stream, stream)
}

// takeOverSource returns what is known of the stream of progress. A marker decreases only if the stream was deleted and
// declared again, if it has discarded its marker, or if it stands for a stream that is new.
func (t *sourceTracker) takeOverSource(progress *genpinv1.SourceProgress) *followedSource {
	index, exists := slices.BinarySearchFunc(t.sources, progress.Stream, compareStream)
	if t.hasOnlyOldest {
		index, exists = 0, true
	}
	if !exists || t.sources[index].endHead != 0 || progress.Marker < t.sources[index].progress.Marker ||
		progress.MarkerEpoch != t.sources[index].progress.MarkerEpoch {
		t.declarationCount++
		return &followedSource{}
	}
	if !t.hasOnlyOldest {
		return t.sources[index]
	}
	inherited := *t.sources[0]
	inherited.freshness.pending = slices.Clone(inherited.freshness.pending)
	inherited.laggingRanges = slices.Clone(inherited.laggingRanges)
	return &inherited
}

// advance discards what concerns only generations below published, which must not decrease between calls.
func (t *sourceTracker) advance(published uint64) {
	t.published = published
	for _, source := range t.sources {
		source.advance(published)
	}
	count := len(t.sources)
	t.sources = slices.DeleteFunc(t.sources, func(source *followedSource) bool { return source.isDeletedAt(published) })
	if len(t.sources) < count {
		t.hasOnlyOldest = false
		t.table = nil
	}
}

// getHead returns the latest head that was recorded, or 0.
func (t *sourceTracker) getHead() uint64 { return t.reads.getLatest().generation }

// getWideningGeneration returns Publication.widening_generation for published.
func (t *sourceTracker) getWideningGeneration(published uint64) uint64 {
	if isKnown := t.getHead() >= published || len(t.reads) > 0 && !t.hasBoundedWriteSet; !isKnown {
		return max(published, t.wideningHead)
	}
	return t.wideningHead
}

// getFreshTime returns a time at which the published generation held every acknowledged event, according to events,
// and everything that every source had committed.
func (t *sourceTracker) getFreshTime(events *freshness) (freshTime time.Duration, isKnown bool) {
	freshTime, isKnown = events.freshTime, events.isKnown
	for _, source := range t.sources {
		freshTime = min(freshTime, source.freshness.freshTime)
		isKnown = isKnown && source.freshness.isKnown
	}
	return freshTime, isKnown
}

// getTable returns the immutable ConfirmResponse.sources of the published generation, or nil if only the oldest stream
// is known, or the staleness of events is not. The result changes its address only if it may have changed.
func (t *sourceTracker) getTable(events *freshness) *genpinv1.SourceList {
	switch {
	case !t.hasTable(events):
		return nil
	case len(t.sources) == 0:
		return noSources
	case t.table != nil && t.tableFreshTime == events.freshTime:
		return t.table
	}
	t.table = &genpinv1.SourceList{}
	t.tableFreshTime = events.freshTime
	for _, source := range t.sources {
		state := source.describeState(events.freshTime-source.freshness.freshTime, source.freshness.isKnown)
		if source.hasUnpredictableWrites() {
			state.WriteSet = nil
		}
		t.table.Sources = append(t.table.Sources, state)
	}
	return t.table
}

// hasUnlistedDeclaration returns Publication.is_source_unreported, which announces a new stream while getTable returns nil.
func (t *sourceTracker) hasUnlistedDeclaration(events *freshness) bool {
	return !t.hasTable(events) && slices.ContainsFunc(t.sources, func(source *followedSource) bool {
		return source.hasBeenUnreported && !source.freshness.isKnown
	})
}

func (t *sourceTracker) hasTable(events *freshness) bool { return !t.hasOnlyOldest && events.isKnown }

func (t *sourceTracker) describeAtHead(source *followedSource) *genpinv1.SourceState {
	return source.describeState(t.reads.getLatest().time-source.coveredTime, source.isCovered)
}

// listStates returns CoordinatorStatus.sources.
func (t *sourceTracker) listStates(lagging *sourcelag.List) (states []*genpinv1.SourceState) {
	for _, source := range t.sources {
		state := t.describeAtHead(source)
		state.IsLagging = lagging.Contains(state.Stream) || lagging.IsMerged() && source.exceedsMaxLag(t.reads.getLatest().time)
		states = append(states, state)
	}
	return states
}

// findBlocker returns the blocker that names the oldest stream, or nil.
func (t *sourceTracker) findBlocker() *genpinv1.PublicationBlocker {
	if t.oldest == nil {
		return nil
	}
	return sourcelag.DescribeBlocker(t.oldest)
}
