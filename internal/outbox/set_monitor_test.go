package outbox

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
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
