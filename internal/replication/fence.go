package replication

import "go.etcd.io/raft/v3/raftpb"

// A member that recovery skips or omits may still run, and hold a vote or an acknowledgement that the recovering member's disk
// has lost. With one more from another member it would win an election or commit an entry. So the recovering member
// first moves all remaining members to a fence term, above every term in which that can happen
// (journal/raft-fence.md). Invariants:
//   - A member grants a pre-vote for term t only once its own term is durably at least t-1.
//   - A candidate counts a vote only from an incarnation whose pre-vote it had before the campaign. All of those had
//     reached t-1 at one time, so every later recovery learns of t-1, and no campaign that can win is further ahead.
//   - A report counts only if its term is at least the fence term. It then includes everything that its sender has
//     acknowledged, or will ever acknowledge, in an earlier term.

// fenceTermDistance is added to the highest reported term. One term above that may have an unheard candidate.
const fenceTermDistance = 2

// needsFence reports whether a voter is skipped or omitted, and every quorum has one of the remaining peers. Otherwise the
// skipped members and this one can have decided alone, and nothing but this member's own disk protects that.
func (r *recovery) needsFence() bool {
	unheard := r.skipped | r.omitted
	return r.electorate.getVoters()&unheard != 0 && r.electorate.intersectsEveryQuorum(^unheard.addMember(r.id))
}

// isFenced reports whether every usable report has reached fenceTerm, which it sets at its first call.
func (r *recovery) isFenced(own report) bool {
	highestTerm := own.term
	isReached := true
	for _, peerReport := range r.listUsableReports() {
		highestTerm = max(highestTerm, peerReport.term)
		isReached = isReached && peerReport.term >= r.fenceTerm
	}
	if r.fenceTerm != 0 {
		return isReached
	}
	r.fenceTerm = highestTerm + fenceTermDistance
	return false
}

// preVote is a peer's latest grant of a pre-vote.
type preVote struct{ term, incarnation uint64 }

// admitVote records a granted pre-vote. It returns false for a granted vote that must not count.
func (m *member) admitVote(incoming message) bool {
	// With fewer voters, a skipped and a recovering one are a majority.
	canBeFenced := m.configuration.voters.getQuorumSize() > 2
	if !canBeFenced || incoming.raft.GetReject() {
		return true
	}
	peer := &m.peers[incoming.from]
	grant := preVote{incoming.raft.GetTerm(), incoming.incarnation}
	switch incoming.raft.GetType() {
	case raftpb.MsgPreVoteResp:
		if grant.term == m.log.hardState.term+1 {
			peer.preVote = grant
		}
	case raftpb.MsgVoteResp:
		return peer.preVote == grant || grant.term == m.election.handoverTerm
	}
	return true
}

// recordHandoverCampaign follows Raft's processing of MsgTimeoutNow. The campaign that this begins has no pre-votes,
// and needs none: it is one term ahead of an elected leader.
func (m *member) recordHandoverCampaign() {
	if term := m.node.BasicStatus().GetTerm(); term > m.log.hardState.term {
		m.election.handoverTerm = term
	}
}

// newTermMessage returns a Raft message whose only effect is that its receiver learns of term.
func newTermMessage(from, term uint64) *raftpb.Message {
	return &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &from, Term: &term}
}

// raiseTerm makes this member refuse all Raft messages of terms below term. A recovering member does not store it: if it
// restarts, it learns the term again from the reports.
func (m *member) raiseTerm(term uint64) {
	if m.node == nil {
		m.minimumTerm = max(m.minimumTerm, term)
	} else if term > m.log.hardState.term {
		_ = m.node.Step(newTermMessage(m.id, term))
	}
}
