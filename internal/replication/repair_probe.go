package replication

import "slices"

// repairProbe decides whether a member with a damaged log may discard it. A repair waits for all peers, so unless all of them
// serve it would cost a group of 3 its majority, or the last copy of other entries.
//
// Invariant: a member that tells a peer that it serves has no probe that can still succeed. So of two overlapping probes at
// most one succeeds, that of the lower id.
type repairProbe struct {
	// nonce is 0 unless a probe is running.
	nonce uint64
	// servingPeers have answered the running probe that they serve, and have not begun a recovery since.
	servingPeers memberSet
	// hasSucceeded means that this incarnation is about to end.
	hasSucceeded bool
}

func (m *member) beginRepairProbe() {
	m.repairProbe = repairProbe{nonce: m.random.Uint64() | 1}
	for _, peer := range m.peerIDs {
		m.send(message{to: peer, kind: kindIdentityRequest, nonce: m.repairProbe.nonce})
	}
}

func (m *member) cancelRepairProbe() { m.repairProbe = repairProbe{} }

// areAllPeersServing reports whether this member has peers, and all of them have answered the running probe that they serve.
// An observer is no peer here, because no repair waits for it.
func (m *member) areAllPeersServing() bool {
	peers := m.omitObservers(newMemberSet(m.peerIDs...))
	return peers != 0 && peers&^m.repairProbe.servingPeers == 0
}

// endRepairProbe reports whether the probe has succeeded. A peer with a conflicting log has no copy of this one.
func (m *member) endRepairProbe() bool {
	m.repairProbe = repairProbe{hasSucceeded: m.areAllPeersServing() && !slices.ContainsFunc(m.peerIDs, m.isConflicting)}
	return m.repairProbe.hasSucceeded
}

// answerIdentityRequest treats every request as a peer's probe.
func (m *member) answerIdentityRequest(request message) {
	if request.from < m.id && !m.repairProbe.hasSucceeded {
		m.cancelRepairProbe()
	}
	own := m.getReportWithTerms()
	own.isServing = own.isServing && m.repairProbe == repairProbe{}
	m.send(message{to: request.from, kind: kindIdentityResponse, nonce: request.nonce, report: own})
}

func (p *repairProbe) addResponse(response message) {
	if p.nonce != 0 && response.nonce == p.nonce && response.isServing {
		p.servingPeers = p.servingPeers.addMember(response.from)
	}
}
