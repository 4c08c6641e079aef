package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
)

// electResumingLeader begins an epoch with the committed state, and an outbox whose head is at generation head.
func (h *harness) electResumingLeader(committed record, head uint64) {
	h.stateMachine = &stateMachine{getTime: h.stateMachine.getTime}
	h.stateMachine.Apply(0, committed.encode())
	outbox := &outboxView{historyID: testHistoryID, head: head, open: 1}
	h.publisher = newPublisher(map[genpinv1.Store]int{graphStore: 2}, outbox, committed, 2, h.now)
}

// publishAfterReconnection lets the time pass in which replicas reconnect, and then commits what the publisher proposes.
func (h *harness) publishAfterReconnection() {
	for range reconnectTimeout / timeoutResolution {
		h.now += timeoutResolution
		h.describePublication(h.now)
	}
	h.publishAfter(0)
}

func (h *harness) canConfirm() bool {
	return (&announcement{publication: h.describePublication(h.now)}).canConfirm()
}

// The replicas have restarted too, so none of them remembers that generation 40 was published.
func TestEmptyAndOldGroupsConfirmNothingBelowTheHead(t *testing.T) {
	for name, committed := range map[string]record{"empty": {}, "old": {historyID: testHistoryID, published: 3, floor: 1, epoch: 1}} {
		t.Run(name, func(t *testing.T) {
			h := newHarness()
			h.electResumingLeader(committed, 40)
			a, b := h.connect("a", 0), h.connect("b", 1)
			h.report(40, a)
			h.report(5, b)
			require.Equal(t, committed, h.publishAfter(0), "the head may have been read before the epoch began")
			require.False(t, h.canConfirm())

			h.recordOwnHead()
			h.report(39, b)
			h.publishAfterReconnection()
			provisional := h.publishAfter(0)
			require.False(t, h.canConfirm())
			require.Zero(t, h.describePublication(h.now).ProposedGeneration)

			h.electResumingLeader(provisional, 40)
			h.recordOwnHead()
			require.False(t, h.canConfirm())
			h.report(40, h.connect("a", 0), h.connect("b", 1))
			confirmed := h.publishAfter(0)
			require.EqualValues(t, 40, h.describePublication(h.now).PublishedGeneration)

			// A later leader of the epoch waits for nothing.
			h.electResumingLeader(confirmed, 50)
			require.True(t, h.canConfirm())
		})
	}
}

// Shard 1 is down, and the head is at generation 40.
func TestGroupResumesBelowTheHeadOnlyIfReplicasRememberItsState(t *testing.T) {
	const published = 9
	for name, test := range map[string]struct {
		epoch               uint64
		observedGenerations []uint64
		canConfirm          bool
	}{
		"right disks":             {2, []uint64{published, published - 1}, true},
		"old disks":               {2, []uint64{published, published + 1}, false},
		"one replica restarted":   {2, []uint64{published, 0}, false},
		"no replica":              {2, nil, false},
		"a minority of the disks": {1002, []uint64{published, published}, false},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness()
			h.electResumingLeader(record{historyID: testHistoryID, published: published, floor: 1, epoch: 1}, 40)
			h.publisher.epoch = test.epoch
			h.recordOwnHead()
			for index, observed := range test.observedGenerations {
				r := h.connect(fmt.Sprint(index), 0)
				h.recordReport(r, &genpinv1.ReplicaReport{
					HistoryId: testHistoryID, DurableGeneration: 40, ObservedPublishedGeneration: observed, Phase: genpinv1.ReplicaPhase_REPLICA_PHASE_SERVING,
				}, h.now)
				h.publishAfter(0)
				require.False(t, h.canConfirm(), "other replicas may not have reconnected yet")
				if test.epoch == 2 {
					require.Zero(t, h.describeDirective(r).PublishedGeneration, "a replica must not learn the state that it is to confirm")
				}
			}
			h.publishAfterReconnection()
			require.Equal(t, test.canConfirm, h.canConfirm())
		})
	}
}

func TestGroupAtTheHeadResumesWithoutAnyReplica(t *testing.T) {
	h := newHarness()
	h.electResumingLeader(record{historyID: testHistoryID, published: 40, floor: 1, epoch: 1}, 40)
	h.recordOwnHead()
	h.publishAfter(0)
	require.True(t, h.canConfirm())
}

