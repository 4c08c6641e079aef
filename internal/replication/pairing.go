package replication

import (
	"math/bits"
	"slices"
)

// Pairing lets a member of a group of three restart while another one is gone (journal/raft-pairing.md).
//
// A member that has not heard a peer for long becomes the dependent of the remaining one, its guarantor: it exchanges Raft
// messages with nobody else. Every quorum that includes the dependent then includes the guarantor, so the guarantor's report
// is all that the dependent's recovery needs. Invariants, for a guarantor G that has not lost its disk and a dependent D:
//   - G lists D as a dependent only while D, whenever it serves, ignores the third member. D's recovery always hears from G,
//     so this survives the loss of D's disk.
//   - G lists D only once its term and log have reached those that D had when it began to ignore the third member.
//   - D stops ignoring the third member only after G has durably stopped listing it.

const (
	pairedGroupSize = 3
	// defaultSilenceTicks is how long a peer must be silent before a member depends on the other one.
	defaultSilenceTicks = 200
	// A member polls each peer pollsPerSilence times in that period.
	pollsPerSilence = 20
)

// memberSet is a set of member ids.
type memberSet uint64

func newMemberSet(id uint64) memberSet            { return 1 << id }
func (s memberSet) contains(id uint64) bool       { return s&newMemberSet(id) != 0 }
func (s memberSet) addMember(id uint64) memberSet { return s | newMemberSet(id) }
func (s memberSet) countMembers() int             { return bits.OnesCount64(uint64(s)) }
func (s memberSet) removeMember(id uint64) memberSet {
	return s &^ newMemberSet(id)
}

// pairing is the durable state. Only a recovery that met an old disk leaves two guarantors, until one has released the member.
type pairing struct{ guarantors, dependents memberSet }

// pairingState is the volatile state. Polls have consecutive nonces from firstNonce, which is random.
type pairingState struct {
	firstNonce uint64
	nextNonce  uint64
	// peers is indexed by member id.
	peers []pairingPeer
}

type pairingPeer struct {
	// hasBeenHeard and lastHeardTick count messages of any kind.
	hasBeenHeard  bool
	lastHeardTick uint64
	// isReleaseRequested is set while this member asks its guarantor for a release, in the polls from minReleaseNonce on.
	isReleaseRequested bool
	minReleaseNonce    uint64
	// A response to a poll below minGuaranteeNonce may describe a dependency that has ended.
	minGuaranteeNonce uint64
	// pendingReport is the peer's state as a dependent, which this member has yet to reach.
	pendingReport *report
}

func newPairingState(memberCount int, random uint64) pairingState {
	firstNonce := random >> 1
	return pairingState{firstNonce: firstNonce, nextNonce: firstNonce, peers: make([]pairingPeer, memberCount+1)}
}

// getThirdMember returns the member of a group of three that is neither this one nor peer.
func (m *member) getThirdMember(peer uint64) uint64 { return 1 + 2 + 3 - m.id - peer }

// isIgnored reports whether no Raft message may be exchanged with peer.
func (m *member) isIgnored(peer uint64) bool {
	return m.log.pairing.guarantors.removeMember(peer) != 0 || m.isConflicting(peer)
}

// isDependentOf reports whether peer may begin or continue to list this member as its dependent.
func (m *member) isDependentOf(peer uint64) bool {
	return m.log.pairing.guarantors == newMemberSet(peer) && !m.pairing.peers[peer].isReleaseRequested
}

func (m *member) getSilentTicks(peer uint64) uint64 {
	return m.tickCount - m.pairing.peers[peer].lastHeardTick
}

// isHeard is false for a peer that this incarnation has never heard, so that a restart does not end a dependency.
func (m *member) isHeard(peer uint64) bool {
	return m.pairing.peers[peer].hasBeenHeard && m.getSilentTicks(peer) < m.silenceTicks
}

func (m *member) observeMessage(peer uint64) {
	m.pairing.peers[peer].hasBeenHeard = true
	m.pairing.peers[peer].lastHeardTick = m.tickCount
}

func (m *member) setPairing(next pairing) {
	if next != m.log.pairing {
		m.queueWrite(writeRequest{pairing: &next})
	}
}

// tickPairing runs at every tick of a serving member.
func (m *member) tickPairing() {
	if len(m.log.voters) != pairedGroupSize {
		return
	}
	pollTicks := max(m.silenceTicks/pollsPerSilence, 1)
	for _, peer := range m.log.voters {
		if peer == m.id {
			continue
		}
		m.guaranteeIfCaughtUp(peer)
		if m.updateReleaseRequest(peer) || m.tickCount%pollTicks == 0 {
			m.pollPeer(peer, pollTicks)
		}
	}
}

// updateReleaseRequest asks a guarantor for a release while the third member is heard. It returns true at the start of that.
func (m *member) updateReleaseRequest(peer uint64) bool {
	state := &m.pairing.peers[peer]
	wasRequested := state.isReleaseRequested
	state.isReleaseRequested = m.log.pairing.guarantors.contains(peer) && m.isHeard(m.getThirdMember(peer))
	if wasRequested || !state.isReleaseRequested {
		return false
	}
	state.minReleaseNonce = m.pairing.nextNonce
	return true
}

