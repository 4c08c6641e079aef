package replication

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// A member must keep up for caughtUpTicks before a working leader hands over to it.
	caughtUpTicks = 8
	// A leader whose write has been running for stalledWriteTicks yields to a member that is ahead.
	stalledWriteTicks = 40
	// transferIntervalTicks follows a transfer that failed, during which proposals were held back.
	transferIntervalTicks = 200
	// Raft abandons a transfer after electionTicks, which may be less than a round trip of a leader with a slow link. So an impaired
	// leader repeats it, with no proposal in between, for up to impairedTransferTicks.
	impairedTransferTicks = 120
)

// handoverState is what a leader needs to hand over. It is reset whenever the leadership changes.
type handoverState struct {
	// peers is indexed by member id.
	peers               []handoverPeer
	previousCommitIndex uint64
	nextTransferTick    uint64
	// lastRepetitionTick is the last tick at which an impaired leader may repeat the current transfer.
	lastRepetitionTick uint64
	isTransferring     bool
}

type handoverPeer struct {
	// matchIndex is 0 for a peer that is silent.
	matchIndex        uint64
	caughtUpTickCount int
}

// transferLeadership hands over to the member that chooseLeader returns. A leader calls it at every tick.
func (m *member) transferLeadership() {
	h := &m.handover
	isAbandoned := h.isTransferring && m.node.BasicStatus().LeadTransferee == raft.None
	if isAbandoned {
		h.isTransferring = false
	}
	m.observePeerProgress()
	isRepetition := isAbandoned && m.election.isImpaired && m.tickCount <= h.lastRepetitionTick
	if m.tickCount < h.nextTransferTick && !isRepetition {
		return
	}
	target := m.chooseLeader()
	if target == m.id {
		return
	}
	h.isTransferring = true
	h.nextTransferTick = m.tickCount + transferIntervalTicks
	if !isRepetition {
		h.lastRepetitionTick = m.tickCount + impairedTransferTicks
	}
	m.node.TransferLeader(target)
}

func (m *member) observePeerProgress() {
	h := &m.handover
	if h.peers == nil {
		h.peers = make([]handoverPeer, len(m.peers))
	}
	m.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		peer := &h.peers[id]
		peer.matchIndex = progress.Match
		if id != m.id && m.tickCount-m.peers[id].lastMessageTick > 2*heartbeatTicks {
			peer.matchIndex = 0
		}
		peer.caughtUpTickCount++
		if peer.matchIndex < max(h.previousCommitIndex, 1) {
			peer.caughtUpTickCount = 0
		}
	})
	h.previousCommitIndex = m.commitIndex
}

// chooseLeader returns the member that should lead, which may be this one. Leadership never moves to an impaired
// member, except away from a stalled disk, so it stays where it is if all members are impaired.
func (m *member) chooseLeader() uint64 {
	if len(m.writes.active) > 0 && m.tickCount-m.writes.startTick > stalledWriteTicks {
		return m.findMostCompleteMember()
	}
	if m.canTakeOver(m.election.preferredLeader) {
		return m.election.preferredLeader
	}
	if m.election.isImpaired {
		for _, peer := range m.log.voters {
			if m.canTakeOver(peer) {
				return peer
			}
		}
	}
	return m.id
}

func (m *member) canTakeOver(peer uint64) bool {
	return peer != m.id && !m.peers[peer].isImpaired && m.handover.peers[peer].caughtUpTickCount >= caughtUpTicks
}

func (m *member) hasSuccessor() bool {
	return slices.ContainsFunc(m.log.voters, func(id uint64) bool {
		peer := &m.peers[id]
		return id != m.id && !peer.isImpaired && m.tickCount-peer.lastMessageTick <= electionTicks
	})
}

func (m *member) findMostCompleteMember() uint64 {
	best := m.id
	for _, peer := range m.log.voters {
		if m.handover.peers[peer].matchIndex > m.handover.peers[best].matchIndex {
			best = peer
		}
	}
	return best
}
