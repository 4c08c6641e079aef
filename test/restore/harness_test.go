// Package restore_test loses clusters of processes and restores them from the backup location.
package restore_test

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/wait"
)

const testTimeout = 6 * time.Minute

func TestMain(m *testing.M) { clustertest.Main(m) }

type testCluster struct {
	*supervisor.Supervisor
	t      *testing.T
	ctx    context.Context
	client *client.Client
	// backupLink is the backup location, unless the test has set another. It leads to backupDirectory.
	backupLink, backupDirectory string
}

type restoreResult struct {
	RestoredGeneration uint64 `json:"restored_generation,string"`
	FirstGeneration    uint64 `json:"first_generation,string"`
	Streams            []struct {
		Stream           string `json:"stream"`
		NextSequence     uint64 `json:"next_sequence,string"`
		SourceCheckpoint []byte `json:"source_checkpoint"`
	} `json:"streams"`
	UnfinishedBackfills  []map[string]string `json:"unfinished_backfills"`
	ConsistentGeneration uint64              `json:"consistent_generation,string"`
	Discarded            struct {
		EventCount        uint64         `json:"event_count"`
		TransactionCounts map[string]int `json:"transaction_counts"`
		IsKeepable        bool           `json:"is_keepable"`
	} `json:"discarded"`
}

func startCluster(t *testing.T, shape cluster.Shape, configure func(*cluster.Config)) *testCluster {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	c := &testCluster{t: t, ctx: ctx, backupDirectory: t.TempDir()}
	config := nodetest.NewConfig(t, shape)
	c.backupLink = filepath.Join(t.TempDir(), "backups")
	c.linkBackupLocation(c.backupDirectory)
	config.BackupURL = "file://" + c.backupLink
	configure(config)
	c.Supervisor = clustertest.Start(t, config, supervisor.Options{})
	c.connectClient()
	_, err := c.client.ExtendSchema(ctx, testSchema)
	require.NoError(t, err)
	return c
}

// connectClient replaces the client, which stays in the first cluster that it reaches.
func (c *testCluster) connectClient() {
	connected, err := client.New(client.Options{Gateways: cluster.ListAddresses(c.Config.Gateways)})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { assert.NoError(c.t, connected.Close()) })
	c.client = connected
}

// linkBackupLocation makes the backup location lead to path, atomically.
func (c *testCluster) linkBackupLocation(path string) {
	require.NoError(c.t, os.Symlink(path, c.backupLink+".new"))
	require.NoError(c.t, os.Rename(c.backupLink+".new", c.backupLink))
}

func (c *testCluster) waitUntil(description string, isSatisfied func() bool) {
	c.t.Helper()
	for !isSatisfied() {
		require.NoError(c.t, wait.Sleep(c.ctx, 10*time.Millisecond), "waiting until %s", description)
	}
}

// waitForTrim waits until every shard has two backups at or above generation.
func (c *testCluster) waitForTrim(generation uint64) {
	c.waitUntil("the outbox is trimmed", func() bool {
		status, _ := c.client.GetStatus(c.ctx)
		return len(status.GetOutboxNodes()) > 0 && status.OutboxNodes[0].TrimmedGeneration >= generation
	})
}

// waitForArchive waits until the archive of set 0 reaches generation, and returns it.
func (c *testCluster) waitForArchive(generation uint64) backup.Segments {
	return c.waitForSetArchive(0, generation)
}

func (c *testCluster) waitForSetArchive(set int, generation uint64) (segments backup.Segments) {
	c.waitUntil("the generation is archived", func() bool {
		records, err := backup.ReadClusterRecords(c.ctx, c.Config.BackupURL, c.Config.ClusterID)
		if err == nil && len(records.ArchivedHistories) > 0 {
			segments, _ = backup.ListArchive(c.ctx, c.Config, set, records.ArchivedHistories[0])
		}
		return segments.GetEnd() >= generation
	})
	return segments
}

func (c *testCluster) killNodes() {
	for _, spec := range c.Config.ListNodes() {
		if c.GetPID(spec.Name) != 0 {
			require.NoError(c.t, c.Kill(spec.Name))
		}
	}
}

// loseDisks kills every node and deletes its data directory.
func (c *testCluster) loseDisks() {
	c.killNodes()
	for _, spec := range c.Config.ListNodes() {
		require.NoError(c.t, os.RemoveAll(c.GetDataDirectory(spec.Name)))
	}
}

// requireRefusedStart starts an empty outbox set 0, and requires that a node exits with expected in its log.
func (c *testCluster) requireRefusedStart(expected string) {
	for _, spec := range c.Config.Outbox.Sets[0].Nodes {
		require.NoError(c.t, c.Start(spec.Name))
	}
	c.waitUntil("an outbox node logs "+expected, func() bool {
		for _, spec := range c.Config.Outbox.Sets[0].Nodes {
			if content, _ := os.ReadFile(c.GetLogPath(spec.Name)); strings.Contains(string(content), expected) && c.GetPID(spec.Name) == 0 {
				return true
			}
		}
		return false
	})
	c.loseDisks()
}

// renameCluster puts clusterID in the cluster file, and returns the previous one.
func (c *testCluster) renameCluster(clusterID string) (previousID string) {
	previousID = c.Config.ClusterID
	c.Config.ClusterID = clusterID
	c.Supervisor = clustertest.NewSupervisor(c.t, c.Config, supervisor.Options{})
	c.connectClient()
	return previousID
}

func (c *testCluster) newRestoreCommand(sourceID string, arguments ...string) *exec.Cmd {
	arguments = append([]string{"restore", "--config", c.GetConfigPath(), "--from", sourceID}, arguments...)
	return exec.CommandContext(c.ctx, clustertest.GetBinary(c.t), arguments...)
}

func (c *testCluster) runRestore(sourceID string, arguments ...string) *restoreResult {
	c.t.Helper()
	command := c.newRestoreCommand(sourceID, append(arguments, "--json")...)
	command.Stderr = c.t.Output()
	output, err := command.Output()
	require.NoError(c.t, err, "%s", output)
	result := &restoreResult{}
	require.NoError(c.t, json.Unmarshal(output, result))
	return result
}

func (c *testCluster) requireFailedRestore(sourceID, expected string) {
	c.t.Helper()
	output, err := c.newRestoreCommand(sourceID).CombinedOutput()
	require.Error(c.t, err, "%s", output)
	require.Contains(c.t, string(output), expected)
}

// startRestored starts the nodes, and requires that the first answer has the restored data's generation or a later one.
func (c *testCluster) startRestored(result *restoreResult) {
	require.NoError(c.t, c.StartAll())
	c.waitUntil("a read succeeds", func() bool {
		response, err := c.client.GetContext(c.ctx, &genpinv1.GetContextRequest{Features: &genpinv1.FeatureQuery{EntityId: "any"}})
		require.True(c.t, err != nil || response.Generation >= result.FirstGeneration, "generation %d is published", response.GetGeneration())
		return err == nil
	})
	require.NoError(c.t, c.WaitUntilServing(c.ctx))
}

// listObjects returns the sorted paths in the backup directory that match CLUSTER/directory/HISTORY/name.
func (c *testCluster) listObjects(clusterID, directory, name string) []string {
	paths, err := filepath.Glob(filepath.Join(c.backupDirectory, clusterID, directory, "*", name))
	require.NoError(c.t, err)
	return paths
}

func flipByte(t *testing.T, path string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[len(content)/2] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))
}
