package selection

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/sourcelag"
)

// freshnessRecord says that generation, and every later one, held all that a source had committed at freshAt.
type freshnessRecord struct {
	generation uint64
	freshAt    time.Duration
}

// followedSource is a stream of the latest table that a coordinator has confirmed.
type followedSource struct {
	state *genpinv1.SourceState
	// blocker is nil unless the stream lags by more than usual.
	blocker *genpinv1.PublicationBlocker
	// endGeneration is the first generation that was confirmed without the stream or with another marker_epoch, or 0.
	// The stream counts below it.
	endGeneration uint64
	// records ascend in both fields. A generation below the first has no known staleness, so a declaration applies to
	// the leased generations too, whenever this gateway learns of it.
	records []freshnessRecord
}

// findFreshAt returns the highest duration for a generation that does not have the stream.
func (s *followedSource) findFreshAt(generation uint64) time.Duration {
	if s.endGeneration != 0 && generation >= s.endGeneration {
		return math.MaxInt64
	}
	count := len(s.records)
	if count > 0 && s.records[count-1].generation > generation {
		count = sort.Search(count, func(i int) bool { return s.records[i].generation > generation })
	}
	if count == 0 {
		return Never
	}
	return s.records[count-1].freshAt
}

func (s *followedSource) isUsedBy(readSet *sourcelag.ReadSet, generation uint64) bool {
	former := s.state.Former
	return readSet.Overlaps(s.state.WriteSet) || generation < former.GetEndGeneration() && readSet.Overlaps(former.WriteSet)
}

func (s *followedSource) addRecord(added freshnessRecord, floor uint64) {
	count := len(s.records)
	switch {
	case added.freshAt <= s.findFreshAt(added.generation):
	case count > 0 && s.records[count-1].generation >= added.generation:
		s.records[count-1].freshAt = max(s.records[count-1].freshAt, added.freshAt)
	default:
		s.records = append(s.records, added)
	}
	for len(s.records) > maxRecordCount || len(s.records) > 1 && s.records[1].generation <= floor {
		s.records = s.records[1:]
	}
}

// sourceTable is the staleness that each followed stream adds to the reads that use its data.
type sourceTable struct {
	// message is the table that sources reflects.
	message *genpinv1.SourceList
	// sources ascend by stream. A stream precedes the ended ones that had its name.
	sources []*followedSource
	// The write sets of sources hold through knownGeneration, and beyond it unless wideningGeneration is higher.
	knownGeneration    uint64
	wideningGeneration uint64
	// deletionCount is the number of sources with an endGeneration.
	deletionCount int
	// leaseList is the result of listExceeding for leaseBound and leaseLagging, if that found exactly leaseStates.
	leaseList    *sourcelag.List
	leaseLagging *sourcelag.List
	leaseBound   time.Duration
	leaseStates  []*genpinv1.SourceState
	scratch      []*genpinv1.SourceState
}

// observeConfirmation records a confirmation of generation.
func (t *sourceTable) observeConfirmation(confirmation Confirmation, generation, floor uint64) {
	if confirmation.Sources == nil {
		// Without a table, FreshAt covers every source.
		t.message = nil
		for _, source := range t.sources {
			source.addRecord(freshnessRecord{generation, confirmation.FreshAt}, floor)
		}
		return
	}
	t.knownGeneration = max(generation, confirmation.Publication.WideningGeneration)
	if t.deletionCount > 0 {
		t.dropDeletedSources(floor)
	}
	if confirmation.Sources == t.message {
		return
	}
	t.message = confirmation.Sources
	var sources []*followedSource
	for _, state := range t.message.Sources {
		source := &followedSource{}
		if known := findSource(t.sources, state); known != nil {
			*source = *known
		}
		source.state = state
		source.blocker = sourcelag.DescribeBlocker(state)
		if state.Lag != nil && confirmation.FreshAt > Never {
			source.addRecord(freshnessRecord{generation, confirmation.FreshAt - state.Lag.AsDuration()}, floor)
		}
		sources = append(sources, source)
	}
	current := sources
	t.deletionCount = 0
	for _, source := range t.sources {
		if source.endGeneration != 0 || findSource(current, source.state) == nil {
			source.endGeneration = cmp.Or(source.endGeneration, generation)
			sources = append(sources, source)
			t.deletionCount++
		}
	}
	slices.SortStableFunc(sources, func(a, b *followedSource) int { return compareStream(a, b.state.Stream) })
	t.sources = sources
}

// findSource returns the element of sources that state continues, or nil.
func findSource(sources []*followedSource, state *genpinv1.SourceState) *followedSource {
	index, exists := slices.BinarySearchFunc(sources, state.Stream, compareStream)
	if !exists || sources[index].endGeneration != 0 || sources[index].state.MarkerEpoch != state.MarkerEpoch {
		return nil
	}
	return sources[index]
}

// dropDeletedSources forgets the streams that no retained generation has.
func (t *sourceTable) dropDeletedSources(floor uint64) {
	count := len(t.sources)
	t.sources = slices.DeleteFunc(
		t.sources,
		func(s *followedSource) bool { return s.endGeneration != 0 && s.endGeneration <= floor },
	)
	t.deletionCount -= count - len(t.sources)
}

func compareStream(source *followedSource, stream string) int {
	return cmp.Compare(source.state.Stream, stream)
}

// findOldest returns the stream of readSet that is least fresh at generation, or nil and the highest duration.
func (t *sourceTable) findOldest(
	readSet *sourcelag.ReadSet,
	generation uint64,
) (oldest *followedSource, freshAt time.Duration) {
	freshAt = math.MaxInt64
	for _, source := range t.sources {
		if candidate := source.findFreshAt(generation); candidate < freshAt && source.isUsedBy(readSet, generation) {
			oldest = source
			freshAt = candidate
		}
	}
	return oldest, freshAt
}

