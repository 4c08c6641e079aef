// Package leadership decides which member should lead a Raft group. It is pure: package replication carries the
// reports and performs the transfers.
//
// Raft replaces only a leader that loses its majority. But a leader may keep that and still be useless, because its disk
// is full or it cannot reach the nodes that it serves. So every member measures its own Fitness, and sends it with its
// Raft messages. A member never decides that a fault is its own: it cannot tell a cut link from a group that is down.
// The leader compares the reports, and a fault that all members share moves nothing.
//
// With sites, the Fitness includes the member's Reach. That keeps the leader where it reaches every site, and otherwise
// at the preferred site or nearest to a majority.
//
// Leadership is never needed for safety, so a wrong decision costs only the pause of a transfer.
package leadership

import (
	"time"

	"github.com/bilmora/genpin/internal/membership"
)

const (
	// slowLinkDuration is how long a link must be slow before it moves the leadership, because a burst of load looks
	// the same.
	slowLinkDuration = 3 * time.Second
	// siteDefectDuration exceeds the time by which two members differ in reporting a change of their Reach.
	siteDefectDuration = 300 * time.Millisecond
	// backlogDuration is how long a new leader takes to commit the writes that have waited for its election.
	backlogDuration = 1500 * time.Millisecond
)

// Follower is what a leader knows of another member.
type Follower struct {
	ID      membership.ID
	Fitness Fitness
	// IsCaughtUp is set if the follower has recently kept up with the log, so that a transfer to it is short.
	IsCaughtUp bool
	// MatchIndex is the end of the follower's durable log, or 0 while it is silent.
	MatchIndex uint64

	// defectDurations has, for each defect, how long the leader has had it or a more severe one relative to this follower.
	defectDurations [Impairment + 1]time.Duration
}

// Observe records that the leader has had leaderFitness, and the follower its Fitness, for elapsed.
func (f *Follower) Observe(leaderFitness Fitness, elapsed time.Duration) {
	current := leaderFitness.FindDefect(f.Fitness)
	for defect := DistantSite; defect <= Impairment; defect++ {
		f.defectDurations[defect] += elapsed
		// A slow or cut link must last longer than a distant site, so it does not count as one.
		if defect > current || defect == DistantSite && current != DistantSite {
			f.defectDurations[defect] = 0
		}
	}
}

// findLastingDefect returns the most severe defect of the leader, relative to f, that has lasted long enough.
func (f *Follower) findLastingDefect(maxReportAge time.Duration) Defect {
	minDurations := [...]time.Duration{
		DistantSite: siteDefectDuration, SlowLink: max(slowLinkDuration, maxReportAge),
		CutLink: maxReportAge, UnreachableSite: siteDefectDuration, Impairment: 0,
	}
	for defect := Impairment; defect > NoDefect; defect-- {
		if f.defectDurations[defect] > minDurations[defect] {
			return defect
		}
	}
	return NoDefect
}

// Leader is what a leader knows of itself.
type Leader struct {
	ID      membership.ID
	Fitness Fitness
	// Tenure is how long it has led.
	Tenure time.Duration
	// IsDiskStalled is set while one of the leader's writes is overdue. MatchIndex is the end of its durable log.
	IsDiskStalled bool
	MatchIndex    uint64
	// PreferredID is the member that the role would like to lead, or 0.
	PreferredID membership.ID
	// MaxReportAge bounds how long a member takes to report a change of its links. A cut must last longer, so that a
	// group which fails or starts does not look like a cut from the member that happens to notice it first or last.
	MaxReportAge time.Duration
}

// SelectLeader returns the member that should lead, which may be the leader itself, and the leader's defect that
// moves the leadership, if one does. The first of these rules that applies decides:
//
//  1. A leader with a stalled disk yields to the member with the longest log, however unfit.
//  2. The preferred member takes over.
//  3. A leader with a lasting defect relative to some followers yields to the fittest of them. DistantSite does not
//     count while a member is preferred.
//
// A leader that the loss of a site has just elected yields only for a defect above DistantSite. The pause of a transfer would
// add to that of the election, and wait for the backlog.
//
// Rules 2 and 3 consider only followers that are caught up and CanReplace the leader. They cannot undo each
// other, because of two members at most one has a defect.
func SelectLeader(leader Leader, followers []Follower) (membership.ID, Defect) {
	if leader.IsDiskStalled {
		return findLongestLog(leader, followers), NoDefect
	}
	var fittest *Follower
	for index := range followers {
		follower := &followers[index]
		if !follower.IsCaughtUp || !follower.Fitness.CanReplace(leader.Fitness) {
			continue
		}
		defect := follower.findLastingDefect(leader.MaxReportAge)
		if leader.Fitness.Reach.HasLostSite && leader.Tenure < backlogDuration && defect <= DistantSite {
			continue
		}
		if follower.ID == leader.PreferredID {
			return follower.ID, defect
		}
		isFittest := fittest == nil || fittest.Fitness.FindDefect(follower.Fitness) != NoDefect
		isOverruled := defect == DistantSite && leader.PreferredID != 0
		if isFittest && defect != NoDefect && !isOverruled {
			fittest = follower
		}
	}
	if fittest == nil {
		return leader.ID, NoDefect
	}
	return fittest.ID, fittest.findLastingDefect(leader.MaxReportAge)
}

func findLongestLog(leader Leader, followers []Follower) membership.ID {
	longest := Follower{ID: leader.ID, MatchIndex: leader.MatchIndex}
	for _, follower := range followers {
		if follower.MatchIndex > longest.MatchIndex {
			longest = follower
		}
	}
	return longest.ID
}
