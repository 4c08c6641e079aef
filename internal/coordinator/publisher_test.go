package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

const (
	testHistoryID = 7
	testWindow    = 75 * time.Second
	graphStore    = genpinv1.Store_STORE_GRAPH
)

// harness runs a stateMachine and a leader's publisher on a manual clock, with two graph shards.
type harness struct {
	*publisher
	now time.Duration
	// raftEpoch is that of the next leader.
	raftEpoch    uint64
	stateMachine *stateMachine
	// isSequencerDown keeps publishAfter from recording a generation.
	isSequencerDown bool
}

func newHarness() *harness {
	h := &harness{}
	h.stateMachine = &stateMachine{getTime: func() time.Duration { return h.now }}
	h.electLeader()
	return h
}

func (h *harness) electLeader() {
	outbox := &outboxView{historyID: testHistoryID, head: 1, open: 1}
	h.publisher = newPublisher(map[genpinv1.Store]int{graphStore: 2}, outbox, h.stateMachine.getState(), h.raftEpoch, h.now)
	h.recordOwnHead()
}

func (h *harness) connect(name string, shard uint32) *replica {
	return h.connectReplica(&genpinv1.ReplicaIdentity{Node: name, Store: graphStore, Shard: shard}, h.now)
}

func (h *harness) report(durable uint64, replicas ...*replica) {
	for _, r := range replicas {
		h.recordReport(r, &genpinv1.ReplicaReport{HistoryId: testHistoryID, DurableGeneration: durable, Phase: genpinv1.ReplicaPhase_REPLICA_PHASE_SERVING}, h.now)
	}
}

// publishAfter advances the clock, commits what the publisher proposes, and returns the state.
func (h *harness) publishAfter(duration time.Duration) record {
	h.now += duration
	h.advanceTime(h.now)
	if next, isDue := h.planProposal(0); isDue && !h.isSequencerDown {
		h.outbox.recorded = max(h.outbox.recorded, next.published)
	}
	if next, shouldPropose := h.planRecordedProposal(h.stateMachine.computeFloor(h.now, testWindow)); shouldPropose {
		h.stateMachine.Apply(0, next.encode())
		h.announceRecord(next)
	}
	return h.stateMachine.getState()
}

func TestPublicationWaitsForEveryShard(t *testing.T) {
	h := newHarness()
	h.report(9, h.connect("a", 0))
	require.Zero(t, h.publishAfter(time.Hour).published)
	h.report(4, h.connect("b", 1))
	require.Equal(t, record{historyID: testHistoryID, published: 4, floor: 1}, h.publishAfter(0))
}

func TestTrailingReplicaLeavesAndRejoinsTheInSyncSet(t *testing.T) {
	h := newHarness()
	fast, slow, other := h.connect("fast", 0), h.connect("slow", 0), h.connect("other", 1)
	h.report(1, fast, slow, other)
	h.report(5, fast, other)
	require.EqualValues(t, 1, h.publishAfter(publicationLimits.maxLag).published)
	require.EqualValues(t, 5, h.publishAfter(time.Millisecond).published)
	require.False(t, listRoutes(h.shards, fast)[0].IsAwaited, "gateways must avoid a replica that publication does not wait for")
	h.publishAfter(syncLimits.maxLag - h.now)
	require.True(t, slow.isInSync)
	h.publishAfter(time.Millisecond)
	require.False(t, slow.isInSync)

	h.report(6, fast, other)
	h.report(5, slow)
	require.False(t, slow.isInSync, "it needed more than maxRejoinLag for generation 5")
	h.report(7, fast, other)
	h.report(6, slow)
	require.True(t, slow.isInSync)
	h.report(9, fast, other)
	h.report(7, slow)
	require.EqualValues(t, 7, h.publishAfter(0).published)
}

func TestPublicationWaitsForHalfOfTheInSyncReplicas(t *testing.T) {
	h := newHarness()
	a, b, c, d, other := h.connect("a", 0), h.connect("b", 0), h.connect("c", 0), h.connect("d", 0), h.connect("other", 1)
	h.report(1, a, b, c, d, other)
	h.report(9, a, other)
	h.report(5, b)
	require.EqualValues(t, 5, h.publishAfter(syncLimits.maxLag).published)
	require.EqualValues(t, 9, h.publishAfter(time.Millisecond).published)
}

func TestOnlyTheNewIncarnationCounts(t *testing.T) {
	h := newHarness()
	old, other := h.connect("a", 0), h.connect("b", 1)
	h.report(9, old)
	h.report(3, h.connect("a", 0))
	h.report(10, old, other)
	require.EqualValues(t, 3, h.publishAfter(time.Second).published)
}

