package streams_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/fault/faultpb"
)

func TestCoordinatorLeaderThatIsCutFromAllGatewaysHandsOver(t *testing.T) {
	c := startCluster(t, cluster.Shape{CoordinatorCount: 3}, func(config *cluster.Config) { config.FaultInjection = true })
	c.waitUntilFresh()
	leader, _ := c.findLeaders()
	gateways := listNames(c.Config.Gateways)
	_, err := c.SetFaults(c.ctx, leader, &faultpb.SetFaultsRequest{Partition: &faultpb.NetworkPartition{BlockedSenders: gateways, BlockedReceivers: gateways}})
	require.NoError(t, err)
	receipt, err := c.client.Append(c.ctx, newNode("n", ""))
	require.NoError(t, err)
	require.NotNil(t, c.readNodeWhenPublished("n", receipt.SessionToken).Walk.Start)
}
