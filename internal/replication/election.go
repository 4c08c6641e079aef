package replication

import (
	"math/bits"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bilmora/genpin/internal/leadership"
	"github.com/bilmora/genpin/internal/membership"
)

const (
	// rankTicks separates the campaigns of successive members, which makes split votes rare.
	rankTicks = 2
	// maxBackoffShift bounds the doubling of the election timeout after failed elections. Without
	// the doubling, a vote whose fsync outlasts the timeout would never count.
	maxBackoffShift         = 4
	electionsWithoutBackoff = 2
	// splitVoteRoundTrips are added to the range of the timeout once it backs off.
	splitVoteRoundTrips = 4
	// maxBackoffTerms is the largest term increase that counts as failed elections. A larger one is the start of an epoch.
	maxBackoffTerms = 100
)

// electionState holds the election timer. It replaces Raft's own, whose randomness cannot be seeded
// and whose range cannot be narrowed (journal/raft-elections.md).
type electionState struct {
	isLeader bool
	// leader is raft.None if no leader is known.
	leader         uint64
	lastLeader     uint64
	lastLeaderTerm uint64
	// firstIndex is that of the entry with which this member last began to lead.
	firstIndex   uint64
	campaignTick uint64
	// preVoteEndTick is when the answers to this member's latest pre-vote are overdue.
	preVoteEndTick uint64
	// leaseEndTick is when Raft stops ignoring pre-votes because of the leader's last message. heldPreVote is the latest
	// one since that message, or nil.
	leaseEndTick uint64
	heldPreVote  *message
	// handoverTerm is that of the latest campaign which a leader has requested.
	handoverTerm uint64

	preferredLeader uint64
	fitness         leadership.Fitness
	maxReportAge    time.Duration
	// roundTrip is that of HostConfig.Timing.
	roundTrip time.Duration
}

// getRank orders the candidates: the preferred leader first, the last leader not counted, and last a member that is
// impaired, less fit than the last leader, joining or leaving.
func (m *member) getRank() (rank uint64) {
	fitness := m.election.fitness
	leaderFitness := m.peers[m.election.lastLeader].fitness
	// The last leader usually had the best site, and a lost site makes every other member reach fewer.
	leaderFitness.Reach = fitness.Reach
	hasLeaderReport := m.election.lastLeader != raft.None && m.election.lastLeader != m.id
	isLessFit := hasLeaderReport && fitness.FindDefect(leaderFitness) != leadership.NoDefect
	if fitness.IsImpaired || isLessFit || m.view.FindByID(m.id).State != membership.StateActive {
		rank = uint64(m.configuration.voters.countMembers())
	}
	if m.id == m.election.preferredLeader {
		return rank
	}
	for rest := m.configuration.voters; rest != 0; rest &= rest - 1 {
		if peer := uint64(bits.TrailingZeros64(uint64(rest))); peer != m.election.lastLeader && (peer < m.id || peer == m.election.preferredLeader) {
			rank++
		}
	}
	return rank
}

func (m *member) getHeartbeatTicks() int {
	if m.failsOverQuickly {
		return 1
	}
	return heartbeatTicks
}

func (m *member) resetElectionTimer() {
	if m.log.hardState.term > m.election.lastLeaderTerm+maxBackoffTerms {
		m.election.lastLeaderTerm = m.log.hardState.term
	}
	backoffTerm := m.election.lastLeaderTerm + electionsWithoutBackoff
	shift := min(max(m.log.hardState.term, backoffTerm)-backoffTerm, maxBackoffShift)
	timeoutTicks := electionTicks + 1 + rankTicks*m.getRank() + m.random.Uint64N(rankTicks)
	if m.failsOverQuickly {
		timeoutTicks = (timeoutTicks + 1) / 2
	}
	m.election.campaignTick = m.tickCount + timeoutTicks<<shift + m.getRankDelay()
	// Members that disagree on the last leader can have one rank. Only chance then ends their split votes.
	if shift > 0 {
		m.election.campaignTick += m.random.Uint64N(rankTicks + splitVoteRoundTrips*m.getRoundTripTicks())
	}
}

// getRankDelay separates the campaigns of successive members by a further round trip. Between sites, the second would
// otherwise begin before it has heard of the first, and split the vote.
func (m *member) getRankDelay() (tickCount uint64) { return m.getRank() * m.getRoundTripTicks() }

func (m *member) getRoundTripTicks() uint64 {
	if m.election.roundTrip == 0 {
		return 0
	}
	return uint64((m.election.roundTrip + m.tickInterval - 1) / m.tickInterval)
}

// scheduleEarlyCampaign skips the election timeout. It cannot depose a leader that a majority still
// hears, because the campaign begins with a pre-vote.
func (m *member) scheduleEarlyCampaign() {
	m.election.campaignTick = m.tickCount + 1 + rankTicks*m.getRank() + m.getRankDelay()
}