// mayLackWrites reports whether generation may have a stream's write that its write set in the table lacks. An announcement
// can overtake the confirmation that has the new table.
func (t *sourceTable) mayLackWrites(generation uint64) bool {
	return min(generation, t.wideningGeneration) > t.knownGeneration
}

// listExceeding returns the streams whose staleness at generation exceeds bound at now. If there is none, it names a
// stream of lagging with an empty write set, which fails no read but an export.
func (t *sourceTable) listExceeding(generation uint64, bound, now time.Duration, lagging *sourcelag.List) *sourcelag.List {
	t.scratch = t.scratch[:0]
	for _, source := range t.sources {
		if freshAt := source.findFreshAt(generation); freshAt == Never || freshAt < now-bound {
			state := source.state
			if generation < state.Former.GetEndGeneration() {
				writeSet := sourcelag.GetWriteSetAt(state.WriteSet, state.Former, generation)
				state = &genpinv1.SourceState{Stream: state.Stream, Status: state.Status, WriteSet: writeSet}
			}
			t.scratch = append(t.scratch, state)
		}
	}
	if len(t.scratch) == 0 && lagging == nil {
		return nil
	}
	if bound != t.leaseBound || lagging != t.leaseLagging || !slices.Equal(t.scratch, t.leaseStates) {
		var states []*genpinv1.SourceState
		for _, state := range t.scratch {
			states = append(states, &genpinv1.SourceState{
				Stream:       state.Stream,
				Status:       state.Status,
				WriteSet:     state.WriteSet,
				MaxSourceLag: durationpb.New(bound),
			})
		}
		if len(states) == 0 {
			states = append(states, &genpinv1.SourceState{Stream: lagging.GetSources()[0].Stream, WriteSet: &genpinv1.WriteSet{}})
		}
		t.leaseList = sourcelag.NewList(states)
		t.leaseLagging = lagging
		t.leaseBound = bound
		t.leaseStates = append(t.leaseStates[:0], t.scratch...)
	}
	return t.leaseList
}

// laggingRecord is Publication.lagging_sources of the announced generations from generation to the next record's.
type laggingRecord struct {
	generation uint64
	lagging    *sourcelag.List
}

// laggingHistory has the changes of Publication.lagging_sources, ascending.
type laggingHistory []laggingRecord

// undecodableList fails every default read, which is the safe meaning of a list that cannot be decoded.
var undecodableList = sourcelag.NewList([]*genpinv1.SourceState{{Status: "Publication.lagging_sources is malformed"}})

func (h laggingHistory) findList(generation uint64) *sourcelag.List {
	for _, record := range slices.Backward(h) {
		if record.generation <= generation {
			return record.lagging
		}
	}
	return nil
}

// addPublication returns the history with publication, whose generation is not below any earlier one.
func (h laggingHistory) addPublication(publication *genpinv1.Publication, floor uint64) laggingHistory {
	generation := publication.PublishedGeneration
	if bytes.Equal(h.findList(generation).GetEncoding(), publication.LaggingSources) {
		return h
	}
	lagging, err := sourcelag.DecodeList(publication.LaggingSources)
	if err != nil {
		lagging = undecodableList
	}
	if last := len(h) - 1; last >= 0 && h[last].generation == generation {
		h = h[:last]
	}
	for len(h) > 1 && h[1].generation <= floor {
		h = h[1:]
	}
	return append(h, laggingRecord{generation, lagging})
}

// findLaggingSources returns the streams whose data the read must not use at generation, and neither its lease.
func (t *Tracker) findLaggingSources(pin *Pin, generation uint64, now time.Duration) *sourcelag.List {
	switch {
	case pin.Lease != 0:
		return pin.LaggingSources
	case pin.IsBounded:
		return t.sources.listExceeding(generation, pin.MaxStaleness, now, t.laggingHistory.findList(generation))
	}
	return t.laggingHistory.findList(generation)
}

// findFreshAt returns a time at which generation held every acknowledged event, and all that the sources of readSet
// had committed, or Never.
func (t *Tracker) findFreshAt(readSet *sourcelag.ReadSet, generation uint64) time.Duration {
	_, sourceFreshAt := t.sources.findOldest(readSet, generation)
	if t.sources.mayLackWrites(generation) {
		for _, source := range t.sources.sources {
			sourceFreshAt = min(sourceFreshAt, source.findFreshAt(generation))
		}
	}
	return min(t.findRecord(generation).freshAt, sourceFreshAt)
}

// findOldestStream returns the name of the stream that adds most to the staleness of readSet, or "".
func (t *Tracker) findOldestStream(readSet *sourcelag.ReadSet, generation uint64) string {
	if t.sources.message == nil {
		return t.oldestSource
	}
	if oldest, _ := t.sources.findOldest(readSet, generation); oldest != nil {
		return oldest.state.Stream
	}
	return ""
}

// filterBlocker returns blocker, except that the result names a stream only if readSet uses its data.
func (t *Tracker) filterBlocker(
	blocker *genpinv1.PublicationBlocker,
	readSet *sourcelag.ReadSet,
) *genpinv1.PublicationBlocker {
	if blocker.GetStream() == "" || t.sources.message == nil {
		return blocker
	}
	if oldest, _ := t.sources.findOldest(readSet, t.published); oldest != nil {
		return oldest.blocker
	}
	return nil
}
