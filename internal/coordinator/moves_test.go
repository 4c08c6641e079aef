package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
)

// moveHarness has published generation 10 with floor 1. Host old holds both shards, and host new none.
type moveHarness struct {
	*harness
	t *testing.T
}

func newMoveHarness(t *testing.T) moveHarness {
	h := moveHarness{newHarness(), t}
	h.connectHosts()
	require.Equal(t, record{historyID: testHistoryID, published: 10, floor: 1}, h.publishAfter(0))
	return h
}

func newShardReports(durable, floor uint64, shards ...uint32) (reports []*genpinv1.ShardReport) {
	for _, shard := range shards {
		reports = append(reports, &genpinv1.ShardReport{Shard: shard, Report: &genpinv1.ReplicaReport{
			HistoryId: testHistoryID, DurableGeneration: durable, Floor: floor, Phase: genpinv1.ReplicaPhase_REPLICA_PHASE_SERVING,
		}})
	}
	return reports
}

func (h moveHarness) connectHosts() {
	for name, shards := range map[string][]uint32{"old": {0, 1}, "new": nil} {
		identity := &genpinv1.ReplicaIdentity{Node: name, Store: graphStore}
		_, err := h.connectHost(&genpinv1.HostReport{Identity: identity, ConfiguredShards: shards, Shards: newShardReports(10, 1, shards...)}, true, h.now)
		require.NoError(h.t, err)
	}
	h.advanceMoves(h.stateMachine.getPlacement(), h.now)
}

func (h moveHarness) moveShard(from, to string) {
	request := &genpinv1.MoveShardsRequest{From: []string{from}, To: []string{to}, Shards: []uint32{1}}
	next, _, err := h.describePlacement(&cluster.Config{}).planPlacement(request)
	require.NoError(h.t, err)
	require.Nil(h.t, h.stateMachine.Apply(0, encodePlacement(next, nil)))
	h.advanceMoves(h.stateMachine.getPlacement(), h.now)
}

func (h moveHarness) reportHost(name string, version uint64, reports []*genpinv1.ShardReport) {
	require.NoError(h.t, h.recordHostReport(h.hosts[name], &genpinv1.HostReport{PlacementVersion: version, Shards: reports}, h.now))
}

// requireShardState advances the clock, and checks where shard 1 is routed to and which hosts are told to delete it.
func (h moveHarness) requireShardState(duration time.Duration, expectedRoutes, expectedReleases []string) {
	h.t.Helper()
	h.advanceMoves(h.stateMachine.getPlacement(), h.now)
	h.now += duration
	h.advanceMoves(h.stateMachine.getPlacement(), h.now)
	var routes, releases []string
	for _, route := range listRoutes(h.shards[1:], nil) {
		routes = append(routes, route.Node)
	}
	for name, host := range h.hosts {
		if slices.ContainsFunc(h.describeHostDirective(host, h.now).Shards, (*genpinv1.ShardDirective).GetIsReleased) {
			releases = append(releases, name)
		}
	}
	require.ElementsMatch(h.t, expectedRoutes, routes)
	require.ElementsMatch(h.t, expectedReleases, releases)
}

func TestShardIsReleasedOnlyAfterItsSuccessorHasEveryLeasedGeneration(t *testing.T) {
	h := newMoveHarness(t)
	h.moveShard("old", "new")
	h.reportHost("old", 1, newShardReports(10, 1, 0, 1))
	require.EqualValues(t, 1, h.describeHostDirective(h.hosts["new"], h.now).Shards[0].Shard)
	h.requireShardState(time.Hour, []string{"old"}, nil)
	require.Equal(t, genpinv1.ShardMovePhase_SHARD_MOVE_PHASE_COPYING, h.listMoves(h.now)[0].Phase)
	require.Equal(t, []string{"new"}, h.listMoves(h.now)[1].AwaitedNodes)

	h.reportHost("new", 1, newShardReports(9, 1, 1))
	h.requireShardState(time.Hour, []string{"old", "new"}, nil)
	h.reportHost("new", 1, newShardReports(10, 2, 1))
	h.requireShardState(time.Hour, []string{"old", "new"}, nil)

	h.reportHost("new", 1, newShardReports(10, 1, 1))
	h.requireShardState(releaseDelay-1, []string{"new"}, nil)
	h.requireShardState(1, []string{"new"}, []string{"old"})
	h.reportHost("old", 1, newShardReports(10, 1, 0))
	require.Empty(t, h.listMoves(h.now))
	require.Len(t, h.shards[1].replicas, 1)
}

