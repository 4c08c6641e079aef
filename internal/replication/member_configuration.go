package replication

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bilmora/genpin/internal/membership"
)

// configurationState is what a member has applied of its view and of the configurations in its log.
type configurationState struct {
	// members are those of the view.
	members memberSet
	// committedIndex is an index that is known to be committed. It may be ahead of Raft's commit index.
	committedIndex uint64
	// applied is the newest configuration up to committedIndex. It is zero during recovery.
	applied configuration
	// voters and learners are what Raft has. Every member of the view that does not vote is a learner.
	voters, learners memberSet
	// skipped are the members that an operator has declared lost since the voters last changed.
	skipped memberSet
	// consulted are the members that recovery has accounted for, and those that have begun to join since.
	consulted memberSet
	// replacementVoters, unless 0, vote in place of those of the configurations before replacementTerm.
	replacementVoters memberSet
	replacementTerm   uint64
	// leaderlessTicks counts the ticks since this member last had a leader, or voters that could elect one.
	leaderlessTicks uint64
}

// setView adopts a committed view, unless the member has a newer one.
func (m *member) setView(view membership.View) {
	if view.GetVersion() <= m.view.GetVersion() {
		return
	}
	m.adoptView(view)
	m.processReady()
}

// confirmView records that the view is at least as new as it was in the group when this process started.
func (m *member) confirmView() {
	if m.recovery != nil {
		m.recovery.isViewUnconfirmed = false
	}
}

func (m *member) adoptView(view membership.View) {
	m.view = view
	members := newMemberSet(view.ListIDs()...)
	for _, id := range (members &^ m.configuration.members).listIDs() {
		m.peers[id] = peerState{identityNonce: m.random.Uint64()}
		m.contacts.addPeer(id)
	}
	m.configuration.consulted |= selectMembers(view, membership.StateJoining) &^ m.configuration.members
	m.configuration.members = members
	m.peerIDs = members.removeMember(m.id).listIDs()
	m.handover.followers = nil
	if m.recovery == nil {
		m.checkActiveMembers()
		return
	}
	m.recovery.view = view
	if m.log.hardState.term == 0 && m.log.terms.getLast().index == 0 {
		// If no disk has a log, the group begins anew with the members that it has now.
		m.log.configurations = configurationIndex{newFirstConfiguration(selectFirstVoters(view))}
	}
}

// replaceOutdatedVoters lets the members of the view vote if the recovered log names former ones, which never answer.
// The log of no member has a later configuration, so the group has lost a majority of its disks.
func (m *member) replaceOutdatedVoters() {
	if m.log.configurations.getLatest().isOutdated(m.view) || hasFormerMember(m.log.getInitialVoters(), m.view) {
		m.configuration.replacementVoters = selectFirstVoters(m.view)
		m.configuration.replacementTerm = m.log.hardState.term
	}
}

// areVotersReplaced reports whether replacementVoters are in effect.
func (s *configurationState) areVotersReplaced() bool {
	return s.replacementVoters != 0 && s.applied.id.term < s.replacementTerm
}

// checkActiveMembers ends an incarnation that has recovered with an old view, from logs that are older than a member.
func (m *member) checkActiveMembers() {
	known := m.configuration.consulted | m.log.configurations.getLatest().pastVoters
	if selectMembers(m.view, membership.StateActive)&^known != 0 {
		m.err = errLogOutdated
	}
}

// checkVoters ends an incarnation whose voters have left the group, if no leader brings it a later configuration. It has
// recovered with an old view, and the next recovery replaces them.
func (m *member) checkVoters() {
	state := &m.configuration
	hasLeader := m.election.leader != raft.None && m.contacts.isHeard(m.election.leader)
	if state.leaderlessTicks++; hasLeader || state.voters.hasQuorum(state.members) {
		state.leaderlessTicks = 0
	}
	if state.leaderlessTicks > defaultSilenceTicks {
		m.err = errLogOutdated
	}
}

// getCommittedIndex returns the highest index that the log, Raft or a peer shows to be committed.
func (m *member) getCommittedIndex() uint64 {
	index := max(m.commitIndex, m.configuration.committedIndex, m.log.getInitialCommitIndex())
	if m.log.committed.index > index && m.log.terms.contains(m.log.committed) {
		return m.log.committed.index
	}
	return index
}

