package replication

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bilmora/genpin/internal/membership"
)

func (s *simulation) isMember(n *simulatedNode) bool { return s.view.FindByID(n.id).ID != 0 }

// isRemoved reports whether n has learned of its removal. It then runs no member.
func (n *simulatedNode) isRemoved() bool { return n.view.FindRemoved(fmt.Sprint(n.id)).ID != 0 }

// countToleratedLosses returns how many disks are a minority of every set of voters that view may lead to.
func (s *simulation) countToleratedLosses(view membership.View) int {
	count := 0
	for _, member := range view.ListMembers() {
		if member.State == membership.StateActive || member.SuccessorID != 0 && s.committedConfiguration.pastVoters.contains(member.ID) {
			count++
		}
	}
	return max(count-1, 0) / 2
}

// isViewChangePending reports whether some log has a view that may yet be committed, and that tolerates fewer losses.
func (s *simulation) isViewChangePending() bool {
	return slices.ContainsFunc(s.proposedViews, func(view membership.View) bool {
		return view.GetVersion() > s.view.GetVersion() && s.countToleratedLosses(view) < s.countToleratedLosses(s.view)
	})
}

// observeView records a view that a member has applied, and creates the nodes that it adds.
func (s *simulation) observeView(view membership.View) {
	if view.GetVersion() == s.view.GetVersion() {
		s.require(slices.Equal(view.ListMembers(), s.view.ListMembers()), "view %d has two contents", view.GetVersion())
	}
	if view.GetVersion() <= s.view.GetVersion() {
		return
	}
	s.view = view
	for id := uint64(len(s.nodes)) + 1; id <= slices.Max(view.ListIDs()); id++ {
		s.nodes = append(s.nodes, &simulatedNode{id: id, fs: vfs.NewCrashableMem(), view: s.initialView})
	}
}

// spreadViews stores the member's view, and at times gives it the newest, as the nodes of a cluster do.
func (s *simulation) spreadViews(n *simulatedNode) {
	if n.member == nil || s.view.IsInitial() && n.member.view.IsInitial() {
		return
	}
	if s.isDrawn(2) {
		n.member.setView(s.view)
		n.member.confirmView()
	}
	s.observeView(n.member.view)
	if n.view = n.member.view; n.isRemoved() {
		s.crashNode(n, forever)
	}
}

// changeMembers acts as the Host of a leader, and as an operator who keeps the lost disks a minority.
func (s *simulation) changeMembers(n *simulatedNode) {
	m := n.member
	settled := m.getSettledConfiguration()
	if settled == nil || !m.canProposeConfiguration() {
		return
	}
	next := completeChanges(m.view, []*configuration{settled})
	if s.changesMembers && s.step < faultSteps && len(s.nodes) < 20 && s.isDrawn(3) {
		next, _ = m.view.Apply(s.drawChange(m.view))
	}
	lostCount := 0
	for _, other := range s.nodes {
		if other.hasLostData && !other.isRemoved() {
			lostCount++
		}
	}
	if next.GetVersion() > m.view.GetVersion() && (lostCount <= s.countToleratedLosses(next) || !s.changesMembers || s.step >= faultSteps) {
		s.proposeView(m, next)
	}
}

func (s *simulation) proposeView(leader *member, view membership.View) {
	_, err := leader.proposeView(view)
	s.requireNoError(err)
	s.proposedViews = append(s.proposedViews, view)
}

// drawChange may begin a change before the last has ended, and may undo it.
func (s *simulation) drawChange(view membership.View) (change membership.Change) {
	names := view.ListNames()
	if s.hasObservers && s.isDrawn(40) {
		return s.drawObserverChange(view)
	}
	if len(names) < 6 && s.isDrawn(65) {
		change.Add.Name = fmt.Sprint(len(s.nodes) + 1)
	} else if s.isDrawn(20) {
		change.Add.Name = names[s.random.IntN(len(names))]
	}
	if change.Add.Name == "" || s.isDrawn(40) {
		change.Remove = names[s.random.IntN(len(names))]
	}
	return change
}

// runUntilAllVote runs until the newest view has only active members, which all know that they all vote.
func (s *simulation) runUntilAllVote() {
	isPending := func(n *simulatedNode) bool {
		if !s.isMember(n) {
			return false
		}
		if n.member == nil || n.member.getSettledConfiguration() == nil {
			return true
		}
		return n.member.configuration.voters != selectMembers(s.view, membership.StateActive)
	}
	// With a short timeout, a member is silent between two heartbeats.
	s.silenceTicks = defaultSilenceTicks
	for _, n := range s.nodes {
		if n.member != nil {
			n.member.contacts.silenceTicks = defaultSilenceTicks
		}
	}
	for deadline := s.step + maxFinalSteps; s.view.IsChanging() || slices.ContainsFunc(s.nodes, isPending); s.runStep() {
		s.require(s.step < deadline, "the members do not all vote after the faults ended")
	}
}

