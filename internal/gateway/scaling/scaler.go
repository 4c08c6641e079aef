// Package scaling decides how many main loops a gateway uses. It does no I/O and reads no clock.
//
// Each loop sends its own messages, which cost far more than the queries in them. So a gateway uses the fewest loops at which
// reads rarely wait for one. See journal/gateway-loops.md.
package scaling

import (
	"math"
	"time"
)

const (
	// Loops are added once they are busy for maxUtilization of a period, so that they return to targetUtilization.
	maxUtilization    = 0.7
	targetUtilization = 0.5
	// One is removed after shrinkPeriodCount periods in a row in which the others would have stayed below targetUtilization.
	shrinkPeriodCount = 10
)

// Scaler holds the number of loops, which starts at MinLoopCount.
type Scaler struct {
	// The number of loops is at least 1 and MinLoopCount, and otherwise at most MaxLoopCount.
	MinLoopCount int
	MaxLoopCount int

	loopCount       int
	idlePeriodCount int
}

// GetLoopCount returns how many loops should take new reads.
func (s *Scaler) GetLoopCount() int { return max(min(s.loopCount, s.MaxLoopCount), s.MinLoopCount, 1) }

// ObservePeriod takes the CPU time that all loops together have spent in steps during a period that took elapsed.
func (s *Scaler) ObservePeriod(busyTime, elapsed time.Duration) {
	load := float64(busyTime) / float64(max(elapsed, time.Millisecond))
	s.loopCount = s.GetLoopCount()
	switch {
	case load > maxUtilization*float64(s.loopCount):
		s.loopCount = int(math.Ceil(load / targetUtilization))
		s.idlePeriodCount = 0
	case load >= targetUtilization*float64(s.loopCount-1):
		s.idlePeriodCount = 0
	default:
		s.idlePeriodCount++
		if s.idlePeriodCount >= shrinkPeriodCount {
			s.loopCount--
		}
	}
}