// observeCommit takes a peer's word that the entry id is committed. A leader that has committed its own removal cannot
// tell the others otherwise, and they may need its vote in the previous configuration, for a log that is shorter.
func (m *member) observeCommit(id entryID) {
	if m.log.terms.contains(id) {
		m.configuration.committedIndex = max(m.configuration.committedIndex, id.index)
	}
}

// applyConfiguration gives Raft the newest committed voters, and the other members of the view as learners.
// processReady calls it before Raft gets another input, so Raft never acts on a commit that it has not applied.
func (m *member) applyConfiguration() {
	state := &m.configuration
	latest := m.log.configurations.getLatest()
	if latest.id != state.applied.id || state.applied.voters == 0 {
		committed := m.log.configurations[m.log.configurations.find(m.getCommittedIndex())]
		if state.applied.voters != 0 && state.applied.voters != committed.voters {
			state.skipped = 0
		}
		state.applied = committed
		if committed.view.GetVersion() > m.view.GetVersion() {
			m.adoptView(committed.view)
		}
	}
	voters := state.applied.voters
	if state.areVotersReplaced() {
		voters = state.replacementVoters
	} else if voters&^latest.voters == 0 {
		voters = restoreDemotedVoter(voters, state.skipped, m.view)
	}
	learners := state.members.addMember(m.id) &^ voters
	if voters == state.voters && learners == state.learners {
		return
	}
	// Raft takes one voter at a time. Only a follower can have several to apply, and it uses none in between.
	m.changeRaftMembers(raftpb.ConfChangeAddNode, voters&^state.voters)
	m.changeRaftMembers(raftpb.ConfChangeAddLearnerNode, learners&^state.learners)
	m.changeRaftMembers(raftpb.ConfChangeRemoveNode, (state.voters|state.learners)&^(voters|learners))
	state.voters = voters
	state.learners = learners
	m.handover.followers = nil
}

func (m *member) changeRaftMembers(changeType raftpb.ConfChangeType, members memberSet) {
	for _, id := range members.listIDs() {
		m.node.ApplyConfChange(&raftpb.ConfChange{Type: &changeType, NodeId: &id})
	}
}

// resetRaftMembers records that Raft has the members of newConfState.
func (m *member) resetRaftMembers(voters memberSet) {
	m.configuration.voters = voters
	m.configuration.learners = newMemberSet(m.id) &^ voters
}

// restoreDemotedVoter returns voters, with the demoted member if no majority is left without the skipped ones.
//
// A demotion leaves the size of a quorum unchanged, so every quorum of the result intersects those of voters. Only
// recovery relies on a demoted member's not voting, and that is what the operator has given up.
func restoreDemotedVoter(voters, skipped memberSet, view membership.View) memberSet {
	if voters.hasQuorum(^skipped) {
		return voters
	}
	demoted := selectMembers(view, membership.StateActive) &^ voters &^ skipped
	if voters.countMembers()%2 == 0 && demoted.countMembers() == 1 {
		return voters | demoted
	}
	return voters
}

// listBlockingVoters returns the silent voters without which a serving member has no leader, if skipping them would
// let the demoted member vote in their place.
func (m *member) listBlockingVoters() []uint64 {
	voters, silent := m.configuration.voters, m.getSilentPeers()
	isBlocked := m.election.leader == raft.None && !voters.hasQuorum(^silent)
	if !isBlocked || !restoreDemotedVoter(voters, silent, m.view).hasQuorum(^silent) {
		return nil
	}
	return (voters & silent &^ m.configuration.skipped).listIDs()
}

func (m *member) getSilentPeers() (silent memberSet) {
	for _, peer := range m.peerIDs {
		if m.contacts.isSilent(peer) {
			silent = silent.addMember(peer)
		}
	}
	return silent
}

// omitObservers returns members without the observers.
func (m *member) omitObservers(members memberSet) memberSet {
	return members &^ selectMembers(m.view, membership.StateObserving)
}

// getSettledConfiguration returns nil unless the latest configuration is committed, and is not a change.
func (m *member) getSettledConfiguration() *configuration {
	latest := m.log.configurations.getLatest()
	if !m.isServing() || latest.isChange || latest.id != m.configuration.applied.id || m.configuration.areVotersReplaced() {
		return nil
	}
	return latest
}
