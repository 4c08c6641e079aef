package coordinator

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/lineage"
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

// Below format version 4 the sequencer records no publication, so only its head bounds them.
func TestWithoutARecordEmptyAndOldGroupsConfirmNothingBelowTheHead(t *testing.T) {
	for name, committed := range map[string]record{"empty": {}, "old": {historyID: testHistoryID, published: 3, floor: 1, raftEpoch: 1}} {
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
			require.Equal(t, committed, h.publishAfter(0))
			require.EqualValues(t, 40, h.describeDirective(b).RequiredGeneration, "its history budget must not stop the shard")
			require.False(t, h.canConfirm())
			require.Zero(t, h.describePublication(h.now).ProposedGeneration)

			h.electResumingLeader(committed, 40)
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

func TestGroupAtTheHeadResumesWithoutAnyReplica(t *testing.T) {
	h := newHarness()
	h.electResumingLeader(record{historyID: testHistoryID, published: 40, floor: 1, raftEpoch: 1}, 40)
	h.recordOwnHead()
	h.publishAfter(0)
	require.True(t, h.canConfirm())
}

// The coordinators and outbox set 0 often share machines, and so return with disks of the same age.
func TestUncheckedHeadNeitherResumesTheGroupNorBoundsStaleness(t *testing.T) {
	h := newHarness()
	committed := record{historyID: testHistoryID, published: 3, floor: 1, raftEpoch: 1}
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

func TestOutboxOnOldDisksIsNamedAsTheBlocker(t *testing.T) {
	h := newHarness()
	h.electResumingLeader(record{}, 0)
	h.outbox.recordRequest(0)
	h.outbox.recordError(apierror.New(apierror.HistoryMismatch, "outbox set 0 has old disks"))
	require.Same(t, historyLossBlocker, h.findBlocker(time.Second))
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

// readHead gives the leader a checked head of its own.
func (h *harness) readHead(response *genpinv1.SyncHeadResponse) bool {
	response.HistoryId = testHistoryID
	response.OpenGeneration = 1
	isValid := h.outbox.recordHead(response, h.now, h.stateMachine.getState())
	h.recordOwnHead()
	return isValid
}

// Generation 20 was published, and every replica that has it is down or reports late.
func TestGroupResumesAtTheRecordedPublication(t *testing.T) {
	for name, committed := range map[string]record{
		"empty disks":                   {},
		"old disks":                     {historyID: testHistoryID, published: 9, floor: 1, raftEpoch: 1},
		"right disks":                   {historyID: testHistoryID, published: 20, floor: 1, raftEpoch: 1},
		"provisional record of 1f8b8a7": {historyID: testHistoryID, published: 9, floor: 1, heldSpan: 1, raftEpoch: math.MaxUint64},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness()
			h.electResumingLeader(committed, 0)
			h.report(9, h.connect("a", 0))
			h.publishAfterReconnection()
			require.False(t, h.canConfirm(), "no timeout replaces the sequencer's log")

			require.True(t, h.readHead(&genpinv1.SyncHeadResponse{HeadGeneration: 40, RecordedPublication: 20}))
			require.Equal(t, record{historyID: testHistoryID, published: 20, floor: 1, raftEpoch: 2}, h.publishAfter(0))
			require.True(t, h.canConfirm())
			require.EqualValues(t, 20, h.describeDirective(h.connect("b", 1)).PublishedGeneration)
		})
	}
}

// The disks lack the hold of a span from generation 12 to 40.
func TestOldGroupPublishesNoPartOfASpan(t *testing.T) {
	h := newHarness()
	committed := record{historyID: testHistoryID, published: 9, floor: 1, raftEpoch: 1}
	// The third leader last read the head before the span was announced.
	for _, head := range []uint64{0, 0, 10} {
		h.electResumingLeader(committed, head)
		h.report(20, h.connect("a", 0), h.connect("b", 1))
		h.publishAfterReconnection()
		require.Equal(t, committed, h.publishAfter(0))
	}

	span := &genpinv1.CommitSpan{AnnouncedGeneration: 11, FirstGeneration: 12, LastGeneration: 40}
	require.True(t, h.readHead(&genpinv1.SyncHeadResponse{HeadGeneration: 40, Span: span, RecordedPublication: 10}))
	require.EqualValues(t, 11, h.publishAfter(0).published)
	h.report(40, h.connect("a", 0), h.connect("b", 1))
	require.EqualValues(t, 40, h.publishAfter(0).published)
	require.Zero(t, h.publishAfter(0).heldSpan)
}

func TestNothingIsPublishedBeforeTheSequencerHasRecordedIt(t *testing.T) {
	h := newHarness()
	replicas := []*replica{h.connect("a", 0), h.connect("b", 1)}
	h.report(5, replicas...)
	h.publishAfter(0)
	h.isSequencerDown = true
	h.report(9, replicas...)
	committed := h.publishAfter(testWindow + time.Second)
	require.EqualValues(t, 5, committed.published)
	require.EqualValues(t, 5, committed.floor, "the floor needs no sequencer")

	// The call for generation 7 timed out, but took effect.
	require.True(t, h.readHead(&genpinv1.SyncHeadResponse{HeadGeneration: 9, RecordedPublication: 7}))
	require.EqualValues(t, 7, h.publishAfter(0).published)
}

func TestLineageOfThePublicationIsReplicated(t *testing.T) {
	h := newHarness()
	epochs := lineage.Lineage(nil).BeginEpoch(7, 1, 99)
	head := epochs.FindNext(7)
	require.True(t, h.readHead(&genpinv1.SyncHeadResponse{HeadGeneration: head, Lineage: epochs}))
	replicas := []*replica{h.connect("a", 0), h.connect("b", 1)}
	h.report(7, replicas...)
	require.Empty(t, h.publishAfter(0).lineage)
	require.EqualExportedValues(t, []*genpinv1.Epoch(epochs), h.describeDirective(replicas[0]).Lineage)
	h.report(head, replicas...)
	command := h.publishAfter(0)
	command.lineage = ""
	require.Nil(t, h.stateMachine.Apply(0, command.encode()))
	snapshot, err := h.stateMachine.Snapshot()
	require.NoError(t, err)

	h = newHarness()
	require.NoError(t, h.stateMachine.Restore(1, snapshot))
	h.electLeader()
	l := &leadership{publisher: h.publisher, member: &memberService{}}
	l.refreshAnnouncement(h.now)
	var first, second genpinv1.ConfirmResponse
	l.announcement.Load().addPublication(&second, l.announcement.Load().addPublication(&first, 0))
	require.EqualExportedValues(t, []*genpinv1.Epoch(epochs), first.Publication.Lineage)
	require.True(t, second.RepeatsLineage)
	require.Empty(t, second.Publication.Lineage)

	// The outbox has continued from generation 7 again.
	epochs = lineage.Lineage(nil).BeginEpoch(7, 2, 99)
	require.False(t, h.readHead(&genpinv1.SyncHeadResponse{HeadGeneration: epochs.FindNext(7), Lineage: epochs}))
}

func TestRecordWithTheTermsOfAnEarlierReleaseIsDecoded(t *testing.T) {
	expected := record{historyID: testHistoryID, published: 9, floor: 1, raftEpoch: 1}
	decoded, err := decodeRecord(append(expected.encode(), make([]byte, 48)...))
	require.NoError(t, err)
	require.Equal(t, expected, decoded)
}

func TestReplacedDataLowersTheNewestGenerationToTheHead(t *testing.T) {
	h := newHarness()
	h.newestHead = 20
	ahead := h.connect("a", 0)
	h.report(25, ahead)
	h.report(18, h.connect("b", 1))
	h.disconnectReplica(ahead, h.now)
	ahead = h.connect("a", 0)
	h.recordReport(ahead, &genpinv1.ReplicaReport{Phase: genpinv1.ReplicaPhase_REPLICA_PHASE_RESTORING}, h.now)
	require.EqualValues(t, 25, h.newestDurable, "the replica may be loading generation 25")
	h.recordReport(ahead, &genpinv1.ReplicaReport{Phase: genpinv1.ReplicaPhase_REPLICA_PHASE_RESTORING, RestoreGeneration: 15}, h.now)
	require.EqualValues(t, 20, h.newestDurable)
}

func TestNewestGenerationIsLoweredAfterALongAbsenceOrARemoval(t *testing.T) {
	h := newHarness()
	h.newestHead = 20
	ahead := h.connect("a", 0)
	h.report(25, ahead)
	h.disconnectReplica(ahead, h.now)
	h.advanceTime(h.now + 2*disconnectedReplicaRetention)
	require.EqualValues(t, 25, h.newestDurable)
	ahead = h.connect("a", 0)
	h.report(15, ahead)
	require.EqualValues(t, 20, h.newestDurable)

	h.report(25, ahead)
	h.removeReplica(ahead, h.now)
	require.EqualValues(t, 20, h.newestDurable)
}
