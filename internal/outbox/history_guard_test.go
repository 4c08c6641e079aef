package outbox

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

// runOnEmptyDisk starts the only outbox node anew, and returns a channel for the error that ends it.
func (c *testCluster) runOnEmptyDisk() <-chan error {
	result := make(chan error, 1)
	c.nodes[0] = nodetest.Start(c.t, c.config, c.getName(0), func(ctx context.Context, n *node.Node) error {
		result <- runWithOptions(ctx, n, c.options)
		return nil
	}, vfs.NewMem())
	return result
}

func (c *testCluster) requireRefusedStart(result <-chan error) {
	select {
	case err := <-result:
		require.Equal(c.t, apierror.HistoryMismatch, apierror.GetReason(err))
		require.ErrorContains(c.t, err, "genpin restore")
	case <-c.ctx.Done():
		c.t.Fatal("the node started a new history")
	}
}

func (c *testCluster) requireNoHead() {
	ctx, cancel := context.WithTimeout(c.ctx, 500*time.Millisecond)
	defer cancel()
	for ctx.Err() == nil {
		_, err := c.clients[0].SyncHead(ctx, &genpinv1.SyncHeadRequest{})
		require.Error(c.t, err)
	}
}

func TestLostClusterRefusesToStartBeforeItsFirstBackup(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, singleNode)
		requireCall(c, testClient.Append, newAppend(c.openStream(c.findStreamName(0)), 1, 1))
		c.simulatePowerLoss(0)
		c.requireRefusedStart(c.runOnEmptyDisk())
	})
}

func TestEmptyClusterWaitsForTheBackupLocation(t *testing.T) {
	t.Parallel()
	for _, key := range []string{"CLUSTER/graph-0/00000000000000a1/00000000000000000007-01.checkpoint", "CLUSTER-other/graph-0/x"} {
		t.Run(key, func(t *testing.T) {
			nodetest.Simulate(t, func(t *testing.T) {
				c := startCluster(t, singleNode)
				c.simulatePowerLoss(0)
				unmounted, mounted := t.TempDir(), filepath.Join(t.TempDir(), "backups")
				path := filepath.Join(unmounted, c.config.ClusterID+key[len("CLUSTER"):])
				require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
				require.NoError(t, os.WriteFile(path, nil, 0o600))
				c.config.BackupURL = "file://" + mounted

				result := c.runOnEmptyDisk()
				c.requireNoHead()
				require.Eventually(t, func() bool {
					return strings.Contains(c.getStatus(0).GetBackupLocationError(), mounted)
				}, time.Minute, 10*time.Millisecond, "status must name the missing location")
				require.NoError(t, os.Symlink(unmounted+"/", mounted))
				if filepath.Ext(key) == ".checkpoint" {
					c.requireRefusedStart(result)
					return
				}
				c.nodes[0].WaitUntilServing()
				requireCall(c, testClient.Append, newAppend(c.openStream(c.findStreamName(0)), 1, 1))
				require.NotContains(t, c.getStatus(0).GetBackupLocationError(), "a new cluster")
			})
		})
	}
}

func TestClusterAtItsGenesisDoesNotMarkAnotherLocation(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, singleNode)
		require.EqualValues(t, 1, c.syncHead().HeadGeneration)
		c.simulatePowerLoss(0)
		mountPoint := t.TempDir()
		c.config.BackupURL = "file://" + mountPoint
		c.startNodes()
		_, err := c.clients[0].OpenStream(c.ctx, &genpinv1.OpenStreamRequest{Stream: "stream"})
		require.Equal(t, apierror.OutboxUnavailable, apierror.GetReason(err), err)
		require.NoDirExists(t, filepath.Join(mountPoint, c.config.ClusterID))
	})
}
