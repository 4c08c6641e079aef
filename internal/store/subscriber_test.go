package store_test

import (
	"fmt"
	"testing"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/store/storetest"
)

func TestSubscriptionReturnsToItsFirstNode(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t, genpinv1.Store_STORE_GRAPH, nil)
		// The first replica of graph shard 0 starts at the first of two nodes.
		firstNode := f.ListOutboxNodes(0)[0]
		f.SetOutboxBehavior(storetest.OutboxSilent, firstNode)
		f.first.startProcess()
		f.WaitForDurable(f.first.name, f.AppendRandom(5))

		f.SetOutboxBehavior(storetest.OutboxHealthy, firstNode)
		f.WaitUntil("the replica subscribes to "+firstNode+" again", func() bool {
			current, _ := f.GetSubscriptions(0)
			return current == firstNode
		})
		f.WaitForDurable(f.first.name, f.AppendRandom(5))
		f.first.RequireCorrect(1, f.GetHead())
	})
}

func TestSubscriptionDoesNotReturnDuringASlowTransfer(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t, genpinv1.Store_STORE_GRAPH, func(config *cluster.Config) {
			for _, set := range config.Outbox.Sets {
				nodetest.ThrottleNode(t, set.Nodes[1])
			}
		})
		f.first.startProcess()
		f.first.waitForHead()
		f.SetOutboxBehavior(storetest.OutboxStale, f.ListOutboxNodes(0)[0], f.ListOutboxNodes(1)[0])
		// The transfer outlasts the longest delay of a return to the first node.
		f.AppendLive(f.NewPut("key", "", nodetest.NewIncompressibleText(9*time.Second)))
		f.first.waitForHead()
	})
}

func TestSlowTransferMovesToANodeThatHasRecovered(t *testing.T) {
	t.Parallel()
	// The replica prefers node 0.
	for slowIndex := range 2 {
		t.Run(fmt.Sprint("slow node ", slowIndex), func(t *testing.T) {
			nodetest.Simulate(t, func(t *testing.T) {
				f := newFixture(t, genpinv1.Store_STORE_GRAPH, func(config *cluster.Config) {
					for _, set := range config.Outbox.Sets {
						nodetest.ThrottleNode(t, set.Nodes[slowIndex])
					}
				})
				f.first.startProcess()
				f.first.waitForHead()
				fastNodes := []string{f.ListOutboxNodes(0)[1-slowIndex], f.ListOutboxNodes(1)[1-slowIndex]}
				f.SetOutboxBehavior(storetest.OutboxStale, fastNodes...)
				// Over the slow link, the transfer would outlast the timeout of waitForHead.
				f.AppendLive(f.NewPut("key", "", nodetest.NewIncompressibleText(2*time.Minute)))
				previousCount, changeTime := 0, time.Now()
				f.WaitUntil("the replica keeps one call", func() bool {
					if _, count := f.GetSubscriptions(0); count != previousCount {
						previousCount, changeTime = count, time.Now()
					}
					return time.Since(changeTime) > 1500*time.Millisecond
				})
				f.SetOutboxBehavior(storetest.OutboxHealthy, fastNodes...)
				f.first.waitForHead()
			})
		})
	}
}
