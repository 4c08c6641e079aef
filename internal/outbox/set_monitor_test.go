package outbox

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/fault/faultpb"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

func TestAppendsStopWhileAnotherSetIsLost(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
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
	})
}

// A generation that cannot be published would make reads with max_staleness fail.
func TestStreamAndBackfillCallsAddNoGenerationWhileAnotherSetIsLost(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, cluster.Shape{OutboxSetCount: 2, OutboxNodeCount: 1, GraphShardCount: 3})
		stream := c.openStream(c.findStreamName(0))
		backfill := &genpinv1.BeginBackfillRequest{Store: genpinv1.Store_STORE_GRAPH, Name: "export"}
		requireCall(c, testClient.BeginBackfill, backfill)
		c.simulatePowerLoss(1)
		c.waitUntil("set 0 refuses appends", func() bool {
			_, err := c.clients[0].Append(c.ctx, newAppend(stream, 1, 1))
			return err != nil && strings.Contains(err.Error(), "outbox set 1")
		})

		head, err := c.clients[0].SyncHead(c.ctx, &genpinv1.SyncHeadRequest{})
		require.NoError(t, err)
		_, err = c.clients[0].OpenStream(c.ctx, &genpinv1.OpenStreamRequest{Stream: stream.Stream})
		assert.ErrorContains(t, err, "outbox set 1")
		_, err = c.clients[0].DeleteStream(c.ctx, &genpinv1.DeleteStreamRequest{Stream: stream.Stream})
		assert.ErrorContains(t, err, "outbox set 1")
		_, err = c.clients[0].BeginBackfill(c.ctx, backfill)
		assert.ErrorContains(t, err, "outbox set 1")
		laterHead, err := c.clients[0].SyncHead(c.ctx, &genpinv1.SyncHeadRequest{})
		require.NoError(t, err)
		require.Equal(t, head.HeadGeneration, laterHead.HeadGeneration)

		c.startNodes()
		require.Greater(t, c.openStream(stream.Stream).Epoch, stream.Epoch)
	})
}

var threeSets = cluster.Shape{OutboxSetCount: 3, OutboxNodeCount: 1, PartitionCount: 3, GraphShardCount: 3}

// A restarted node refuses appends until a check of each other set succeeds, so the test need not wait for a timeout.
func TestNodeThatIsCutFromAServingSetAcceptsAppends(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, threeSets)
		stream := c.openStream(c.findStreamName(2))
		names := []string{c.getName(2)}
		c.nodes[1].SetFaults(&faultpb.SetFaultsRequest{Partition: &faultpb.NetworkPartition{BlockedSenders: names, BlockedReceivers: names}})
		c.simulatePowerLoss(2)
		c.startNodes()
		require.NotZero(t, requireCall(c, testClient.Append, newAppend(stream, 1, 1)).Generation)
	})
}

func TestSetThatAnswersSlowlyDoesNotStopAppends(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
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
	})
}
