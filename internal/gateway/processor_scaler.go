package gateway

import (
	"time"

	"github.com/bilmora/genpin/internal/gateway/scaling"
	"github.com/bilmora/genpin/internal/node"
)

// processorScaler adapts GOMAXPROCS to the CPU time of the whole process, which includes unary calls, HTTP and large reads.
type processorScaler struct {
	scaler      scaling.Scaler
	processTime time.Duration
}

// rescale ends a period that took elapsed. With several loops, or with needsSecond, it leaves a processor beside
// those of the loops. A lone loop at a low load has a single one, on which no goroutine wakes another thread.
func (s *processorScaler) rescale(loopCount int, needsSecond bool, elapsed time.Duration) {
	processTime := node.GetProcessTime()
	// Reads wait for a processor well before all are busy.
	const headroomDivisor = 4
	busyTime := processTime - s.processTime
	s.processTime = processTime
	s.scaler.MinCount = loopCount
	if loopCount > 1 || needsSecond {
		s.scaler.MinCount++
	}
	s.scaler.MaxCount = node.GetMaxProcessorCount()
	s.scaler.ObservePeriod(busyTime+busyTime/headroomDivisor, elapsed)
	node.RequestProcessors(s.scaler.GetCount())
}