func TestRetiredReplicaReturnsWhenItsSuccessorFails(t *testing.T) {
	h := newMoveHarness(t)
	h.moveShard("old", "new")
	h.reportHost("new", 1, newShardReports(10, 1, 1))
	h.requireShardState(releaseDelay/2, []string{"new"}, nil)
	h.disconnectHost(h.hosts["new"], h.now)
	h.requireShardState(time.Hour, []string{"old"}, nil)
}

// The old host's last report shows the shard, but it may have deleted it since.
func TestReversedMoveDoesNotReleaseBothReplicas(t *testing.T) {
	h := newMoveHarness(t)
	h.moveShard("old", "new")
	h.reportHost("new", 1, newShardReports(10, 1, 1))
	h.reportHost("old", 1, newShardReports(10, 1, 0, 1))
	h.requireShardState(releaseDelay, []string{"new"}, []string{"old"})
	h.moveShard("new", "old")
	h.requireShardState(time.Hour, []string{"old", "new"}, nil)
	h.reportHost("old", 2, newShardReports(10, 1, 0, 1))
	h.requireShardState(releaseDelay, []string{"old"}, []string{"new"})
}

func TestNewLeaderContinuesMoveFromSnapshot(t *testing.T) {
	h := newMoveHarness(t)
	h.moveShard("old", "new")
	committed := h.stateMachine.getPlacement()
	require.Error(t, h.stateMachine.Apply(0, encodePlacement(committed, nil)).(error))
	snapshot, err := h.stateMachine.Snapshot()
	require.NoError(t, err)
	h.stateMachine = &stateMachine{getTime: h.stateMachine.getTime}
	require.NoError(t, h.stateMachine.Restore(0, snapshot))
	require.True(t, proto.Equal(committed, h.stateMachine.getPlacement()))
	require.EqualValues(t, 10, h.stateMachine.getState().published)

	h.electLeader()
	h.connectHosts()
	h.reportHost("new", 1, newShardReports(10, 1, 1))
	h.requireShardState(releaseDelay, []string{"new"}, []string{"old"})
}

func TestOnlyReplicaIsKeptAlthoughItsClusterFileOmitsIt(t *testing.T) {
	h := newMoveHarness(t)
	identity := &genpinv1.ReplicaIdentity{Node: "old", Store: graphStore}
	_, err := h.connectHost(&genpinv1.HostReport{Identity: identity, ConfiguredShards: []uint32{0}, Shards: newShardReports(10, 1, 0, 1)}, true, h.now)
	require.NoError(t, err)
	h.requireShardState(time.Hour, []string{"old"}, nil)
}

func TestInvalidHostReportIsRefused(t *testing.T) {
	h := newMoveHarness(t)
	for _, shards := range [][]*genpinv1.ShardReport{newShardReports(1, 1, 2), newShardReports(1, 1, 1, 0), newShardReports(1, 1, 1, 1), {{}}} {
		require.Error(t, h.recordHostReport(h.hosts["old"], &genpinv1.HostReport{Shards: shards}, h.now))
	}
	h.requireShardState(0, []string{"old"}, nil)
}

func TestLoadAverageFollowsRate(t *testing.T) {
	var load loadAverage
	for tick := range uint64(100) {
		load.observeCount(1e6+50*tick, time.Duration(tick)*100*time.Millisecond)
	}
	require.InDelta(t, 500, load.perSecond, 1e-6)
}

func TestHostWithoutShardsIsHeard(t *testing.T) {
	h := newMoveHarness(t)
	h.disconnectHost(h.hosts["old"], h.now)
	nodes, hasSilentShard := h.listHeardNodes(h.now)
	require.Equal(t, []string{"new"}, nodes)
	require.True(t, hasSilentShard)
}

// K1503
func TestMoveEndsWhenItsOldHostDeletesNothing(t *testing.T) {
	h := newMoveHarness(t)
	h.moveShard("old", "new")
	h.reportHost("new", 1, newShardReports(10, 1, 1))
	h.requireShardState(releaseTimeout-1, []string{"new"}, []string{"old"})
	require.Len(t, h.listMoves(h.now), 1)
	require.Empty(t, h.listMoves(h.now+1))

	// A host that makes progress gets the time again.
	h.reportHost("old", 1, newShardReports(10, 1, 1))
	moves := h.listMoves(h.now + releaseTimeout - 1)
	require.Equal(t, genpinv1.ShardMovePhase_SHARD_MOVE_PHASE_RELEASING, moves[len(moves)-1].Phase)
}
