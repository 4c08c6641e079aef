package outbox

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/fault/faultpb"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/outbox/outboxpb"
)

// waitForCutAfter waits until a cut covers an entry that follows the one of receipt in its partition.
func (c *testCluster) waitForCutAfter(receipt *genpinv1.AppendResponse) {
	peer := outboxpb.NewOutboxPeerServiceClient(nodetest.Dial(c.t, c.config, c.getName(0)))
	c.waitUntil("a cut covers a later entry", func() bool {
		list, err := peer.ReadCuts(c.ctx, &outboxpb.ReadCutsRequest{FirstGeneration: c.syncHead().HeadGeneration})
		return err == nil && list.Cuts[0].Offsets[receipt.Partition] > receipt.Offset
	})
}

// Only a cut shows that old disks lack an entry.
func TestCutCoversEachExpiry(t *testing.T) {
	const idleTimeout = 200 * time.Millisecond
	for name, configure := range map[string]func(*testCluster){
		"staged transaction": func(c *testCluster) { c.options.stagingIdleTimeout = idleTimeout },
		"stream":             func(c *testCluster) { c.options.streamIdleTimeout = idleTimeout },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, singleNode, configure)
			var receipt *genpinv1.AppendResponse
			c.waitUntil("a part is acknowledged before its expiry", func() bool {
				var err error
				receipt, err = callAnyNode(c, testClient.Append, newPart(c.openStream("orders"), 1, 100))
				return err == nil && !receipt.Duplicate
			})
			c.waitForCutAfter(receipt)
		})
	}
}

func TestStreamNotFoundWaitsForTheCutOfTheRemoval(t *testing.T) {
	c := startCluster(t, singleNode)
	stream, client := c.openStream("orders"), c.clients[0]
	c.nodes[0].SetFaults(&faultpb.SetFaultsRequest{Failpoints: []*faultpb.Failpoint{{Name: "outbox.before_cut", Action: faultpb.FailpointAction_FAILPOINT_ACTION_PAUSE}}})
	deleteStream := func(ctx context.Context) (any, error) {
		return client.DeleteStream(ctx, &genpinv1.DeleteStreamRequest{Stream: stream.Stream})
	}
	calls := map[string]func(context.Context) (any, error){
		"DeleteStream": deleteStream,
		"Append":       func(ctx context.Context) (any, error) { return client.Append(ctx, newAppend(stream, 1, 1)) },
		"GetStream": func(ctx context.Context) (any, error) {
			return client.GetStream(ctx, &genpinv1.GetStreamRequest{Stream: stream.Stream})
		},
	}
	// A deletion has the same entry as an expiry.
	deleted := make(chan error, 1)
	go func() {
		_, err := deleteStream(c.ctx)
		deleted <- err
	}()
	c.waitUntil("the sequencer is about to cut", func() bool { return len(c.nodes[0].SetFaults(&faultpb.SetFaultsRequest{}).PausedFailpoints) > 0 })
	for name, call := range calls {
		ctx, cancel := context.WithTimeout(c.ctx, 200*time.Millisecond)
		_, err := call(ctx)
		cancel()
		assert.True(t, isOutcomeUnknown(err), "%s before the cut: %v", name, err)
	}
	c.clearFaults(0)
	require.NoError(t, <-deleted)
	for name, call := range calls {
		_, err := call(c.ctx)
		assert.Equal(t, apierror.StreamNotFound, apierror.GetReason(err), name)
	}
}
