package replication

import "slices"

// A log is identified by the terms of its entries (journal/bugs/bug-K72-recovery-overwrites-good-logs.md). Invariants:
//   - A group that starts without a serving majority continues in a new epoch, at a random term. So two groups, or two
//     continuations of one old disk, share no term.
//   - A log keeps the terms of its trimmed entries, and its commit point: an entry that was committed in its own term.
//   - Every log of the group that does not end before a commit point contains it. Logs that violate this are in conflict,
//     and neither is ever copied over, or replicated to, the other.

const (
	termsPerEpoch = 1_000_000
	// minorityEpochCount epochs are skipped when a group resumes from a minority of its disks. Every later term then shows that.
	minorityEpochCount = 1000
	// maxTrimmedTerms bounds the terms that are kept of trimmed entries.
	maxTrimmedTerms = 1024
	// commitPointTicks is how long the disk must be idle before the commit point is written by itself.
	commitPointTicks = 2
)

// GetEpoch returns the epoch of term. An epoch begins whenever a group starts without a serving majority, so its
// log may lack entries that were committed in an earlier one, if most disks are old. Epoch 0 is that of the first release.
func GetEpoch(term uint64) uint64 { return term / termsPerEpoch }

// HasKeptMajority reports whether the group has had a majority of its own disks, though possibly old ones, at every start between two epochs.
func HasKeptMajority(earlierEpoch, epoch uint64) bool { return epoch-earlierEpoch < minorityEpochCount }

// beginEpoch returns the first term of the epoch after that of term. Members with the same seed agree on it, whichever is first.
func beginEpoch(term, seed uint64) uint64 {
	offset := (seed >> 1) % (termsPerEpoch * 9 / 10)
	if GetEpoch(term) > 0 && term%termsPerEpoch == offset {
		return term
	}
	return (GetEpoch(term)+1)*termsPerEpoch + offset
}

// getAllTerms returns the terms of the trimmed and the retained entries.
func (l *memoryLog) getAllTerms() termIndex { return slices.Concat(l.trimmedTerms, l.terms[1:]) }

// getPrefix returns the newest terms of the log up to last, or only last if t does not contain it.
func (t termIndex) getPrefix(last entryID) termIndex {
	if len(t) == 0 || !t.contains(last) {
		return termIndex{last}
	}
	var prefix termIndex
	for i, id := range t[:t.findRun(last.index)] {
		if i == 0 || id.term != t[i+1].term {
			prefix = append(prefix, id)
		}
	}
	return append(prefix, last).getNewest(maxTrimmedTerms)
}

// getNewest returns the last count terms of t, and their base.
func (t termIndex) getNewest(count int) termIndex { return t[max(len(t)-1-count, 0):] }

// contradictsCommit reports whether a log with the terms t cannot belong to the group that has the commit point committed.
func (t termIndex) contradictsCommit(committed entryID) bool {
	switch {
	case len(t) == 0 || committed.isAfter(t.getLast()):
		return false
	case committed.index < t.getBase().index:
		return committed.term > t.getBase().term
	default:
		return !t.contains(committed)
	}
}

func hasConflict(a, b report) bool {
	return a.terms.contradictsCommit(b.committed) || b.terms.contradictsCommit(a.committed)
}

// inferCommitPoint stands in for the commit point that the first release did not store. It returns the trim point, or else
// the first entry if a leader has appended a second one, which its application does only after the first is committed.
func inferCommitPoint(terms termIndex) entryID {
	if terms.getBase().index > 0 || terms.getLast().index < uint64(len(terms)) {
		return terms.getBase()
	}
	first, _ := terms.getID(1)
	return first
}

// advanceCommitPoint adds the commit point to request if it has advanced.
func (m *member) advanceCommitPoint(request *writeRequest) {
	if id, _ := m.log.terms.getID(m.commitIndex); id.term == m.log.hardState.term && id.isAfter(m.log.committed) {
		request.committed = &id
	}
}

// saveCommitPoint writes a commit point that no write of entries has carried.
func (m *member) saveCommitPoint() {
	if m.writes.getRequestCount() == 0 && m.tickCount-m.writes.startTick >= commitPointTicks {
		var request writeRequest
		m.advanceCommitPoint(&request)
		m.queueWrite(request)
	}
}

// isConflicting reports whether the log of peer's current incarnation is in conflict with this member's.
func (m *member) isConflicting(peer uint64) bool {
	state := &m.peers[peer]
	return state.conflictingIncarnation != 0 && (state.acceptedIncarnation == 0 || state.acceptedIncarnation == state.conflictingIncarnation)
}

// observeTerms notes whether the log in peerReport is in conflict with this member's.
func (m *member) observeTerms(peer uint64, peerReport report) {
	state := &m.peers[peer]
	isCurrent := state.acceptedIncarnation == 0 || state.acceptedIncarnation == peerReport.incarnation
	if isCurrent && hasConflict(m.getReportWithTerms(), peerReport) {
		state.conflictingIncarnation = peerReport.incarnation
	}
}
