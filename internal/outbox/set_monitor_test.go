package outbox

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/fault/faultpb"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

func TestAppendsStopWhileAnotherSetIsLost(t *testing.T) {
	c := startCluster(t, cluster.Shape{OutboxSetCount: 2, OutboxNodeCount: 1, GraphShardCount: 3})
	stream := c.openStream(c.findStreamName(0))
	c.simulatePowerLoss(1)
	sequence := uint64(1)
	c.waitUntil("set 0 refuses appends", func() bool {
		_, err := c.clients[0].Append(c.ctx, newAppend(stream, sequence, 1))
		if err == nil {
			sequence++
		}
		return apierror.GetReason(err) == apierror.OutboxUnavailable && strings.Contains(err.Error(), "outbox set 1")
	})

	c.simulatePowerLoss(0)
	c.nodes[0] = nodetest.Start(t, c.config, c.getName(0), Run, c.disks[0])
	c.waitUntil("the restarted node refuses appends", func() bool {
		_, err := c.clients[0].Append(c.ctx, newAppend(stream, sequence, 1))
		require.Error(t, err)
		return strings.Contains(err.Error(), "outbox set 1")
	})
	c.startNodes()
	require.NotZero(t, requireCall(c, testClient.Append, newAppend(stream, sequence, 1)).Generation)
}

var threeSets = cluster.Shape{OutboxSetCount: 3, OutboxNodeCount: 1, PartitionCount: 3, GraphShardCount: 3}

// A restarted node refuses appends until a check of each other set succeeds, so the test need not wait for a timeout.
func TestNodeThatIsCutFromAServingSetAcceptsAppends(t *testing.T) {
	c := startCluster(t, threeSets)
	stream := c.openStream(c.findStreamName(2))
	names := []string{c.getName(2)}
	c.nodes[1].SetFaults(&faultpb.SetFaultsRequest{Partition: &faultpb.NetworkPartition{BlockedSenders: names, BlockedReceivers: names}})
	c.simulatePowerLoss(2)
	c.startNodes()
	require.NotZero(t, requireCall(c, testClient.Append, newAppend(stream, 1, 1)).Generation)
}

func TestSetThatAnswersSlowlyDoesNotStopAppends(t *testing.T) {
	c := startCluster(t, threeSets)
	stream := c.openStream(c.findStreamName(2))
	c.simulatePowerLoss(1, 2)
	c.nodes[1] = nodetest.StartServices(t, c.config, c.getName(1), func(*node.Node) {})
	c.nodes[1].SetFaults(&faultpb.SetFaultsRequest{SendDelay: durationpb.New(300 * time.Millisecond)})
	c.startNodes()
	c.waitUntil("set 2 accepts an append", func() bool {
		_, err := c.clients[2].Append(c.ctx, newAppend(stream, 1, 1))
		return err == nil
	})
}
