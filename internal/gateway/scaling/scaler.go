// Package scaling decides how many main loops and processors a gateway uses. It does no I/O and reads no clock.
//
// Each loop sends its own messages, and each idle processor is woken for work that a busy one would have done a moment
// later. Both cost more than that work, so a gateway uses the fewest that keep up. See journal/gateway-loops.md.
package scaling

import (
	"math"
	"time"
)

// These are high, because a busy loop forms larger batches, and so spends less on each read.
const (
	// Workers are added once they are busy for maxUtilization of a period, so that they return to targetUtilization.
	maxUtilization    = 0.85
	targetUtilization = 0.6
	// One is removed after shrinkPeriodCount periods in a row in which the others would have stayed below shrinkUtilization.
	shrinkUtilization = 0.75
	shrinkPeriodCount = 10
)

// Scaler holds a number of workers, each of which can use one core.
type Scaler struct {
	// The number is at least 1 and MinCount, with which it starts, and otherwise at most MaxCount.
	MinCount int
	MaxCount int

	count           int
	idlePeriodCount int
}

// GetCount returns the number of workers.
func (s *Scaler) GetCount() int { return max(min(s.count, s.MaxCount), s.MinCount, 1) }

// ObservePeriod takes the CPU time of all workers together during a period that took elapsed.
func (s *Scaler) ObservePeriod(busyTime, elapsed time.Duration) {
	load := float64(busyTime) / float64(max(elapsed, time.Millisecond))
	s.count = s.GetCount()
	switch {
	case load > maxUtilization*float64(s.count):
		s.count = int(math.Ceil(load / targetUtilization))
		s.idlePeriodCount = 0
	case load >= shrinkUtilization*float64(s.count-1):
		s.idlePeriodCount = 0
	default:
		s.idlePeriodCount++
		if s.idlePeriodCount >= shrinkPeriodCount {
			s.count--
		}
	}
}
