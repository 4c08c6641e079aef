package fanout

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
)

func TestSearchCoversTheHalvesOfAnAwaitedUndividedShardTogether(t *testing.T) {
	config := &cluster.Config{}
	for _, kind := range cluster.StoreKinds {
		config.GetStore(kind).ShardCount = 1
	}
	connect := func(string, string, string, func([]byte, error)) Link { return silentLink{} }
	router := NewRouter[liveTag](config, connect, nil, 0)
	newRoute := func(node string, shard, splitCount uint32, isAwaited bool) *genpinv1.ReplicaRoute {
		return &genpinv1.ReplicaRoute{Store: genpinv1.Store_STORE_DOCUMENT, Node: node, Shard: shard, SplitCount: splitCount, IsAwaited: isAwaited}
	}
	// listSearches returns the shards of each query that a host gets.
	listSearches := func(routes ...*genpinv1.ReplicaRoute) map[string][][]uint32 {
		router.ApplyRoutes(&genpinv1.RouteTable{Replicas: routes})
		router.AddSearch(liveTag{}, nil)
		searches := map[string][][]uint32{}
		for _, unsent := range router.unsent {
			var request genpinv1.StoreReadRequest
			require.NoError(t, request.UnmarshalVT(unsent.message))
			for _, search := range request.Searches {
				require.EqualValues(t, 1, search.SplitCount)
				searches[unsent.host.name] = append(searches[unsent.host.name], search.Shards)
			}
		}
		router.CloseBatches()
		router.SendClosedBatches()
		return searches
	}
	divided := []*genpinv1.ReplicaRoute{newRoute("divided", 0, 1, true), newRoute("divided", 1, 1, false)}
	require.Equal(t, map[string][][]uint32{"undivided": {{0, 1}}},
		listSearches(append(divided, newRoute("undivided", 0, 0, false), newRoute("undivided", 0, 0, true))...))
	// A host that returns from before the split does not hide the hosts to which the halves have moved.
	require.Equal(t, map[string][][]uint32{"divided": {{0}}, "other": {{1}}},
		listSearches(newRoute("divided", 0, 1, true), newRoute("other", 1, 1, true), newRoute("undivided", 0, 0, false)))
}
