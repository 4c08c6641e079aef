package fanout

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
)

// restartCounter supports only the outcomes of a query that is rerouted or overdue.
type restartCounter struct {
	Handler[liveTag]
	restartCount int
}

func (c *restartCounter) HandleRouteChange(liveTag) { c.restartCount++ }
func (*restartCounter) HandleDelay(liveTag, Delay)  {}

// newPlacedRouter returns the router of a gateway at site a. The first letter of a host's name is its site.
func newPlacedRouter(handler Handler[liveTag], shardCount int, shardsByHost map[string][]uint32) *Router[liveTag] {
	config := &cluster.Config{}
	table := &genpinv1.RouteTable{}
	for index, kind := range cluster.StoreKinds {
		config.GetStore(kind).ShardCount = shardCount
		for name, shards := range shardsByHost {
			for _, shard := range shards {
				table.Replicas = append(table.Replicas, &genpinv1.ReplicaRoute{Store: genpinv1.Store(index + 1), Node: name, Site: name[:1], Shard: shard, IsAwaited: true})
			}
		}
	}
	router := NewRouter(config, func(string, string, string, func([]byte, error)) Link { return silentLink{} }, handler, 0)
	router.SetSite("a")
	router.ApplyRoutes(table)
	return router
}

// sendSearch returns the host and the shards of each query of one search.
func sendSearch(t *testing.T, router *Router[liveTag]) (queries []string) {
	queryCount := router.AddSearch(liveTag{}, nil)
	for _, unsent := range router.unsent {
		var request genpinv1.StoreReadRequest
		require.NoError(t, request.UnmarshalVT(unsent.message))
		for _, search := range request.Searches {
			queries = append(queries, fmt.Sprint(unsent.host.name, search.Shards))
		}
	}
	require.Len(t, queries, queryCount)
	router.CloseBatches()
	router.SendClosedBatches()
	return queries
}

func TestHostWithSomeOfItsShardsDividesNoSearch(t *testing.T) {
	for name, test := range map[string]struct {
		shardsByHost map[string][]uint32
		expected     []string
	}{
		"at another site":                 {map[string][]uint32{"a0": {0, 1, 2}, "b0": {0, 1, 2}, "c0": {1}}, []string{"a0[0 1 2]"}},
		"at the same site":                {map[string][]uint32{"a0": {0, 1, 2}, "a1": {0, 1, 2}, "a2": {1}}, []string{"a0[0 1 2]"}},
		"another site has smaller hosts":  {map[string][]uint32{"a0": {0, 1, 2}, "b0": {0}, "b1": {1, 2}}, []string{"a0[0 1 2]"}},
		"only another site has one host":  {map[string][]uint32{"a0": {0}, "a1": {1, 2}, "b0": {0, 1, 2}}, []string{"a0[0]", "a1[1 2]"}},
		"overlapping hosts keep the load": {map[string][]uint32{"a0": {0, 1}, "a1": {1, 2}, "a2": {2, 0}}, []string{"a0[0]", "a0[1]", "a1[2]"}},
	} {
		t.Run(name, func(t *testing.T) {
			require.ElementsMatch(t, test.expected, sendSearch(t, newPlacedRouter(sendingHandler{}, 3, test.shardsByHost)))
		})
	}
}

func TestHostWithSomeOfItsShardsGetsNoWalkAndPreventsNone(t *testing.T) {
	router := newPlacedRouter(sendingHandler{}, 4, map[string][]uint32{"a0": {0}, "a1": {0, 1, 2, 3}})
	for index := range 32 {
		startID := []byte(strings.Repeat("k", index+1))
		require.True(t, router.CanRunWalk(startID))
		router.AddWalk(liveTag{}, startID, nil)
	}
	require.Len(t, router.unsent, 1)
	require.Equal(t, "a1", router.unsent[0].host.name)
}

func TestSearchIsDividedWhileItsMergedGroupFails(t *testing.T) {
	for name, fail := range map[string]func(*Router[liveTag], *host[liveTag]){
		"disconnected": func(router *Router[liveTag], h *host[liveTag]) { router.handleDisconnect(h, errors.New("reset")) },
		"silent": func(router *Router[liveTag], h *host[liveTag]) {
			for _, other := range router.hosts {
				if other != h {
					router.handleResponse(other, nil)
				}
			}
			router.SetTime(unresponsiveAfter / 2)
			router.CheckQueries()
			router.CheckQueries()
		},
	} {
		t.Run(name, func(t *testing.T) {
			handler := &restartCounter{}
			router := newPlacedRouter(handler, 2, map[string][]uint32{"a0": {0, 1}, "b0": {0}, "b1": {1}})
			require.Equal(t, []string{"a0[0 1]"}, sendSearch(t, router))
			local := router.findOrAddHost(genpinv1.Store_STORE_DOCUMENT, "a0", "", "a")
			fail(router, local)
			require.Equal(t, 1, handler.restartCount)
			require.ElementsMatch(t, []string{"b0[0]", "b1[1]"}, sendSearch(t, router))

			router.SetTime(router.now + failureMemory)
			router.handleResponse(local, nil)
			require.Equal(t, []string{"a0[0 1]"}, sendSearch(t, router))
		})
	}
}
