package faults

import (
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// A drawn scenario starts up to maxStartDelay late, and its times shrink by up to minRandomTimeFactor.
	maxStartDelay       = 500 * time.Millisecond
	minRandomTimeFactor = 1.0 / 30
	// drawsPerScenario bounds the attempts to find a scenario whose locks are free.
	drawsPerScenario = 4
)

// plannedScenario is a scenario with everything that a seed decides about its run.
type plannedScenario struct {
	scenario   *scenario
	seed       uint64
	startDelay time.Duration
	// timeFactor multiplies the scenario's durations.
	timeFactor float64
}

// planRounds returns the rounds of a run of the given duration. It is a pure function. With MaxOverlap the
// sequence has no end.
func (s *Schedule) planRounds(seed uint64, duration time.Duration) iter.Seq[[]plannedScenario] {
	return func(yield func([]plannedScenario) bool) {
		random := rand.New(rand.NewPCG(seed, 0))
		plan := func(selected *scenario) plannedScenario {
			return plannedScenario{scenario: selected, seed: random.Uint64(), timeFactor: duration.Seconds() / selected.scheduleDuration.Seconds()}
		}
		if s.MaxOverlap == 0 {
			for _, next := range slices.Concat(s.families...) {
				if !yield([]plannedScenario{plan(next)}) {
					return
				}
			}
			return
		}
		for {
			var round []plannedScenario
			for draw, size := 0, 1+random.IntN(s.MaxOverlap); len(round) < size && draw < size*drawsPerScenario; draw++ {
				family := s.families[random.IntN(len(s.families))]
				drawn := plan(family[random.IntN(len(family))])
				drawn.startDelay = time.Duration(random.Int64N(int64(maxStartDelay)))
				// A longer run has more rounds, not longer ones.
				drawn.timeFactor = min(drawn.timeFactor, s.Duration.Seconds()/drawn.scenario.scheduleDuration.Seconds()) *
					math.Pow(minRandomTimeFactor, random.Float64()*random.Float64())
				if !slices.ContainsFunc(round, func(other plannedScenario) bool { return other.scenario.conflictsWith(drawn.scenario) }) {
					round = append(round, drawn)
				}
			}
			if !yield(round) {
				return
			}
		}
	}
}

func (s *scenario) conflictsWith(other *scenario) bool {
	return len(s.locks) == 0 || len(other.locks) == 0 || slices.ContainsFunc(s.locks, func(lock string) bool { return slices.Contains(other.locks, lock) })
}