func (s *simulation) describeNodes() string {
	description := fmt.Sprintf("\nview %d: %v", s.view.GetVersion(), s.view.ListMembers())
	for _, n := range s.nodes {
		if m := n.member; m != nil {
			latest := m.log.configurations.getLatest()
			description += fmt.Sprintf("\nmember %d: view %d, term %d, leader %d, last %v, voters %v, latest %v at %v, awaits %v",
				n.id, m.view.GetVersion(), m.log.hardState.term, m.election.leader, m.log.terms.getLast(),
				m.configuration.voters.listIDs(), latest.voters.listIDs(), latest.id, m.listAwaitedPeers())
		}
	}
	return description
}

// applyChange has the leader commit a change. added is the id of a new member, or 0. removed may be nil.
func (s *simulation) applyChange(added uint64, removed *simulatedNode) {
	var change membership.Change
	if added != 0 {
		change.Add.Name = fmt.Sprint(added)
	}
	if removed != nil {
		change.Remove = fmt.Sprint(removed.id)
	}
	s.runWithFilter(func(message) bool { return true }, func() bool {
		leader := s.findLeader()
		return leader != nil && leader.member.canProposeConfiguration() && leader.member.getSettledConfiguration() != nil
	})
	next, err := s.findLeader().member.view.Apply(change)
	s.requireNoError(err)
	s.proposeView(s.findLeader().member, next)
	s.runWithFilter(func(message) bool { return true }, func() bool { return s.view.GetVersion() >= next.GetVersion() })
}

func TestSimulationFindsNoViolationWhileMembersChange(t *testing.T) {
	if testing.Short() {
		t.Skip("the simulation has one goroutine, so the race detector only slows it")
	}
	for _, size := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			var viewCount uint64
			partialRecoveryCount := 0
			for seed := range *seedCount {
				s := newSimulation(seed, size, true)
				s.changesMembers = true
				if err := s.runWithFaults(); err != nil {
					t.Errorf("seed %d: %v", seed, err)
				}
				viewCount += s.view.GetVersion()
				partialRecoveryCount += s.partialRecoveryCount
			}
			t.Logf("%d views, %d recoveries without some member", viewCount, partialRecoveryCount)
			require.Greater(t, viewCount, 3**seedCount)
			require.NotZero(t, partialRecoveryCount)
		})
	}
}

func TestGroupGrowsToFiveAndShrinksToAnotherMember(t *testing.T) {
	s := newSimulation(1, 1, true)
	s.runUntilAllApply(10)
	for id := uint64(2); id <= 5; id++ {
		s.applyChange(id, nil)
		s.runUntilAllVote()
	}
	for _, n := range s.nodes[:4] {
		s.applyChange(0, n)
		s.runUntilAllVote()
	}
	require.Equal(t, []uint64{5}, s.view.ListIDs())
	s.crashNode(s.nodes[4], s.step+1)
	s.requireProgress(t, s.nodes[4])
}

func TestTwoLostMembersOfFiveAreReplaced(t *testing.T) {
	s, nodes := newGroupOfFive()
	for _, n := range nodes[:2] {
		s.crashNode(n, forever)
	}
	s.runSteps(demotionSteps)
	s.applyChange(6, nodes[0])
	s.applyChange(7, nodes[1])
	s.runUntilAllVote()
	require.Equal(t, 5, s.view.CountMembers())
	s.runUntilAllApply(s.maxCommitIndex + 10)
}

func TestGroupBeginsAnewWithItsCurrentMembersIfAllDisksAreEmpty(t *testing.T) {
	s := newSimulation(1, 3, true)
	s.runUntilAllApply(10)
	for _, n := range slices.Clone(s.nodes) {
		s.applyChange(n.id+3, n)
		s.runUntilAllVote()
	}
	s.runSteps(demotionSteps)
	s.hasSeveralHistories = true
	for _, n := range s.nodes[3:] {
		s.crashNode(n, s.step+1)
		n.fs = vfs.NewCrashableMem()
	}
	s.runUntilAllApply(10)

	// A later member learns from its copy how the log begins.
	s.applyChange(7, nil)
	s.runUntilAllVote()
	require.Equal(t, newMemberSet(4, 5, 6), s.nodes[6].disk.configurations[0].voters)
}

// The two voters of an old configuration are a minority of five, and their disks agree that nobody else votes.
func TestOldDisksOfAllFormerVotersDoNotServe(t *testing.T) {
	for _, hasOldView := range []bool{false, true} {
		s := newSimulation(1, 3, true)
		s.runUntilAllApply(10)
		s.crashNode(s.nodes[2], s.step+demotionSteps+1)
		s.runSteps(demotionSteps)
		old := s.copyDisks()
		for id := uint64(4); id <= 5; id++ {
			s.applyChange(id, nil)
			s.runUntilAllVote()
		}
		for _, n := range s.nodes[:2] {
			s.attachDisk(n, old)
			n.hasLostData = true
		}
		for _, n := range s.nodes[2:] {
			s.crashNode(n, forever)
		}
		if hasOldView {
			// Only the application's checks after a cold start protect it until the view arrives.
			s.hasSeveralHistories = true
			current := s.view
			s.view = s.initialView
			for _, n := range s.nodes[:2] {
				n.view = s.initialView
			}
			s.runPartition(demotionSteps/8, s.nodes[:2]...)
			require.True(t, s.nodes[0].member.isServing())
			s.view = current
		}
		s.runPartition(demotionSteps/2, s.nodes[:2]...)
		for _, n := range s.nodes[:2] {
			require.Equal(t, []uint64{4, 5}, n.member.listAwaitedPeers())
		}
	}
}

