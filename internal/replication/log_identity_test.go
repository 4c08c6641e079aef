package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// The first release stored neither a commit point nor the terms of trimmed entries.
func TestLogOfTheFirstReleaseIsInConflictOnlyWithAnotherGroup(t *testing.T) {
	newGroup := report{terms: termIndex{{}, {1_500_001, 3}}, committed: entryID{1_500_001, 3}}
	for name, terms := range map[string]termIndex{"untrimmed": {{}, {1, 20}, {2, 40}}, "trimmed": {{1, 10}, {1, 20}, {2, 40}}} {
		log := (&disk{terms: terms}).newMemoryLog()
		firstRelease := report{terms: log.getAllTerms(), committed: log.committed}
		upgradedPeer := report{terms: termIndex{{2, 30}, {2, 50}, {1_700_001, 60}}, committed: entryID{1_700_001, 60}}
		require.True(t, hasConflict(firstRelease, newGroup), name)
		require.False(t, hasConflict(firstRelease, upgradedPeer), name)
	}
	require.Zero(t, inferCommitPoint(termIndex{{}, {1, 1}, {2, 2}}), "two leaders have each appended one entry, which may be uncommitted")
}

func TestMemberThatCopiedASnapshotKnowsTheTrimmedTerms(t *testing.T) {
	s := newSimulation(1, 3, true)
	for range 3 {
		s.restartAllNodes()
		s.runUntilAllApply(s.maxCommitIndex + 100)
	}
	for _, n := range s.nodes {
		n.member.allowedTrimIndex = n.applied.index
	}
	s.runSteps(settleSteps)
	n := s.nodes[0]
	first, _ := n.member.log.getAllTerms().getID(1)
	s.attachDisk(n, newSimulation(1, 3, true).copyDisks())
	s.runUntilAllApply(s.maxCommitIndex + 10)
	s.crashNode(n, s.step+1)
	s.runUntilAllApply(s.maxCommitIndex + 10)
	require.Greater(t, GetEpoch(n.member.log.terms.getBase().term), GetEpoch(first.term))
	require.True(t, n.member.log.getAllTerms().contains(first))
}

// The last member that is upgraded from the first release begins an epoch while the others serve.
func TestNewEpochCausesNoElectionBackoff(t *testing.T) {
	s := newSimulation(1, 3, true)
	s.runUntilAllApply(30)
	m := s.nodes[0].member
	getTimeoutTicks := func(term uint64) uint64 {
		m.receiveRaftMessage(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(uint64(2)), To: new(m.id), Term: &term})
		m.processReady()
		require.Equal(t, term, m.log.hardState.term)
		return m.election.campaignTick - m.tickCount
	}
	term := beginEpoch(m.log.hardState.term, 1)
	require.Less(t, getTimeoutTicks(term), uint64(2*electionTicks))
	require.Greater(t, getTimeoutTicks(term+electionsWithoutBackoff+1), uint64(2*electionTicks), "failed elections in the new epoch must cause backoff")
}
