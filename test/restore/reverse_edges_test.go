package restore_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/postgrestest"
)

// addOwners appends the nodes of ownerIDs and of the device, and an edge from each owner to the device.
func (c *testCluster) addOwners(ownerIDs ...string) *genpinv1.AppendResponse {
	newPutNode := func(id string) *genpinv1.Event {
		return &genpinv1.Event{Change: &genpinv1.Event_PutNode{PutNode: &genpinv1.PutNode{Id: id, Type: "entity"}}}
	}
	events := []*genpinv1.Event{newPutNode("device")}
	for _, id := range ownerIDs {
		edge := &genpinv1.PutEdge{SourceId: id, Type: "owns", TargetId: "device"}
		events = append(events, newPutNode(id), &genpinv1.Event{Change: &genpinv1.Event_PutEdge{PutEdge: edge}})
	}
	receipt, err := c.client.Append(c.ctx, events...)
	require.NoError(c.t, err)
	return receipt
}

// requireOwners waits until the reverse edges are complete, and requires that they lead to expectedIDs.
func (c *testCluster) requireOwners(sessionToken string, expectedIDs ...string) {
	var response *genpinv1.GetContextResponse
	c.waitUntil("the reverse edges are complete", func() bool {
		walk := &genpinv1.WalkQuery{StartNodeId: "device", EdgeTypes: []string{"owns"}, ReverseHops: []uint32{1}}
		var err error
		response, err = c.client.GetContext(c.ctx, &genpinv1.GetContextRequest{Walk: walk, SessionToken: sessionToken})
		require.NotEqual(c.t, apierror.InvalidArgument, apierror.GetReason(err), err)
		return err == nil
	})
	var ids []string
	for _, step := range response.Walk.Steps {
		ids = append(ids, step.Target.Id)
	}
	require.Equal(c.t, expectedIDs, ids)
}

func TestRestoredClusterCompletesAndKeepsReverseEdges(t *testing.T) {
	for _, engine := range []cluster.Engine{cluster.EngineDisk, cluster.EnginePostgres} {
		t.Run(string(engine), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, cluster.Shape{GraphShardCount: 2, GraphShardsPerHost: 2}, func(config *cluster.Config) {
				config.Stores.Graph.Engine = engine
				if engine == cluster.EnginePostgres {
					config.Stores.Graph.PostgresURL = postgrestest.Start(t).URL
				}
			})
			restoreAt := func(generation uint64) {
				c.waitForArchive(generation)
				c.loseDisks()
				if engine == cluster.EnginePostgres {
					c.Config.Stores.Graph.PostgresURL = postgrestest.Start(t).URL
				}
				c.startRestored(c.runRestore(c.renameCluster(fmt.Sprint("restored_", generation))))
			}
			c.addOwners("ann", "bob")
			// The open backfill keeps the type incomplete until the restore.
			_, err := c.client.BeginBackfill(c.ctx, genpinv1.Store_STORE_GRAPH, "open")
			require.NoError(t, err)
			_, err = c.client.ExtendSchema(c.ctx, &genpinv1.Schema{ReversibleEdgeTypes: []*genpinv1.ReversibleEdgeType{{Name: "owns"}}})
			require.NoError(t, err)
			restoreAt(c.addOwners("eve").Generation)
			c.requireOwners("", "ann", "bob", "eve")

			restoreAt(c.addOwners("joe").Generation)
			c.requireOwners(c.addOwners("kim").SessionToken, "ann", "bob", "eve", "joe", "kim")
		})
	}
}
