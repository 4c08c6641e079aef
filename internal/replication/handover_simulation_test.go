package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Raft abandons a transfer after electionTicks, before the successor of a slow and busy leader has acknowledged the last entry.
func TestImpairedLeaderWithARoundTripAboveTheElectionTimeoutHandsOver(t *testing.T) {
	for seed := range uint64(3) {
		s := newSimulation(seed, 3, true)
		s.runUntilAllApply(20)
		leader := s.nodes[slices.IndexFunc(s.nodes, func(n *simulatedNode) bool { return n.member.election.isLeader })]
		// A sudden delay would cause an election.
		for ; leader.sendDelaySteps < 3*electionTicks*stepsPerTick; leader.sendDelaySteps++ {
			s.runUntilAllApply(s.maxCommitIndex + 1)
		}
		require.True(t, leader.member.election.isLeader, "seed %d", seed)
		leader.member.election.fitness.IsImpaired = true
		for range transferIntervalTicks * stepsPerTick {
			s.runStep()
		}
		require.False(t, leader.member.election.isLeader, "seed %d", seed)
	}
}

func TestOnlyALinkThatIsCutForTheLeaderAloneMovesTheLeadership(t *testing.T) {
	s := newSimulation(1, 3, true)
	s.runUntilAllApply(10)
	leader := s.findLeader()
	leader.member.election.maxReportAge = time.Second
	// The members notice the failure of a group at different times.
	leader.member.election.fitness.Links.AddCutLink(0)
	s.runSteps(20 * stepsPerTick)
	for _, n := range s.nodes {
		n.member.election.fitness.Links.AddCutLink(0)
	}
	s.runSteps(demotionSteps)
	require.Len(t, s.leaders, 1)

	leader.member.election.fitness.Links.AddCutLink(1)
	s.runSteps(demotionSteps)
	require.NotSame(t, leader, s.findLeader())
	require.Len(t, s.leaders, 2)
}
