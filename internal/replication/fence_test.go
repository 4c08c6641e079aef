package replication

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// newGroupOfFive returns a group whose members have equal logs, with its leader first.
func newGroupOfFive() (*simulation, []*simulatedNode) {
	s := newSimulation(1, 5, true)
	s.runUntilAllApply(10)
	leader := s.findLeader()
	followers := slices.DeleteFunc(slices.Clone(s.nodes), func(n *simulatedNode) bool { return n == leader })
	return s, append([]*simulatedNode{leader}, followers...)
}

// runWithFilter runs until isDone returns true, and delivers only the messages that isDelivered accepts.
func (s *simulation) runWithFilter(isDelivered func(message) bool, isDone func() bool) {
	for deadline := s.step + maxFinalSteps; !isDone(); s.runStep() {
		s.require(s.step < deadline, "the condition is not reached")
		s.packets[s.step+1] = slices.DeleteFunc(s.packets[s.step+1], func(p packet) bool {
			incoming, err := decodeMessage(p.data, p.from, p.to, &s.founding)
			s.requireNoError(err)
			return !isDelivered(incoming)
		})
	}
}

// runPartition is runWithFilter for stepCount steps, in which only nodes run and reach each other.
func (s *simulation) runPartition(stepCount int, nodes ...*simulatedNode) {
	endStep := s.step + stepCount
	for _, n := range s.nodes {
		if !slices.Contains(nodes, n) {
			n.resumeStep = endStep + 1
		}
	}
	s.runWithFilter(acceptWithin(nodes...), func() bool { return s.step == endStep })
}

func acceptWithin(nodes ...*simulatedNode) func(message) bool {
	var members memberSet
	for _, n := range nodes {
		members = members.addMember(n.id)
	}
	return func(m message) bool { return members.contains(m.from) && members.contains(m.to) }
}

// recoverEmptyWithout restarts n with an empty disk, and has it skip the paused member skipped. No campaign reaches
// another member, so only the recovery changes their terms.
func (s *simulation) recoverEmptyWithout(n, skipped *simulatedNode) {
	s.crashNode(n, s.step)
	n.fs = vfs.NewCrashableMem()
	n.hasLostData = true
	s.startNode(n)
	n.member.skipPeer(skipped.id)
	skipped.resumeStep = forever
	s.runWithFilter(func(m message) bool {
		isCampaign := m.raft.GetType() == raftpb.MsgPreVote || m.raft.GetType() == raftpb.MsgVote
		return m.from != skipped.id && m.to != skipped.id && !isCampaign
	}, n.member.isServing)
	skipped.resumeStep = 0
}

// The skipped leader has the acknowledgement of the lost disk, so one more would commit an entry that three members lack.
func TestSkippedLeaderCannotUseAForgottenAcknowledgement(t *testing.T) {
	s, nodes := newGroupOfFive()
	leader, a, b, c, d := nodes[0], nodes[1], nodes[2], nodes[3], nodes[4]
	proposed, err := leader.member.propose([]byte("entry"))
	require.NoError(t, err)
	s.runPartition(3*stepsPerTick, leader, b)
	require.True(t, b.disk.terms.contains(proposed))
	s.recoverEmptyWithout(b, leader)

	s.runPartition(6*stepsPerTick, leader, c)
	require.Less(t, leader.member.commitIndex, proposed.index)
	s.runPartition(demotionSteps, a, b, d)
	s.runUntilAllApply(s.maxCommitIndex + 10)
}

// The skipped candidate has the vote of the lost disk, in a term that no other member has seen. One more vote would
// elect it, although it lacks what the others commit meanwhile.
func TestSkippedCandidateCannotUseAForgottenVote(t *testing.T) {
	for _, campaignCount := range []uint64{1, 5} {
		s, nodes := newGroupOfFive()
		a, candidate, b, c, d := nodes[0], nodes[1], nodes[2], nodes[3], nodes[4]
		// Only b hears of the last campaign. c grants the pre-votes.
		a.resumeStep = forever
		d.resumeStep = forever
		term := candidate.member.log.hardState.term + campaignCount
		s.runWithFilter(func(m message) bool {
			switch m.raft.GetType() {
			case raftpb.MsgPreVote:
				return m.from == candidate.id && acceptWithin(candidate, b, c)(m)
			case raftpb.MsgVote:
				return m.to == b.id && m.raft.GetTerm() == term
			default:
				return acceptWithin(candidate, b, c)(m)
			}
		}, func() bool { return b.disk.hardState == hardState{term, candidate.id} })
		s.runPartition(2, candidate, b)
		a.resumeStep = 0
		d.resumeStep = 0
		s.recoverEmptyWithout(b, candidate)

		for _, n := range []*simulatedNode{a, b, c, d} {
			require.Greater(t, n.disk.hardState.term, term, "member %d after %d campaigns", n.id, campaignCount)
		}
		s.runUntilAllApply(s.maxCommitIndex + 10)
	}
}

