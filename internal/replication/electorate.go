package replication

import (
	"maps"
	"slices"

	"github.com/bilmora/genpin/internal/membership"
)

// electorate has every set of voters that may still elect a leader or commit an entry: that of the newest settled
// configuration, and that of a later one. A removal that is only committed does not suffice, because a member that has
// not learned of the commit campaigns among the previous voters.
type electorate []memberSet

// findElectorate returns the electorate of the most complete logs in reports, and the members that have those logs.
// A log that is in conflict with that of ownID does not count, because that member never builds on it.
// No set has a former member of view.
func findElectorate(reports map[uint64]report, ownID uint64, view membership.View) (found electorate, sources memberSet) {
	reports = maps.Clone(reports)
	own := reports[ownID]
	maps.DeleteFunc(reports, func(id uint64, other report) bool { return id != ownID && hasConflict(own, other) })
	for _, id := range slices.Sorted(maps.Keys(reports)) {
		candidate := reports[id]
		latest := candidate.configuration
		isSuperseded := false
		isCommitted := false
		for _, other := range reports {
			isSuperseded = isSuperseded || other.last.isAfter(candidate.last) && !hasConflict(candidate, other)
			isCommitted = isCommitted || other.isConfigurationCommitted && other.configuration.id == latest.id
		}
		if isSuperseded {
			continue
		}
		sources = sources.addMember(id)
		if latest.isOutdated(view) {
			found = append(found, selectFirstVoters(view))
			continue
		}
		found = append(found, latest.voters)
		// The commit point may not have reached a disk, but the removal of a previous voter shows the commit too.
		isCommitted = isCommitted || hasFormerMember(latest.previousVoters, view)
		if latest.isChange || !isCommitted {
			found = append(found, latest.previousVoters)
		}
	}
	return found, sources
}

// getVoters returns the members that are in any of the sets.
func (e electorate) getVoters() (voters memberSet) {
	for _, set := range e {
		voters |= set
	}
	return voters
}

// hasQuorum reports whether members includes a majority of every set.
func (e electorate) hasQuorum(members memberSet) bool {
	return !slices.ContainsFunc(e, func(set memberSet) bool { return !set.hasQuorum(members) })
}

// intersectsEveryQuorum reports whether no set has a majority without one of members.
func (e electorate) intersectsEveryQuorum(members memberSet) bool {
	return !slices.ContainsFunc(e, func(set memberSet) bool { return !set.intersectsEveryQuorum(members) })
}

func (e electorate) hasSoleVoter() bool {
	return slices.ContainsFunc(e, func(set memberSet) bool { return set.countMembers() == 1 })
}

// restoreDemotedVoters applies restoreDemotedVoter to every set.
func (e electorate) restoreDemotedVoters(skipped memberSet, view membership.View) (restored electorate) {
	for _, set := range e {
		restored = append(restored, restoreDemotedVoter(set, skipped, view))
	}
	return restored
}

// findLearnerWitnesses returns the members whose reports suffice for the member ownID, or 0.
//
// A member that is in no set needs only a serving majority with the leader of the highest term. That majority shows
// that it was not promoted before it restarted, so no vote of its earlier incarnations counts. The leader alone can
// promote it by their acknowledgements, and the member copies its log.
func (e electorate) findLearnerWitnesses(reports map[uint64]report, ownID uint64) memberSet {
	var serving memberSet
	var highestTerm, leaderTerm uint64
	for id, memberReport := range reports {
		highestTerm = max(highestTerm, memberReport.term)
		if !memberReport.isServing || !e.getVoters().contains(id) {
			continue
		}
		serving = serving.addMember(id)
		if memberReport.isLeader {
			leaderTerm = max(leaderTerm, memberReport.term)
		}
	}
	if e.getVoters().contains(ownID) || !e.hasQuorum(serving) || leaderTerm < highestTerm {
		return 0
	}
	return serving
}
