package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"pgregory.net/rapid"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/sourcelag"
)

const sourceStep = 100 * time.Millisecond

// sourceHarness adds an outbox with the followed stream "crm" to a harness. Its steps are sourceStep long.
type sourceHarness struct {
	*harness
	replicas []*replica
	head     uint64
	crm      *genpinv1.SourceProgress
	// others are streams that report nothing.
	others  []*genpinv1.SourceProgress
	deleted []*genpinv1.SourceProgress
	// Each of these suspends one part of a step.
	isSourceStopped, isIdle, isShardStalled, isHeadUnreadable bool
}

// newSourceHarness returns a cluster in which "crm" has reported for some seconds.
func newSourceHarness() *sourceHarness {
	h := &sourceHarness{harness: newHarness(), head: 1}
	h.crm = &genpinv1.SourceProgress{
		Stream:   "crm",
		Marker:   sourcelag.UnreportedMarker,
		WriteSet: &genpinv1.WriteSet{Nodes: true},
	}
	h.replicas = []*replica{h.connect("a", 0), h.connect("b", 1)}
	h.runFor(3 * time.Second)
	return h
}

// restartLeader elects a leader that knows only the replicated state.
func (h *sourceHarness) restartLeader() {
	h.publisher = newPublisher(
		map[genpinv1.Store]int{graphStore: 2},
		&outboxView{},
		h.stateMachine.getState(),
		h.raftEpoch,
		h.now,
	)
	h.replicas = []*replica{h.connect("a", 0), h.connect("b", 1)}
}

func (h *sourceHarness) readHead() {
	response := &genpinv1.SyncHeadResponse{HistoryId: testHistoryID, HeadGeneration: h.head, OpenGeneration: 1, DeletedSources: h.deleted}
	if h.crm != nil {
		response.Sources = []*genpinv1.SourceProgress{proto.CloneOf(h.crm)}
	}
	response.Sources = append(response.Sources, h.others...)
	h.outbox.recordHead(response, h.now, h.announced)
	h.recordOwnHead()
}

func (h *sourceHarness) runStep() {
	h.now += sourceStep
	if !h.isSourceStopped && h.crm != nil {
		h.crm.Marker = h.head + 1
		h.head += 2
	} else if !h.isIdle {
		h.head += 2
	}
	if !h.isHeadUnreadable {
		h.readHead()
	}
	if !h.isShardStalled {
		h.report(h.head, h.replicas...)
	}
	h.outbox.now = h.now
	h.publishAfter(0)
}

// runFor returns whether any record of that time has named a lagging stream.
func (h *sourceHarness) runFor(duration time.Duration) (hasLagged bool) {
	for range duration / sourceStep {
		h.runStep()
		hasLagged = hasLagged || h.isLagging()
	}
	return hasLagged
}

func (h *sourceHarness) isLagging() bool {
	return h.stateMachine.getState().sources.decodeLagging().Contains("crm")
}

func TestStoppedSourceLagsAfterItsBoundAlsoInAnIdleCluster(t *testing.T) {
	for _, isIdle := range []bool{false, true} {
		h := newSourceHarness()
		h.isSourceStopped, h.isIdle = true, isIdle
		require.False(t, h.runFor(limits.DefaultMaxSourceLag-sourceStep))
		require.True(t, h.runFor(sourceStep))

		h.crm.Status = "the slot is gone"
		h.head++
		h.runStep()
		lagging, err := sourcelag.DecodeList(h.describePublication(h.now).LaggingSources)
		require.NoError(t, err)
		require.Equal(t, "the slot is gone", lagging.GetSources()[0].Status)

		h.isSourceStopped = false
		require.False(t, h.runFor(sourceStep))
	}
}

func TestStalledPublicationIsNoSourceLag(t *testing.T) {
	h := newSourceHarness()
	stalledGeneration := h.head
	h.isShardStalled = true
	require.False(t, h.runFor(10*time.Minute))
	h.restartLeader()
	h.report(stalledGeneration, h.replicas...)
	require.False(t, h.runFor(time.Minute))
	require.Equal(t, stalledGeneration, h.announced.published)
	h.isShardStalled = false
	require.False(t, h.runFor(time.Second))
	require.Equal(t, h.head, h.announced.published)
}

