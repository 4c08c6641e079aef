package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/bilmora/genpin/internal/leadership"
	"github.com/bilmora/genpin/internal/membership"
)

const (
	// A member must keep up for caughtUpTicks before a working leader hands over to it.
	caughtUpTicks = 8
	// A disk is stalled once a write has been running for stalledWriteTicks.
	stalledWriteTicks = 40
	// transferIntervalTicks follows a transfer that failed, during which proposals were held back.
	transferIntervalTicks = 200
	// Raft abandons a transfer after electionTicks, which may be less than a round trip of a leader with a slow link.
	// So a leader with a defect repeats it, with no proposal in between, for up to repeatedTransferTicks.
	repeatedTransferTicks = 120
)

// handoverState is what a leader needs to hand over. It is reset whenever the leadership changes.
type handoverState struct {
	// followers are the active voters, in the order of their ids. caughtUpTickCounts has the same indexes.
	followers          []leadership.Follower
	caughtUpTickCounts []int
	ownMatchIndex      uint64
	tenure             time.Duration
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
	h.tenure += m.tickInterval
	isAbandoned := h.isTransferring && m.node.BasicStatus().LeadTransferee == raft.None
	if isAbandoned {
		h.isTransferring = false
	}
	fitness := m.election.fitness
	isLeaving := m.view.FindByID(m.id).State == membership.StateLeaving
	fitness.IsImpaired = fitness.IsImpaired || isLeaving
	m.observeFollowers(fitness)
	target, defect := leadership.SelectLeader(leadership.Leader{
		ID: m.id, Fitness: fitness, MatchIndex: h.ownMatchIndex, PreferredID: m.election.preferredLeader,
		MaxReportAge: m.election.maxReportAge, Tenure: h.tenure,
		IsDiskStalled: m.getStalledWriteTicks() > 0,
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
		if defect != leadership.NoDefect && !isLeaving {
			m.logHandover(target, defect)
		}
	}
	m.node.TransferLeader(target)
}

func (m *member) observeFollowers(ownFitness leadership.Fitness) {
	h := &m.handover
	if h.followers == nil {
		h.followers = []leadership.Follower{}
		for _, id := range m.getSuccessors().listIDs() {
			h.followers = append(h.followers, leadership.Follower{ID: id})
		}
		h.caughtUpTickCounts = make([]int, len(h.followers))
	}
	m.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == m.id {
			h.ownMatchIndex = progress.Match
		} else if index := slices.IndexFunc(h.followers, func(f leadership.Follower) bool { return f.ID == id }); index >= 0 {
			m.observeFollower(index, progress.Match, ownFitness)
		}
	})
	copy(h.pastCommitIndexes[1:], h.pastCommitIndexes[:])
	h.pastCommitIndexes[0] = m.commitIndex
}

func (m *member) observeFollower(index int, matchIndex uint64, ownFitness leadership.Fitness) {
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
		follower.Fitness = ownFitness
	}
	follower.Observe(ownFitness, m.tickInterval)
}

// isResponsive reports whether Raft has had a message from peer within an election timeout.
func (m *member) isResponsive(peer uint64) bool {
	return m.tickCount-m.peers[peer].lastMessageTick <= electionTicks
}

// getSuccessors returns the peers to which this member may hand over.
func (m *member) getSuccessors() memberSet {
	return m.configuration.voters.removeMember(m.id) & selectMembers(m.view, membership.StateActive)
}

func (m *member) hasSuccessor() bool {
	return slices.ContainsFunc(m.getSuccessors().listIDs(), func(id uint64) bool {
		return m.isResponsive(id) && !m.peers[id].fitness.IsImpaired
	})
}
