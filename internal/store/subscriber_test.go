package store_test

import (
	"testing"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/store/storetest"
)

func TestSubscriptionReturnsToItsFirstNode(t *testing.T) {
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
}
