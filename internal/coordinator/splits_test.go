package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/format"
)

// newSplitHarness is a moveHarness whose hosts can split, and whose leader is no longer new.
func newSplitHarness(t *testing.T) moveHarness {
	h := newMoveHarness(t)
	for _, connected := range h.hosts {
		connected.canSplit = true
	}
	h.outbox.formatVersion = format.V4
	h.now += reconnectTimeout
	return h
}

func (h moveHarness) splitGraph(shardCount uint32) error {
	next, err := h.planSplit(&genpinv1.SplitShardsRequest{Store: graphStore, ShardCount: shardCount}, &cluster.Config{}, h.now)
	if next != nil {
		require.Nil(h.t, h.stateMachine.Apply(0, encodePlacement(next, nil)))
		h.advanceMoves(h.stateMachine.getPlacement(), h.now)
	}
	return err
}

// newHalfReports returns the reports of shards with a split count of 1.
func newHalfReports(durable uint64, shards ...uint32) []*genpinv1.ShardReport {
	reports := newShardReports(durable, 1, shards...)
	for _, entry := range reports {
		entry.SplitCount = 1
	}
	return reports
}

func (h moveHarness) listRoutedShards() (ids []string) {
	for _, route := range listRoutes(h.shards, nil) {
		ids = append(ids, cluster.GetShardID(route).String())
	}
	return ids
}

func TestUndividedShardIsAReplicaOfBothHalves(t *testing.T) {
	h := newSplitHarness(t)
	require.NoError(t, h.splitGraph(4))
	require.EqualValues(t, 10, h.findSlowestShard().getDurableGeneration())
	require.Equal(t, []string{"0", "0", "1", "1"}, h.listRoutedShards())
	require.Len(t, h.listMoves(h.now), 4)
	require.NoError(t, h.splitGraph(4))
	require.ErrorContains(t, h.splitGraph(8), "is being moved or divided")

	reports := append(newHalfReports(12, 0, 1), newShardReports(11, 1, 1)...)
	require.NoError(t, h.recordHostReport(h.hosts["old"], &genpinv1.HostReport{SplitCount: 1, Shards: reports}, h.now))
	require.Equal(t, []string{"0-split-1", "1-split-1", "1", "1"}, h.listRoutedShards())
	require.EqualValues(t, 11, h.getWatermark())
	require.Len(t, h.listMoves(h.now), 2)
	directive := h.describeHostDirective(h.hosts["old"], h.now)
	require.EqualValues(t, 1, directive.SplitCount)
	require.Len(t, directive.Shards, 4)
}

// The placement is older than the split, as after a start of the coordinators on old disks.
func TestLeaderLearnsASplitFromAHostOfItsHistory(t *testing.T) {
	h := newSplitHarness(t)
	h.moveShard("old", "new")
	report := &genpinv1.HostReport{SplitCount: 1, Shards: newHalfReports(10, 2, 3)}
	report.Shards[0].Report.HistoryId++
	require.Error(t, h.recordHostReport(h.hosts["new"], report, h.now))
	require.Len(t, h.shards, 2)

	report.Shards[0].Report.HistoryId--
	require.NoError(t, h.recordHostReport(h.hosts["new"], report, h.now))
	h.advanceMoves(h.stateMachine.getPlacement(), h.now+time.Second)
	require.Equal(t, []uint32{0, 1}, h.getTargetShards(h.hosts["old"]))
	require.Equal(t, []uint32{2, 3}, h.getTargetShards(h.hosts["new"]))

	adapter := &genpinv1.HostReport{Identity: &genpinv1.ReplicaIdentity{Node: "adapter", Store: graphStore}}
	_, err := h.connectHost(adapter, true, h.now)
	require.Equal(t, apierror.CapabilityMissing, apierror.GetReason(err))
}

func TestSplitIsRefusedWithItsCause(t *testing.T) {
	for expected, prepare := range map[string]func(h moveHarness){
		"needs format version 4":        func(h moveHarness) { h.outbox.formatVersion = format.V3 },
		"host new runs a store adapter": func(h moveHarness) { h.hosts["new"].canSplit = false },
		"host old does not report":      func(h moveHarness) { h.disconnectHost(h.hosts["old"], h.now) },
		"host old lacks the space":      func(h moveHarness) { h.hosts["old"].splitObstacle = "1 B is free" },
		"is being moved or divided":     func(h moveHarness) { h.moveShard("old", "new") },
	} {
		h := newSplitHarness(t)
		prepare(h)
		require.ErrorContains(t, h.splitGraph(4), expected)
	}
	h := newSplitHarness(t)
	h.stores[graphStore] = storeShards{initialCount: 12, splitCount: 8}
	require.Equal(t, apierror.LimitExceeded, apierror.GetReason(h.splitGraph(12<<9)))
}
