package outbox

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/fault/faultpb"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

func TestWriterIsSelectedIfNoNodeReachesItsOwnAddress(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, threeNodes, func(c *testCluster) {
			c.config.BackupURL = "file://" + t.TempDir()
			c.config.Checkpoint.Interval = time.Hour
		})
		for index, instance := range c.nodes {
			names := []string{c.getName(index)}
			instance.SetFaults(&faultpb.SetFaultsRequest{Partition: &faultpb.NetworkPartition{BlockedSenders: names, BlockedReceivers: names}})
		}
		// A round that selected its writer before the faults cannot write this generation.
		generation := requireCall(c, testClient.Append, newAppend(c.openStream("orders"), 1, 1)).Generation
		c.waitUntil("the append is archived", func() bool {
			segments, _ := backup.ListArchive(c.ctx, c.config, 0, c.historyID)
			return segments.GetEnd() >= generation
		})
		// The stall detector counts a failure when it starts a substitution.
		for index := range c.nodes {
			require.Zero(t, (&archiveTest{testCluster: c}).getFailureCount(index), "failure count of node %d", index)
		}
	})
}
