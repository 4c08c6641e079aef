package growth

import (
	"context"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/bench"
	"github.com/bilmora/genpin/internal/bench/profile"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/fault/faultpb"
	"github.com/bilmora/genpin/internal/store/shard"
	"github.com/bilmora/genpin/internal/testlog"
)

// mover changes the placement of a cluster under checked load, in which a third of the reads use older leases.
type mover struct {
	t    *testing.T
	ctx  context.Context
	step *bench.Step
}

// runUnderLoad requires that no read fails and no answer is wrong while change runs.
func runUnderLoad(t *testing.T, change func(mover), settings ...string) {
	p, err := profile.Load("smoke", append([]string{
		"warm_up=500ms", "read_mix.timeout=1m", "customer_count=2000", "document_count=500", "large_account_count=1",
		"shape.graph_shard_count=6", "shape.graph_shards_per_host=6", "shape.feature_shards_per_host=2", "shape.document_shards_per_host=2",
	}, settings...)...)
	require.NoError(t, err)
	options := bench.Options{
		Profile: p, Duration: time.Second, Binary: clustertest.GetBinary(t), DataDirectory: t.TempDir(), Seed: testlog.DrawSeed(t), Logger: testlog.NewLogger(t),
		// The added hosts write backups there until the test ends.
		KeepsData: true,
	}
	options.Fault = func(ctx context.Context, step *bench.Step) error {
		ctx, cancel := context.WithTimeout(ctx, waitTimeout)
		defer cancel()
		change(mover{t, ctx, step})
		return nil
	}
	var result *bench.Result
	require.NoError(t, bench.Run(t.Context(), options, func(reported *bench.Result) { result = reported }))
	require.Empty(t, result.Errors)
	require.Zero(t, result.UncheckedReadCount)
	require.Positive(t, result.ReadBackCount)
}

func (m mover) runCommand(arguments ...string) string {
	m.t.Helper()
	return clustertest.RunCommand(m.t, clustertest.GetBinary(m.t), m.step.Supervisor, "", arguments...)
}

func (m mover) waitForLeader(description string, isExpected func(*genpinv1.CoordinatorStatus) bool) (leader *genpinv1.CoordinatorStatus) {
	m.t.Helper()
	require.NoError(m.t, waitUntil(m.ctx, description, func() bool {
		status, _ := m.step.Client.GetStatus(m.ctx)
		return slices.ContainsFunc(status.GetCoordinators(), func(coordinator *genpinv1.CoordinatorStatus) bool {
			leader = coordinator
			return coordinator.Publication != nil && isExpected(coordinator)
		})
	}))
	return leader
}

func (m mover) startSpareHosts(names ...string) *supervisor.Supervisor {
	hosts := clustertest.StartSpareHosts(m.t, m.step.Supervisor, names...)
	for _, name := range names {
		m.waitForLeader(name+" reports", func(leader *genpinv1.CoordinatorStatus) bool {
			return slices.ContainsFunc(leader.Hosts, func(host *genpinv1.HostStatus) bool { return host.Node == name })
		})
	}
	return hosts
}

func (m mover) waitForMovePhase(phase genpinv1.ShardMovePhase) *genpinv1.CoordinatorStatus {
	return m.waitForLeader("a move has "+phase.String(), func(leader *genpinv1.CoordinatorStatus) bool {
		return slices.ContainsFunc(leader.Moves, func(move *genpinv1.ShardMove) bool { return move.Phase == phase })
	})
}

func (m mover) waitForPublication() {
	acknowledged, _ := m.step.GetGenerations()
	require.NoError(m.t, waitUntil(m.ctx, "publication continues", func() bool {
		_, published := m.step.GetGenerations()
		return published > acknowledged+20
	}))
}

func (m mover) countShardDirectories(processes *supervisor.Supervisor, name string) int {
	paths, err := filepath.Glob(filepath.Join(processes.GetDataDirectory(name), "state", "shard-*"))
	require.NoError(m.t, err)
	return len(paths)
}

