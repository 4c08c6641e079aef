package outbox

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
)

// restartWithoutCoordinator restarts the stopped nodes, and leaves the head check to the test.
func (c *testCluster) restartWithoutCoordinator() {
	c.startNodesWithoutWaiting()
	for _, instance := range c.nodes {
		instance.WaitUntilServing()
	}
}

func TestHeadCheckNeedsNoWatermark(t *testing.T) {
	t.Parallel()
	c := startCluster(t, singleNode)
	stream := c.openStream("orders")
	head := c.syncHead()
	c.simulatePowerLoss(0)
	c.restartWithoutCoordinator()
	requireCall(c, testClient.SyncHead, &genpinv1.SyncHeadRequest{HistoryId: head.HistoryId, NewestGeneration: head.HeadGeneration})
	requireCall(c, testClient.Append, newAppend(stream, 1, 1))
}

// Both sets start with old disks, and set 1 gets one append that is larger than all that it lacks. Then set 0 gets its right disk back.
func TestOldPartitionAcknowledgesNoCoveredOffset(t *testing.T) {
	// After one lost append the old partition would reach a higher offset too. After ten it does not.
	for isOldHeadAccepted, lostAppendCount := range map[bool]uint64{false: 1, true: 10} {
		t.Run(fmt.Sprint("old head accepted ", isOldHeadAccepted), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, cluster.Shape{OutboxSetCount: 2, OutboxNodeCount: 1, GraphShardCount: 3})
			stream := c.openStream(c.findStreamName(c.config.Outbox.PartitionCount - 1))
			require.Equal(t, c.config.ListOutboxNodes()[1].Address, stream.LeaderAddress)
			oldDisks := []*vfs.MemFS{c.disks[0].CrashClone(vfs.CrashCloneCfg{}), c.disks[1].CrashClone(vfs.CrashCloneCfg{})}
			for sequence := range lostAppendCount {
				requireCall(c, testClient.Append, newAppend(stream, sequence+1, 1))
			}
			check := &genpinv1.SyncHeadRequest{HistoryId: c.syncHead().HistoryId, Watermark: 1}
			c.simulatePowerLoss(0, 1)
			rightDisk := c.disks[0]
			c.disks = oldDisks
			c.restartWithoutCoordinator()
			largeAppend := newAppend(stream, 1, 100)
			if isOldHeadAccepted {
				requireCall(c, testClient.SyncHead, check)
				requireCall(c, testClient.Append, largeAppend)
			} else {
				_, err := c.clients[1].Append(c.ctx, largeAppend)
				require.Equal(t, apierror.OutboxUnavailable, apierror.GetReason(err), "error: %v", err)
			}

			c.simulatePowerLoss(0, 1)
			c.disks[0] = rightDisk
			// Node 1 may never report health, because it lacks entries.
			c.startNodesWithoutWaiting()
			requireCall(c, testClient.SyncHead, check)
			requireRefusal(c, apierror.HistoryMismatch, testClient.OpenStream, &genpinv1.OpenStreamRequest{Stream: stream.Stream})
		})
	}
}

func TestEmptySetAcknowledgesNothingInAnUnusedPartition(t *testing.T) {
	t.Parallel()
	c := startCluster(t, cluster.Shape{OutboxSetCount: 2, OutboxNodeCount: 1, GraphShardCount: 3})
	lastPartition := c.config.Outbox.PartitionCount - 1
	requireCall(c, testClient.Append, newAppend(c.openStream(c.findStreamName(lastPartition)), 1, 1))
	unusedStream := c.findStreamName(lastPartition - 1)
	c.simulatePowerLoss(1)
	rightDisk := c.disks[1]
	c.disks[1] = vfs.NewCrashableMem()
	c.startNodesWithoutWaiting()
	requireRefusal(c, apierror.HistoryMismatch, testClient.OpenStream, &genpinv1.OpenStreamRequest{Stream: unusedStream})

	c.nodes[1].Stop()
	c.nodes[1], c.disks[1] = nil, rightDisk
	c.startNodesWithoutWaiting()
	requireCall(c, testClient.Append, newAppend(c.openStream(unusedStream), 1, 1))
}