// observeDisconnect reacts to the end of a peer's stream, which usually means that it has exited.
func (m *member) observeDisconnect(peer uint64) {
	if m.isServing() && m.election.leader == peer {
		_ = m.node.ForgetLeader()
		m.processReady()
		m.scheduleEarlyCampaign()
	}
}

// isBehindLostLink reports whether this member has just lost the site of leader, and reaches a majority without it. It
// then takes the leader for silent. A saturated link still delivers heartbeats, ever later, and would deliver a handover
// only after the log that is queued in it.
func (m *member) isBehindLostLink(leader uint64) bool {
	reach := m.election.fitness.Reach
	unreachable := memberSet(reach.UnreachableMembers)
	return reach.HasLostSite && unreachable.contains(leader) && m.configuration.voters.hasQuorum(^unreachable)
}

// outranksPreVote reports whether request has crossed this member's own pre-vote, and yields to it. Granting each
// other's would split the vote, for certain among two voters. The lower id wins unless its log is behind.
func (m *member) outranksPreVote(request *raftpb.Message) bool {
	if m.tickCount >= m.election.preVoteEndTick || request.GetFrom() < m.id {
		return false
	}
	isSameTerm := request.GetTerm() == m.log.hardState.term+1
	isBehind := entryID{request.GetLogTerm(), request.GetIndex()}.isAfter(m.log.terms.getLast())
	return isSameTerm && !isBehind
}

func (m *member) recordLeaderMessage(term uint64) {
	m.election.lastLeaderTerm = term
	m.election.leaseEndTick = m.tickCount + uint64(electionTicks*m.getHeartbeatTicks()/heartbeatTicks)
	m.election.heldPreVote = nil
	m.resetElectionTimer()
}

func (m *member) isInLeaderLease() bool {
	return m.election.leader != raft.None && !m.election.isLeader && m.tickCount < m.election.leaseEndTick
}

// receivePreVote handles a request of an accepted incarnation. Followers lose their leader at different times, so the first
// to campaign often finds the other still in the lease, or with a longer log. Either would cost a further timeout. So a request
// waits for the end of the lease, like a delayed message, and one that must be refused starts this member's own campaign.
func (m *member) receivePreVote(incoming message) {
	request := incoming.raft
	if m.isInLeaderLease() {
		m.election.heldPreVote = &incoming
		// Raft would not take the term of a pre-vote (fence.go).
		m.raiseTerm(request.GetTerm() - 1)
		return
	}
	if m.outranksPreVote(request) {
		return
	}
	m.receiveRaftMessage(request)
	// With more voters the candidate may win without this member.
	needsThisVote := m.configuration.voters.getQuorumSize() <= 2
	isRefused := m.log.terms.getLast().isAfter(entryID{request.GetLogTerm(), request.GetIndex()})
	isCampaigning := m.tickCount < m.election.preVoteEndTick || m.node.BasicStatus().RaftState == raft.StateCandidate
	if needsThisVote && isRefused && !isCampaigning && !m.election.isLeader {
		m.election.campaignTick = m.tickCount
		m.campaignIfDue()
	}
}

func (m *member) releaseHeldPreVote() {
	held := m.election.heldPreVote
	if held == nil || m.isInLeaderLease() {
		return
	}
	m.election.heldPreVote = nil
	if held.incarnation == m.peers[held.from].acceptedIncarnation && m.configuration.members.contains(held.from) {
		m.receivePreVote(*held)
	}
}

func (m *member) observeSoftState(state *raft.SoftState) {
	wasLeader := m.election.isLeader
	m.election.leader, m.election.isLeader = state.Lead, state.RaftState == raft.StateLeader
	m.handover = handoverState{}
	if m.election.isLeader && !wasLeader {
		m.election.firstIndex = m.log.terms.getLast().index
	}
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
	if m.isBehindLostLink(m.election.leader) {
		m.observeDisconnect(m.election.leader)
	}
	// With quicker heartbeats the leader's lease expires sooner. The leader keeps its own timeout, to hear a distant majority.
	for range heartbeatTicks / m.getHeartbeatTicks() {
		m.node.TickQuiesced() //nolint:staticcheck // The only way to expire the leader's lease without Raft's election timer.
	}
	m.releaseHeldPreVote()
	m.campaignIfDue()
}

func (m *member) campaignIfDue() {
	if m.tickCount >= m.election.campaignTick {
		m.resetElectionTimer()
		if m.configuration.voters.contains(m.id) {
			m.election.preVoteEndTick = m.tickCount + rankTicks + m.getRoundTripTicks()
			_ = m.node.Campaign()
		} else {
			_ = m.node.ForgetLeader()
		}
	}
}
