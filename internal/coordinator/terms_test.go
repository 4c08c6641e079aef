package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/termlist"
)

// reportTerm reports generations up to 10 of term 1, and later ones of term.
func (h *harness) reportTerm(durable, term uint64, replicas ...*replica) {
	for _, r := range replicas {
		h.recordReport(r, &genpinv1.ReplicaReport{
			HistoryId: testHistoryID, DurableGeneration: durable, Phase: genpinv1.ReplicaPhase_REPLICA_PHASE_SERVING,
			Terms: termlist.NewRange(1, 1, 10).Extend(termlist.NewRange(term, 11, durable), durable),
		}, h.now)
	}
}

func TestReplicaThatConflictsWithCommittedTermsIsNoWitness(t *testing.T) {
	h := newHarness()
	h.hasTermSupport = true
	h.reportTerm(20, 2, h.connect("a", 0), h.connect("b", 1))
	committed := h.publishAfter(0)
	snapshot, err := h.stateMachine.Snapshot()
	require.NoError(t, err)

	h = newHarness()
	require.NoError(t, h.stateMachine.Restore(1, snapshot))
	h.electLeader()
	conflicting, other := h.connect("a", 0), h.connect("b", 1)
	h.reportTerm(25, 3, conflicting)
	h.reportTerm(22, 2, other)
	require.Equal(t, committed, h.publishAfter(0))
	require.Empty(t, listRoutes(h.shards, other))
	require.False(t, h.describeDirective(conflicting).IsBackupWriter)
	require.Contains(t, h.findBlocker(h.now).GetCause(), "old disks")
	require.EqualValues(t, 25, h.newestDurable)
	require.EqualValues(t, 20, h.describeDirective(other).VerifiedHeadGeneration)

	h.reportTerm(22, 2, conflicting)
	require.EqualValues(t, 22, h.publishAfter(0).terms.decode().GetLastGeneration())
}

func TestGenerationWithTwoTermsIsNotPublished(t *testing.T) {
	h := newHarness()
	h.hasTermSupport = true
	first, second := h.connect("a", 0), h.connect("b", 1)
	h.reportTerm(10, 1, first, second)
	committed := h.publishAfter(0)
	h.reportTerm(15, 3, first)
	h.reportTerm(20, 2, second)
	require.Equal(t, committed, h.publishAfter(0))
	require.Contains(t, h.findBlocker(h.now).GetCause(), "generation 11")
	h.reportTerm(20, 2, first)
	require.EqualValues(t, 20, h.publishAfter(0).published)
	require.Nil(t, h.findBlocker(h.now))
}

func TestRecordsHaveTermsOnlyOnceAllMembersSupportThem(t *testing.T) {
	h := newHarness()
	h.reportTerm(20, 2, h.connect("a", 0), h.connect("b", 1))
	require.Len(t, h.publishAfter(0).encode(), recordBytes)
	h.hasTermSupport = true
	require.EqualValues(t, 20, h.publishAfter(0).terms.decode().GetLastGeneration())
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
