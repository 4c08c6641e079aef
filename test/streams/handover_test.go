package streams_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/fault/faultpb"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

func TestCoordinatorLeaderThatIsCutFromAllGatewaysHandsOver(t *testing.T) {
	c := startCluster(t, cluster.Shape{CoordinatorCount: 3}, func(config *cluster.Config) { config.FaultInjection = true })
	c.waitUntilFresh()
	leader, _ := c.findLeaders()
	c.cutLinks(leader, c.Config.Gateways)
	receipt, err := c.client.Append(c.ctx, newNode("n", ""))
	require.NoError(t, err)
	require.NotNil(t, c.readNodeWhenPublished("n", receipt.SessionToken).Walk.Start)
}

func (c *testCluster) cutLinks(name string, peers []*cluster.Node) {
	partition := &faultpb.NetworkPartition{BlockedSenders: listNames(peers), BlockedReceivers: listNames(peers)}
	_, err := c.SetFaults(c.ctx, name, &faultpb.SetFaultsRequest{Partition: partition})
	require.NoError(c.t, err)
}

// waitForStableLeader returns once one of members has led one term for 4 s. A handover takes about 1 s.
func (c *testCluster) waitForStableLeader(members []*cluster.Node) {
	var clients []genpinv1.CoordinatorServiceClient
	for _, member := range members {
		clients = append(clients, genpinv1.NewCoordinatorServiceClient(nodetest.Dial(c.t, c.Config, member.Name)))
	}
	startTimeByTerm := map[uint64]time.Time{}
	c.waitUntil("the leadership is stable", func() bool {
		for _, member := range clients {
			status, _ := member.GetCoordinatorStatus(c.ctx, &genpinv1.GetCoordinatorStatusRequest{})
			if !status.GetGroup().GetIsLeader() {
				continue
			}
			if startTime, exists := startTimeByTerm[status.Group.Term]; exists {
				return time.Since(startTime) > 4*time.Second
			}
			startTimeByTerm[status.Group.Term] = time.Now()
			require.Less(c.t, len(startTimeByTerm), 30, "number of terms")
		}
		return false
	})
}

func TestLeadershipStaysWithACoordinatorThatReachesTheGateways(t *testing.T) {
	c := startCluster(t, cluster.Shape{CoordinatorCount: 3}, func(config *cluster.Config) { config.FaultInjection = true })
	c.waitUntilFresh()
	members := c.Config.Coordinators
	c.cutLinks(members[0].Name, c.Config.Gateways)
	for _, member := range members[1:] {
		c.cutLinks(member.Name, c.Config.ListReplicas(cluster.StoreGraph, 0))
	}
	c.waitForStableLeader(members[1:])
}

func TestHandoversSlowDownIfEveryCoordinatorIsCutFromAShard(t *testing.T) {
	c := startCluster(t, cluster.Shape{CoordinatorCount: 3}, func(config *cluster.Config) { config.FaultInjection = true })
	c.waitUntilFresh()
	members := c.Config.Coordinators
	c.cutLinks(members[0].Name, c.Config.ListReplicas(cluster.StoreFeature, 0))
	for _, member := range members[1:] {
		c.cutLinks(member.Name, c.Config.ListReplicas(cluster.StoreGraph, 0))
	}
	c.waitForStableLeader(members)

	c.cutLinks(members[0].Name, nil)
	receipt, err := c.client.Append(c.ctx, newNode("n", ""))
	require.NoError(t, err)
	require.NotNil(t, c.readNodeWhenPublished("n", receipt.SessionToken).Walk.Start)
}

func TestClientLeavesTheGatewayThatIsCutFromTheCoordinatorLeader(t *testing.T) {
	c := startCluster(t, cluster.Shape{CoordinatorCount: 3, GatewayCount: 2}, func(config *cluster.Config) { config.FaultInjection = true })
	c.waitUntilFresh()
	for index := range c.Config.Gateways {
		leader, _ := c.findLeaders()
		c.cutLinks(leader, c.Config.Gateways[index:index+1])
		for range 10 {
			_, err := c.readNode(nil)
			require.NoError(t, err)
		}
		c.cutLinks(leader, nil)
	}
}
