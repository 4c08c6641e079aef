package growth

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

func TestNewGatewayFindsAMovedShardWithoutCoordinators(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	config := nodetest.NewConfig(t, cluster.Shape{OutboxNodeCount: 1, CoordinatorCount: 1, GraphShardCount: 2, ReplicaCount: 1})
	processes := clustertest.Start(t, config, supervisor.Options{})
	binary := clustertest.GetBinary(t)
	drained := config.ListReplicas(cluster.StoreGraph, cluster.GetKeyShard("moved", 2))[0].Name
	clustertest.RunCommand(t, binary, processes, `{"put_node": {"id": "moved", "type": "contract"}}`, "append", "-")
	clustertest.RunCommand(t, binary, processes, "", "shards", "drain", drained)

	gateway := genpinv1.NewReadServiceClient(nodetest.Dial(t, config, "gateway-0"))
	request := &genpinv1.GetContextRequest{Walk: &genpinv1.WalkQuery{StartNodeId: "moved"}}
	var response *genpinv1.GetContextResponse
	canReadNode := func() bool {
		response, _ = gateway.GetContext(ctx, request)
		return response.GetWalk().GetStart().GetType() == "contract"
	}
	require.NoError(t, waitUntil(ctx, "the node is published", canReadNode))
	request.LeaseToken = response.LeaseToken
	require.NoError(t, processes.Kill("coordinator-0"))
	require.NoError(t, processes.Restart("gateway-0"))
	require.NoError(t, waitUntil(ctx, "the new gateway serves the lease", canReadNode))
}
