package erasure

import (
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// Timing derives the periods of erasure from the erasure_deadline. A value that is deleted just after one round has
// begun is left to the next, so that has half the deadline to finish. It takes a little more than the backup delay.
type Timing struct{ Deadline time.Duration }

// maxPollInterval keeps status current with a long deadline.
const maxPollInterval = 10 * time.Second

// GetRoundInterval returns the time from the beginning of a round to that of the next.
func (t Timing) GetRoundInterval() time.Duration { return t.Deadline / 2 }

// GetTickInterval returns the time between the cuts that advance the schedule. A restart of the sequencer loses at most that.
func (t Timing) GetTickInterval() time.Duration { return t.Deadline / 32 }

// GetPollInterval returns how often the outbox nodes look at the schedule and at an unfinished round.
func (t Timing) GetPollInterval() time.Duration { return min(t.Deadline/128, maxPollInterval) }

// GetMaxRewriteDelay returns the time over which the hosts spread the rewriting of their files.
func (t Timing) GetMaxRewriteDelay() time.Duration { return t.Deadline / 16 }

// GetBackupDelay returns the time for which a round waits for the ordinary backups, before it causes further ones.
func (t Timing) GetBackupDelay() time.Duration { return t.Deadline / 6 }

// GetMaxDefinitionAge returns the age at which the index definition of a changed corpus is replaced. The rest of the deadline
// is for the round that then erases it.
func (t Timing) GetMaxDefinitionAge() time.Duration { return t.Deadline / 4 }

// Observation is what the sequencer's leader has learned since the schedule last changed.
type Observation struct {
	// Elapsed is the monotonic time since then.
	Elapsed time.Duration
	// FinishedRound is the generation of a round that had no holder left, or 0.
	FinishedRound uint64
	Schema        *genpinv1.Schema
}

// AdvanceSchedule returns the schedule of the cut of generation, which must have no events, or nil if no cut is due.
// previous is that of its predecessor, and may be nil.
func AdvanceSchedule(
	previous *genpinv1.ErasureSchedule, generation uint64, observed Observation, timing Timing,
) *genpinv1.ErasureSchedule {
	elapsedMs := uint64(observed.Elapsed.Milliseconds())
	next := &genpinv1.ErasureSchedule{
		RoundGeneration: previous.GetRoundGeneration(), RoundAgeMs: previous.GetRoundAgeMs() + elapsedMs,
		ErasedGeneration: previous.GetErasedGeneration(), ErasedAgeMs: previous.GetErasedAgeMs() + elapsedMs,
	}
	if next.OverdueGeneration = previous.GetOverdueGeneration(); next.OverdueGeneration != 0 {
		next.OverdueAgeMs = previous.OverdueAgeMs + elapsedMs
	}
	if !recordFinishedRound(next, observed) && observed.Elapsed < timing.GetTickInterval() {
		return nil
	}
	_, isSweptLater := findUnsweptGroup(observed.Schema, next.RoundGeneration)
	isRoundOld := next.RoundAgeMs >= uint64(timing.GetRoundInterval().Milliseconds())
	if next.RoundGeneration != 0 && !isRoundOld && !isSweptLater {
		return next
	}
	if IsRoundOpen(next) && next.OverdueGeneration == 0 && !isSweptLater {
		next.OverdueGeneration = next.RoundGeneration
		next.OverdueAgeMs = next.RoundAgeMs
	}
	next.RoundGeneration = generation
	next.RoundAgeMs = 0
	return next
}

// recordFinishedRound reports whether it has raised the erased generation of schedule.
func recordFinishedRound(schedule *genpinv1.ErasureSchedule, observed Observation) bool {
	finished := observed.FinishedRound
	switch {
	case finished <= schedule.ErasedGeneration || DescribeUnsweptGroup(observed.Schema, finished) != "":
		return false
	case finished == schedule.RoundGeneration:
		schedule.ErasedAgeMs = schedule.RoundAgeMs
	case finished == schedule.OverdueGeneration:
		schedule.ErasedAgeMs = schedule.OverdueAgeMs
	default:
		return false
	}
	schedule.ErasedGeneration = finished
	schedule.OverdueGeneration = 0
	schedule.OverdueAgeMs = 0
	return true
}

// IsRoundOpen reports whether schedule, which may be nil, has a round that is not recorded as finished.
func IsRoundOpen(schedule *genpinv1.ErasureSchedule) bool {
	return schedule.GetErasedGeneration() < schedule.GetRoundGeneration()
}

// findUnsweptGroup returns a feature group that was replaced at or before generation, and whose previous rows were not
// deleted by then, or "". A round of that generation can never finish. isSweptLater says that a new one can.
func findUnsweptGroup(schema *genpinv1.Schema, generation uint64) (name string, isSweptLater bool) {
	for _, group := range schema.GetFeatureGroups() {
		for _, replacement := range group.Replacements {
			switch isSwitched := replacement.SwitchGeneration != 0 && replacement.SwitchGeneration <= generation; {
			case isSwitched && replacement.SweepGeneration == 0:
				return group.Name, false
			case isSwitched && replacement.SweepGeneration > generation:
				name = group.Name
			}
		}
	}
	return name, name != ""
}

// DescribeUnsweptGroup returns why the round of generation cannot finish under schema, or "".
func DescribeUnsweptGroup(schema *genpinv1.Schema, generation uint64) string {
	if name, _ := findUnsweptGroup(schema, generation); name != "" {
		return "the replaced rows of feature group " + name + " are not deleted yet"
	}
	return ""
}
