package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

func (m *member) getReport(receiver uint64) report {
	last := m.log.terms.getLast()
	return report{
		term: max(m.log.hardState.term, last.term), last: last, isDamaged: m.isDamaged, isServing: m.isServing(),
		isDependent: m.isDependentOf(receiver), isGuarantor: m.log.pairing.dependents.contains(receiver),
	}
}

// continueRecovery performs the step that the recovery phase calls for.
func (m *member) continueRecovery() {
	r := m.recovery
	switch r.phase {
	case phaseCollecting:
		for _, peer := range r.listAwaitedPeers() {
			m.send(message{to: peer, kind: kindReportRequest, nonce: r.nonce})
		}
	case phaseCopying:
		// The request waits for the previous chunk's write, which bounds the memory of a copy.
		m.queueWrite(writeRequest{response: &message{
			to: r.source, kind: kindCopyRequest, nonce: r.nonce, report: report{last: r.target}, terms: slices.Clone(m.log.terms),
		}})
	case phaseComplete:
		// An earlier incarnation may have voted in this term. A vote for itself rules out a second one.
		state := hardState{term: max(r.highestTerm, m.getReport(m.id).term), vote: m.id}
		recovered := recoverPairing(m.log.pairing, r.reports)
		m.queueWrite(writeRequest{hardState: &state, pairing: &recovered, endsRecovery: true})
	}
}

// answerReportRequest fences the requester's earlier incarnations, and reports everything that Raft
// has processed, once that is durable.
func (m *member) answerReportRequest(request message) {
	m.forgetPendingGuarantee(request.from)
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
		m.queueWrite(writeRequest{response: &message{to: request.from, kind: kindReportResponse, nonce: request.nonce, report: m.getReport(request.from)}})
	}
}

// answerCopyRequest sends the chunk that follows the prefix common to both logs, or the base
// snapshot if that is trimmed. It refuses if this log no longer contains the requested last entry.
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
		response.raft = &raftpb.Message{Index: &previous.index, LogTerm: &previous.term, Entries: entries}
	}
	m.send(response)
}

// storeChunk replaces the differing suffix chunk by chunk, as a follower does for a leader. Every
// intermediate log is a prefix of the source's and keeps all entries that both logs share, so an
// interrupted copy loses no committed entry (journal/raft-recovery.md).
func (m *member) storeChunk(response message) {
	chunk, committedIndex := response.raft, m.log.getNewestSnapshotIndex()
	base := convertRaftSnapshot(chunk.GetSnapshot())
	switch {
	case chunk == nil || response.incarnation != m.recovery.reports[response.from].incarnation:
		m.recovery.beginRound(nil)
	case base != nil && base.id.index <= committedIndex, base == nil && chunk.GetIndex() < committedIndex:
		m.err = errDiverged
		return
	case base == nil && !m.log.terms.contains(entryID{chunk.GetLogTerm(), chunk.GetIndex()}):
		m.recovery.beginRound(nil)
	default:
		m.queueWrite(writeRequest{reset: base, entries: chunk.Entries})
		m.recovery.recordChunk(m.log.terms.getLast())
	}
	m.continueRecovery()
}