// A member that has recovered with an old view would otherwise vote in the current group with an old log.
func TestPeerWithANewerViewIsAcceptedOnlyOnceThatHasArrived(t *testing.T) {
	s := newSimulation(1, 3, true)
	s.runUntilAllApply(5)
	m := s.nodes[0].member
	answerIdentityRequest := func(viewVersion uint64) {
		own := report{incarnation: 7, isServing: true, viewVersion: viewVersion}
		m.receive(message{from: 2, kind: kindIdentityResponse, nonce: m.peers[2].identityNonce, report: own})
	}
	answerIdentityRequest(2)
	require.NotEqualValues(t, 7, m.peers[2].acceptedIncarnation)
	answerIdentityRequest(1)
	require.EqualValues(t, 7, m.peers[2].acceptedIncarnation)
}

// The next three tests are the counterexamples to simpler rules (journal/raft-membership.md).

// The candidate has the vote of the lost disk, in a term that no other member has seen.
func TestRecoveryWaitsForAnUnheardCandidate(t *testing.T) {
	s, nodes := newGroupOfFive()
	leader, candidate, emptied, c, d := nodes[0], nodes[1], nodes[2], nodes[3], nodes[4]
	term := candidate.member.log.hardState.term + 1
	s.startCampaign(candidate.member)
	lateRequest := s.interceptMessage(candidate, c, raftpb.MsgVote)
	lateRequest.to = emptied.id
	lateRequest.raft.To = &emptied.id
	emptied.member.receive(lateRequest)
	candidate.member.receive(s.interceptMessage(emptied, candidate, raftpb.MsgVoteResp))
	require.Equal(t, hardState{term, candidate.id}, emptied.disk.hardState)

	s.crashNode(emptied, s.step)
	s.replaceDisk(emptied)
	s.runPartition(demotionSteps/8, leader, emptied, c, d)
	require.True(t, leader.member.election.isLeader)
	require.Equal(t, []uint64{candidate.id}, emptied.member.listAwaitedPeers())
	s.runUntilAllApply(s.maxCommitIndex + 10)
}

// a has committed the demotion of c, and b has not learned that. So b and c can still elect b, and commit.
func TestRecoveryWaitsForADemotedMemberUntilTheDemotionIsSettled(t *testing.T) {
	s := newSimulation(1, 3, true)
	s.runUntilAllApply(10)
	a := s.findLeader()
	others := slices.DeleteFunc(slices.Clone(s.nodes), func(n *simulatedNode) bool { return n == a })
	b, c := others[0], others[1]
	s.runWithFilter(acceptWithin(a, b), func() bool { return a.member.configuration.voters.countMembers() == 2 })
	a.resumeStep = forever
	clear(s.packets)
	require.True(t, b.member.configuration.voters.contains(c.id))
	commitIndex := s.maxCommitIndex
	s.runWithFilter(acceptWithin(b, c), func() bool { return b.member.election.isLeader })

	s.isolateNode(c, forever)
	s.crashNode(b, s.step+1)
	s.replaceDisk(b)
	a.resumeStep = 0
	s.runSteps(demotionSteps / 4)
	require.Equal(t, []uint64{c.id}, b.member.listAwaitedPeers())
	s.isolateNode(c, 0)
	s.runUntilAllApply(commitIndex + 10)
}

// The founder has no snapshot, so only its entries show that it is no longer the sole voter.
func TestRestartedMemberDoesNotCampaignAmongObsoleteVoters(t *testing.T) {
	log := &memoryLog{ownID: 1, terms: termIndex{{}}, configurations: configurationIndex{newFirstConfiguration(newMemberSet(1))}}
	for index, next := range []configuration{
		{voters: newMemberSet(1, 2), previousVoters: newMemberSet(1), isChange: true},
		{voters: newMemberSet(1, 2), previousVoters: newMemberSet(1)},
		{voters: newMemberSet(1, 2, 3), previousVoters: newMemberSet(1, 2), isChange: true},
	} {
		log.appendEntry(&raftpb.Entry{Term: new(uint64(1)), Index: new(uint64(index + 1)), Type: configurationType.Enum(), Data: next.marshal()}, 0)
	}
	state, members, err := log.InitialState()
	require.NoError(t, err)
	require.EqualValues(t, 2, state.GetCommit())
	require.Equal(t, []uint64{1, 2}, members.Voters)
}
