package restore_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
)

// saveDisks kills every node, and returns a copy of the data directories.
func (c *testCluster) saveDisks() (snapshotDirectory string) {
	snapshotDirectory = c.t.TempDir()
	c.killNodes()
	for _, spec := range c.Config.ListNodes() {
		require.NoError(c.t, os.MkdirAll(c.GetDataDirectory(spec.Name), 0o700))
		require.NoError(c.t, os.CopyFS(filepath.Join(snapshotDirectory, spec.Name), os.DirFS(c.GetDataDirectory(spec.Name))))
	}
	return snapshotDirectory
}

func (c *testCluster) replaceDisks(snapshotDirectory string, specs ...*cluster.Node) {
	for _, spec := range specs {
		require.NoError(c.t, os.RemoveAll(c.GetDataDirectory(spec.Name)))
		require.NoError(c.t, os.CopyFS(c.GetDataDirectory(spec.Name), os.DirFS(filepath.Join(snapshotDirectory, spec.Name))))
	}
}

// appendNode writes the node id, and then creates generations until the head is above minGeneration. It returns the head.
func (c *testCluster) appendNode(id string, minGeneration uint64) (generation uint64) {
	c.waitUntil("the node is appended", func() bool {
		_, err := c.client.Append(c.ctx, newNode(id, id))
		return err == nil
	})
	c.waitUntil("the head is above minGeneration", func() bool {
		generation, _ = c.client.CreateSourceMarker(c.ctx)
		return generation > minGeneration
	})
	return generation
}

// hasNode waits for a read at or above minGeneration.
func (c *testCluster) hasNode(id string, minGeneration uint64) (exists bool) {
	c.waitUntil("a read succeeds", func() bool {
		response, err := c.client.GetContext(c.ctx, &genpinv1.GetContextRequest{Walk: &genpinv1.WalkQuery{StartNodeId: id}})
		exists = response.GetWalk().GetStart() != nil
		return err == nil && response.Generation >= minGeneration
	})
	return exists
}

func TestReplicaWithGenerationsOfOldDisksStopsServing(t *testing.T) {
	c := startCluster(t, cluster.Shape{}, useDefaults)
	oldDisks := c.saveDisks()
	require.NoError(t, c.StartAll())
	generation := c.appendNode("right", 50)
	require.True(t, c.hasNode("right", generation))
	rightDisks := c.saveDisks()

	c.replaceDisks(oldDisks, c.Config.ListNodes()...)
	c.linkBackupLocation(t.TempDir())
	c.connectClient()
	require.NoError(t, c.StartAll())
	require.True(t, c.hasNode("old", c.appendNode("old", 10)))
	oldDisks = c.saveDisks()

	replicas := c.Config.ListReplicas(cluster.StoreGraph, 0)
	c.replaceDisks(rightDisks, c.Config.ListNodes()...)
	c.replaceDisks(oldDisks, replicas...)
	c.linkBackupLocation(c.backupDirectory)
	c.connectClient()
	require.NoError(t, c.StartAll())
	for _, replica := range replicas {
		c.waitUntil("the replica has stopped serving", func() bool {
			content, _ := os.ReadFile(c.GetLogPath(replica.Name))
			ctx, cancel := context.WithTimeout(c.ctx, time.Second)
			defer cancel()
			_, err := c.client.GetContext(ctx, &genpinv1.GetContextRequest{Walk: &genpinv1.WalkQuery{StartNodeId: "old"}})
			require.Error(t, err)
			return strings.Contains(string(content), "has run on old disks")
		})
	}

	for _, replica := range replicas {
		require.NoError(t, c.Kill(replica.Name))
		require.NoError(t, os.RemoveAll(c.GetDataDirectory(replica.Name)))
		require.NoError(t, c.Start(replica.Name))
	}
	require.True(t, c.hasNode("right", generation))
	require.False(t, c.hasNode("old", generation))
}

func TestReplicaAheadOfTheOutboxRefusesReadsAndKeepsItsData(t *testing.T) {
	c := startCluster(t, cluster.Shape{ReplicaCount: 2}, useDefaults)
	require.True(t, c.hasNode("earlier", c.appendNode("earlier", 0)))
	earlierDisks := c.saveDisks()
	c.linkBackupLocation(t.TempDir())
	c.connectClient()
	require.NoError(t, c.StartAll())
	generation := c.appendNode("later", 100)
	require.True(t, c.hasNode("later", generation))
	replicas := c.Config.ListReplicas(cluster.StoreGraph, 0)
	replica := replicas[0]
	for _, sibling := range replicas[1:] {
		require.NoError(t, c.Kill(sibling.Name))
	}
	require.True(t, c.hasNode("later", generation))
	laterDisks := c.saveDisks()

	others := slices.DeleteFunc(slices.Clone(c.Config.ListNodes()), func(spec *cluster.Node) bool { return spec.Name == replica.Name })
	startOthers := func(snapshotDirectory string) {
		c.replaceDisks(snapshotDirectory, others...)
		c.connectClient()
		for _, spec := range others {
			require.NoError(t, c.Start(spec.Name))
		}
	}
	c.linkBackupLocation(c.backupDirectory)
	startOthers(earlierDisks)
	// The replica could answer a generation that both histories share, so publish one that differs.
	require.False(t, c.hasNode("later", c.appendNode("other", 0)))
	require.NoError(t, c.Start(replica.Name))
	c.waitUntil("the outbox has refused the replica", func() bool {
		content, _ := os.ReadFile(c.GetLogPath(replica.Name))
		return strings.Contains(string(content), "the subscriber has seen")
	})
	c.waitUntil("the outbox has halted", func() bool {
		return slices.ContainsFunc(c.Config.Outbox.Sets[0].Nodes, func(spec *cluster.Node) bool {
			content, _ := os.ReadFile(c.GetLogPath(spec.Name))
			return strings.Contains(string(content), "the outbox has halted")
		})
	})
	for range 20 {
		require.False(t, c.hasNode("later", 0))
	}
	for _, sibling := range replicas[1:] {
		require.NoError(t, c.Kill(sibling.Name))
	}
	c.waitUntil("the replica refuses a read", func() bool {
		ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
		defer cancel()
		_, err := c.client.GetContext(ctx, &genpinv1.GetContextRequest{Walk: &genpinv1.WalkQuery{StartNodeId: "later"}})
		require.Error(t, err)
		content, _ := os.ReadFile(c.GetLogPath(replica.Name))
		return strings.Contains(string(content), "until the outbox has its generation")
	})

	// The replica had the right disk. It serves again without a restart or a sibling.
	others = slices.DeleteFunc(others, func(spec *cluster.Node) bool { return slices.Contains(replicas, spec) })
	for _, spec := range others {
		require.NoError(t, c.Kill(spec.Name))
	}
	c.linkBackupLocation(t.TempDir())
	startOthers(laterDisks)
	require.True(t, c.hasNode("later", generation))
}

