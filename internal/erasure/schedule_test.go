package erasure_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/erasure"
	"github.com/bilmora/genpin/internal/format"
)

func TestSchedule(t *testing.T) {
	const generation = 100
	timing := erasure.Timing{Deadline: 32 * time.Second}
	newSchedule := func(round, roundAgeMs, erased, erasedAgeMs uint64) *genpinv1.ErasureSchedule {
		return &genpinv1.ErasureSchedule{
			RoundGeneration: round, RoundAgeMs: roundAgeMs, ErasedGeneration: erased, ErasedAgeMs: erasedAgeMs,
		}
	}
	newSchema := func(sweepGeneration uint64) *genpinv1.Schema {
		replacement := &genpinv1.GroupReplacement{SwitchGeneration: 40, SweepGeneration: sweepGeneration}
		group := &genpinv1.FeatureGroupSchema{Name: "churn", Replacements: []*genpinv1.GroupReplacement{replacement}}
		return &genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{group}}
	}
	open := newSchedule(50, 2000, 10, 18_000)
	overdue := newSchedule(generation, 0, 10, 32_000)
	overdue.OverdueGeneration = 50
	overdue.OverdueAgeMs = 16_000
	for name, test := range map[string]struct {
		previous, expected *genpinv1.ErasureSchedule
		observed           erasure.Observation
	}{
		"before the first tick": {nil, nil, erasure.Observation{Elapsed: time.Second / 2}},
		"the first tick":        {nil, newSchedule(generation, 0, 0, 1000), erasure.Observation{Elapsed: time.Second}},
		"a tick":                {open, newSchedule(50, 3000, 10, 19_000), erasure.Observation{Elapsed: time.Second}},
		"the end of a round":    {open, newSchedule(50, 2000, 50, 2000), erasure.Observation{FinishedRound: 50}},
		"an outdated poll":      {open, nil, erasure.Observation{FinishedRound: 10}},
		"a holder stays down": {
			open, overdue, erasure.Observation{Elapsed: 14 * time.Second},
		},
		"the end of an overdue round": {overdue, newSchedule(generation, 0, 50, 16_000), erasure.Observation{FinishedRound: 50}},
		"replaced rows remain":        {open, nil, erasure.Observation{FinishedRound: 50, Schema: newSchema(0)}},
		"replaced rows were deleted after the round began": {
			open, newSchedule(generation, 0, 10, 19_000),
			erasure.Observation{Elapsed: time.Second, FinishedRound: 50, Schema: newSchema(60)},
		},
	} {
		actual := erasure.AdvanceSchedule(test.previous, generation, test.observed, timing)
		require.True(t, proto.Equal(test.expected, actual), "%s: {%v}", name, actual)
	}
}

func TestWhateverHasNotReportedIsAHolder(t *testing.T) {
	schedule := &genpinv1.ErasureSchedule{RoundGeneration: 50, ErasedGeneration: 10}
	newOutbox := func(name string, schedule *genpinv1.ErasureSchedule) *genpinv1.OutboxStatus {
		return &genpinv1.OutboxStatus{
			Node: name, HeadGeneration: schedule.GetRoundGeneration(), FormatVersion: format.V4, ErasureSchedule: schedule,
			ErasedGeneration: schedule.GetRoundGeneration(),
		}
	}
	status := &genpinv1.ClusterStatus{OutboxNodes: []*genpinv1.OutboxStatus{newOutbox("behind", nil), newOutbox("done", schedule)}}
	listHolders := func() (names []string) {
		for _, holder := range erasure.BuildStatus(status, []string{"behind", "done", "down"}, time.Hour).Holders {
			names = append(names, holder.Name)
		}
		return names
	}
	require.Equal(t, []string{"behind", "coordinators", "down"}, listHolders())

	done := &genpinv1.ReplicaReport{Identity: &genpinv1.ReplicaIdentity{Node: "host"}, ErasedGeneration: 50}
	adapter := &genpinv1.ReplicaReport{Identity: &genpinv1.ReplicaIdentity{Node: "adapter"}, DurableGeneration: 60, Floor: 60}
	status.Coordinators = []*genpinv1.CoordinatorStatus{{
		Group: &genpinv1.GroupStatus{IsLeader: true}, Publication: &genpinv1.Publication{},
		Replicas: []*genpinv1.ReplicaStatus{{Report: done, IsConnected: true}, {Report: adapter, IsConnected: true}},
	}}
	require.Equal(t, []string{"adapter", "backups", "behind", "down"}, listHolders())
	done.BackupsErasedGeneration = 50
	require.Equal(t, []string{"adapter", "behind", "down"}, listHolders())
}
