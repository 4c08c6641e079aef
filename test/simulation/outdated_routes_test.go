package simulation_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/test/simulation"
)

// K1135
func TestGatewayWithoutCoordinatorsFindsAShardThatHasMoved(t *testing.T) {
	t.Parallel()
	shape := simulation.DefaultShape
	shape.ReplicaCount, shape.GraphShardsPerHost = 1, 2
	configure := func(config *cluster.Config) { config.GrantWindow = time.Minute }
	simulation.Run(t, simulation.Options{Shape: shape, Configure: configure}, func(c *simulation.Cluster) {
		shard := cluster.GetKeyBytesShard([]byte("customer"), shape.GraphShardCount)
		hosts := c.ListNodes("graph")
		if !slices.Contains(c.Config.FindNode(hosts[0]).Shards, shard) {
			slices.Reverse(hosts)
		}
		time.Sleep(time.Second)
		gateway := c.Config.Gateways[0]
		c.Cut([]string{gateway.Name}, []string{"coordinator"})
		command := fmt.Sprintf("shards move %d --from %s --to %s --gateway %s", shard, hosts[0], hosts[1], c.Config.Gateways[1].Address)
		c.WaitForOutput(command, "", hosts[1])
		time.Sleep(3 * time.Second)
		_, err := readAtGateway(c, gateway, time.Hour)
		require.NoError(c.T, err)
	})
}
