package streams_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

func TestNewGatewayFindsAnUnlistedHostWithoutCoordinators(t *testing.T) {
	const unlistedHost = "graph-unlisted"
	c := startCluster(t, cluster.Shape{}, func(config *cluster.Config) { config.LeaseTTL = time.Hour })
	receipt, err := c.client.Append(c.ctx, newNode("moved", ""))
	require.NoError(t, err)
	c.readNodeWhenPublished("moved", receipt.SessionToken)
	clustertest.StartSpareHosts(t, c.Supervisor, unlistedHost)
	c.waitUntil(unlistedHost+" reports", func() bool {
		status, err := c.client.GetStatus(c.ctx)
		return err == nil && slices.ContainsFunc(status.Coordinators, func(member *genpinv1.CoordinatorStatus) bool {
			return slices.ContainsFunc(member.Hosts, func(host *genpinv1.HostStatus) bool { return host.Node == unlistedHost })
		})
	})
	drainedHost := c.Config.ListReplicas(cluster.StoreGraph, 0)[0].Name
	clustertest.RunCommand(t, clustertest.GetBinary(t), c.Supervisor, "", "shards", "drain", drainedHost, "--to", unlistedHost)
	require.NoError(t, c.Kill(drainedHost))
	request := &genpinv1.GetContextRequest{
		Walk: &genpinv1.WalkQuery{StartNodeId: "moved"}, LeaseToken: c.readNodeWhenPublished("moved", receipt.SessionToken).LeaseToken,
	}

	require.NoError(t, c.Kill("coordinator-0"))
	require.NoError(t, c.Restart("gateway-0"))
	gateway := genpinv1.NewReadServiceClient(nodetest.Dial(t, c.Config, "gateway-0"))
	var response *genpinv1.GetContextResponse
	c.waitUntil("the new gateway serves the lease", func() bool {
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		defer cancel()
		response, err = gateway.GetContext(ctx, request)
		return err == nil
	})
	require.Equal(t, "moved", response.Walk.GetStart().GetId())
}
