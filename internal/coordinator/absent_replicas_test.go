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

func TestStatusListsReplicasThatNeverReported(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		config := nodetest.NewConfig(t, cluster.Shape{})
		name := config.Coordinators[0].Name
		nodetest.Start(t, config, name, Run, nil)
		member := genpinv1.NewCoordinatorServiceClient(nodetest.Dial(t, config, name))
		require.Eventually(t, func() bool {
			status, _ := member.GetCoordinatorStatus(t.Context(), &genpinv1.GetCoordinatorStatusRequest{})
			return slices.ContainsFunc(status.GetReplicas(), func(replica *genpinv1.ReplicaStatus) bool {
				return replica.Report.Identity.Node == config.Stores.Graph.Replicas[0].Name && !replica.IsConnected && !replica.IsInSync
			})
		}, time.Minute, 20*time.Millisecond)
	})
}

func TestDrainedHostIsNotAbsent(t *testing.T) {
	h := newMoveHarness(t)
	config := &cluster.Config{}
	config.Stores.Graph.Replicas = []*cluster.Node{{Name: "old", Shards: []int{0, 1}}, {Name: "lost", Shards: []int{1}}}
	absent := h.listAbsentReplicas(config, h.now)
	require.Len(t, absent, 1)
	require.Equal(t, "lost", absent[0].Report.Identity.Node)

	h.advanceMoves(&genpinv1.Placement{Hosts: map[string]*genpinv1.HostPlacement{"lost": {Store: graphStore, IsDrained: true}}}, h.now)
	require.Empty(t, h.listAbsentReplicas(config, h.now))
}

func TestDisconnectedReplicaIsObsoleteOnceDrained(t *testing.T) {
	h := newMoveHarness(t)
	h.newestHead = 10
	h.reportHost("new", 0, newShardReports(10, 1, 1))
	onlyReplica, replaced := h.hosts["old"].replicas[0], h.hosts["old"].replicas[1]
	drained := &genpinv1.Placement{Hosts: map[string]*genpinv1.HostPlacement{"old": {Store: graphStore, IsDrained: true}}}
	h.advanceMoves(drained, h.now)
	require.False(t, h.isObsolete(replaced), "the host is connected")
	h.disconnectHost(h.hosts["old"], h.now)
	require.True(t, h.isObsolete(replaced))
	require.False(t, h.isObsolete(onlyReplica))

	h.newestHead = 9
	require.False(t, h.isObsolete(replaced), "heldGeneration is above newestHead")
	h.newestHead = 10
	for _, placement := range []*genpinv1.Placement{nil, {Hosts: map[string]*genpinv1.HostPlacement{"old": {Store: graphStore, Shards: []uint32{1}}}}} {
		h.advanceMoves(placement, h.now)
		require.False(t, h.isObsolete(replaced), "the host is to hold the shard")
	}
}

func TestHostHoldsErasureBackUntilItReportsNoObstacleOrIsDrained(t *testing.T) {
	h := newMoveHarness(t)
	listHolders := func() (names []string) {
		for _, holder := range h.listErasureHolders(&cluster.Config{}) {
			names = append(names, holder.Name)
		}
		return names
	}
	require.Empty(t, listHolders())
	require.NoError(t, h.recordHostReport(h.hosts["new"], &genpinv1.HostReport{ErasureObstacle: "it is deleting a shard"}, h.now))
	require.Equal(t, []string{"new"}, listHolders())
	h.reportHost("new", 0, nil)

	h.disconnectHost(h.hosts["old"], h.now)
	h.advanceMoves(&genpinv1.Placement{Hosts: map[string]*genpinv1.HostPlacement{"old": {Store: graphStore}}}, h.now)
	h.advanceTime(h.now + 2*disconnectedReplicaRetention)
	require.Equal(t, []string{"old"}, listHolders())
	h.advanceMoves(&genpinv1.Placement{Hosts: map[string]*genpinv1.HostPlacement{"old": {Store: graphStore, IsDrained: true}}}, h.now)
	require.Empty(t, listHolders())
}
