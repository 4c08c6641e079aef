package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/replication/replicationtest"
)

func TestRedundancy(t *testing.T) {
	type groups = map[string][]*genpinv1.GroupStatus
	for name, test := range map[string]struct {
		memberCount    int
		change         func(groups)
		expectedCount  uint32
		expectedCauses []string
	}{
		"one":   {1, func(groups) {}, 0, nil},
		"three": {3, func(groups) {}, 1, nil},
		"four":  {4, func(groups) {}, 1, nil},
		"five":  {5, func(groups) {}, 2, nil},
		"unreachable and unheard count once": {5, func(g groups) {
			delete(g, "c")
			g["a"][0].UnheardMembers = []string{"c"}
		}, 1, []string{"c is unreachable"}},
		"recovering in one group": {3, func(g groups) { g["b"][1].IsRecovering = true }, 0, []string{"b is recovering"}},
		"cut from the leader": {
			3, func(g groups) { g["a"][1].UnheardMembers = []string{"b"} }, 0, []string{"b is not heard by its leader"},
		},
		"all serve, but one is demoted": {
			3, func(g groups) { g["a"][0].NonVoters = []string{"b"} }, 0, []string{"b is demoted"},
		},
		"only the leader knows of a promotion": {
			3, func(g groups) { g["c"][1].NonVoters = []string{"b"} }, 0, []string{"b is demoted"},
		},
		"demoted in one group": {3, func(g groups) {
			delete(g, "c")
			for _, node := range []string{"a", "b"} {
				g[node][0].NonVoters = []string{"c"}
				g[node][0].SettledNonVoters = []string{"c"}
			}
		}, 0, []string{"c is unreachable and its demotion is in progress"}},
		"demotion unsettled at a follower": {3, func(g groups) {
			delete(g, "c")
			for index := range g["a"] {
				g["a"][index].NonVoters = []string{"c"}
				g["a"][index].SettledNonVoters = []string{"c"}
				g["b"][index].NonVoters = []string{"c"}
			}
		}, 0, []string{"c is unreachable and its demotion is in progress"}},
		"no leader": {3, func(g groups) { g["a"][1].IsLeader = false }, 0, []string{"bulk has no leader"}},
		"deposed leader": {3, func(g groups) {
			g["b"][0] = &genpinv1.GroupStatus{Name: "sequencer", IsLeader: true, Term: 1, UnheardMembers: []string{"a", "c"}}
			g["a"][0].UnheardMembers = []string{"b"}
		}, 0, []string{"b is not heard by its leader"}},
	} {
		names := []string{"a", "b", "c", "d", "e"}[:test.memberCount]
		groupsByNode := groups{}
		for _, node := range names {
			for _, group := range []string{"sequencer", "bulk"} {
				groupsByNode[node] = append(groupsByNode[node], &genpinv1.GroupStatus{Name: group, Term: 2, IsLeader: node == "a"})
			}
		}
		test.change(groupsByNode)
		redundancy := computeRedundancy("set", replicationtest.NewView(t, names...), groupsByNode)
		require.Equal(t, test.expectedCount, redundancy.ToleratedFailureCount, name)
		require.Equal(t, test.expectedCauses, redundancy.Causes, name)
	}
}