func TestGenerationKeepsTheLagOfItsCutWhilePublicationCatchesUp(t *testing.T) {
	h := newSourceHarness()
	h.isShardStalled = true
	h.runFor(10 * time.Minute)
	healthyGeneration := h.head - 1001
	h.isSourceStopped = true
	h.runFor(10 * time.Second)
	laggingGeneration := h.head
	h.isSourceStopped = false
	require.False(t, h.runFor(10*time.Second))
	for _, generation := range []uint64{healthyGeneration, laggingGeneration, h.head} {
		h.report(generation, h.replicas...)
		require.Equal(t, generation, h.publishAfter(0).published)
		require.Equal(t, generation == laggingGeneration, h.isLagging())
	}
}

func TestLeaderWithoutTheOutboxKeepsTheCommittedVerdictAndGeneration(t *testing.T) {
	for _, isStopped := range []bool{false, true} {
		h := newSourceHarness()
		h.isSourceStopped = isStopped
		h.runFor(10 * time.Second)
		published := h.announced.published
		h.restartLeader()
		h.isHeadUnreadable = true
		h.runFor(time.Minute)
		require.Equal(t, isStopped, h.isLagging())
		require.Equal(t, published, h.announced.published)
	}
}

func TestInterruptionOfTheClusterDelaysPublicationInsteadOfFailingReads(t *testing.T) {
	for name, interrupt := range map[string]func(*sourceHarness){
		"restart": (*sourceHarness).restartLeader,
		"outage of the outbox": func(h *sourceHarness) {
			h.isHeadUnreadable = true
			require.False(t, h.runFor(time.Minute))
			h.isHeadUnreadable = false
		},
	} {
		for _, isSourceDown := range []bool{false, true} {
			h := newSourceHarness()
			h.isSourceStopped, h.isIdle = true, true
			interrupt(h)
			h.isIdle = false
			published := h.announced.published
			require.False(t, h.runFor(time.Second), name)
			require.Equal(t, published, h.announced.published, name)
			h.isSourceStopped = isSourceDown
			require.Equal(t, isSourceDown, h.runFor(time.Second), name)
			require.Equal(t, h.head, h.announced.published, name)
		}
	}
}

// K1134. Only a member that has read the head before a marker existed can date it.
func TestNewSourceLagsUnderANewLeaderOnlyUntilItsNextMarker(t *testing.T) {
	h := newSourceHarness()
	h.crm = &genpinv1.SourceProgress{Stream: "crm", Marker: sourcelag.UnreportedMarker, WriteSet: &genpinv1.WriteSet{Nodes: true}}
	h.isSourceStopped = true
	require.True(t, h.runFor(time.Second))
	h.crm.Marker = h.head + 1
	h.head += 2
	h.restartLeader()
	h.runFor(3 * sourceStep)
	require.True(t, h.isLagging())
	h.isSourceStopped = false
	h.runStep()
	require.False(t, h.isLagging())
}

func TestDeletionAppliesOnceItIsPublished(t *testing.T) {
	h := newSourceHarness()
	h.isSourceStopped = true
	h.runFor(10 * time.Second)
	h.isShardStalled = true
	h.crm = nil
	h.runStep()
	require.True(t, h.isLagging())
	require.Len(t, h.outbox.sources.getTable(&h.outbox.freshness).Sources, 1)
	h.restartLeader()
	h.runFor(3 * time.Second)
	require.True(t, h.isLagging())
	h.isShardStalled = false
	h.runStep()
	require.Zero(t, h.announced.sources)
}

