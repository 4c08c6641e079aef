package replication

import (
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

// pairing is the durable state. Only a recovery that met an old disk leaves two guarantors, until one has released the member.
type pairing struct{ guarantors, dependents memberSet }

// pairingMember is what a pairingProtocol needs from its member.
type pairingMember interface {
	getReport(receiver uint64) report
	send(message)
	queueWrite(writeRequest)
}

// pairingProtocol is one incarnation's side of the pairing. In a group of another size than three it does nothing.
type pairingProtocol struct {
	member   pairingMember
	contacts *contacts
	peerIDs  []uint64
	// stored is the durable state as it will be once the queued writes are complete.
	stored pairing
	// Polls have consecutive nonces from firstNonce, which is random.
	firstNonce uint64
	nextNonce  uint64
	peers      map[uint64]*pairingPeer
}

func newPairingProtocol(member pairingMember, contacts *contacts, peerIDs []uint64, stored pairing, random uint64) *pairingProtocol {
	p := &pairingProtocol{
		member: member, contacts: contacts, peerIDs: peerIDs, stored: stored,
		firstNonce: random >> 1, nextNonce: random >> 1, peers: map[uint64]*pairingPeer{},
	}
	for _, peer := range peerIDs {
		p.peers[peer] = &pairingPeer{}
	}
	return p
}

type pairingPeer struct {
	// isReleaseRequested is set while this member asks its guarantor for a release, in the polls from minReleaseNonce on.
	isReleaseRequested bool
	minReleaseNonce    uint64
	// A response to a poll below minGuaranteeNonce may describe a dependency that has ended.
	minGuaranteeNonce uint64
	// pendingReport is the peer's state as a dependent, which this member has yet to reach.
	pendingReport *report
}

// getThirdMember returns the member of a group of three that is neither this one nor peer.
func (p *pairingProtocol) getThirdMember(peer uint64) uint64 {
	if peer == p.peerIDs[0] {
		return p.peerIDs[1]
	}
	return p.peerIDs[0]
}

// isIgnored reports whether no Raft message may be exchanged with peer.
func (p *pairingProtocol) isIgnored(peer uint64) bool {
	return p.stored.guarantors.removeMember(peer) != 0
}

// isDependentOf reports whether peer may begin or continue to list this member as its dependent.
func (p *pairingProtocol) isDependentOf(peer uint64) bool {
	return p.stored.guarantors == newMemberSet(peer) && !p.peers[peer].isReleaseRequested
}

func (p *pairingProtocol) isGuarantorOf(peer uint64) bool { return p.stored.dependents.contains(peer) }

// listGuarantors returns the peers without which this member takes part in no quorum.
func (p *pairingProtocol) listGuarantors() []uint64 {
	return slices.DeleteFunc(slices.Clone(p.peerIDs), func(peer uint64) bool { return !p.stored.guarantors.contains(peer) })
}

// listAwaitedPeers returns the silent guarantors, without whose release this member must ignore a peer that it hears.
func (p *pairingProtocol) listAwaitedPeers() []uint64 {
	return slices.DeleteFunc(slices.Clone(p.peerIDs), func(peer uint64) bool {
		return !p.peers[peer].isReleaseRequested || p.contacts.isHeard(peer)
	})
}

// skipPeer ends the dependency on peer without its release.
func (p *pairingProtocol) skipPeer(peer uint64) {
	p.peers[peer].isReleaseRequested = false
	next := p.stored
	next.guarantors = next.guarantors.removeMember(peer)
	p.setPairing(next)
}

func (p *pairingProtocol) setPairing(next pairing) {
	if next != p.stored {
		p.stored = next
		p.member.queueWrite(writeRequest{pairing: &next})
	}
}

// tick runs at every tick of a serving member.
func (p *pairingProtocol) tick() {
	if len(p.peerIDs)+1 != pairedGroupSize {
		return
	}
	pollTicks := max(p.contacts.silenceTicks/pollsPerSilence, 1)
	for _, peer := range p.peerIDs {
		p.guaranteeIfCaughtUp(peer)
		if p.updateReleaseRequest(peer) || p.contacts.tickCount%pollTicks == 0 {
			p.pollPeer(peer, pollTicks)
		}
	}
}

// updateReleaseRequest asks a guarantor for a release while the third member is heard. It returns true at the start of that.
func (p *pairingProtocol) updateReleaseRequest(peer uint64) bool {
	state := p.peers[peer]
	wasRequested := state.isReleaseRequested
	state.isReleaseRequested = p.stored.guarantors.contains(peer) && p.contacts.isHeard(p.getThirdMember(peer))
	if wasRequested || !state.isReleaseRequested {
		return false
	}
	state.minReleaseNonce = p.nextNonce
	return true
}

func (p *pairingProtocol) pollPeer(peer, pollTicks uint64) {
	p.member.send(message{to: peer, kind: kindPairingRequest, nonce: p.nextNonce, report: p.member.getReport(peer)})
	p.nextNonce++
	if p.contacts.getSilentTicks(peer) > 2*pollTicks {
		// A member that recovers answers only this. The nonce matches no request for an identity.
		p.member.send(message{to: peer, kind: kindIdentityRequest})
	}
}

func (p *pairingProtocol) answerPoll(request message) {
	if !request.isDependent {
		p.forgetPendingGuarantee(request.from)
		next := p.stored
		next.dependents = next.dependents.removeMember(request.from)
		p.setPairing(next)
	}
	response := message{to: request.from, kind: kindPairingResponse, nonce: request.nonce, report: p.member.getReport(request.from)}
	p.member.queueWrite(writeRequest{response: &response})
}

// forgetPendingGuarantee discards what peer has said, or is yet to say in a response to an earlier poll, about being a dependent.
func (p *pairingProtocol) forgetPendingGuarantee(peer uint64) {
	p.peers[peer].minGuaranteeNonce = p.nextNonce
	p.peers[peer].pendingReport = nil
}

func (p *pairingProtocol) receivePollResponse(response message) {
	if response.nonce < p.firstNonce || response.nonce >= p.nextNonce {
		return
	}
	peer := response.from
	state := p.peers[peer]
	next := p.stored
	if state.isReleaseRequested && response.nonce >= state.minReleaseNonce {
		state.isReleaseRequested = false
		next.guarantors = next.guarantors.removeMember(peer)
	} else if next.guarantors == 0 && p.contacts.isSilent(p.getThirdMember(peer)) {
		next.guarantors = newMemberSet(peer)
	}
	p.setPairing(next)
	if response.isDependent && response.nonce >= state.minGuaranteeNonce && state.pendingReport == nil {
		state.pendingReport = &response.report
	}
}

func (p *pairingProtocol) guaranteeIfCaughtUp(peer uint64) {
	state := p.peers[peer]
	own := p.member.getReport(peer)
	if state.pendingReport == nil || own.term < state.pendingReport.term || state.pendingReport.last.isAfter(own.last) {
		return
	}
	state.pendingReport = nil
	next := p.stored
	next.dependents = next.dependents.addMember(peer)
	p.setPairing(next)
}

// isSufficient reports whether recovery needs no other report than peerReport. own is this member's report to that peer.
// A peer that recovers too may have an old disk. But if the two disks guarantee each other, the one that is not old is right.
func isSufficient(peerReport, own report) bool {
	isMutual := peerReport.isDependent && own.isGuarantor && own.isDependent
	return peerReport.isGuarantor && (peerReport.isServing || isMutual)
}

// recoverState corrects the stored state, which may be from an old disk, by the reports that recovery has used.
// The caller must write the result.
func (p *pairingProtocol) recoverState(reports map[uint64]report) pairing {
	var recovered pairing
	for peer, peerReport := range reports {
		if peerReport.isGuarantor || p.stored.guarantors.contains(peer) {
			recovered.guarantors = recovered.guarantors.addMember(peer)
		}
		if peerReport.isDependent && p.stored.dependents.contains(peer) {
			recovered.dependents = recovered.dependents.addMember(peer)
		}
	}
	p.stored = recovered
	return recovered
}
