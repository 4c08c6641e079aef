package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

func TestLostAddedHostIsKnownToTheNextLeader(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		config := nodetest.NewConfig(t, cluster.Shape{})
		name := config.Coordinators[0].Name
		instance := nodetest.Start(t, config, name, Run, nil)
		connection := nodetest.Dial(t, config, name)
		getStatus := func() *genpinv1.CoordinatorStatus {
			status, _ := genpinv1.NewCoordinatorServiceClient(connection).GetCoordinatorStatus(t.Context(), &genpinv1.GetCoordinatorStatusRequest{})
			return status
		}
		require.Eventually(t, func() bool {
			if stream, err := genpinv1.NewHostServiceClient(connection).ReportHostProgress(t.Context()); err == nil {
				_ = stream.Send(&genpinv1.HostReport{Identity: &genpinv1.ReplicaIdentity{Node: "added", Store: graphStore}, ConfiguredShards: []uint32{0}})
				_, _ = stream.Recv()
			}
			return getStatus().GetPlacementVersion() > 0
		}, time.Minute, 20*time.Millisecond)
		instance.Stop()

		nodetest.Start(t, config, name, Run, nil)
		isListed := func() bool {
			return slices.ContainsFunc(getStatus().GetReplicas(), func(replica *genpinv1.ReplicaStatus) bool { return replica.Report.Identity.Node == "added" })
		}
		require.Eventually(t, isListed, time.Minute, 20*time.Millisecond)
		require.Eventually(t, func() bool {
			_, err := genpinv1.NewPlacementServiceClient(connection).MoveShards(t.Context(), &genpinv1.MoveShardsRequest{From: []string{"added"}, WithoutReplacement: true})
			return err == nil && !isListed()
		}, time.Minute, 20*time.Millisecond)
	})
}

func TestAddedHostIsRecordedWithoutOverridingItsClusterFile(t *testing.T) {
	h := newMoveHarness(t)
	emptyConfig, fullConfig := &cluster.Config{}, &cluster.Config{}
	fullConfig.Stores.Graph.Replicas = []*cluster.Node{{Name: "old", Shards: []int{1, 0}}}
	require.Nil(t, h.planAddedHosts(nil, fullConfig))

	recorded := h.planAddedHosts(nil, emptyConfig)
	require.Len(t, recorded.AddedHosts, 1, "a host without shards is not recorded")
	require.Nil(t, h.planAddedHosts(recorded, emptyConfig))
	h.advanceMoves(recorded, h.now)
	moved, _, err := h.describePlacement(emptyConfig).planPlacement(&genpinv1.MoveShardsRequest{To: []string{"new"}, Shards: []uint32{1}})
	require.NoError(t, err)
	require.Equal(t, []uint32{0, 1}, moved.AddedHosts["old"].Shards)

	restarted, err := h.connectHost(&genpinv1.HostReport{Identity: h.hosts["old"].identity, ConfiguredShards: []uint32{0}}, true, h.now)
	require.NoError(t, err)
	require.Equal(t, []uint32{0}, h.getTargetShards(restarted))
	require.Equal(t, []uint32{0}, h.planAddedHosts(recorded, emptyConfig).AddedHosts["old"].Shards)
}

func TestDrainUsesTheReportedSites(t *testing.T) {
	h := newMoveHarness(t)
	drain := &genpinv1.MoveShardsRequest{From: []string{"old"}}
	h.hosts["old"].identity.Site = "east"
	h.hosts["new"].identity.Site = "west"
	_, _, err := h.describePlacement(&cluster.Config{}).planPlacement(drain)
	require.ErrorContains(t, err, "at another site")

	h.hosts["new"].identity.Site = "east"
	_, _, err = h.describePlacement(&cluster.Config{}).planPlacement(drain)
	require.NoError(t, err)
}
