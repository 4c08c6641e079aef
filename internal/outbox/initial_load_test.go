package outbox

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

func TestLeaderTakesSubscribersOnlyAfterTheInitialLoad(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, cluster.Shape{OutboxNodeCount: 3}, func(c *testCluster) { c.config.InitialLoad = true })
		c.syncHead()
		countServingNodes := func() (count int) {
			for _, client := range c.clients {
				call, err := client.Subscribe(c.ctx, &genpinv1.SubscribeRequest{Store: graphStore})
				require.NoError(t, err)
				if _, err := call.Recv(); err == nil {
					count++
				} else if c.ctx.Err() == nil {
					require.True(t, isOutcomeUnknown(err), "%v", err)
				}
			}
			return count
		}
		c.waitUntil("the leader refuses a subscriber", func() bool {
			call, err := c.clients[c.findLeader("partition-0")].Subscribe(c.ctx, &genpinv1.SubscribeRequest{Store: graphStore})
			require.NoError(t, err)
			_, err = call.Recv()
			return err != nil && strings.Contains(err.Error(), "during the initial load")
		})
		c.waitUntil("both followers take subscribers", func() bool { return countServingNodes() == 2 })
		requireCall(c, testClient.OpenCluster, &genpinv1.OpenClusterRequest{})
		c.waitUntil("all nodes take subscribers", func() bool { return countServingNodes() == 3 })
	})
}
