package replication

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/bilmora/genpin/internal/membership"
)

// groupHealth is what a leader knows of the members of its view.
type groupHealth struct {
	leader uint64
	// caughtUp members answer the leader, can write, and have what was committed an election timeout ago. The leader is one.
	caughtUp memberSet
	// silent members have sent this leader nothing for the silence timeout, or have had a stalled disk for as long. One
	// that recovers is not silent.
	silent memberSet
}

// planVoters returns voters with the one change that brings them nearer to view, or voters themselves.
//
// No result reduces the size of a quorum, unless an operator has removed a member without a successor. No addition or
// removal makes a quorum a minority of the established members. A voter goes only if those that remain can commit.
// pastVoters is that of the configuration of voters.
func planVoters(voters, pastVoters memberSet, view membership.View, health groupHealth) memberSet {
	target := selectMembers(view, membership.StateActive, membership.StateJoining)
	established := selectEstablished(view, pastVoters)
	for _, id := range (target & health.caughtUp &^ voters).listIDs() {
		// One more voter of an even number makes the group larger, but not its quorum.
		next, nextCount := voters.addMember(id), selectEstablished(view, pastVoters.addMember(id)).countMembers()
		if nextCount <= established.countMembers() || next.countMembers()%2 == 0 || next.hasQuorumAboveMinority(nextCount) {
			return next
		}
	}
	// A leader hands over before it is removed.
	for _, id := range (voters &^ target).removeMember(health.leader).listIDs() {
		remaining := voters.removeMember(id)
		keepsCopies := remaining.countMembers() >= min(target.countMembers(), 2) && remaining.hasQuorumAboveMinority(established.countMembers())
		if successorID := view.FindByID(id).SuccessorID; successorID != 0 {
			// Until its successor votes, a member that still works adds to the failures that the group survives.
			isDispensable := voters.contains(successorID) || health.silent.contains(id)
			keepsCopies = isDispensable && remaining.getQuorumSize() >= target.getQuorumSize()
		}
		if keepsCopies && remaining.hasQuorum(health.caughtUp) {
			return remaining
		}
	}
	// Of an odd number of voters one can go, and a commit still needs as many copies. With two demoted, a later
	// addition or removal would have to wait.
	if silent := voters & health.silent; silent != 0 && voters.countMembers()%2 == 1 && established&^voters == 0 {
		if remaining := voters.removeMember(silent.listIDs()[0]); remaining.hasQuorum(health.caughtUp) {
			return remaining
		}
	}
	return voters
}

// hasQuorumAboveMinority reports whether a quorum of the voters s is larger than any minority of memberCount members.
func (s memberSet) hasQuorumAboveMinority(memberCount int) bool {
	return 2*s.getQuorumSize() >= memberCount
}

// selectEstablished returns the members that count towards the failures which the group must survive. A member counts from
// its first vote, until it is removed or its successor has voted.
func selectEstablished(view membership.View, pastVoters memberSet) (established memberSet) {
	for _, member := range view.ListMembers() {
		isReleased := member.State == membership.StateLeaving && (member.SuccessorID == 0 || pastVoters.contains(member.SuccessorID))
		if member.State == membership.StateActive || pastVoters.contains(member.ID) && !isReleased {
			established = established.addMember(member.ID)
		}
	}
	return established
}

// canProposeConfiguration reports whether this member leads, and has committed the latest configuration and an entry of its term.
func (m *member) canProposeConfiguration() bool {
	committed, _ := m.log.terms.getID(m.commitIndex)
	isEstablished := m.election.isLeader && committed.term == m.log.hardState.term
	return isEstablished && !m.handover.isTransferring && m.log.configurations.getLatest().id.index <= m.commitIndex
}

// reconfigure appends the configuration that is due, if any. A leader calls it at every tick.
func (m *member) reconfigure() {
	if !m.canProposeConfiguration() {
		return
	}
	latest := m.log.configurations.getLatest()
	next := configuration{voters: latest.voters, previousVoters: latest.previousVoters, view: m.view}
	if m.configuration.areVotersReplaced() {
		next = configuration{voters: m.configuration.voters, previousVoters: m.configuration.voters, view: m.view}
	}
	if latest.isChange || m.configuration.areVotersReplaced() {
		_, _ = m.proposeConfiguration(next) // The next tick repeats a dropped proposal.
		return
	}
	// A log with a configuration shows that every member can read one.
	if !m.areChangesEnabled && latest.id.index == 0 {
		return
	}
	next.previousVoters = latest.voters
	next.voters = m.configuration.voters // That includes a restored voter.
	if next.voters == latest.voters {
		next.voters = planVoters(latest.voters, latest.pastVoters, m.view, m.getGroupHealth())
	}
	next.isChange = next.voters != latest.voters
	// Recording a view keeps every later leader from acting on an older one.
	if next.isChange || m.view.GetVersion() > latest.view.GetVersion() && m.view.IsChanging() {
		_, _ = m.proposeConfiguration(next)
	}
}

// canAcknowledge reports whether peer is responsive, and has no stalled disk. Heartbeats are answered without a write.
func (m *member) canAcknowledge(peer uint64) bool {
	return m.isResponsive(peer) && m.peers[peer].stalledTicks == 0
}

func (m *member) getGroupHealth() groupHealth {
	health := groupHealth{leader: m.id, caughtUp: newMemberSet(m.id)}
	pastCommitIndex := max(m.handover.pastCommitIndexes[electionTicks-1], m.election.firstIndex)
	m.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		switch {
		case id == m.id:
		case m.contacts.isSilent(id) || m.isResponsive(id) && m.peers[id].stalledTicks >= m.contacts.silenceTicks:
			health.silent = health.silent.addMember(id)
		case m.canAcknowledge(id) && m.peers[id].acceptedIncarnation != 0 && progress.Match >= pastCommitIndex:
			health.caughtUp = health.caughtUp.addMember(id)
		}
	})
	return health
}

// proposeView appends an entry that commits view. It requires canProposeConfiguration and getSettledConfiguration.
func (m *member) proposeView(view membership.View) (entryID, error) {
	next := newFirstConfiguration(m.log.configurations.getLatest().voters)
	next.view = view
	return m.proposeConfiguration(next)
}

func (m *member) proposeConfiguration(next configuration) (entryID, error) {
	next.pastVoters = m.log.configurations.getLatest().pastVoters&m.configuration.members | next.voters
	return m.proposeEntries([]*raftpb.Entry{{Type: configurationType.Enum()}}, [][]byte{next.marshal()})
}

// completeChanges returns the successor of view without the changes that every group has settled, or view itself.
// settled has each group's getSettledConfiguration.
func completeChanges(view membership.View, settled []*configuration) membership.View {
	return view.CompleteChanges(func(member membership.Member) bool {
		// A silent member stops voting before its successor does. It stays until then, so that the change can be cancelled.
		if successor := view.FindByID(member.SuccessorID); successor.State == membership.StateJoining {
			return isSettled(member, view, settled) && isSettled(successor, view, settled)
		}
		return isSettled(member, view, settled)
	})
}

// isSettled reports whether every group has settled the joining or the leaving of member in view.
func isSettled(member membership.Member, view membership.View, settled []*configuration) bool {
	for _, group := range settled {
		isRecorded := group != nil && group.view.GetVersion() == view.GetVersion()
		if !isRecorded || group.voters.contains(member.ID) != (member.State == membership.StateJoining) {
			return false
		}
	}
	return true
}
