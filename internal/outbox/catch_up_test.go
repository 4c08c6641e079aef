package outbox

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

// The first append to partition 0 needs its leader's copy of partition 1, which node 0 never finishes recovering.
func TestIdlePartitionAcceptsAppendsWhileTheFirstCandidateRecoversAnother(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, threeNodes)
		c.appendToPartition(1, 1)
		c.simulatePowerLoss(0)
		head := c.syncHead()
		// Node 0 restarts without fault.FS, whose mutex would let the blocked operation block all groups.
		c.config = new(*c.config)
		c.config.FaultInjection = false
		c.wrapDisk = func(disk vfs.FS) vfs.FS {
			return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if strings.Contains(operation.Path, "partition-1/") {
					<-c.ctx.Done()
				}
				return nil
			}))
		}
		c.startNodesWithoutWaiting()
		c.waitUntil("node 0 follows the sequencer", func() bool {
			status, _ := c.clients[0].GetOutboxStatus(c.ctx, &genpinv1.GetOutboxStatusRequest{})
			return status.GetHeadGeneration() >= head.HeadGeneration
		})
		leader := c.findLeader("sequencer")
		c.isolate(leader)
		c.waitUntil("another member leads", func() bool { return c.findLeader("sequencer") != leader })
		c.clearFaults(leader)
		c.waitUntil("partition 0 has the sequencer's leader", func() bool { return c.findLeader("partition-0") == c.findLeader("sequencer") })
		c.appendToPartition(0, 1)
	})
}

func TestShortWaitOfAnUpToDateNodeIsNoCatchUp(t *testing.T) {
	var detector catchUpDetector
	start := time.Now()
	detector.recordStart(start)
	require.False(t, detector.isCatchingUp(start))
	require.True(t, detector.isCatchingUp(start.Add(logCheckInterval)))
	detector.recordCompletion()
	require.False(t, detector.isCatchingUp(start.Add(time.Hour)))

	detector.recordStart(start)
	// The comparison fails, and is repeated.
	detector.recordStart(start.Add(2 * logCheckInterval))
	require.False(t, detector.isCatchingUp(start.Add(4*logCheckInterval)))
	require.True(t, detector.isCatchingUp(start.Add(catchUpTimeout)))
}
