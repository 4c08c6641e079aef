package replication

import (
	"maps"
	"slices"

	"github.com/bilmora/genpin/internal/membership"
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
// It needs the report of every voter of the electorate, because any one of them may hold the only other copy of an entry
// that this member acknowledged, unless every quorum has a serving peer. It asks twice, because a member that restarted during a round may have reported before
// it lost, or recovered, such an entry. It asks every member of the view, since its own log may name outdated voters.
type recovery struct {
	id   uint64
	view membership.View
	// isViewUnconfirmed is set while view may be as old as the disks. A cold start does not end meanwhile.
	isViewUnconfirmed bool
	// skipped are the members that an operator has declared lost.
	skipped memberSet
	// silent are the peers that have not answered for the silence timeout. omitted are the voters among them that the
	// current round does without.
	silent, omitted memberSet
	// electorate follows from this member's log and the reports of the current round. required are the peers whose
	// reports end that round.
	electorate electorate
	required   memberSet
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

func newRecovery(id uint64, skipped memberSet, firstNonce uint64) *recovery {
	r := &recovery{id: id, skipped: skipped, nonce: firstNonce, copyTimeoutTicks: minCopyTimeoutTicks}
	r.beginRound(nil)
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
		return (r.required &^ r.getReporters()).listIDs()
	case phaseCopying:
		return []uint64{r.source}
	default:
		return nil
	}
}

func (r *recovery) getReporters() memberSet {
	return newMemberSet(slices.Collect(maps.Keys(r.reports))...)
}

// listReportRequests returns the messages of the current round, which the member repeats until the round ends. A
// peer that has reported is asked too, because its log may since have come to need other reports.
func (r *recovery) listReportRequests() (requests []message) {
	peers := newMemberSet(r.view.ListIDs()...).removeMember(r.id)
	for _, peer := range (peers &^ r.skipped).listIDs() {
		if r.fenceTerm != 0 {
			requests = append(requests, message{to: peer, kind: kindRaft, raft: newTermMessage(r.id, r.fenceTerm)})
		}
		requests = append(requests, message{to: peer, kind: kindReportRequest, nonce: r.nonce})
	}
	return requests
}

// addReport records a peer's response. It returns true if the member has something to do at once.
func (r *recovery) addReport(peer, nonce uint64, peerReport, own report) bool {
	if r.phase != phaseCollecting || nonce != r.nonce || r.skipped.contains(peer) {
		return false
	}
	// The newer view may have members whose reports this one needs. It spreads within a round trip.
	if peerReport.viewVersion > r.view.GetVersion() && !hasConflict(own, peerReport) {
		return false
	}
	r.reports[peer] = peerReport
	return r.completeRound(own)
}

// selectRequiredPeers sets electorate and required from allReports, which include this member's own.
func (r *recovery) selectRequiredPeers(allReports map[uint64]report) {
	found, sources := findElectorate(allReports, r.id, r.view)
	r.electorate, r.omitted = found.restoreDemotedVoters(r.skipped, r.view), 0
	if r.required = r.electorate.findLearnerWitnesses(allReports, r.id); r.required != 0 {
		return
	}
	r.required = r.electorate.getVoters()
	if r.electorate.intersectsEveryQuorum(r.getServingPeers() &^ r.silent) {
		r.required &^= r.silent
	}
	// After the group has grown, all voters of an old log can have old disks, and still be a minority.
	source := allReports[sources.listIDs()[0]]
	r.required |= selectMembers(r.view, membership.StateActive) &^ source.configuration.pastVoters
	// Logs without entries name no voters, and a sole voter may have promoted a joining member by itself.
	if source.last.index == 0 || r.electorate.hasSoleVoter() {
		r.required |= selectMembers(r.view, membership.StateActive, membership.StateJoining)
	}
	// Any member may have the configuration that has superseded an outdated one.
	if source.configuration.isOutdated(r.view) {
		r.required |= selectMembers(r.view, membership.StateActive, membership.StateJoining, membership.StateLeaving)
	}
	// The electorate must come from a log that this member goes on to have.
	if sources&r.required.addMember(r.id) == 0 {
		r.required |= sources
	}
	r.required &^= r.skipped.addMember(r.id)
	r.omitted = r.electorate.getVoters() & r.silent &^ r.required
}

// completeRound ends the round if it has the required reports. It returns true if the member has something to do at once.
func (r *recovery) completeRound(own report) bool {
	allReports := maps.Clone(r.reports)
	allReports[r.id] = own
	if r.selectRequiredPeers(allReports); len(r.listAwaitedPeers()) > 0 {
		return false
	}
	maps.DeleteFunc(r.reports, func(peer uint64, _ report) bool { return !r.required.contains(peer) })
	maps.DeleteFunc(allReports, func(id uint64, _ report) bool { return !r.required.addMember(r.id).contains(id) })
	if !maps.EqualFunc(r.reports, r.previousReports, func(a, b report) bool { return a.incarnation == b.incarnation }) {
		r.verdict = verdict{}
		r.beginRound(r.reports)
		return true
	}
	if r.verdict = computeVerdict(allReports, r.id, r.electorate, r.acceptedLosses); r.verdict.isBlocked() {
		r.hasSeenLostMajority = r.hasSeenLostMajority || len(r.verdict.lost) > 0
		r.beginRound(r.reports)
		return false
	}
	if (r.isViewUnconfirmed || r.omitted&^r.skipped != 0) && r.isColdStart() || r.needsFence() && !r.isFenced(own) {
		r.beginRound(r.reports)
		return false
	}
	r.phase, r.target = phaseComplete, own.last
	usableReports := r.listUsableReports()
	for _, peer := range r.required.listIDs() {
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

// getConsultedMembers returns the members that cannot have entries which this recovery has missed.
func (r *recovery) getConsultedMembers() memberSet {
	if !r.isColdStart() {
		return newMemberSet(r.view.ListIDs()...)
	}
	return (r.required | r.skipped).addMember(r.id)
}

// isColdStart reports whether some quorum has no serving peer, so that all its disks may be old.
func (r *recovery) isColdStart() bool {
	return !r.electorate.intersectsEveryQuorum(r.getServingPeers())
}

func (r *recovery) getServingPeers() (serving memberSet) {
	for id, peerReport := range r.listUsableReports() {
		if peerReport.isServing {
			serving = serving.addMember(id)
		}
	}
	return serving
}

// selectTerm returns the term in which the member starts Raft. That is in a new epoch unless serving members vouch for the log.
func (r *recovery) selectTerm(own report) uint64 {
	term := max(r.highestTerm, own.term)
	reports := r.listUsableReports()
	reports[r.id] = own
	var seed uint64
	for id, memberReport := range reports {
		if r.electorate.getVoters().contains(id) {
			seed += memberReport.incarnation
		}
	}
	if GetEpoch(term) > 0 && !r.isColdStart() {
		return term
	}
	if isMinority(reports, r.electorate) {
		term += minorityEpochCount * termsPerEpoch
	}
	return beginEpoch(term, seed)
}

// newFinalWrite returns the write after which the member may start Raft. damagedTerm is disk.damagedTerm.
func (r *recovery) newFinalWrite(own report, damagedTerm uint64) writeRequest {
	committed := own.committed
	var first *configuration
	if own.last.index == 0 {
		first = own.configuration
	}
	for _, peerReport := range r.listUsableReports() {
		// A log without entries begins like that of a peer that has already started.
		if first != nil && !peerReport.isEmpty {
			first = peerReport.configuration
		}
		if peerReport.committed.isAfter(committed) {
			committed = peerReport.committed
		}
	}
	return writeRequest{
		// An earlier incarnation may have voted in this term. A vote for itself rules out a second one.
		hardState:         &hardState{term: r.selectTerm(own), vote: r.id},
		baseConfiguration: first,
		committed:         &committed, endsRecovery: true, keepsDamagedLog: r.needsDamagedLog(own, damagedTerm),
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
	skipped := r.skipped.addMember(peer)
	keepsMajority := r.electorate.restoreDemotedVoters(skipped, r.view).hasQuorum(^skipped)
	return keepsMajority && !contacts.isHeard(peer) && slices.Contains(r.listAwaitedPeers(), peer)
}

// skipPeer stops waiting for peer. It returns true if the member has something to do at once.
func (r *recovery) skipPeer(peer uint64, own report) bool {
	if r.phase == phaseComplete {
		return false
	}
	if slices.Contains(r.verdict.lost, peer) {
		r.acceptedLosses = r.acceptedLosses.addMember(peer)
		return false
	}
	r.skipped = r.skipped.addMember(peer)
	r.beginRound(nil)
	r.completeRound(own)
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
