package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

var rebalanceRequest = &genpinv1.MoveShardsRequest{RebalancedStore: genpinv1.Store_STORE_GRAPH}

// newHosts returns hosts named a, b, and so on, each on its own machine.
func newHosts(shardLists ...[]uint32) []*Host {
	var hosts []*Host
	for index, shards := range shardLists {
		name := string(rune('a' + index))
		hosts = append(hosts, &Host{Name: name, Machine: name, Shards: shards, CanReceive: true})
	}
	return hosts
}

func TestRebalanceFillsNewHost(t *testing.T) {
	all := []uint32{0, 1, 2, 3, 4, 5}
	hosts := newHosts(all, all, nil)
	planner := NewPlanner(hosts, make([]Usage, len(all)))
	require.NoError(t, planner.ApplyRequest(rebalanceRequest))
	for _, host := range hosts {
		require.Len(t, host.Shards, 4)
	}
	require.Len(t, planner.ListChanges(), 4)
	require.Equal(t, []uint32{0, 1, 2, 3, 4, 5}, all, "the caller's slices are shared with the committed placement")
}

func TestRebalanceSeparatesBusyShards(t *testing.T) {
	usage := slices.Repeat([]Usage{{ByteCount: 1 << 30, OperationsPerSecond: 100}}, 8)
	usage[0].OperationsPerSecond = 50_000
	usage[1].OperationsPerSecond = 50_000
	hosts := newHosts([]uint32{0, 1, 2, 3}, []uint32{4, 5, 6, 7})
	require.NoError(t, NewPlanner(hosts, usage).ApplyRequest(rebalanceRequest))
	require.NotEqual(t, slices.Contains(hosts[0].Shards, 0), slices.Contains(hosts[0].Shards, 1))
	require.Len(t, hosts[0].Shards, 4, "the sizes must stay even")
}

func TestDrainKeepsReplicasOnSeparateMachines(t *testing.T) {
	hosts := newHosts([]uint32{0}, []uint32{0}, nil, []uint32{1})
	hosts[2].Machine = "b"
	planner := NewPlanner(hosts, make([]Usage, 2))
	require.NoError(t, planner.ApplyRequest(&genpinv1.MoveShardsRequest{From: []string{"a"}}))
	require.Equal(t, []uint32{0, 1}, hosts[3].Shards)

	require.NoError(t, planner.ApplyRequest(rebalanceRequest))
	require.Empty(t, hosts[0].Shards, "a drained host gets no shard")
	require.NoError(t, planner.ApplyRequest(&genpinv1.MoveShardsRequest{To: []string{"a"}, Shards: []uint32{1}}))
	require.False(t, hosts[0].IsDrained)
}

func TestReplicasStayAtTheirSites(t *testing.T) {
	all := []uint32{0, 1, 2, 3, 4, 5}
	hosts := newHosts(all, all, all, nil)
	for index, site := range []string{"east", "north", "west", "east"} {
		hosts[index].Site = site
	}
	planner := NewPlanner(hosts, make([]Usage, len(all)))
	require.NoError(t, planner.ApplyRequest(rebalanceRequest))
	require.Equal(t, all, hosts[1].Shards)
	require.Equal(t, all, hosts[2].Shards)
	require.Len(t, hosts[3].Shards, 3)

	drain := &genpinv1.MoveShardsRequest{From: []string{"b"}, Shards: hosts[0].Shards[:1]}
	require.ErrorContains(t, NewPlanner(hosts, make([]Usage, len(all))).ApplyRequest(drain), "at another site")
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	for message, request := range map[string]*genpinv1.MoveShardsRequest{
		"expected from, or to and shards": {To: []string{"b"}},
		"no such host":                    {From: []string{"a"}, To: []string{"z"}},
		"the store has 2 shards":          {From: []string{"a"}, Shards: []uint32{2}},
		"also in from":                    {From: []string{"a"}, To: []string{"a"}},
		"does not report":                 {From: []string{"a"}, To: []string{"c"}},
		"no host can take shard 0":        {From: []string{"a"}},
		"the last replica of shard 1":     {From: []string{"a"}, WithoutReplacement: true},
		"expected from and no to":         {From: []string{"a"}, To: []string{"b"}, WithoutReplacement: true},
		"expected no from, to or shards":  {From: []string{"a"}, RebalancedStore: genpinv1.Store_STORE_GRAPH},
	} {
		hosts := newHosts([]uint32{0, 1}, []uint32{0}, nil)
		hosts[2].CanReceive = false
		require.ErrorContains(t, NewPlanner(hosts, make([]Usage, 2)).ApplyRequest(request), message)
	}
}

// A drain or a rebalance keeps each shard's replicas and machines, and repeating it changes nothing.
func TestPlanKeepsRedundancy(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		usage := make([]Usage, rapid.IntRange(1, 12).Draw(t, "shardCount"))
		hosts := newHosts(make([][]uint32, rapid.IntRange(2, 6).Draw(t, "hostCount"))...)
		for _, host := range hosts {
			host.Machine = fmt.Sprint(rapid.IntRange(0, 3).Draw(t, "machine"))
		}
		for shard := range usage {
			usage[shard] = Usage{rapid.Uint64Range(0, 1<<32).Draw(t, "bytes"), rapid.Float64Range(0, 1e5).Draw(t, "operations")}
			for _, index := range rapid.SliceOfNDistinct(rapid.IntRange(0, len(hosts)-1), 1, 2, rapid.ID).Draw(t, "holders") {
				hosts[index].Shards = append(hosts[index].Shards, uint32(shard))
			}
		}
		countReplicas := func(shard int) (replicaCount, machineCount int) {
			machines := map[string]bool{}
			for _, host := range hosts {
				if slices.Contains(host.Shards, uint32(shard)) {
					machines[host.Machine] = true
					replicaCount++
				}
			}
			return replicaCount, len(machines)
		}
		replicaCounts := make([]int, len(usage))
		machineCounts := make([]int, len(usage))
		for shard := range usage {
			replicaCounts[shard], machineCounts[shard] = countReplicas(shard)
		}
		request := rapid.SampledFrom([]*genpinv1.MoveShardsRequest{rebalanceRequest, {From: []string{"a"}}}).Draw(t, "request")
		if err := NewPlanner(hosts, usage).ApplyRequest(request); err != nil {
			require.ErrorContains(t, err, "no host can take")
			return
		}
		for shard := range usage {
			replicaCount, machineCount := countReplicas(shard)
			require.Equal(t, replicaCounts[shard], replicaCount)
			require.GreaterOrEqual(t, machineCount, machineCounts[shard])
		}
		repeated := NewPlanner(hosts, usage)
		require.NoError(t, repeated.ApplyRequest(request))
		require.Empty(t, repeated.ListChanges())
	})
}
