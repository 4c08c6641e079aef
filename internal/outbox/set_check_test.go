package outbox

import (
	"context"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/entry"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

// twoSingleNodeSets has partitions 0 and 1 on node 0, and partitions 2 and 3 on node 1.
var twoSingleNodeSets = cluster.Shape{OutboxSetCount: 2, OutboxNodeCount: 1, GraphShardCount: 3}

// exchangeDisk restarts node 1 with disk, and returns the previous one.
func (c *testCluster) exchangeDisk(disk *vfs.MemFS) (previous *vfs.MemFS) {
	c.simulatePowerLoss(1)
	previous, c.disks[1] = c.disks[1], disk
	c.startNodesWithoutWaiting()
	return previous
}

// requireWrongDisks requires that no partition of set 1 takes a request, and that the status names the remedy.
func (c *testCluster) requireWrongDisks() {
	c.t.Helper()
	for partition := c.config.Outbox.PartitionCount / 2; partition < c.config.Outbox.PartitionCount; partition++ {
		requireRefusal(c, apierror.HistoryMismatch, testClient.OpenStream, &genpinv1.OpenStreamRequest{Stream: c.findStreamName(partition)})
	}
	c.waitUntil("the status shows the disk problem", func() bool {
		status, err := c.clients[1].GetOutboxStatus(c.ctx, &genpinv1.GetOutboxStatusRequest{})
		return err == nil && strings.Contains(status.Groups[0].RecoveryBlocker, "outbox set 1 has empty or old disks")
	})
}

func (c *testCluster) appendToPartition(partition, transactionCount int) {
	c.t.Helper()
	stream := c.openStream(c.findStreamName(partition))
	requireCall(c, testClient.Append, newAppend(stream, stream.NextSequence, transactionCount))
}

func TestEmptySetAcknowledgesNothingInAnUnusedPartition(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, twoSingleNodeSets)
		c.appendToPartition(3, 1)
		rightDisk := c.exchangeDisk(vfs.NewCrashableMem())
		c.requireWrongDisks()
		c.exchangeDisk(rightDisk)
		c.appendToPartition(2, 1)
	})
}

func TestEmptySetIsRefusedBeforeItsFirstAppend(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, twoSingleNodeSets)
		rightDisk := c.exchangeDisk(vfs.NewCrashableMem())
		c.requireWrongDisks()
		c.exchangeDisk(rightDisk)
		c.appendToPartition(2, 1)
	})
}

func TestOldSetAcknowledgesNothingInACompletePartition(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, twoSingleNodeSets)
		c.appendToPartition(2, 1)
		c.appendToPartition(3, 1)
		oldDisk := c.disks[1].CrashClone(vfs.CrashCloneCfg{})
		c.appendToPartition(3, 1)
		rightDisk := c.exchangeDisk(oldDisk)
		c.requireWrongDisks()
		c.exchangeDisk(rightDisk)
		c.appendToPartition(2, 1)
	})
}

// Two disks have the same covered entries. One also has entries that no cut covers, and the other then takes a smaller append.
func TestLongerLogOfOtherDisksIsRefused(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		// Set 1 has only partition 1, so that no other partition reveals the disk.
		c := startCluster(t, twoSingleNodeSets, func(c *testCluster) { c.config.Outbox.PartitionCount = 2 })
		c.appendToPartition(1, 1)
		stream := c.openStream(c.findStreamName(1))
		shorterDisk := c.disks[1].CrashClone(vfs.CrashCloneCfg{})
		getAppliedIndex := func() uint64 {
			status, err := c.clients[1].GetOutboxStatus(c.ctx, &genpinv1.GetOutboxStatusRequest{})
			require.NoError(t, err)
			return status.Groups[0].AppliedIndex
		}
		const uncutCount = 20
		expectedIndex := getAppliedIndex() + uncutCount
		c.simulatePowerLoss(0)
		ctx, cancel := context.WithCancel(c.ctx)
		call, err := c.clients[1].StreamAppends(ctx)
		require.NoError(t, err)
		for index := range uint64(uncutCount) {
			require.NoError(t, call.Send(newAppend(stream, stream.NextSequence+10*index, 10)))
		}
		c.waitUntil("the appends are committed", func() bool { return getAppliedIndex() >= expectedIndex })
		cancel()

		longerDisk := c.exchangeDisk(shorterDisk)
		c.startNodes()
		c.appendToPartition(1, 1)
		c.exchangeDisk(longerDisk)
		c.requireWrongDisks()
	})
}

// Two disks have the same covered entries, and are continued with other ones up to the same offset and byte count.
func TestLogOfOtherDisksWithTheSamePositionIsRefused(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, twoSingleNodeSets, func(c *testCluster) { c.config.Outbox.PartitionCount = 2 })
		stream := c.openStream(c.findStreamName(1))
		newRequest := func(epoch uint64, targetLength int) *genpinv1.AppendRequest {
			events := newEdges(strings.Repeat("x", targetLength), "a")
			return &genpinv1.AppendRequest{Stream: stream.Stream, Epoch: epoch, FirstSequence: 1, Transactions: []*genpinv1.Transaction{{Events: events}}}
		}
		copiedDisk := c.disks[1].CrashClone(vfs.CrashCloneCfg{})
		c.simulatePowerLoss(0)
		// Without the sequencer, each of these requests is committed and then fails.
		const uncutTargetLength = 150
		_, err := c.clients[1].Append(c.ctx, newRequest(stream.Epoch, uncutTargetLength))
		require.True(t, isOutcomeUnknown(err), "error: %v", err)
		for range 3 {
			_, err := c.clients[1].OpenStream(c.ctx, &genpinv1.OpenStreamRequest{Stream: stream.Stream})
			require.True(t, isOutcomeUnknown(err), "error: %v", err)
		}

		// The copy gets four entries too: the empty one of a new leader, an epoch marker, an epoch and an append.
		uncutDisk := c.exchangeDisk(copiedDisk)
		c.startNodes()
		requireCall(c, testClient.Append, newRequest(c.openStream(stream.Stream).Epoch, uncutTargetLength+entry.EmptySize))
		c.exchangeDisk(uncutDisk)
		c.requireWrongDisks()
	})
}

// A member with a full disk takes cuts but no events, so old disks can copy a sequencer log that is ahead of their partitions.
func TestSetZeroWithAnOldPartitionAcknowledgesNothingInACompleteOne(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, singleNode)
		c.appendToPartition(0, 1)
		c.appendToPartition(1, 1)
		oldDisk := c.disks[0].CrashClone(vfs.CrashCloneCfg{})
		c.appendToPartition(1, 1)
		oldPartition := oldDisk.PathJoin(c.nodes[0].Directory, "partition-1")
		c.simulatePowerLoss(0)
		require.NoError(t, c.disks[0].RemoveAll(oldPartition))
		isCloned, err := vfs.Clone(oldDisk, c.disks[0], oldPartition, oldPartition)
		require.True(t, isCloned, "error: %v", err)
		c.startNodesWithoutWaiting()
		var coordinator sync.WaitGroup
		coordinator.Go(c.checkHeadsAsCoordinator)
		t.Cleanup(coordinator.Wait)
		requireRefusal(c, apierror.HistoryMismatch, testClient.OpenStream, &genpinv1.OpenStreamRequest{Stream: c.findStreamName(0)})
	})
}
