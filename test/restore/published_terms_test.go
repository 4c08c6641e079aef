package restore_test

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/termlist"
	"github.com/bilmora/genpin/internal/token"
)

func (c *testCluster) startNodes(specs ...*cluster.Node) {
	for _, spec := range specs {
		require.NoError(c.t, c.Start(spec.Name))
	}
}

func (c *testCluster) startAllExcept(excluded ...*cluster.Node) {
	c.connectClient()
	c.startNodes(slices.DeleteFunc(slices.Clone(c.Config.ListNodes()), func(spec *cluster.Node) bool { return slices.Contains(excluded, spec) })...)
}

func (c *testCluster) killSelectedNodes(specs ...*cluster.Node) {
	for _, spec := range specs {
		require.NoError(c.t, c.Kill(spec.Name))
	}
}

func (c *testCluster) waitForLogText(text string, specs ...*cluster.Node) {
	c.waitUntil("a log has "+text, func() bool {
		return slices.ContainsFunc(specs, func(spec *cluster.Node) bool {
			content, _ := os.ReadFile(c.GetLogPath(spec.Name))
			return strings.Contains(string(content), text)
		})
	})
}

// readNode returns the response or the error of one read. leaseToken may be empty.
func (c *testCluster) readNode(id, leaseToken string) (*genpinv1.GetContextResponse, error) {
	ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
	defer cancel()
	return c.client.GetContext(ctx, &genpinv1.GetContextRequest{Walk: &genpinv1.WalkQuery{StartNodeId: id}, LeaseToken: leaseToken})
}

func (c *testCluster) waitForRead(id, leaseToken string) (response *genpinv1.GetContextResponse) {
	c.waitUntil("a read succeeds", func() bool {
		var err error
		response, err = c.readNode(id, leaseToken)
		return err == nil
	})
	return response
}

// waitForLeaseWithTerm returns a lease token once the coordinators have committed terms.
func (c *testCluster) waitForLeaseWithTerm(id string) (leaseToken string) {
	c.waitUntil("the lease has a term", func() bool {
		leaseToken = c.waitForRead(id, "").LeaseToken
		lease, err := token.NewCodec(c.Config.ClusterID).Decode(token.Lease, "lease_token", leaseToken)
		require.NoError(c.t, err)
		return token.DecodeLeaseTerm(lease.Payload) != 0
	})
	return leaseToken
}

// undoRollbackExceptOn stops the cluster with the node "right". The disk of replica instead has the node "old", and more generations.
func (c *testCluster) undoRollbackExceptOn(replica *cluster.Node) {
	oldDisks := c.saveDisks()
	require.NoError(c.t, c.StartAll())
	generation := c.appendNode("right", 0)
	require.True(c.t, c.hasNode("right", generation))
	rightDisks := c.saveDisks()

	c.replaceDisks(oldDisks, c.Config.ListNodes()...)
	c.linkBackupLocation(c.t.TempDir())
	c.startAllExcept()
	require.True(c.t, c.hasNode("old", c.appendNode("old", generation+50)))
	oldDisks = c.saveDisks()

	c.replaceDisks(rightDisks, c.Config.ListNodes()...)
	c.replaceDisks(oldDisks, replica)
	c.linkBackupLocation(c.backupDirectory)
}

func TestReplicaWithAnOldDiskAnswersNoReadWithoutTheOutbox(t *testing.T) {
	c := startCluster(t, cluster.Shape{ReplicaCount: 1}, useDefaults)
	replica := c.Config.ListReplicas(cluster.StoreGraph, 0)[0]
	c.undoRollbackExceptOn(replica)
	// The coordinators resume only with a replica of each shard.
	dataDirectory, oldDirectory, rightDirectory := c.GetDataDirectory(replica.Name), filepath.Join(t.TempDir(), "old"), filepath.Join(t.TempDir(), "right")
	require.NoError(t, os.Rename(dataDirectory, oldDirectory))
	c.startAllExcept()
	leaseToken := c.waitForLeaseWithTerm("right")
	codec := token.NewCodec(c.Config.ClusterID)
	lease, err := codec.Decode(token.Lease, "lease_token", leaseToken)
	require.NoError(t, err)
	leaseTerm := token.DecodeLeaseTerm(lease.Payload)
	lease.Payload = nil
	tokenWithoutTerm := codec.Encode(token.Lease, lease)

	c.killSelectedNodes(slices.Concat(c.Config.ListOutboxNodes(), c.Config.Coordinators, []*cluster.Node{replica})...)
	require.NoError(t, os.Rename(dataDirectory, rightDirectory))
	require.NoError(t, os.Rename(oldDirectory, dataDirectory))
	c.startNodes(replica)
	requireRefusal := func(leaseToken, expectedText string) {
		c.waitUntil("the error has "+expectedText, func() bool {
			_, err := c.readNode("old", leaseToken)
			require.Error(t, err)
			return strings.Contains(err.Error(), expectedText)
		})
	}
	requireRefusal(tokenWithoutTerm, "old disks")
	store := genpinv1.NewStoreServiceClient(nodetest.Dial(t, c.Config, replica.Name))
	publishedTerms := termlist.NewRange(leaseTerm, lease.Generation, lease.Generation)
	_, err = store.GetSchema(c.ctx, &genpinv1.GetSchemaRequest{Generation: lease.Generation, Terms: publishedTerms})
	require.ErrorContains(t, err, "old disks")

	// A new gateway knows only the term in the lease.
	c.killSelectedNodes(c.Config.Gateways...)
	c.startNodes(c.Config.Gateways...)
	requireRefusal(leaseToken, "old disks")
	requireRefusal(tokenWithoutTerm, "neither the outbox nor a coordinator")

	c.killSelectedNodes(replica)
	require.NoError(t, os.RemoveAll(dataDirectory))
	require.NoError(t, os.Rename(rightDirectory, dataDirectory))
	c.startNodes(replica)
	require.NotNil(t, c.waitForRead("right", leaseToken).Walk.Start)
}

