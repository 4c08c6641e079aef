package replication

import (
	"slices"
	"testing"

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
		leader.member.election.isImpaired = true
		for range transferIntervalTicks * stepsPerTick {
			s.runStep()
		}
		require.False(t, leader.member.election.isLeader, "seed %d", seed)
	}
}