func TestPublishedGenerationSurvivesFailoverAndRolledBackStores(t *testing.T) {
	h := newHarness()
	h.report(9, h.connect("a", 0), h.connect("b", 1))
	h.publishAfter(0)
	h.electLeader()
	h.report(2, h.connect("a", 0), h.connect("b", 1))
	require.EqualValues(t, 9, h.publishAfter(time.Second).published)
	h.stateMachine.Apply(0, record{historyID: testHistoryID, published: 3, floor: 0}.encode())
	require.Equal(t, record{historyID: testHistoryID, published: 9, floor: 1}, h.stateMachine.getState())
	require.Error(t, h.stateMachine.Apply(0, record{historyID: testHistoryID + 1, published: 20, floor: 20}.encode()).(error))
}

// Retention counts from when a generation was superseded, not from its age.
func TestFloorPassesGenerationOneWindowAfterItsSuccessor(t *testing.T) {
	h := newHarness()
	a, b := h.connect("a", 0), h.connect("b", 1)
	h.report(5, a, b)
	h.publishAfter(0)
	require.Equal(t, record{historyID: testHistoryID, published: 5, floor: 5}, h.publishAfter(90*time.Second))
	h.report(6, a, b)
	h.publishAfter(0)
	h.electLeader()
	require.EqualValues(t, 5, h.publishAfter(testWindow).floor)
	require.EqualValues(t, 6, h.publishAfter(time.Millisecond).floor)
}

func TestRestartLengthensRetention(t *testing.T) {
	now := time.Hour
	restarted := &stateMachine{getTime: func() time.Duration { return now }}
	require.NoError(t, restarted.Restore(1, record{historyID: testHistoryID, published: 9, floor: 2}.encode()))
	require.EqualValues(t, 2, restarted.computeFloor(now+testWindow, testWindow))
	require.EqualValues(t, 9, restarted.computeFloor(now+testWindow+1, testWindow))
}

func TestFirstPublicationWaitsForOpenAndForTheFirstHead(t *testing.T) {
	h := newHarness()
	h.outbox.open = 0
	a, b := h.connect("a", 0), h.connect("b", 1)
	h.report(5, a, b)
	require.Zero(t, h.publishAfter(0).published)
	require.True(t, h.describePublication(h.now).IsClosed)
	h.outbox.open, h.firstHead = 4, 8
	require.Zero(t, h.publishAfter(0).published)
	h.report(8, a, b)
	require.Equal(t, record{historyID: testHistoryID, published: 8, floor: 4}, h.publishAfter(0))
}

func TestStalenessAndBlockerFollowTheHead(t *testing.T) {
	h := newHarness()
	a, b := h.connect("a", 0), h.connect("b", 1)
	for head := uint64(1); head <= 3*maxHeadSamples; head++ {
		h.now = time.Duration(head) * time.Second
		require.True(t, h.outbox.recordHead(&genpinv1.SyncHeadResponse{HistoryId: testHistoryID, HeadGeneration: head, OpenGeneration: 1}, h.now, record{}))
	}
	require.False(t, h.outbox.freshness.isKnown)
	h.report(9000, a)
	h.report(8000, b)
	committed := h.publishAfter(0)
	require.LessOrEqual(t, h.outbox.freshness.freshTime, 8000*time.Second)
	require.Greater(t, h.outbox.freshness.freshTime, 7900*time.Second)
	require.EqualValues(t, 1, h.describePublication(h.now).Blocker.Shard)
	require.False(t, h.outbox.recordHead(&genpinv1.SyncHeadResponse{HistoryId: testHistoryID, HeadGeneration: 7999}, h.now, committed))
	require.False(t, h.outbox.recordHead(&genpinv1.SyncHeadResponse{HistoryId: testHistoryID + 1, HeadGeneration: 9999}, h.now, committed))
}

func TestBlockerIsNamedUntilItsBacklogIsPublished(t *testing.T) {
	h := newHarness()
	a, b := h.connect("a", 0), h.connect("b", 1)
	require.True(t, h.outbox.recordHead(&genpinv1.SyncHeadResponse{HistoryId: testHistoryID, HeadGeneration: 9, OpenGeneration: 1}, h.now, record{}))
	h.report(9, a)
	h.report(5, b)
	h.publishAfter(time.Minute)
	require.EqualValues(t, 1, h.describePublication(h.now).Blocker.GetShard())
	h.report(9, b)
	require.EqualValues(t, 1, h.describePublication(h.now).Blocker.GetShard())
	h.publishAfter(0)
	require.Nil(t, h.describePublication(h.now).Blocker)
}

