package replication

import (
	"maps"
	"slices"
)

const (
	// A copy request times out after minCopyTimeoutTicks, doubled after each timeout, so that a
	// large entry eventually crosses a slow link.
	minCopyTimeoutTicks = 80
	maxCopyTimeoutTicks = 2560
)

type recoveryPhase int

const (
	// phaseCollecting repeats rounds of report requests until two in a row saw the same incarnations.
	phaseCollecting recoveryPhase = iota
	// phaseCopying fetches the log of source up to target.
	phaseCopying
	// phaseComplete means that the member may vote for itself in highestTerm and start Raft.
	phaseComplete
)

// recovery decides when a member that cannot trust its disk may join its group. It is a pure state
// machine: the member sends its requests and stores what it copies.
//
// It asks all other members, because any one of them may hold the only other copy of an entry that
// this member acknowledged. It asks twice, because a member that restarted during a round may have
// reported before it lost, or recovered, such an entry. Only the report of this member's
// guarantor suffices by itself.
type recovery struct {
	id          uint64
	peers       []uint64
	memberCount int
	// acceptedLosses are the members whose empty or damaged disks do not keep the others from resuming.
	acceptedLosses memberSet
	// hasSeenLostMajority means that this member's quarantined log may have committed entries that no peer has.
	hasSeenLostMajority bool

	phase recoveryPhase
	// nonce identifies the current round or copy request. Its initial value is random.
	nonce           uint64
	reports         map[uint64]report
	previousReports map[uint64]report
	highestTerm     uint64
	// fenceTerm is 0 until a round that needs a fence has ended (fence.go).
	fenceTerm uint64
	// verdict is that on the last two rounds, if they saw the same incarnations.
	verdict verdict

	source           uint64
	target           entryID
	copyTicks        int
	copyTimeoutTicks int
}

func newRecovery(id uint64, peers []uint64, memberCount int, firstNonce uint64) *recovery {
	r := &recovery{id: id, peers: peers, memberCount: memberCount, nonce: firstNonce, copyTimeoutTicks: minCopyTimeoutTicks}
	r.beginRound(nil)
	if len(peers) == 0 {
		r.phase = phaseComplete
	}
	return r
}

func (r *recovery) beginRound(previousReports map[uint64]report) {
	r.phase, r.reports, r.previousReports = phaseCollecting, map[uint64]report{}, previousReports
	r.nonce++
}

// listAwaitedPeers returns the peers whose response is outstanding.
func (r *recovery) listAwaitedPeers() []uint64 {
	switch r.phase {
	case phaseCollecting:
		return slices.DeleteFunc(slices.Clone(r.peers), func(peer uint64) bool { _, found := r.reports[peer]; return found })
	case phaseCopying:
		return []uint64{r.source}
	default:
		return nil
	}
}

// listReportRequests returns the messages of the current round, which the member repeats until the round ends.
func (r *recovery) listReportRequests() (requests []message) {
	for _, peer := range r.listAwaitedPeers() {
		if r.fenceTerm != 0 {
			requests = append(requests, message{to: peer, kind: kindRaft, raft: newTermMessage(r.id, r.fenceTerm)})
		}
		requests = append(requests, message{to: peer, kind: kindReportRequest, nonce: r.nonce})
	}
	return requests
}

// addReport records a peer's response. It returns true if the member has something to do at once.
func (r *recovery) addReport(peer, nonce uint64, peerReport, own report) bool {
	if r.phase != phaseCollecting || nonce != r.nonce || !slices.Contains(r.listAwaitedPeers(), peer) {
		return false
	}
	r.reports[peer] = peerReport
	if isSufficient(peerReport, own) {
		r.reports = map[uint64]report{peer: peerReport}
	} else if len(r.reports) < len(r.peers) {
		return false
	}
	if !maps.EqualFunc(r.reports, r.previousReports, func(a, b report) bool { return a.incarnation == b.incarnation }) {
		r.verdict = verdict{}
		r.beginRound(r.reports)
		return true
	}
	allReports := maps.Clone(r.reports)
	allReports[r.id] = own
	if r.verdict = computeVerdict(allReports, r.id, r.memberCount, r.acceptedLosses); r.verdict.isBlocked() {
		r.hasSeenLostMajority = r.hasSeenLostMajority || len(r.verdict.lost) > 0
		r.beginRound(r.reports)
		return false
	}
	if r.needsFence() && !r.isFenced(own) {
		r.beginRound(r.reports)
		return false
	}
	r.phase, r.target = phaseComplete, own.last
	usableReports := r.listUsableReports()
	for _, peer := range r.peers {
		r.highestTerm = max(r.highestTerm, usableReports[peer].term)
		if last := usableReports[peer].last; last.isAfter(r.target) {
			r.phase, r.source, r.target = phaseCopying, peer, last
		}
	}
	r.nonce++
	r.copyTicks = 0
	return true
}

func (r *recovery) listUsableReports() map[uint64]report {
	reports := maps.Clone(r.reports)
	maps.DeleteFunc(reports, func(peer uint64, _ report) bool { return slices.Contains(r.verdict.foreign, peer) })
	return reports
}

