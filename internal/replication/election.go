package replication

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// rankTicks separates the campaigns of successive members, which makes split votes rare.
	rankTicks = 2
	// maxBackoffShift bounds the doubling of the election timeout after failed elections. Without
	// the doubling, a vote whose fsync outlasts the timeout would never count.
	maxBackoffShift         = 4
	electionsWithoutBackoff = 2
	// The preferred leader must keep up for caughtUpTicks before it gets the leadership.
	caughtUpTicks = 8
	// A leader whose write has been running for stalledWriteTicks yields to a member that is ahead.
	stalledWriteTicks     = 40
	transferIntervalTicks = 200
)

// electionState holds the election timer. It replaces Raft's own, whose randomness cannot be seeded
// and whose range cannot be narrowed (journal/raft-elections.md).
type electionState struct {
	isLeader bool
	// leader is raft.None if no leader is known.
	leader         uint64
	lastLeader     uint64
	lastLeaderTerm uint64
	campaignTick   uint64

	preferredLeader     uint64
	caughtUpTickCount   int
	previousCommitIndex uint64
	nextTransferTick    uint64
	isTransferring      bool
}

// getRank orders the candidates: the preferred leader first, the last leader not counted.
func (m *member) getRank() (rank uint64) {
	if m.id == m.election.preferredLeader {
		return 0
	}
	for _, peer := range m.log.voters {
		if peer != m.election.lastLeader && (peer < m.id || peer == m.election.preferredLeader) {
			rank++
		}
	}
	return rank
}

func (m *member) resetElectionTimer() {
	backoffTerm := m.election.lastLeaderTerm + electionsWithoutBackoff
	shift := min(max(m.log.hardState.term, backoffTerm)-backoffTerm, maxBackoffShift)
	m.election.campaignTick = m.tickCount + (electionTicks+1+rankTicks*m.getRank()+m.random.Uint64N(rankTicks))<<shift
}

// scheduleEarlyCampaign skips the election timeout. It cannot depose a leader that a majority still
// hears, because the campaign begins with a pre-vote.
func (m *member) scheduleEarlyCampaign() {
	m.election.campaignTick = m.tickCount + 1 + rankTicks*m.getRank()
}

// observeDisconnect reacts to the end of a peer's stream, which usually means that it has exited.
func (m *member) observeDisconnect(peer uint64) {
	if m.isServing() && m.election.leader == peer {
		_ = m.node.ForgetLeader()
		m.processReady()
		m.scheduleEarlyCampaign()
	}
}

func (m *member) observeSoftState(state *raft.SoftState) {
	wasLeader := m.election.isLeader
	m.election.leader, m.election.isLeader = state.Lead, state.RaftState == raft.StateLeader
	m.election.isTransferring, m.election.caughtUpTickCount = false, 0
	if state.Lead != raft.None {
		m.election.lastLeader, m.election.lastLeaderTerm = state.Lead, m.log.hardState.term
	}
	if wasLeader || state.Lead != raft.None {
		m.resetElectionTimer()
	}
}

func (m *member) tickElection() {
	if m.election.isLeader {
		m.node.Tick()
		m.transferLeadership()
		return
	}
	m.node.TickQuiesced() //nolint:staticcheck // The only way to expire the leader's lease without Raft's election timer.
	if m.tickCount >= m.election.campaignTick {
		m.resetElectionTimer()
		_ = m.node.Campaign()
	}
}

// transferLeadership hands the leadership to the preferred leader, or away from a stalled disk.
func (m *member) transferLeadership() {
	e := &m.election
	if e.isTransferring {
		e.isTransferring = m.node.BasicStatus().LeadTransferee != raft.None
	}
	isStalled := len(m.writes.active) > 0 && m.tickCount-m.writes.startTick > stalledWriteTicks
	if m.tickCount < e.nextTransferTick || !isStalled && (e.preferredLeader == raft.None || e.preferredLeader == m.id) {
		return
	}
	matchIndexes := make([]uint64, len(m.peers))
	m.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == m.id || m.tickCount-m.peers[id].lastMessageTick <= 2*heartbeatTicks {
			matchIndexes[id] = progress.Match
		}
	})
	e.caughtUpTickCount++
	if matchIndexes[e.preferredLeader] < max(e.previousCommitIndex, 1) {
		e.caughtUpTickCount = 0
	}
	e.previousCommitIndex = m.commitIndex

	target := m.id
	if isStalled {
		for _, peer := range m.log.voters {
			if matchIndexes[peer] > matchIndexes[target] {
				target = peer
			}
		}
	} else if e.caughtUpTickCount >= caughtUpTicks {
		target = e.preferredLeader
	}
	if target != m.id {
		e.isTransferring, e.nextTransferTick = true, m.tickCount+transferIntervalTicks
		m.node.TransferLeader(target)
	}
}