func TestTwoRecoveringMembersFenceASkippedOne(t *testing.T) {
	s, nodes := newGroupOfFive()
	s.crashNode(nodes[0], forever)
	for _, n := range nodes[1:3] {
		s.crashNode(n, s.step)
		s.startNode(n)
		n.member.skipPeer(nodes[0].id)
	}
	s.runSteps(demotionSteps)
	s.requireProgress(t, nodes[1:]...)
}

// skipSilentMembers acts as an operator who skips every member that may be skipped, as long as a majority has its data.
func (s *simulation) skipSilentMembers(n *simulatedNode) {
	if !s.skipsMembers || n.member.recovery == nil || n.member.recovery.verdict.isBlocked() {
		return
	}
	for _, peer := range s.nodes {
		isAwaitedAlone := slices.Equal(n.member.listAwaitedPeers(), []uint64{peer.id})
		if isAwaitedAlone && n.member.canSkipPeer(peer.id) && s.countLostMembers(peer) <= s.countToleratedLosses(s.view) {
			n.member.skipPeer(peer.id)
			n.skipped = n.skipped.addMember(peer.id)
		}
	}
}

func TestSimulationFindsNoViolationWithSkippedMembers(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		s := newSimulation(seed, 5, true)
		s.skipsMembers = true
		if err := s.runWithFaults(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// interceptMessage discards all Raft messages until sender sends receiver one of messageType, and returns that.
func (s *simulation) interceptMessage(sender, receiver *simulatedNode, messageType raftpb.MessageType) message {
	var intercepted message
	s.runWithFilter(func(m message) bool {
		if m.from == sender.id && m.to == receiver.id && m.raft.GetType() == messageType {
			intercepted = m
		}
		return m.kind != kindRaft
	}, func() bool { return intercepted.raft != nil })
	return intercepted
}

// Only the skipped candidate knows its Raft epoch, so no fence reaches its term. It collects the pre-votes of two disks
// that are lost one after the other, and the vote of the second.
func TestSkippedCandidateOfAnUnseenEpochIsNotElected(t *testing.T) {
	s, nodes := newGroupOfFive()
	a, candidate, b, c, d := nodes[0], nodes[1], nodes[2], nodes[3], nodes[4]
	// Every member forgets the leader.
	endStep := s.step + demotionSteps/4
	s.runWithFilter(func(m message) bool { return m.kind != kindRaft }, func() bool { return s.step == endStep })
	candidate.member.raiseTerm(candidate.member.log.hardState.term + termsPerEpoch)
	candidate.member.processReady()
	fetchGrant := func(voter *simulatedNode, request message, responseType raftpb.MessageType) message {
		candidate.resumeStep = forever
		voter.member.receive(request)
		response := s.interceptMessage(voter, candidate, responseType)
		require.False(t, response.raft.GetReject())
		candidate.resumeStep = 0
		return response
	}

	var preVotes []message
	for _, voter := range []*simulatedNode{b, c} {
		request := s.interceptMessage(candidate, voter, raftpb.MsgPreVote)
		preVotes = append(preVotes, fetchGrant(voter, request, raftpb.MsgPreVoteResp))
		if voter == b {
			s.recoverEmptyWithout(b, candidate)
		}
	}
	for _, preVote := range preVotes {
		candidate.member.receive(preVote)
	}
	request := s.interceptMessage(candidate, c, raftpb.MsgVote)
	candidate.member.receive(fetchGrant(c, request, raftpb.MsgVoteResp))
	s.recoverEmptyWithout(c, candidate)

	commitIndex := s.maxCommitIndex
	s.runPartition(demotionSteps, a, b, c)
	require.Greater(t, s.maxCommitIndex, commitIndex)
	request.to = d.id
	request.raft.To = &d.id
	candidate.member.receive(fetchGrant(d, request, raftpb.MsgVoteResp))
	require.False(t, candidate.member.election.isLeader, "the candidate lacks committed entries")
	s.runUntilAllApply(s.maxCommitIndex + 10)
}