func TestDeclarationAppliesWhilePublicationIsStalled(t *testing.T) {
	h := newSourceHarness()
	h.crm = nil
	h.runStep()
	require.Zero(t, h.announced.sources)

	h.isShardStalled = true
	h.isSourceStopped = true
	h.crm = &genpinv1.SourceProgress{Stream: "crm", Marker: sourcelag.UnreportedMarker}
	h.head++
	h.readHead()
	require.False(t, h.hasCommittedSources(h.head))
	require.True(t, h.runFor(sourceStep))
	require.True(t, h.hasCommittedSources(h.head))
	h.isSourceStopped = false
	h.runFor(time.Second)
	require.True(t, h.isLagging(), "the first marker is not published")
	require.Nil(t, h.outbox.sources.getTable(&h.outbox.freshness).Sources[0].Lag)
}

// K1329: a stream can also write outside a declared set.
func TestWriteSetKeepsPublicationAtTheKnownHead(t *testing.T) {
	for _, isDeclared := range []bool{false, true} {
		h := newSourceHarness()
		h.crm.IsWriteSetDeclared = isDeclared
		h.runStep()
		h.isHeadUnreadable = true
		h.runStep()
		require.Less(t, h.announced.published, h.head)
		require.True(t, h.needsHead())
	}
}

// K1326, K1680
func TestGenerationIsJudgedByItsOwnWriteSetAlsoAfterARestart(t *testing.T) {
	h := newLaggingSourceHarness(t)
	earlier := h.head + 1
	h.head += 4
	h.crm.Former = &genpinv1.FormerWriteSet{WriteSet: h.crm.WriteSet, EndGeneration: h.head}
	h.crm.WriteSet = &genpinv1.WriteSet{Documents: true}
	h.restartLeader()
	h.isShardStalled, h.isIdle = true, true
	h.runFor(2 * markerWaitTimeout)
	checkWalk := func() error {
		if err := h.announced.sources.decodeLagging().CheckRead(&sourcelag.ReadSet{Walk: &genpinv1.WalkQuery{}}, 1); err != nil {
			return err
		}
		return nil
	}
	require.Equal(t, earlier, h.publishDurable(earlier))
	require.Error(t, checkWalk())
	require.Equal(t, h.head, h.describePublication(h.now).WideningGeneration)
	require.Equal(t, h.head, h.publishDurable(h.head))
	require.NoError(t, checkWalk())
}

// deleteStream deletes "crm" in a new head, as format version 5 does.
func (h *sourceHarness) deleteStream() {
	h.head += 4
	h.crm.EndGeneration = h.head
	h.deleted, h.crm = append(h.deleted, h.crm), nil
}

// K1740
func TestDeletedStreamCountsForEarlierGenerationsAlsoAfterARestart(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		h := newLaggingSourceHarness(t)
		earlier := h.head + 1
		// No head that a coordinator reads has the stream with this write set.
		h.crm.WriteSet = &genpinv1.WriteSet{Nodes: true, Documents: true}
		h.deleteStream()
		end := h.head
		h.head += 4
		if isRestarted {
			h.restartLeader()
		}
		h.isShardStalled, h.isIdle = true, true
		h.runFor(2 * markerWaitTimeout)
		require.Equal(t, earlier, h.publishDurable(earlier))
		require.NotNil(t, h.announced.sources.decodeLagging().CheckRead(&sourcelag.ReadSet{Documents: &genpinv1.DocumentQuery{}}, 1))
		require.GreaterOrEqual(t, h.describePublication(h.now).WideningGeneration, end)
		require.Len(t, h.outbox.sources.sources, 1)

		require.Equal(t, end, h.publishDurable(end))
		h.runFor(time.Second)
		require.Zero(t, h.announced.sources)
		require.Empty(t, h.outbox.sources.sources)
	}
}

