package restore_test

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
)

func TestHostFollowsTheUpdatedClusterFileAfterTheLossOfThePlacement(t *testing.T) {
	c := startCluster(t, cluster.Shape{CoordinatorCount: 1, ReplicaCount: 2}, func(config *cluster.Config) {
		config.Stores.Graph.Replicas[1].Shards = []int{}
	})
	spare := c.Config.Stores.Graph.Replicas[1]
	clustertest.RunCommand(t, clustertest.GetBinary(t), c.Supervisor, "", "shards", "move", "0", "--to", spare.Name)
	spare.Shards = []int{0}
	require.NoError(t, c.Config.Save(c.GetConfigPath()))

	coordinator := c.Config.Coordinators[0].Name
	require.NoError(t, c.Kill(coordinator))
	require.NoError(t, os.RemoveAll(c.GetDataDirectory(coordinator)))
	require.NoError(t, c.Start(coordinator))
	var reported *genpinv1.HostStatus
	c.waitUntil("the host reports to the empty coordinator", func() bool {
		status, _ := c.client.GetStatus(c.ctx)
		return len(status.GetCoordinators()) > 0 && slices.ContainsFunc(status.Coordinators[0].Hosts, func(host *genpinv1.HostStatus) bool {
			reported = host
			return host.Node == spare.Name
		})
	})
	require.Equal(t, []uint32{0}, reported.Shards)
}
