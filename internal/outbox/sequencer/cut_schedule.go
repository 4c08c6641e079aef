package sequencer

import "time"

// CutSchedule limits the sequencer's leader to about one cut for each Interval, without delaying a cut needlessly.
//
// The partitions of the leader's node commit their entries in rounds, at most one for each Interval, and the end of a round
// is always followed by a cut. While those rounds go on, everything else waits for the next of these cuts. A cut between two
// rounds would cost every store a commit, and shift the later cuts away from the rounds.
type CutSchedule struct {
	Interval time.Duration
	// dueTime is when the next cut would begin if the cuts were evenly spaced.
	dueTime time.Time
}

// RecordCut notes a cut that began at startTime, and returns the earliest time of a next one that follows no round.
func (s *CutSchedule) RecordCut(startTime time.Time, followsRound bool) time.Time {
	if followsRound {
		s.dueTime = startTime.Add(2 * s.Interval)
	} else {
		s.dueTime = startTime.Add(max(s.dueTime.Sub(startTime), 0) + s.Interval)
	}
	// A cut may be early, so that cuts stay in phase with the rounds of another node.
	return s.dueTime.Add(-s.Interval / 2)
}
