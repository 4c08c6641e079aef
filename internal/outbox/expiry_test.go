package outbox

import (
	"testing"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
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
