package outbox

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/outboxpb"
)

func (c *testCluster) waitForMemberOrder(index int, expected []string) {
	peer := outboxpb.NewOutboxPeerServiceClient(nodetest.Dial(c.t, c.config, c.getName(index)))
	c.waitUntil(fmt.Sprint("node ", index, " has the order ", expected), func() bool {
		order, _ := peer.GetMemberOrder(c.ctx, &outboxpb.GetMemberOrderRequest{})
		return slices.Equal(order.GetMembers(), expected)
	})
}

func TestMembersAreSortedOnlyIfClusterFilesDiffer(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, twoSets, func(c *testCluster) { slices.Reverse(c.config.Outbox.Sets[1].Nodes) })
		fileMembers := listSetMembers(&c.config.Outbox, 1)
		sortedMembers := slices.Sorted(slices.Values(fileMembers))
		require.NotEqual(t, sortedMembers, fileMembers)

		// Earlier releases prefer the set's first member in the file, node 3, for partition 3.
		c.waitUntil("node 3 leads", func() bool { return c.findLeader("partition-3") == 3 })
		for _, index := range []int{3, 4, 5} {
			c.waitForMemberOrder(index, fileMembers)
		}

		config := *c.config
		config.Outbox.Sets = slices.Clone(config.Outbox.Sets)
		set := &config.Outbox.Sets[1]
		set.Nodes = slices.Concat(set.Nodes[1:2], set.Nodes[:1], set.Nodes[2:])
		c.nodes[4].Stop()
		c.nodes[4] = nodetest.Start(t, &config, c.getName(4), func(ctx context.Context, n *node.Node) error { return runWithOptions(ctx, n, c.options) }, c.disks[4])
		for _, index := range []int{3, 4, 5} {
			c.waitForMemberOrder(index, sortedMembers)
		}
		c.waitUntil("node 5, the first by name, leads", func() bool { return c.findLeader("partition-3") == 5 })

		// A restarted node follows its peer while the node with the other file is down.
		c.nodes[4].Stop()
		c.nodes[3].Stop()
		c.nodes[3] = nil
		c.startNodesWithoutWaiting()
		c.waitForMemberOrder(3, sortedMembers)
	})
}

func TestRotatedClusterFilesKeepTheirCyclicOrder(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, twoSets, func(c *testCluster) { slices.Reverse(c.config.Outbox.Sets[1].Nodes) })
		fileMembers := listSetMembers(&c.config.Outbox, 1)

		config := *c.config
		config.Outbox.Sets = slices.Clone(config.Outbox.Sets)
		set := &config.Outbox.Sets[1]
		set.Nodes = slices.Concat(set.Nodes[1:], set.Nodes[:1])
		c.nodes[4].Stop()
		c.nodes[4] = nodetest.Start(t, &config, c.getName(4), func(ctx context.Context, n *node.Node) error { return runWithOptions(ctx, n, c.options) }, c.disks[4])
		for _, index := range []int{3, 4, 5} {
			c.waitForMemberOrder(index, slices.Concat(fileMembers[2:], fileMembers[:2]))
		}
	})
}