// The coordinators and outbox set 0 often share machines, and so return with disks of the same age.
func TestUncheckedHeadNeitherResumesTheGroupNorBoundsStaleness(t *testing.T) {
	h := newHarness()
	committed := record{historyID: testHistoryID, published: 3, floor: 1, epoch: 1}
	h.electResumingLeader(committed, 0)
	for _, isChecked := range []bool{false, true} {
		head := &genpinv1.SyncHeadResponse{HistoryId: testHistoryID, HeadGeneration: 3, OpenGeneration: 1, IsAwaitingHeadCheck: !isChecked}
		require.True(t, h.outbox.recordHead(head, h.now, committed))
		h.recordOwnHead()
		h.outbox.advanceFreshness(h.publishAfter(0).published)
		require.Equal(t, isChecked, h.canConfirm())
		require.Equal(t, isChecked, h.outbox.freshness.isKnown)
		require.Equal(t, !isChecked, h.findBlocker(h.now) == headCheckBlocker)
	}
}

func TestHaltedOutboxIsNamedAsTheBlocker(t *testing.T) {
	h := newHarness()
	h.electResumingLeader(record{}, 0)
	h.outbox.recordRequest(0)
	h.outbox.recordError(apierror.New(apierror.HistoryMismatch, "the outbox has halted"))
	require.Same(t, historyLossBlocker, h.findBlocker(time.Second))
}

// A restored shard that is at its history budget continues only when the floor rises.
func TestFloorRisesWhileTheGroupResumes(t *testing.T) {
	for name, committed := range map[string]record{"empty": {}, "old": {historyID: testHistoryID, published: 10, floor: 1, epoch: 1}} {
		t.Run(name, func(t *testing.T) {
			h := newHarness()
			h.electResumingLeader(committed, 40)
			h.recordOwnHead()
			restored := h.connect("b", 1)
			h.report(40, h.connect("a", 0))
			h.report(10, restored)
			h.publishAfterReconnection()
			require.EqualValues(t, 1, h.describeDirective(restored).Floor)
			h.publishAfter(testWindow + time.Millisecond)
			require.EqualValues(t, 10, h.describeDirective(restored).Floor)
			require.EqualValues(t, 10, h.describeDirective(restored).PublishedGeneration)
			require.False(t, h.canConfirm())
		})
	}
}

// A restarted sequencer takes a leader's word only after that, and the leader's own state may be old.
func TestLeaderWithoutAnyReportHasNotHeardTheReplicas(t *testing.T) {
	h := newHarness()
	require.False(t, h.hasHeardReplicas(time.Hour))
	h.report(9, h.connect("a", 0))
	require.False(t, h.hasHeardReplicas(0))
	require.True(t, h.hasHeardReplicas(reconnectTimeout))
	h.report(9, h.connect("b", 1))
	require.True(t, h.hasHeardReplicas(0))
}

// reportRunningShards reports one replica of each shard that has not restarted.
func (h *harness) reportRunningShards(durable, observed uint64) {
	for shard := range uint32(2) {
		h.recordReport(h.connect(fmt.Sprint(shard), shard), &genpinv1.ReplicaReport{
			HistoryId: testHistoryID, DurableGeneration: durable, ObservedPublishedGeneration: observed, Phase: genpinv1.ReplicaPhase_REPLICA_PHASE_SERVING,
		}, h.now)
	}
}

// Generation 20 may have been published and read, although neither the disks nor the replicas have a record of it.
func TestGroupBelowTheWatermarkWaitsForTheHead(t *testing.T) {
	for name, heldSpan := range map[string]uint64{"no span": 0, "held span": 9} {
		t.Run(name, func(t *testing.T) {
			h := newHarness()
			committed := record{historyID: testHistoryID, published: 9, floor: 1, heldSpan: heldSpan, epoch: 1}
			h.electResumingLeader(committed, 0)
			h.reportRunningShards(20, 9)
			h.publishAfterReconnection()
			require.False(t, h.canConfirm())

			require.True(t, h.outbox.recordHead(&genpinv1.SyncHeadResponse{HistoryId: testHistoryID, HeadGeneration: 21, OpenGeneration: 1}, h.now, committed))
			h.recordOwnHead()
			require.EqualValues(t, 20, h.publishAfter(0).published)
			require.True(t, h.canConfirm())
		})
	}
}