// K1815
func TestSuccessorWithTheHighestBoundLeavesADeletedStreamLagging(t *testing.T) {
	h := newLaggingSourceHarness(t)
	earlier := h.head + 1
	h.head += 4
	end := h.head
	h.head += 4
	h.crm = &genpinv1.SourceProgress{
		Stream: "crm", Marker: h.head, MarkerEpoch: h.crm.MarkerEpoch + 1, MaxSourceLag: durationpb.New(limits.MaxSourceLag),
		WriteSet: &genpinv1.WriteSet{Nodes: true},
		Former:   &genpinv1.FormerWriteSet{WriteSet: &genpinv1.WriteSet{Documents: true}, EndGeneration: end, HasDeletedBound: true},
	}
	h.isShardStalled, h.isIdle = true, true
	h.runFor(2 * markerWaitTimeout)
	require.Equal(t, earlier, h.publishDurable(earlier))
	require.NotNil(t, h.announced.sources.decodeLagging().CheckRead(&sourcelag.ReadSet{Documents: &genpinv1.DocumentQuery{}}, 1))

	require.Equal(t, end, h.publishDurable(end))
	require.False(t, h.isLagging())
}

func TestDeletionOfAHealthyStreamFailsNoRead(t *testing.T) {
	h := newSourceHarness()
	declarationCount := h.outbox.sources.declarationCount
	earlier := h.head + 1
	h.deleteStream()
	h.isShardStalled = true
	require.False(t, h.runFor(time.Minute))
	require.Equal(t, earlier, h.publishDurable(earlier))
	require.False(t, h.isLagging())
	h.isShardStalled = false
	require.False(t, h.runFor(time.Second))
	require.Equal(t, declarationCount, h.outbox.sources.declarationCount)
}

// K1331
func TestVerdictOnAMergedListIsFinal(t *testing.T) {
	h := newSourceHarness()
	for index := range 700 {
		h.others = append(h.others, &genpinv1.SourceProgress{
			Stream: fmt.Sprint("stream-of-table-", index), Marker: h.head, WriteSet: &genpinv1.WriteSet{FeatureGroups: []string{fmt.Sprint("g", index)}},
		})
	}
	h.runFor(2 * limits.DefaultMaxSourceLag)
	h.isShardStalled = true
	h.runFor(time.Second)
	lagging := h.stateMachine.getState().sources.decodeLagging()
	require.True(t, lagging.IsMerged())
	require.NotNil(t, lagging.CheckRead(&sourcelag.ReadSet{Features: &genpinv1.FeatureQuery{Groups: []string{"g699"}}}, 1))
	require.Nil(t, lagging.CheckRead(&sourcelag.ReadSet{Walk: &genpinv1.WalkQuery{}}, 1))
}

func TestHighestBoundNeverFailsARead(t *testing.T) {
	h := newSourceHarness()
	h.isSourceStopped = true
	h.crm = &genpinv1.SourceProgress{
		Stream:       "crm",
		Marker:       sourcelag.UnreportedMarker,
		MaxSourceLag: durationpb.New(limits.MaxSourceLag),
	}
	require.False(t, h.runFor(time.Minute))
}

// Whatever fails, a generation that the record does not mark was cut within the bound of its marker's creation.
func TestUnmarkedGenerationIsWithinTheBound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := newSourceHarness()
		lagsByGeneration := map[uint64]time.Duration{}
		markerTime := h.now
		for range rapid.IntRange(1, 12).Draw(t, "phaseCount") {
			for _, flag := range []*bool{&h.isSourceStopped, &h.isIdle, &h.isShardStalled, &h.isHeadUnreadable} {
				*flag = rapid.Bool().Draw(t, "flag")
			}
			if rapid.IntRange(0, 3).Draw(t, "restart") == 0 {
				h.restartLeader()
			}
			for range rapid.IntRange(1, 80).Draw(t, "stepCount") {
				h.runStep()
				if !h.isSourceStopped {
					markerTime = h.now
				}
				if _, exists := lagsByGeneration[h.head]; !exists {
					lagsByGeneration[h.head] = h.now - markerTime
				}
				if !h.isLagging() {
					require.LessOrEqual(t, lagsByGeneration[h.announced.published], limits.DefaultMaxSourceLag)
				}
			}
		}
	})
}