func TestBlockerNamesTheOutboxOrTheCoordinatorIfNoShardIsBehind(t *testing.T) {
	h := newHarness()
	a, b := h.connect("a", 0), h.connect("b", 1)
	getCauseAfter := func(duration time.Duration) string {
		h.now += duration
		return h.describePublication(h.now).Blocker.GetCause()
	}
	h.report(5, a, b)
	committed := h.publishAfter(time.Second)
	h.outbox.recordRequest(h.now)
	require.Empty(t, getCauseAfter(blockerLag))
	h.outbox.recordRequest(h.now)
	require.Contains(t, getCauseAfter(time.Millisecond), "cannot read the head of the outbox")

	h.outbox.recordHead(&genpinv1.SyncHeadResponse{HistoryId: testHistoryID, HeadGeneration: 4}, h.now, committed)
	require.Contains(t, getCauseAfter(0), "lost published history")

	h.outbox.recordHead(&genpinv1.SyncHeadResponse{HistoryId: testHistoryID, HeadGeneration: 6, OpenGeneration: 1}, h.now, committed)
	h.report(6, a, b)
	require.Empty(t, getCauseAfter(blockerLag))
	require.Contains(t, getCauseAfter(time.Millisecond), "the coordinator group has not committed")
	h.publishAfter(0)
	require.Empty(t, getCauseAfter(time.Minute))
}

func TestStalledCoordinatorDoesNotNameAShardThatKeepsUp(t *testing.T) {
	h := newHarness()
	a, b := h.connect("a", 0), h.connect("b", 1)
	h.report(1, a, b)
	committed := h.publishAfter(0)
	var blocker *genpinv1.PublicationBlocker
	for head := uint64(2); head < 100; head++ {
		h.now += 10 * time.Millisecond
		h.outbox.recordHead(&genpinv1.SyncHeadResponse{HistoryId: testHistoryID, HeadGeneration: head, OpenGeneration: 1}, h.now, committed)
		// The shards are at fault for the first 200 ms, and trail the head by one generation afterwards.
		if head > 20 {
			h.report(head-1, a, b)
		}
		blocker = h.describePublication(h.now).Blocker
	}
	require.Equal(t, coordinatorBlocker.Cause, blocker.GetCause())
}

func TestBlockerOutlastsItsFaultUntilTheStalenessEnds(t *testing.T) {
	h := newHarness()
	a, b := h.connect("a", 0), h.connect("b", 1)
	recordHeadAfter := func(duration time.Duration, head uint64) {
		h.now += duration
		h.outbox.recordHead(&genpinv1.SyncHeadResponse{HistoryId: testHistoryID, HeadGeneration: head, OpenGeneration: 1}, h.now, record{})
	}
	recordHeadAfter(time.Second, 1)
	h.report(1, a, b)
	h.publishAfter(0)

	h.outbox.recordRequest(h.now)
	recordHeadAfter(time.Second, 2)
	require.Equal(t, outboxBlocker.Cause, h.describePublication(h.now).Blocker.GetCause())
	h.report(2, a, b)
	h.publishAfter(0)
	require.Nil(t, h.describePublication(h.now).Blocker)

	recordHeadAfter(time.Millisecond, 3)
	h.report(3, a)
	recordHeadAfter(time.Second, 4)
	require.EqualValues(t, 1, h.describePublication(h.now).Blocker.GetShard())
	h.report(4, b)
	require.EqualValues(t, 1, h.describePublication(h.now).Blocker.GetShard(), "shard 0 lacks only the newest generation")
}

// newStalledHarness returns a leader that has named shard 1, which is down, for a second. healthy is the replica of shard 0.
func newStalledHarness(t *testing.T) (h *harness, healthy *replica) {
	h = newHarness()
	healthy, failed := h.connect("a", 0), h.connect("b", 1)
	h.report(5, healthy, failed)
	committed := h.publishAfter(0)
	h.disconnectReplica(failed, h.now)
	h.outbox.recordHead(&genpinv1.SyncHeadResponse{HistoryId: testHistoryID, HeadGeneration: 9, OpenGeneration: 1}, h.now, committed)
	h.report(9, healthy)
	require.EqualValues(t, 1, h.describeAfterRunning(time.Second).Blocker.GetShard())
	return h, healthy
}

// describeAfterRunning advances the clock in the steps of a running leader, and returns its last publication.
func (h *harness) describeAfterRunning(duration time.Duration) *genpinv1.Publication {
	for end := h.now + duration; h.now < end; h.now += timeoutResolution {
		h.describePublication(h.now)
	}
	return h.describePublication(h.now)
}

