package replication

import (
	"maps"
	"slices"
)

// verdict says which logs a recovering member may build on. The zero value lets it proceed with all of them.
type verdict struct {
	// foreign are the peers whose logs are in conflict with those of a majority. They count as lost.
	foreign []uint64
	// conflicting is a member and then those whose logs are in conflict with its own, unless a majority decides that for this member.
	conflicting []uint64
	// lost are the members without a usable log, if they are a majority.
	lost []uint64
	// toleratedLossCount is how many of lost the group could do without.
	toleratedLossCount int
}

func (v verdict) isBlocked() bool { return len(v.conflicting) > 0 || len(v.lost) > 0 }

// getVerdict returns that of recovery, or for a serving member the peers whose logs it rejects.
func (m *member) getVerdict() verdict {
	if m.recovery != nil {
		return m.recovery.verdict
	}
	rejected := slices.DeleteFunc(slices.Clone(m.peerIDs), func(id uint64) bool { return !m.isConflicting(id) || !m.contacts.isHeard(id) })
	if len(rejected) == 0 {
		return verdict{}
	}
	return verdict{conflicting: append([]uint64{m.id}, rejected...)}
}

// isMinority reports whether the group has a history, and a majority of the voters have no disk in reports that may hold it.
func isMinority(reports map[uint64]report, voters electorate) bool {
	var intact memberSet
	hasEntries := false
	for id, memberReport := range reports {
		if !memberReport.isLost() {
			intact = intact.addMember(id)
		}
		hasEntries = hasEntries || memberReport.hasEntries()
	}
	return hasEntries && !voters.intersectsEveryQuorum(intact)
}

func (r report) isLost() bool     { return r.isDamaged || r.isEmpty }
func (r report) hasEntries() bool { return r.isDamaged || r.last.index > 0 }

// computeVerdict decides on the reports of all members that recovery has heard, including that of the member ownID.
// A member in acceptedLosses does not count as lost.
func computeVerdict(reports map[uint64]report, ownID uint64, voters electorate, acceptedLosses memberSet) (v verdict) {
	members := slices.Sorted(maps.Keys(reports))
	listConflicts := func(id uint64) []uint64 {
		return slices.DeleteFunc(slices.Clone(members), func(other uint64) bool {
			return slices.Contains(v.foreign, other) || !hasConflict(reports[id], reports[other])
		})
	}
	v.foreign = slices.DeleteFunc(slices.Clone(members), func(id uint64) bool {
		// The voters are those of one side. If the group has grown since, they may be a minority of the members.
		opponents := newMemberSet(listConflicts(id)...)
		return id == ownID || !voters.hasQuorum(opponents) || !newMemberSet(members...).hasQuorum(opponents)
	})
	hasEntries := false
	for _, id := range members {
		isForeign := slices.Contains(v.foreign, id)
		if conflicts := listConflicts(id); !isForeign && len(conflicts) > 0 && len(conflicts) >= len(v.conflicting) {
			v.conflicting = append([]uint64{id}, conflicts...)
		}
		if (isForeign || reports[id].isLost()) && (voters.getVoters() &^ acceptedLosses).contains(id) {
			v.lost = append(v.lost, id)
		}
		hasEntries = hasEntries || reports[id].hasEntries()
	}
	// Without any history the group is new. Otherwise the lost members may have committed entries that no other one has.
	if !hasEntries || voters.intersectsEveryQuorum(^newMemberSet(v.lost...)) || len(v.conflicting) > 0 {
		v.lost = nil
	}
	if len(v.lost) > 0 {
		v.toleratedLossCount = min(voters.getVoters().countMembers()/2, len(v.lost)-1)
	}
	return v
}