// rollBackWithLaterBackup restarts the cluster on its present disks, beside a later backup that has the node "discarded".
// The result is above minGeneration, and at most the generation of that backup.
func (c *testCluster) rollBackWithLaterBackup(minGeneration uint64) (generation uint64) {
	t := c.t
	oldDisks, laterLocation := c.saveDisks(), t.TempDir()
	require.NoError(t, os.CopyFS(laterLocation, os.DirFS(c.backupDirectory)))
	c.linkBackupLocation(laterLocation)
	require.NoError(t, c.StartAll())
	generation = c.appendNode("discarded", minGeneration)
	markerPattern := filepath.Join(laterLocation, c.Config.ClusterID, "graph-0", "*", "*.verified")
	c.waitUntil("the generation has a backup", func() bool {
		markers, _ := filepath.Glob(markerPattern)
		return len(markers) > 0 && filepath.Base(slices.Max(markers)) > fmt.Sprintf("%020d", generation)
	})
	c.loseDisks()
	// The location gets none of the later segments, and one later backup, because a second one would have waited for the archive.
	markers, err := filepath.Glob(markerPattern)
	require.NoError(t, err)
	marker := slices.Max(markers)
	for _, path := range []string{marker, strings.TrimSuffix(marker, ".verified") + ".checkpoint"} {
		targetPath := strings.Replace(path, laterLocation, c.backupDirectory, 1)
		require.NoError(t, os.MkdirAll(filepath.Dir(targetPath), 0o700))
		require.NoError(t, os.Rename(path, targetPath))
	}

	c.Config.Checkpoint.Interval = time.Hour
	c.renameCluster(c.Config.ClusterID)
	c.replaceDisks(oldDisks, c.Config.ListNodes()...)
	c.linkBackupLocation(c.backupDirectory)
	require.NoError(t, c.StartAll())
	return generation
}

func TestBackupAboveTheHeadIsRestoredLast(t *testing.T) {
	c := startCluster(t, cluster.Shape{}, func(config *cluster.Config) { config.Checkpoint.Interval = time.Second })
	generation := c.appendNode("earlier", 0)
	c.waitUntil("the shard has a backup", func() bool {
		markers, _ := filepath.Glob(filepath.Join(c.backupDirectory, c.Config.ClusterID, "graph-0", "*", "*.verified"))
		return len(markers) > 0
	})
	backupGeneration := c.rollBackWithLaterBackup(generation + 100)
	generation = c.appendNode("kept", 0)
	require.True(t, c.hasNode("kept", generation))
	require.Less(t, generation, backupGeneration)

	replicas := c.Config.ListReplicas(cluster.StoreGraph, 0)
	for _, replica := range replicas {
		require.NoError(t, c.Kill(replica.Name))
		require.NoError(t, os.RemoveAll(c.GetDataDirectory(replica.Name)))
	}
	require.NoError(t, c.Start(replicas[0].Name))
	require.True(t, c.hasNode("kept", generation))
	require.False(t, c.hasNode("discarded", c.appendNode("later", generation)))
}

func TestBackupThatWasAheadOfTheArchiveAtARollbackIsSkipped(t *testing.T) {
	c := startCluster(t, cluster.Shape{}, func(config *cluster.Config) { config.Checkpoint.Interval = time.Second })
	generation := c.appendNode("kept", c.rollBackWithLaterBackup(20)+20)
	c.waitForArchive(generation)
	requireOneHistory := func() {
		require.False(t, c.hasNode("discarded", generation))
		require.True(t, c.hasNode("kept", generation))
	}

	c.killNodes()
	for _, replica := range c.Config.ListReplicas(cluster.StoreGraph, 0) {
		require.NoError(t, os.RemoveAll(c.GetDataDirectory(replica.Name)))
	}
	require.NoError(t, c.StartAll())
	requireOneHistory()

	c.loseDisks()
	c.startRestored(c.runRestore(c.renameCluster("restored")))
	requireOneHistory()
}
