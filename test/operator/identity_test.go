package operator_test

import (
	"context"
	"fmt"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

func TestClientStaysInOneCluster(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	own := clustertest.Start(t, nodetest.NewConfig(t, cluster.Shape{}), supervisor.Options{})
	other := clustertest.Start(t, nodetest.NewConfig(t, cluster.Shape{}), supervisor.Options{})
	gateways := []string{own.Config.Gateways[0].Address, other.Config.Gateways[0].Address}
	outbox := []string{own.Config.ListOutboxNodes()[0].Address, other.Config.ListOutboxNodes()[0].Address}
	newEvent := func(id string) *genpinv1.Event {
		return &genpinv1.Event{Change: &genpinv1.Event_PutNode{PutNode: &genpinv1.PutNode{Id: id, Type: "order"}}}
	}

	for name, options := range map[string]client.Options{
		"given":   {Gateways: gateways, Outbox: outbox, ClusterID: own.Config.ClusterID},
		"adopted": {Gateways: gateways, Outbox: outbox},
	} {
		connected, err := client.New(options)
		require.NoError(t, err)
		defer connected.Close()
		for index := range 10 {
			id := fmt.Sprint(name, index)
			receipt, err := connected.Append(ctx, newEvent(id))
			require.NoError(t, err)
			response, err := connected.GetContext(ctx, &genpinv1.GetContextRequest{Walk: &genpinv1.WalkQuery{StartNodeId: id}, SessionToken: receipt.SessionToken})
			require.NoError(t, err)
			require.Equal(t, id, response.Walk.GetStart().GetId())
			if options.ClusterID != "" {
				status, err := connected.GetStatus(ctx)
				require.NoError(t, err)
				require.Equal(t, options.ClusterID, status.ClusterId)
			}
		}
	}

	output, err := exec.CommandContext(ctx, clustertest.GetBinary(t), "status", "--config", own.GetConfigPath(), "--gateway", gateways[1], "--timeout", "3s").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), fmt.Sprintf("belongs to cluster %q, not %q", other.Config.ClusterID, own.Config.ClusterID))
}
