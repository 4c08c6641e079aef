package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

func (m *member) getReport(receiver uint64) report {
	last := m.log.terms.getLast()
	return report{
		term: max(m.log.hardState.term, last.term, m.minimumTerm), last: last, isDamaged: m.isDamaged, isServing: m.isServing(),
		incarnation: m.incarnation, isEmpty: m.log.hardState.term == 0,
		isDependent: m.isDependentOf(receiver), isGuarantor: m.log.pairing.dependents.contains(receiver),
	}
}

func (m *member) getReportWithHistory(receiver uint64) report {
	own := m.getReport(receiver)
	own.terms, own.committed = m.log.getHistory(), m.log.committed
	return own
}

// continueRecovery performs the step that the recovery phase calls for.
func (m *member) continueRecovery() {
	r := m.recovery
	switch r.phase {
	case phaseCollecting:
		for _, peer := range r.listAwaitedPeers() {
			m.sendFence(peer)
			m.send(message{to: peer, kind: kindReportRequest, nonce: r.nonce})
		}
	case phaseCopying:
		// The request waits for the previous chunk's write, which bounds the memory of a copy.
		m.queueWrite(writeRequest{response: &message{
			to: r.source, kind: kindCopyRequest, nonce: r.nonce, report: report{last: r.target, terms: slices.Clone(m.log.terms)},
		}})
	case phaseComplete:
		m.completeRecovery()
	}
}

func (m *member) completeRecovery() {
	r, own := m.recovery, m.getReportWithHistory(m.id)
	if m.applied.index >= own.terms.getBase().index && !own.terms.contains(m.applied) {
		m.err = errStateAhead
		return
	}
	// An earlier incarnation may have voted in this term. A vote for itself rules out a second one.
	state := hardState{term: r.selectTerm(own), vote: m.id}
	reports, committed := r.listUsableReports(), own.committed
	for _, peerReport := range reports {
		if peerReport.committed.isAfter(committed) {
			committed = peerReport.committed
		}
	}
	recovered := recoverPairing(m.log.pairing, reports)
	m.queueWrite(writeRequest{hardState: &state, pairing: &recovered, committed: &committed, endsRecovery: true, keepsDamagedLog: m.needsDamagedLog()})
	for _, peer := range r.verdict.foreign {
		m.observeHistory(peer, r.reports[peer])
	}
}

// needsDamagedLog reports whether the quarantined log may have committed entries that no peer has. The term shows that
// the group has resumed from a minority of its disks, also to an incarnation that has not seen them lost.
func (m *member) needsDamagedLog() bool {
	term := m.recovery.selectTerm(m.getReportWithHistory(m.id))
	return m.recovery.hasSeenLostMajority || !HasKeptMajority(GetEpoch(m.damagedTerm), GetEpoch(term))
}

// expireVerdict forgets a verdict that blocks recovery once a peer is silent, so that the status names that peer instead.
func (m *member) expireVerdict() {
	if r := m.recovery; r.verdict.isBlocked() && slices.ContainsFunc(r.listAwaitedPeers(), func(peer uint64) bool { return !m.isHeard(peer) }) {
		r.verdict = verdict{}
	}
}

// answerReportRequest fences the requester's earlier incarnations, and reports everything that Raft
// has processed, once that is durable.
func (m *member) answerReportRequest(request message) {
	m.forgetPendingGuarantee(request.from)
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
		m.queueWrite(writeRequest{response: &message{to: request.from, kind: kindReportResponse, nonce: request.nonce, report: m.getReportWithHistory(request.from)}})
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
	}
	m.send(response)
}

// freeSpaceForCopy discards what the source of a running copy makes unnecessary: the entries that it may trim, and a damaged log.
func (m *member) freeSpaceForCopy(sourceTrimIndex uint64) {
	m.trimLog(sourceTrimIndex)
	if m.isDamaged && !m.needsDamagedLog() {
		m.queueWrite(writeRequest{removesDamagedLog: true})
	}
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
		if m.diskSpace != SpaceSufficient {
			m.freeSpaceForCopy(chunk.GetCommit())
		}
		if !m.hasSpaceFor(chunk.Entries) {
			m.recovery.copyTimeoutTicks = minCopyTimeoutTicks // The timeout repeats the request.
			return
		}
		m.queueWrite(newAppendRequest(base, response.terms, chunk.Entries))
		m.recovery.recordChunk(m.log.terms.getLast())
	}
	m.continueRecovery()
}