// replaceLeader elects a follower that has the same view of the outbox, and no reports.
func (h *harness) replaceLeader() {
	outbox := h.outbox
	h.electLeader()
	h.outbox = outbox
}

func TestLeaderNamesNoShardWhileReplicasReconnect(t *testing.T) {
	for name, interrupt := range map[string]func(h *harness, healthy *replica){
		"failover": func(h *harness, _ *replica) { h.replaceLeader() },
		"pause": func(h *harness, healthy *replica) {
			h.now += 2 * time.Second
			h.disconnectReplica(healthy, h.now)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h, healthy := newStalledHarness(t)
			interrupt(h, healthy)
			for _, duration := range []time.Duration{0, reconnectTimeout - timeoutResolution} {
				publication := h.describeAfterRunning(duration)
				require.Zero(t, publication.Blocker.GetStore(), "blocker %v", publication.Blocker)
				require.Equal(t, reconnectBlocker.Cause, publication.Blocker.GetCause())
				require.True(t, publication.IsAwaitingReports)
			}
			h.report(9, h.connect("a", 0))
			publication := h.describeAfterRunning(timeoutResolution)
			require.EqualValues(t, 1, publication.Blocker.GetShard())
			require.False(t, publication.IsAwaitingReports)
		})
	}
}

func TestLeaderElectedAtTheEndOfAnOutageDoesNotBlameItsGroup(t *testing.T) {
	h, _ := newStalledHarness(t)
	h.replaceLeader()
	h.report(9, h.connect("a", 0), h.connect("b", 1))
	require.True(t, h.describeAfterRunning(timeoutResolution).IsAwaitingReports)
	publication := h.describeAfterRunning(reconnectTimeout)
	require.Equal(t, coordinatorBlocker.Cause, publication.Blocker.GetCause())
	require.False(t, publication.IsAwaitingReports)
}

func TestNewLeaderNamesASlowShardOnceAllHaveReported(t *testing.T) {
	h, _ := newStalledHarness(t)
	h.replaceLeader()
	h.report(6, h.connect("b", 1))
	h.report(2, h.connect("trailing", 0))
	require.True(t, h.describePublication(h.now).IsAwaitingReports, "the replica of shard 0 that has generation 5 has not reported")
	h.report(9, h.connect("a", 0))
	h.publishAfter(timeoutResolution) // publication stops waiting for the trailing replica
	publication := h.describePublication(h.now)
	require.EqualValues(t, 1, publication.Blocker.GetShard())
	require.False(t, publication.IsAwaitingReports)
}

func TestTrimGenerationRespectsBackupsAndRestores(t *testing.T) {
	h := newHarness()
	a, dead, b := h.connect("a", 0), h.connect("dead", 0), h.connect("b", 1)
	h.report(100, a, b)
	h.report(10, dead)
	a.report.BackupGeneration = 60
	require.Zero(t, h.computeTrimGeneration(), "shard 1 has no backup")
	b.report.BackupGeneration = 50
	require.EqualValues(t, 10, h.computeTrimGeneration())
	h.disconnectReplica(dead, h.now)
	require.EqualValues(t, 50, h.computeTrimGeneration())
	h.recordReport(h.connect("dead", 0), &genpinv1.ReplicaReport{RestoreGeneration: 40}, h.now)
	require.EqualValues(t, 40, h.computeTrimGeneration())
}

func TestDeliveredGenerationNeedsEveryShardButNoBackup(t *testing.T) {
	h := newHarness()
	a, slow, b := h.connect("a", 0), h.connect("slow", 0), h.connect("b", 1)
	h.report(100, a, b)
	h.report(10, slow)
	require.EqualValues(t, 10, h.computeDeliveredGeneration())
	h.disconnectReplica(slow, h.now)
	require.EqualValues(t, 100, h.computeDeliveredGeneration())
	h.disconnectReplica(b, h.now)
	require.Zero(t, h.computeDeliveredGeneration(), "shard 1 has no replica")
}

func TestFloorAloneWaitsForThePublicationThatFollows(t *testing.T) {
	committed := record{historyID: 1, published: 10, floor: 2}
	p := &publisher{announced: committed, proposalTime: time.Second}
	higherFloor := record{historyID: 1, published: 10, floor: 3}
	require.True(t, p.canDefer(higherFloor, time.Second+floorCommitInterval/2))
	require.False(t, p.canDefer(higherFloor, time.Second+floorCommitInterval))
	require.False(t, p.canDefer(record{historyID: 1, published: 11, floor: 3}, time.Second))
}
