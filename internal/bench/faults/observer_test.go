package faults

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/apierror"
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

func TestOnlyTheClientsThrottleOutlastsATolerance(t *testing.T) {
	const endTime = time.Minute
	o := &observer{tolerances: []tolerance{{endTime: endTime, accepts: func(kind errorKind) bool { return kind.reason == string(apierror.Overloaded) }}}}
	throttled, refused := apierror.New(apierror.Overloaded, apierror.ThrottleMessage), apierror.New(apierror.Overloaded, "a gateway's refusal")
	require.True(t, o.isToleratedLocked(refused, "", endTime))
	require.False(t, o.isToleratedLocked(refused, "", endTime+1))
	require.True(t, o.isToleratedLocked(throttled, "", endTime+500*time.Millisecond))
	require.False(t, o.isToleratedLocked(throttled, "", endTime+500*time.Millisecond+1))
	require.False(t, (&observer{}).isToleratedLocked(throttled, "", 0))
}

func TestExcludingASiteToleratesOnlyItsErrors(t *testing.T) {
	o := &observer{}
	o.excludeSite("west")
	err := apierror.New(apierror.CoordinatorUnavailable, "no majority")
	require.True(t, o.isToleratedLocked(err, "west", 0))
	require.False(t, o.isToleratedLocked(err, "east", 0))
}
