package faults

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
)

func TestShardOutageExcusesUnnamedStalenessOnlyBesideACoordinatorFault(t *testing.T) {
	outage := plannedScenario{scenario: &scenario{locks: []string{"store"}}}
	replicas := []*cluster.Node{{Role: cluster.RoleStore, Store: cluster.StoreGraph, Shards: []int{1}}}
	for otherLock, isExcused := range map[string]bool{"coordinator": true, "outbox": false} {
		other := plannedScenario{scenario: &scenario{locks: []string{otherLock}}}
		e := &execution{runner: &runner{observer: &observer{}}, plannedScenario: outage, round: []plannedScenario{outage, other}}
		require.NoError(t, e.tolerateShards(t.Context(), arguments{nodes: [][]*cluster.Node{replicas}}))
		for kind, expected := range map[errorKind]bool{
			{"STALENESS_EXCEEDED", "graph", "1"}: true,
			{"STALENESS_EXCEEDED", "graph", "2"}: false,
			{"STALENESS_EXCEEDED", "", ""}:       isExcused,
			{"COORDINATOR_UNAVAILABLE", "", ""}:  false,
		} {
			require.Equal(t, expected, e.tolerances[0].accepts(kind), "%v beside %s", kind, otherLock)
		}
	}
}
