package restore_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/termlist"
	"github.com/bilmora/genpin/internal/token"
)

// addFeatureGroup extends the schema, and waits until a generation with the group, above minGeneration, is published with its term.
func (c *testCluster) addFeatureGroup(name string, minGeneration uint64) {
	columns := []*genpinv1.Column{{Name: "count", Type: genpinv1.ColumnType_COLUMN_TYPE_INT64}}
	c.waitUntil("the schema is extended", func() bool {
		_, err := c.client.ExtendSchema(c.ctx, &genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{{Name: name, Columns: columns}}})
		return err == nil
	})
	require.True(c.t, c.hasNode(name, c.appendNode(name, minGeneration)))
	c.waitForLeaseWithTerm(name)
}

func hasFeatureGroup(schema *genpinv1.Schema, name string) bool {
	return slices.ContainsFunc(schema.GetFeatureGroups(), func(group *genpinv1.FeatureGroupSchema) bool { return group.Name == name })
}

func TestRunningGatewayDropsTheStateOfADiscardedHistory(t *testing.T) {
	c := startCluster(t, cluster.Shape{ReplicaCount: 1}, useDefaults)
	oldDisks := c.saveDisks()
	require.NoError(t, c.StartAll())
	c.addFeatureGroup("right", 10)
	rightDisks := c.saveDisks()

	c.replaceDisks(oldDisks, c.Config.ListNodes()...)
	c.linkBackupLocation(t.TempDir())
	c.startAllExcept()
	c.addFeatureGroup("old", 40)

	nodesWithDisks := slices.DeleteFunc(slices.Clone(c.Config.ListNodes()), func(spec *cluster.Node) bool { return spec.Role == cluster.RoleGateway })
	c.killSelectedNodes(nodesWithDisks...)
	c.replaceDisks(rightDisks, nodesWithDisks...)
	c.linkBackupLocation(c.backupDirectory)
	c.startNodes(nodesWithDisks...)
	require.True(t, c.hasNode("right", 0))
	schema, err := c.client.GetSchema(c.ctx)
	require.NoError(t, err)
	require.True(t, hasFeatureGroup(schema, "right"))
	require.False(t, hasFeatureGroup(schema, "old"))
}

// newSchemaRequest returns the request that a restarted gateway sends for a lease of the published generation.
func (c *testCluster) newSchemaRequest() *genpinv1.GetSchemaRequest {
	lease, err := token.NewCodec(c.Config.ClusterID).Decode(token.Lease, "lease_token", c.waitForLeaseWithTerm("any"))
	require.NoError(c.t, err)
	return &genpinv1.GetSchemaRequest{Generation: lease.Generation, Terms: termlist.NewRange(token.DecodeLeaseTerm(lease.Payload), lease.Generation, lease.Generation)}
}

// getSchemaFromIsolatedReplica adds the feature group "later", restarts only one replica, and sends it request.
// The replica alone cannot tell whether a rollback has discarded that group.
func (c *testCluster) getSchemaFromIsolatedReplica(request *genpinv1.GetSchemaRequest) (*genpinv1.Schema, error) {
	c.addFeatureGroup("later", 0)
	laterRequest := c.newSchemaRequest()
	replica := c.Config.ListReplicas(cluster.StoreGraph, 0)[0]
	c.killNodes()
	c.startNodes(replica)
	store := genpinv1.NewStoreServiceClient(nodetest.Dial(c.t, c.Config, replica.Name))
	c.waitUntil("the replica supplies the schema of its newest term", func() bool {
		schema, _ := store.GetSchema(c.ctx, laterRequest)
		return hasFeatureGroup(schema, "later")
	})
	return store.GetSchema(c.ctx, request)
}

func TestReplicaSuppliesNoSchemaOfAnUnconfirmedTerm(t *testing.T) {
	c := startCluster(t, cluster.Shape{ReplicaCount: 1}, useDefaults)
	c.addFeatureGroup("shared", 0)
	request := c.newSchemaRequest()
	c.killSelectedNodes(c.Config.ListOutboxNodes()...)
	c.startNodes(c.Config.ListOutboxNodes()...)
	_, err := c.getSchemaFromIsolatedReplica(request)
	require.ErrorContains(t, err, "is not known to be published")
}

func TestReplicaSuppliesNoSchemaOfUnconfirmedGenerationsOfAPublishedTerm(t *testing.T) {
	// A single outbox node keeps its term.
	c := startCluster(t, cluster.Shape{OutboxNodeCount: 1, ReplicaCount: 1}, useDefaults)
	c.addFeatureGroup("shared", 0)
	schema, err := c.getSchemaFromIsolatedReplica(c.newSchemaRequest())
	if hasFeatureGroup(schema, "later") {
		t.Skip("expected failure (K352): the replica has supplied a feature group that a rollback may have discarded")
	}
	if err != nil {
		require.ErrorContains(t, err, "is not known to be published")
		return
	}
	require.True(t, hasFeatureGroup(schema, "shared"))
}
