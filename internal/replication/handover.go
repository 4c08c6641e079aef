package replication

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/bilmora/genpin/internal/leadership"
)

const (
	// A member must keep up for caughtUpTicks before a working leader hands over to it.
	caughtUpTicks = 8
	// A leader's disk is stalled once a write has been running for stalledWriteTicks.
	stalledWriteTicks = 40
	// transferIntervalTicks follows a transfer that failed, during which proposals were held back.
	transferIntervalTicks = 200
	// Raft abandons a transfer after electionTicks, which may be less than a round trip of a leader with a slow link.
	// So a leader with a defect repeats it, with no proposal in between, for up to repeatedTransferTicks.
	repeatedTransferTicks = 120
)

// handoverState is what a leader needs to hand over. It is reset whenever the leadership changes.
type handoverState struct {
	// followers are in the order of their ids. caughtUpTickCounts has the same indexes.
	followers          []leadership.Follower
	caughtUpTickCounts []int
	ownMatchIndex      uint64
	// pastCommitIndexes has the commit index of each earlier tick, the latest first.
	pastCommitIndexes [electionTicks]uint64
	nextTransferTick  uint64
	// lastRepetitionTick is the last tick at which a leader with a defect may repeat the current transfer.
	lastRepetitionTick uint64
	isTransferring     bool
}

// transferLeadership hands over to the member that package leadership selects. A leader calls it at every tick.
func (m *member) transferLeadership() {
	h := &m.handover
	isAbandoned := h.isTransferring && m.node.BasicStatus().LeadTransferee == raft.None
	if isAbandoned {
		h.isTransferring = false
	}
	m.observeFollowers()
	target, defect := leadership.SelectLeader(leadership.Leader{
		ID: m.id, Fitness: m.election.fitness, MatchIndex: h.ownMatchIndex, PreferredID: m.election.preferredLeader,
		MaxReportAge:  m.election.maxReportAge,
		IsDiskStalled: len(m.writes.active) > 0 && m.tickCount-m.writes.startTick > stalledWriteTicks,
	}, h.followers)
	isRepetition := isAbandoned && defect != leadership.NoDefect && m.tickCount <= h.lastRepetitionTick
	isDue := m.tickCount >= h.nextTransferTick || isRepetition
	if target == m.id || !isDue {
		return
	}
	h.isTransferring = true
	h.nextTransferTick = m.tickCount + transferIntervalTicks
	if !isRepetition {
		h.lastRepetitionTick = m.tickCount + repeatedTransferTicks
		if defect != leadership.NoDefect {
			m.logHandover(target, defect)
		}
	}
	m.node.TransferLeader(target)
}

func (m *member) observeFollowers() {
	h := &m.handover
	if h.followers == nil {
		for _, id := range m.log.voters {
			if id != m.id {
				h.followers = append(h.followers, leadership.Follower{ID: id})
			}
		}
		h.caughtUpTickCounts = make([]int, len(h.followers))
	}
	m.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == m.id {
			h.ownMatchIndex = progress.Match
		} else {
			m.observeFollower(slices.IndexFunc(h.followers, func(f leadership.Follower) bool { return f.ID == id }), progress.Match)
		}
	})
	copy(h.pastCommitIndexes[1:], h.pastCommitIndexes[:])
	h.pastCommitIndexes[0] = m.commitIndex
}

func (m *member) observeFollower(index int, matchIndex uint64) {
	h := &m.handover
	follower := &h.followers[index]
	peer := &m.peers[follower.ID]
	silentTicks := m.tickCount - peer.lastMessageTick
	follower.MatchIndex = matchIndex
	if silentTicks > 2*heartbeatTicks {
		follower.MatchIndex = 0
	}
	h.caughtUpTickCounts[index]++
	// A follower outside the nearest majority trails the commit index by up to its distance.
	distanceTicks := int((peer.fitness.Reach.Distance + m.tickInterval - 1) / m.tickInterval)
	if follower.MatchIndex < max(h.pastCommitIndexes[min(distanceTicks, electionTicks-1)], 1) {
		h.caughtUpTickCounts[index] = 0
	}
	follower.IsCaughtUp = h.caughtUpTickCounts[index] >= caughtUpTicks
	follower.Fitness = peer.fitness
	if !m.isResponsive(follower.ID) {
		// An old report says nothing about a fault that has begun since.
		follower.Fitness = m.election.fitness
	}
	follower.Observe(m.election.fitness, m.tickInterval)
}

// isResponsive reports whether Raft has had a message from peer within an election timeout.
func (m *member) isResponsive(peer uint64) bool {
	return m.tickCount-m.peers[peer].lastMessageTick <= electionTicks
}

func (m *member) hasSuccessor() bool {
	return slices.ContainsFunc(m.peerIDs, func(id uint64) bool { return m.isResponsive(id) && !m.peers[id].fitness.IsImpaired })
}