// Generation 20 may have been published, and the replica of shard 1 that has it reports after reconnectTimeout.
func TestGroupWithALateShardWaitsForTheHead(t *testing.T) {
	for name, hasLaggingReplica := range map[string]bool{"no report": false, "report of a lagging replica": true} {
		t.Run(name, func(t *testing.T) {
			h := newHarness()
			committed := record{historyID: testHistoryID, published: 9, floor: 1, epoch: 1}
			reportReplica := func(node string, shard uint32, durable uint64) {
				h.recordReport(h.connect(node, shard), &genpinv1.ReplicaReport{
					HistoryId: testHistoryID, DurableGeneration: durable, ObservedPublishedGeneration: 9, Phase: genpinv1.ReplicaPhase_REPLICA_PHASE_SERVING,
				}, h.now)
			}
			h.electResumingLeader(committed, 0)
			reportReplica("a", 0, 20)
			if hasLaggingReplica {
				reportReplica("b", 1, 9)
			}
			h.publishAfterReconnection()
			require.False(t, h.canConfirm())

			reportReplica("b", 1, 20)
			reportReplica("c", 1, 20)
			require.Equal(t, committed, h.publishAfter(0), "generation 20 may be part of a span")
			require.False(t, h.canConfirm())

			require.True(t, h.outbox.recordHead(&genpinv1.SyncHeadResponse{HistoryId: testHistoryID, HeadGeneration: 20, OpenGeneration: 1}, h.now, committed))
			h.recordOwnHead()
			require.EqualValues(t, 20, h.publishAfter(0).published)
			require.True(t, h.canConfirm())
		})
	}
}

// The disks lack the hold of a span from generation 12 to 40, and the outbox is down. Both shards reach generation 20
// after the group has resumed.
func TestOldGroupPublishesNoPartOfASpan(t *testing.T) {
	const published = 9
	h := newHarness()
	committed := record{historyID: testHistoryID, published: published, floor: 1, epoch: 1}
	// The third leader last read the head before the span was announced.
	for index, head := range []uint64{0, 0, 10} {
		h.electResumingLeader(committed, head)
		if index == 0 {
			h.reportRunningShards(published, published)
			h.publishAfterReconnection()
		}
		h.reportRunningShards(20, published)
		h.publishAfterReconnection()
		committed = h.publishAfter(0)
		require.True(t, h.canConfirm())
		require.EqualValues(t, published, committed.published)
	}

	span := &genpinv1.CommitSpan{AnnouncedGeneration: 11, FirstGeneration: 12, LastGeneration: 40}
	require.True(t, h.outbox.recordHead(&genpinv1.SyncHeadResponse{HistoryId: testHistoryID, HeadGeneration: 40, OpenGeneration: 1, Span: span}, h.now, committed))
	h.recordOwnHead()
	require.EqualValues(t, 11, h.publishAfter(0).published)
	h.reportRunningShards(40, published)
	require.EqualValues(t, 40, h.publishAfter(0).published)
	require.Zero(t, h.publishAfter(0).heldSpan)
}

// The replicas that report were paused at generation 9, and those that have generation 20 are down.
func TestGroupBelowAPublicationThatTheOutboxRemembersWaitsForTheHead(t *testing.T) {
	for observedGeneration, isResumptionExpected := range map[uint64]bool{9: true, 20: false} {
		t.Run(fmt.Sprint("observed generation ", observedGeneration), func(t *testing.T) {
			h := newHarness()
			committed := record{historyID: testHistoryID, published: 9, floor: 1, epoch: 1}
			h.electResumingLeader(committed, 0)
			// The second response is that of a new leader of the sequencer.
			for _, observed := range []uint64{observedGeneration, 0} {
				require.True(t, h.outbox.recordHead(&genpinv1.SyncHeadResponse{
					HistoryId: testHistoryID, HeadGeneration: 20, OpenGeneration: 1, ObservedPublishedGeneration: observed,
				}, h.now, committed))
			}
			h.recordOwnHead()
			h.reportRunningShards(9, 9)
			h.publishAfterReconnection()
			require.Equal(t, isResumptionExpected, h.canConfirm())

			h.reportRunningShards(20, 9)
			require.EqualValues(t, 20, h.publishAfter(0).published)
			require.True(t, h.canConfirm())
		})
	}
}
