package replication

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bilmora/genpin/internal/membership"
)

// newGroupOfFourVoters returns a group of five that has demoted a lost member. The voters are in nodes, the leader first.
func newGroupOfFourVoters() (*simulation, []*simulatedNode) {
	s, nodes := newGroupOfFive()
	s.crashNode(nodes[4], forever)
	s.runSteps(demotionSteps)
	return s, nodes[:4]
}

func TestThirdOfFiveRestartsWhileTwoAreLost(t *testing.T) {
	s, nodes := newGroupOfFourVoters()
	s.crashNode(nodes[3], forever)
	for _, restarted := range nodes[:3] {
		s.crashNode(restarted, s.step+1)
		s.replaceDisk(restarted)
		s.runSteps(demotionSteps)
		s.requireProgress(t, nodes[:3]...)
	}

	// One serving peer does not intersect every quorum.
	s.crashNode(nodes[0], s.step+1)
	s.crashNode(nodes[1], s.step+1)
	s.runSteps(2 * demotionSteps)
	require.Equal(t, []uint64{nodes[3].id}, nodes[0].member.listAwaitedPeers())
}

// The silent leader has the acknowledgement of the lost disk, so one more would commit an entry that two voters lack.
func TestOmittedLeaderCannotUseAForgottenAcknowledgement(t *testing.T) {
	s, nodes := newGroupOfFourVoters()
	leader, b, c := nodes[0], nodes[1], nodes[2]
	proposed, err := leader.member.propose([]byte("entry"))
	require.NoError(t, err)
	s.runPartition(3*stepsPerTick, leader, b)
	require.True(t, b.disk.terms.contains(proposed))

	s.crashNode(b, s.step)
	s.replaceDisk(b)
	s.startNode(b)
	leader.resumeStep = forever
	s.runWithFilter(func(m message) bool {
		isCampaign := m.raft.GetType() == raftpb.MsgPreVote || m.raft.GetType() == raftpb.MsgVote
		return m.from != leader.id && m.to != leader.id && !isCampaign
	}, b.member.isServing)
	require.False(t, b.disk.terms.contains(proposed))
	leader.resumeStep = 0

	s.runPartition(6*stepsPerTick, leader, c)
	require.Less(t, leader.member.commitIndex, proposed.index)
	s.runPartition(demotionSteps, nodes[1:]...)
	s.requireProgress(t, nodes...)
}

// Alternating removals and demotions would leave two voters of five members, so that two lost disks lose an entry.
func TestQuorumExceedsTheToleratedLossesAfterRemovalsBesideSilentMembers(t *testing.T) {
	var members []membership.Member
	for id := range membership.ID(7) {
		members = append(members, membership.Member{ID: id + 1, Name: fmt.Sprint("member-", id+1)})
	}
	view, err := membership.NewView(1, members)
	require.NoError(t, err)
	voters := newMemberSet(view.ListIDs()...)
	health := groupHealth{leader: 1, caughtUp: newMemberSet(1, 2, 3, 4), silent: newMemberSet(5, 6, 7)}
	for _, removed := range []string{"member-4", "member-3"} {
		view, err = view.Apply(membership.Change{Remove: removed})
		require.NoError(t, err)
		for range members {
			voters = planVoters(voters, newMemberSet(view.ListIDs()...), view, health)
		}
		remainingCount := selectMembers(view, membership.StateActive).countMembers()
		require.Greater(t, voters.getQuorumSize(), (remainingCount-1)/2, "the voters are %v", voters.listIDs())
	}
}

// K1941. Members 4 and 5 are silent, and the successor of member 5 never starts.
func TestQuorumExceedsTheToleratedLossesBesideAPendingReplacement(t *testing.T) {
	replace := membership.Change{Add: membership.Member{Name: "successor"}, Remove: "member-5"}
	cancel := membership.Change{Remove: "successor"}
	add, remove := membership.Change{Add: membership.Member{Name: "added"}}, membership.Change{Remove: "added"}
	const addedID = 7
	for name, changes := range map[string][]membership.Change{
		"pending": {replace, add, remove}, "cancelled": {replace, cancel, add, remove},
	} {
		var members []membership.Member
		for id := range membership.ID(5) {
			members = append(members, membership.Member{ID: id + 1, Name: fmt.Sprint("member-", id+1)})
		}
		view, err := membership.NewView(1, members)
		require.NoError(t, err)
		founders, voters := newMemberSet(view.ListIDs()...), newMemberSet(1, 2, 3, 4)
		health := groupHealth{leader: 1, caughtUp: newMemberSet(1, 2, 3, addedID), silent: newMemberSet(4, 5, 6)}
		for _, change := range changes {
			view, err = view.Apply(change)
			require.NoError(t, err)
			for range members {
				voters = planVoters(voters, voters|founders, view, health)
				require.GreaterOrEqual(t, voters.getQuorumSize(), 3, name)
			}
		}
		require.Equal(t, []uint64{1, 2, 3, 4}, voters.listIDs(), name)
	}
}
