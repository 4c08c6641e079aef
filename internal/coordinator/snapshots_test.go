package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// K1417, K1500
func TestEachReplicaIsJudgedByItsOwnHistoryAndFloor(t *testing.T) {
	const (
		snapshotGeneration = 10
		budgetBytes        = 1000
		full               = genpinv1.ReplicaPhase_REPLICA_PHASE_DISK_FULL
		serving            = genpinv1.ReplicaPhase_REPLICA_PHASE_SERVING
	)
	type replicaState struct {
		phase               genpinv1.ReplicaPhase
		historyBytes, floor uint64
	}
	for name, test := range map[string]struct {
		replicas  []replicaState
		isFailing bool
	}{
		"one full disk":                      {[]replicaState{{full, 25, snapshotGeneration}, {serving, 25, snapshotGeneration}}, false},
		"every disk full":                    {[]replicaState{{full, 25, snapshotGeneration}, {full, 25, snapshotGeneration}}, true},
		"at the budget beside a stuck floor": {[]replicaState{{full, 990, 1}, {serving, 800, snapshotGeneration}}, true},
		"only the stuck one at the budget":   {[]replicaState{{full, 990, 1}, {serving, 700, snapshotGeneration}}, false},
	} {
		h := newHarness()
		for index, state := range test.replicas {
			r := h.connect(string(rune('a'+index)), 0)
			h.report(20, r)
			r.report.Phase, r.report.HistoryBytes, r.report.HistoryBudgetBytes, r.report.Floor = state.phase, state.historyBytes, budgetBytes, state.floor
		}
		list := snapshotList{{Name: "campaign", Generation: snapshotGeneration}}
		require.Equal(t, test.isFailing, list.failSnapshots(1, h.listSnapshotUsages(h.now)), name)
	}
}

// K1743
func TestSnapshotOutlastsARestartBesideAFullDisk(t *testing.T) {
	h := newHarness()
	full, sibling := h.connect("a", 0), h.connect("b", 0)
	h.report(20, full, sibling)
	full.report.Phase, full.report.HistoryBytes, full.report.Floor = genpinv1.ReplicaPhase_REPLICA_PHASE_DISK_FULL, 25, 10
	list := snapshotList{{Name: "campaign", Generation: 10}}
	h.disconnectReplica(sibling, h.now)
	require.False(t, list.failSnapshots(1, h.listSnapshotUsages(h.now+siblingRestartTimeout/2)))
	loading := h.connectReplica(sibling.identity, h.now)
	require.False(t, list.failSnapshots(1, h.listSnapshotUsages(h.now+siblingRestartTimeout)))
	h.disconnectReplica(loading, h.now)
	require.True(t, list.failSnapshots(1, h.listSnapshotUsages(h.now+siblingRestartTimeout)))
}
