package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/gateway/selection"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

// A new coordinator leader announces no route until the hosts have reported to it.
func TestSchemaIsFetchedFromAMovedShardAfterAFailover(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		host := f.config.Stores.Feature.Replicas[0]
		// No host of this cluster file runs.
		outdated := *f.config
		outdated.Stores = nodetest.NewConfig(t, cluster.Shape{GraphShardCount: 3, DocumentShardCount: 2, ReplicaCount: 2}).Stores
		f.instances["gateway-0"].Stop()
		gateway := nodetest.StartServices(t, &outdated, "gateway-0", func(*node.Node) {})
		f.update(func() { f.onGetSchema = func(string) (*genpinv1.Schema, error) { return f.schema, nil } })

		fetcher := &schemaFetcher{node: gateway.Node, history: new(selection.History)}
		moved := &genpinv1.ReplicaRoute{Node: host.Name, Address: host.Address, Store: genpinv1.Store_STORE_FEATURE}
		for _, routes := range [][]*genpinv1.ReplicaRoute{{moved}, nil} {
			fetcher.applyUpdate(&genpinv1.PublicationUpdate{Routes: &genpinv1.RouteTable{Replicas: routes}})
			_, err := fetcher.fetchNewest(t.Context(), 1)
			require.NoError(t, err, "after a table with %d routes", len(routes))
		}
	})
}