func (m *member) pollPeer(peer, pollTicks uint64) {
	m.send(message{to: peer, kind: kindPairingRequest, nonce: m.pairing.nextNonce, report: m.getReport(peer)})
	m.pairing.nextNonce++
	if m.getSilentTicks(peer) > 2*pollTicks {
		// A member that recovers, or runs the first release, answers only this. The nonce matches no request for an identity.
		m.send(message{to: peer, kind: kindIdentityRequest})
	}
}

func (m *member) answerPairingRequest(request message) {
	if !request.isDependent {
		m.forgetPendingGuarantee(request.from)
		next := m.log.pairing
		next.dependents = next.dependents.removeMember(request.from)
		m.setPairing(next)
	}
	response := message{to: request.from, kind: kindPairingResponse, nonce: request.nonce, report: m.getReport(request.from)}
	m.queueWrite(writeRequest{response: &response})
}

// forgetPendingGuarantee discards what peer has said, or is yet to say in a response to an earlier poll, about being a dependent.
func (m *member) forgetPendingGuarantee(peer uint64) {
	m.pairing.peers[peer].minGuaranteeNonce = m.pairing.nextNonce
	m.pairing.peers[peer].pendingReport = nil
}

func (m *member) receivePairingResponse(response message) {
	if response.nonce < m.pairing.firstNonce || response.nonce >= m.pairing.nextNonce {
		return
	}
	peer := response.from
	state := &m.pairing.peers[peer]
	next := m.log.pairing
	if state.isReleaseRequested && response.nonce >= state.minReleaseNonce {
		state.isReleaseRequested = false
		next.guarantors = next.guarantors.removeMember(peer)
	} else if next.guarantors == 0 && m.getSilentTicks(m.getThirdMember(peer)) >= m.silenceTicks {
		next.guarantors = newMemberSet(peer)
	}
	m.setPairing(next)
	if response.isDependent && response.nonce >= state.minGuaranteeNonce && state.pendingReport == nil {
		state.pendingReport = &response.report
	}
}

func (m *member) guaranteeIfCaughtUp(peer uint64) {
	state := &m.pairing.peers[peer]
	own := m.getReport(peer)
	if state.pendingReport == nil || own.term < state.pendingReport.term || state.pendingReport.last.isAfter(own.last) {
		return
	}
	state.pendingReport = nil
	next := m.log.pairing
	next.dependents = next.dependents.addMember(peer)
	m.setPairing(next)
}

// isSufficient reports whether recovery needs no other report than peerReport. own is this member's report to that peer.
// A peer that recovers too may have an old disk. But if the two disks guarantee each other, the one that is not old is right.
func isSufficient(peerReport, own report) bool {
	isMutual := peerReport.isDependent && own.isGuarantor && own.isDependent
	return peerReport.isGuarantor && (peerReport.isServing || isMutual)
}

// recoverPairing returns the pairing of a member whose disk has stored, which may be old, and whose recovery used reports.
func recoverPairing(stored pairing, reports map[uint64]report) pairing {
	var recovered pairing
	for peer, peerReport := range reports {
		if peerReport.isGuarantor || stored.guarantors.contains(peer) {
			recovered.guarantors = recovered.guarantors.addMember(peer)
		}
		if peerReport.isDependent && stored.dependents.contains(peer) {
			recovered.dependents = recovered.dependents.addMember(peer)
		}
	}
	return recovered
}

// listAwaitedPeers returns the peers without whose response this member cannot recover, or cannot stop ignoring a peer that it hears.
func (m *member) listAwaitedPeers() []uint64 {
	if m.recovery != nil {
		if m.recovery.verdict.isBlocked() {
			return m.recovery.listLostPeers()
		}
		return m.recovery.listAwaitedPeers()
	}
	var awaited []uint64
	for _, peer := range m.log.voters {
		if m.pairing.peers[peer].isReleaseRequested && !m.isHeard(peer) {
			awaited = append(awaited, peer)
		}
	}
	return awaited
}

// canSkipPeer reports whether this member waits for peer's lost disk. Otherwise it reports whether this member waits for
// peer, does not hear it, and would still wait for a majority without it.
func (m *member) canSkipPeer(peer uint64) bool {
	if m.recovery != nil && m.recovery.verdict.isBlocked() {
		return slices.Contains(m.recovery.listLostPeers(), peer)
	}
	keepsMajority := m.recovery == nil || len(m.recovery.peers) > len(m.log.voters)/2
	return keepsMajority && !m.isHeard(peer) && slices.Contains(m.listAwaitedPeers(), peer)
}

// skipPeer ends every wait for peer, which an operator has declared lost.
func (m *member) skipPeer(peer uint64) {
	if m.recovery != nil {
		if m.recovery.skipPeer(peer) {
			m.continueRecovery()
		}
		return
	}
	m.pairing.peers[peer].isReleaseRequested = false
	next := m.log.pairing
	next.guarantors = next.guarantors.removeMember(peer)
	m.setPairing(next)
}