// selectTerm returns the term in which the member starts Raft. That is in a new epoch unless serving members vouch for the log.
func (r *recovery) selectTerm(own report) uint64 {
	term, seed, servingCount, isGuaranteed := max(r.highestTerm, own.term), own.incarnation, 0, false
	reports := r.listUsableReports()
	for _, peerReport := range reports {
		seed += peerReport.incarnation
		if peerReport.isServing {
			servingCount++
			isGuaranteed = isGuaranteed || peerReport.isGuarantor
		}
	}
	if GetEpoch(term) > 0 && (servingCount > r.memberCount/2 || isGuaranteed) {
		return term
	}
	if reports[r.id] = own; isMinority(reports, r.memberCount) {
		term += minorityEpochCount * termsPerEpoch
	}
	return beginEpoch(term, seed)
}

// newFinalWrite returns the write after which the member may start Raft. damagedTerm is disk.damagedTerm.
func (r *recovery) newFinalWrite(own report, damagedTerm uint64) writeRequest {
	committed := own.committed
	for _, peerReport := range r.listUsableReports() {
		if peerReport.committed.isAfter(committed) {
			committed = peerReport.committed
		}
	}
	return writeRequest{
		// An earlier incarnation may have voted in this term. A vote for itself rules out a second one.
		hardState: &hardState{term: r.selectTerm(own), vote: r.id},
		committed: &committed, endsRecovery: true, keepsDamagedLog: r.needsDamagedLog(own, damagedTerm),
	}
}

// needsDamagedLog reports whether the quarantined log may have committed entries that no peer has. The term shows that
// the group has resumed from a minority of its disks, also to an incarnation that has not seen them lost.
func (r *recovery) needsDamagedLog(own report, damagedTerm uint64) bool {
	return r.hasSeenLostMajority || !HasKeptMajority(GetEpoch(damagedTerm), GetEpoch(r.selectTerm(own)))
}

// listLostPeers returns the peers whose lost disks keep the member from resuming.
func (r *recovery) listLostPeers() []uint64 {
	return slices.DeleteFunc(slices.Clone(r.verdict.lost), func(id uint64) bool { return id == r.id })
}

// canSkipPeer reports whether the member waits for peer's lost disk. Otherwise it reports whether the member waits for
// peer, does not hear it, and would still wait for a majority without it.
func (r *recovery) canSkipPeer(peer uint64, contacts *contacts) bool {
	if r.verdict.isBlocked() {
		return slices.Contains(r.listLostPeers(), peer)
	}
	keepsMajority := len(r.peers) > r.memberCount/2
	return keepsMajority && !contacts.isHeard(peer) && slices.Contains(r.listAwaitedPeers(), peer)
}

// skipPeer stops waiting for peer. It returns true if the member has something to do at once.
func (r *recovery) skipPeer(peer uint64) bool {
	if r.phase == phaseComplete {
		return false
	}
	if slices.Contains(r.verdict.lost, peer) {
		r.acceptedLosses = r.acceptedLosses.addMember(peer)
		return false
	}
	r.peers = slices.DeleteFunc(slices.Clone(r.peers), func(id uint64) bool { return id == peer })
	r.beginRound(nil)
	return true
}

// newCopyRequest returns the request for the chunk that follows a log with terms.
func (r *recovery) newCopyRequest(terms termIndex) message {
	return message{to: r.source, kind: kindCopyRequest, nonce: r.nonce, report: report{last: r.target, terms: slices.Clone(terms)}}
}

func (r *recovery) isChunkExpected(peer, nonce uint64) bool {
	return r.phase == phaseCopying && peer == r.source && nonce == r.nonce
}

// checkChunk reports whether the expected response continues a log with terms, and otherwise begins a new round.
// It returns errDiverged if the chunk would replace an entry up to committedIndex.
func (r *recovery) checkChunk(response message, terms termIndex, committedIndex uint64) (isUsable bool, _ error) {
	chunk := response.raft
	base := convertRaftSnapshot(chunk.GetSnapshot())
	switch {
	case chunk == nil || response.incarnation != r.reports[response.from].incarnation:
	case base != nil && base.id.index <= committedIndex, base == nil && chunk.GetIndex() < committedIndex:
		return false, errDiverged
	case base != nil || terms.contains(entryID{chunk.GetLogTerm(), chunk.GetIndex()}):
		return true, nil
	}
	r.beginRound(nil)
	return false, nil
}

// recordChunk notes that the member's log ends at last after the expected chunk.
func (r *recovery) recordChunk(last entryID) {
	r.nonce++
	r.copyTicks = 0
	if last == r.target {
		r.phase = phaseComplete
	}
}

// observeIncarnation abandons a copy whose source has restarted.
func (r *recovery) observeIncarnation(peer, incarnation uint64) {
	if r.phase == phaseCopying && peer == r.source && incarnation != r.reports[peer].incarnation {
		r.beginRound(nil)
	}
}

// tick abandons a copy that has timed out. It forgets a verdict that blocks recovery once a peer is silent, so that the
// status names that peer instead.
func (r *recovery) tick(contacts *contacts) {
	isUnheard := func(peer uint64) bool { return !contacts.isHeard(peer) }
	if r.verdict.isBlocked() && slices.ContainsFunc(r.listAwaitedPeers(), isUnheard) {
		r.verdict = verdict{}
	}
	if r.phase != phaseCopying {
		return
	}
	if r.copyTicks++; r.copyTicks > r.copyTimeoutTicks {
		r.copyTimeoutTicks = min(2*r.copyTimeoutTicks, maxCopyTimeoutTicks)
		r.beginRound(nil)
	}
}