// With one replica of each shard, every read depends on a shard that moves.
func TestAddingAndDrainingHostsFailsNoRead(t *testing.T) {
	runUnderLoad(t, func(m mover) {
		original := m.step.Supervisor
		added := m.startSpareHosts("graph-a", "graph-b", "feature-a", "document-a")
		require.Contains(t, m.runCommand("shards", "rebalance", "graph", "--dry-run"), "graph-a")
		require.Zero(t, m.countShardDirectories(added, "graph-a"))

		m.runCommand("shards", "rebalance", "graph")
		require.Positive(t, m.countShardDirectories(added, "graph-a"))
		require.Positive(t, m.countShardDirectories(added, "graph-b"))
		m.runCommand("shards", "move", "1", "--from", "document-0-0", "--to", "document-a")
		m.waitForPublication()

		for _, name := range []string{"graph-0-0", "feature-0-0", "document-0-0"} {
			m.runCommand("shards", "drain", name)
			require.Regexp(t, name+` +\w+ +drained`, m.runCommand("status"))
			require.NoError(t, original.Stop(name))
			require.Zero(t, m.countShardDirectories(original, name))
		}
		require.Equal(t, 6, m.countShardDirectories(added, "graph-a")+m.countShardDirectories(added, "graph-b"))
		m.waitForPublication()
	}, "shape.replica_count=1")
}

func TestMoveSurvivesCrashAtEveryStep(t *testing.T) {
	runUnderLoad(t, func(m mover) {
		original := m.step.Supervisor
		added := m.startSpareHosts("graph-a")
		restartNode := func(processes *supervisor.Supervisor, name string) {
			require.NoError(t, processes.Kill(name))
			require.NoError(t, processes.Start(name))
		}
		pause := &faultpb.Failpoint{Name: shard.FailpointRestoreChunk, Action: faultpb.FailpointAction_FAILPOINT_ACTION_PAUSE}
		_, err := added.SetFaults(m.ctx, "graph-a", &faultpb.SetFaultsRequest{Failpoints: []*faultpb.Failpoint{pause}})
		require.NoError(t, err)
		m.runCommand("shards", "drain", "graph-0-0", "--no-wait")

		// While the shards are copied: the leader, the source, and then the destination, whose failpoint ends with it.
		leader := m.waitForMovePhase(genpinv1.ShardMovePhase_SHARD_MOVE_PHASE_COPYING)
		restartNode(original, leader.Node)
		restartNode(original, "graph-0-0")
		require.NoError(t, original.WaitUntilServing(m.ctx, leader.Node, "graph-0-0"))
		m.waitForMovePhase(genpinv1.ShardMovePhase_SHARD_MOVE_PHASE_KEEPING)
		// A status also lists graph-0-1 while that trails the published generation.
		require.NoError(t, waitUntil(m.ctx, "the source waits only for graph-a", func() bool {
			return strings.Contains(m.runCommand("status"), "keeping, waits for graph-a")
		}))
		require.Equal(t, 6, m.countShardDirectories(original, "graph-0-0"))
		restartNode(added, "graph-a")

		// While the source gives the shards up: the destination, the leader and the source. A slow test may miss that phase.
		leader = m.waitForLeader("the shards are being released", func(leader *genpinv1.CoordinatorStatus) bool {
			return leader.PlacementVersion > 0 && !slices.ContainsFunc(leader.Moves, func(move *genpinv1.ShardMove) bool {
				return move.Phase != genpinv1.ShardMovePhase_SHARD_MOVE_PHASE_RELEASING
			})
		})
		restartNode(added, "graph-a")
		restartNode(original, leader.Node)
		restartNode(original, "graph-0-0")
		require.NoError(t, original.WaitUntilServing(m.ctx, leader.Node, "graph-0-0"))
		require.NoError(t, waitUntil(m.ctx, "the source has deleted its shards", func() bool {
			return m.countShardDirectories(original, "graph-0-0") == 0
		}))
		require.Contains(t, m.runCommand("shards", "drain", "graph-0-0"), "needs no change")

		// Only the destination is left to answer.
		require.NoError(t, original.Stop("graph-0-1"))
		m.waitForPublication()
	}, "cluster_settings.fault_injection=true")
}