func TestSourceIsFreshAsOfTheLastReadBeforeItsMarker(t *testing.T) {
	var view outboxView
	readHead := func(head uint64, sendTime time.Duration, sources ...*genpinv1.SourceProgress) {
		view.recordHead(&genpinv1.SyncHeadResponse{HeadGeneration: head, Sources: sources}, sendTime, record{})
	}
	newOrders := func(marker uint64) *genpinv1.SourceProgress {
		return &genpinv1.SourceProgress{Stream: "orders", Marker: marker, Status: "copying"}
	}
	// requireFreshTime takes 0 for an unknown time.
	requireFreshTime := func(published uint64, expected time.Duration) {
		t.Helper()
		view.advanceFreshness(published)
		freshTime, isKnown := view.sources.getFreshTime(&view.freshness)
		require.Equal(t, expected != 0, isKnown)
		require.Equal(t, expected, freshTime)
	}
	readHead(10, 1*time.Second, newOrders(10))
	requireFreshTime(10, 0)
	require.Equal(t, "orders", view.sources.findBlocker().GetStream())

	readHead(10, 2*time.Second, newOrders(10))
	readHead(12, 2100*time.Millisecond, newOrders(11))
	requireFreshTime(11, 0)
	requireFreshTime(12, 2*time.Second)
	require.Nil(t, view.sources.findBlocker())

	readHead(50, 30*time.Second, newOrders(11))
	requireFreshTime(50, 2*time.Second)
	require.Equal(t, 28*time.Second, view.sources.getTable(&view.freshness).Sources[0].Lag.AsDuration())
	require.Equal(
		t,
		`stream "orders" lags behind its source and reports "copying"`,
		view.sources.findBlocker().GetCause(),
	)

	readHead(51, 31*time.Second)
	requireFreshTime(51, 31*time.Second)
	require.Nil(t, view.sources.findBlocker())

	// This member misses the declaration, and sees the stream only with its first marker.
	readHead(58, 32*time.Second, newOrders(54))
	requireFreshTime(57, 0)
	requireFreshTime(58, 31*time.Second)
}

func TestStreamsInheritFromTheOldestWhenTheFormatVersionRises(t *testing.T) {
	var view outboxView
	readHead := func(head uint64, oldest *genpinv1.SourceProgress, sources ...*genpinv1.SourceProgress) {
		response := &genpinv1.SyncHeadResponse{HeadGeneration: head, OldestSource: oldest, Sources: sources}
		view.recordHead(response, time.Duration(head)*sourceStep, record{})
	}
	readHead(6, &genpinv1.SourceProgress{Stream: "a", Marker: sourcelag.UnreportedMarker})
	readHead(8, &genpinv1.SourceProgress{Stream: "b", Marker: 7})
	view.advanceFreshness(7)
	require.True(t, view.sources.hasUnlistedDeclaration(&view.freshness))
	view.advanceFreshness(8)
	require.False(t, view.sources.hasUnlistedDeclaration(&view.freshness))
	require.Nil(t, view.sources.getTable(&view.freshness))

	a, b := &genpinv1.SourceProgress{Stream: "a", Marker: 9}, &genpinv1.SourceProgress{Stream: "b", Marker: 7}
	readHead(12, b, b, a)
	for _, source := range view.sources.sources {
		require.False(t, source.isLaggingAt(10, view.now))
		require.True(t, source.freshness.isKnown)
	}
	require.Len(t, view.sources.getTable(&view.freshness).Sources, 2)
}

func TestTimelineIsBoundedAndStaysPrecise(t *testing.T) {
	var reads timeline
	const lastGeneration = 1_000_000
	getTime := func(generation uint64) time.Duration { return time.Duration(generation) * activeHeadInterval }
	for generation := uint64(1); generation <= lastGeneration; generation++ {
		reads = reads.addRead(generation, getTime(generation))
	}
	require.LessOrEqual(t, len(reads), maxTimelineLength)
	for age := uint64(1); age < lastGeneration; age *= 3 {
		marker := lastGeneration - age
		found, isKnown := reads.findTimeBefore(marker)
		require.True(t, isKnown)
		require.Less(t, found, getTime(marker))
		require.LessOrEqual(t, getTime(marker-1)-found, getTime(age)/(timelinePrecision/2))
	}
}
