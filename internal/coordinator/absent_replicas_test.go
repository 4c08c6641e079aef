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
