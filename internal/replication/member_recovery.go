package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/bilmora/genpin/internal/membership"
)

func (m *member) getReportWithTerms() report {
	last := m.log.terms.getLast()
	latest := *m.log.configurations.getLatest()
	latest.view = membership.View{}
	return report{
		incarnation: m.incarnation,
		term:        max(m.log.hardState.term, last.term, m.minimumTerm),
		last:        last,
		terms:       m.log.getAllTerms(),
		committed:   m.log.committed,
		isEmpty:     m.log.hardState.term == 0,
		isDamaged:   m.isDamaged,
		isServing:   m.isServing(),
		isLeader:    m.election.isLeader,
		viewVersion: m.view.GetVersion(),

		configuration:            &latest,
		isConfigurationCommitted: latest.id.index <= m.getCommittedIndex(),
	}
}

// continueRecovery performs the step that the recovery phase calls for.
func (m *member) continueRecovery() {
	switch r := m.recovery; r.phase {
	case phaseCollecting:
		m.raiseTerm(r.fenceTerm)
		for _, request := range r.listReportRequests() {
			m.send(request)
		}
	case phaseCopying:
		// The request waits for the previous chunk's write, which bounds the memory of a copy.
		m.queueWrite(writeRequest{response: new(r.newCopyRequest(m.log.terms))})
	case phaseComplete:
		m.completeRecovery()
	}
}

func (m *member) completeRecovery() {
	r := m.recovery
	own := m.getReportWithTerms()
	if m.applied.index >= own.terms.getBase().index && !own.terms.contains(m.applied) {
		m.err = errStateAhead
		return
	}
	m.queueWrite(r.newFinalWrite(own, m.damagedTerm))
	for _, peer := range r.verdict.foreign {
		m.observeTerms(peer, r.reports[peer])
	}
}

// listAwaitedPeers returns the peers without whose response this member cannot recover, or its group cannot elect a leader.
func (m *member) listAwaitedPeers() []uint64 {
	switch {
	case m.recovery == nil:
		return m.listBlockingVoters()
	case m.recovery.verdict.isBlocked():
		return m.recovery.listLostPeers()
	default:
		return m.recovery.listAwaitedPeers()
	}
}

// canSkipPeer reports whether an operator may end this member's wait for peer.
func (m *member) canSkipPeer(peer uint64) bool {
	if m.recovery != nil {
		return m.recovery.canSkipPeer(peer, m.contacts)
	}
	return slices.Contains(m.listBlockingVoters(), peer)
}

// skipPeer ends every wait for peer, which an operator has declared lost.
func (m *member) skipPeer(peer uint64) {
	if m.recovery == nil {
		m.configuration.skipped = m.configuration.skipped.addMember(peer)
		m.processReady()
	} else if m.recovery.skipPeer(peer, m.getReportWithTerms()) {
		m.continueRecovery()
	}
}

// repeatSkips applies declaredLost, with the checks of an operator's command. Those pass for a peer that this incarnation
// has never heard, so one that has returned first gets pollTicks to answer.
func (m *member) repeatSkips() {
	if m.tickCount < pollTicks {
		return
	}
	for _, peer := range m.declaredLost.listIDs() {
		if m.recovery != nil && m.canSkipPeer(peer) {
			m.skipPeer(peer)
		}
	}
}

// answerReportRequest fences the requester's earlier incarnations, and reports everything that Raft
// has processed, once that is durable.
func (m *member) answerReportRequest(request message) {
	m.repairProbe.servingPeers = m.repairProbe.servingPeers.removeMember(request.from)
	peer := &m.peers[request.from]
	if peer.recoveringIncarnation != request.incarnation {
		peer.recoveringIncarnation, peer.acceptedIncarnation, peer.identityNonce = request.incarnation, 0, m.random.Uint64()
		m.requestIdentity(request.from)
		if m.recovery != nil {
			m.recovery.observeIncarnation(request.from, request.incarnation)
		}
	}
	if peer.pendingReportNonce != request.nonce {
		peer.pendingReportNonce = request.nonce
		m.queueWrite(writeRequest{response: &message{to: request.from, kind: kindReportResponse, nonce: request.nonce, report: m.getReportWithTerms()}})
	}
}

// answerCopyRequest sends the chunk that follows the prefix common to both logs, or the base
// snapshot if that is trimmed. It refuses if this log no longer contains the requested last entry.
// The field Commit of a chunk holds the index up to which this log may be trimmed.
func (m *member) answerCopyRequest(request message) {
	response := message{to: request.from, kind: kindCopyResponse, nonce: request.nonce}
	match := m.log.terms.findMatch(request.terms)
	switch {
	case !m.log.terms.contains(request.last) || match >= request.last.index:
	case match < m.log.terms.getBase().index:
		base, _ := m.log.Snapshot()
		response.raft = &raftpb.Message{Snapshot: base}
	default:
		previous, _ := m.log.terms.getID(match)
		entries, _ := m.log.Entries(match+1, request.last.index+1, maxChunkBytes)
		trimIndex := max(m.log.terms.getBase().index, min(m.allowedTrimIndex, m.raftAppliedIndex))
		response.raft = &raftpb.Message{Index: &previous.index, LogTerm: &previous.term, Entries: entries, Commit: &trimIndex}
		if match == 0 {
			response.configuration = new(m.log.configurations[0])
		}
	}
	m.send(response)
}

// freeSpaceForCopy discards what the source of a running copy makes unnecessary: the entries that it may trim, and a damaged log.
func (m *member) freeSpaceForCopy(sourceTrimIndex uint64) {
	m.trimLog(sourceTrimIndex)
	if m.isDamaged && !m.recovery.needsDamagedLog(m.getReportWithTerms(), m.damagedTerm) {
		m.queueWrite(writeRequest{removesDamagedLog: true})
	}
}

// storeChunk replaces the differing suffix chunk by chunk, as a follower does for a leader. Every
// intermediate log is a prefix of the source's and keeps all entries that both logs share, so an
// interrupted copy loses no committed entry (journal/raft-recovery.md).
func (m *member) storeChunk(response message) {
	isUsable, err := m.recovery.checkChunk(response, m.log.terms, m.log.getNewestSnapshotIndex())
	if err != nil {
		m.err = err
		return
	}
	if chunk := response.raft; isUsable {
		if m.diskSpace != SpaceSufficient {
			m.freeSpaceForCopy(chunk.GetCommit())
		}
		if !m.hasSpaceFor(chunk.Entries) {
			m.recovery.copyTimeoutTicks = minCopyTimeoutTicks // The timeout repeats the request.
			return
		}
		request := newAppendRequest(convertRaftSnapshot(chunk.GetSnapshot()), &response.report, chunk.Entries)
		if chunk.GetIndex() == 0 {
			request.baseConfiguration = response.configuration
		}
		m.queueWrite(request)
		m.recovery.recordChunk(m.log.terms.getLast())
	}
	m.continueRecovery()
}