func TestLeaseIsServedWhileOnlyTheOutboxIsOnOldDisks(t *testing.T) {
	c := startCluster(t, cluster.Shape{ReplicaCount: 1}, useDefaults)
	oldDisks := c.saveDisks()
	require.NoError(t, c.StartAll())
	require.True(t, c.hasNode("right", c.appendNode("right", 20)))
	leaseToken := c.waitForLeaseWithTerm("right")

	outboxNodes := c.Config.ListOutboxNodes()
	c.killSelectedNodes(outboxNodes...)
	c.replaceDisks(oldDisks, outboxNodes...)
	c.startNodes(outboxNodes...)
	c.waitForLogText("until the outbox has its generation", c.Config.ListReplicas(cluster.StoreGraph, 0)...)
	require.NotNil(t, c.waitForRead("right", leaseToken).Walk.Start)
}

func TestPrintedRemedyEndsTheHaltForAReplicaThatIsAhead(t *testing.T) {
	c := startCluster(t, cluster.Shape{ReplicaCount: 1}, useDefaults)
	replica, outboxNodes := c.Config.ListReplicas(cluster.StoreGraph, 0)[0], c.Config.ListOutboxNodes()
	c.undoRollbackExceptOn(replica)
	c.startAllExcept()
	c.waitForLogText("remove that peer's data", outboxNodes...)

	c.killSelectedNodes(replica)
	require.NoError(t, os.RemoveAll(c.GetDataDirectory(replica.Name)))
	c.startNodes(replica)
	c.waitUntil("the coordinators have a report of the replica's new data", func() bool {
		status, _ := c.client.GetStatus(c.ctx)
		return slices.ContainsFunc(status.GetCoordinators(), func(coordinator *genpinv1.CoordinatorStatus) bool {
			return slices.ContainsFunc(coordinator.Replicas, func(r *genpinv1.ReplicaStatus) bool { return r.Report.Identity.Node == replica.Name && r.IsInSync })
		})
	})
	c.killSelectedNodes(outboxNodes...)
	c.startNodes(outboxNodes...)
	require.True(t, c.hasNode("right", c.appendNode("later", 0)))
}

// startWithDiscardedBackup returns a cluster that has the node "kept", and a backup of graph shard 0 with the node "discarded" a few
// generations above the head. Its only graph host is stopped and has lost its disk.
func startWithDiscardedBackup(t *testing.T, shardCount int) (c *testCluster, host *cluster.Node) {
	shape := cluster.Shape{ReplicaCount: 1, GraphShardCount: shardCount, GraphShardsPerHost: shardCount}
	c = startCluster(t, shape, func(config *cluster.Config) { config.Checkpoint.Interval = time.Second })
	backupGeneration := c.rollBackWithLaterBackup(c.appendNode("earlier", 0) + 30)
	require.True(t, c.hasNode("kept", c.appendNode("kept", backupGeneration-5)))
	c.waitForLeaseWithTerm("kept")
	host = c.Config.ListReplicas(cluster.StoreGraph, 0)[0]
	c.killSelectedNodes(host)
	require.NoError(t, os.RemoveAll(c.GetDataDirectory(host.Name)))
	require.NoError(t, os.Truncate(c.GetLogPath(host.Name), 0))
	return c, host
}

// waitForLogMatch returns the first match of pattern in the log of spec.
func (c *testCluster) waitForLogMatch(pattern string, spec *cluster.Node) (match string) {
	expression := regexp.MustCompile(pattern)
	c.waitUntil("the log matches "+pattern, func() bool {
		content, _ := os.ReadFile(c.GetLogPath(spec.Name))
		match = expression.FindString(string(content))
		return match != ""
	})
	return match
}

func TestHostWithTwoShardsDoesNotRestoreADiscardedBackup(t *testing.T) {
	c, host := startWithDiscardedBackup(t, 2)
	markers := c.listObjects(c.Config.ClusterID, "graph-0", "*.verified")
	for _, marker := range markers[:len(markers)-1] {
		require.NoError(t, os.Remove(marker))
	}
	c.startNodes(host)
	require.Contains(t, c.waitForLogMatch(`msg="(restored data|restore failed)".* shard=0 .*`, host), "its term is not the published one")

	// The outbox has not halted. The shard can replay it unless it is trimmed.
	c.appendNode("later", 0)
	for id, isExpected := range map[string]bool{"kept": true, "discarded": false} {
		if response, err := c.readNode(id, ""); err == nil {
			require.Equal(t, isExpected, response.Walk.GetStart() != nil, id)
		}
	}
}

func TestDiscardedBackupIsSkippedAfterARestartOfAllNodes(t *testing.T) {
	c, host := startWithDiscardedBackup(t, 1)
	c.killNodes()
	// Neither the outbox nor another replica tells the new leader a head.
	earlyNodes := slices.Concat(c.Config.Coordinators, c.Config.Gateways)
	c.startNodes(earlyNodes...)
	c.waitUntil("a coordinator leads", func() bool {
		status, _ := c.client.GetStatus(c.ctx)
		return slices.ContainsFunc(status.GetCoordinators(), func(coordinator *genpinv1.CoordinatorStatus) bool { return coordinator.Publication != nil })
	})
	c.startNodes(host)
	c.waitForLogText("phase changed", host)
	c.startAllExcept(append(earlyNodes, host)...)
	generation := c.appendNode("later", 0)
	require.True(t, c.hasNode("kept", generation))
	require.False(t, c.hasNode("discarded", generation))
}
