package coordinator

import (
	"time"

	"github.com/bilmora/genpin/internal/placement"
)

const (
	loadSampleInterval = time.Second
	// loadSampleCount is the number of samples that the average mostly consists of.
	loadSampleCount = 60
)

// loadAverage is a moving average of the rate of a counter. It is a pure state machine.
type loadAverage struct {
	perSecond float64

	isStarted   bool
	count       uint64
	time        time.Duration
	sampleCount int
}

func (a *loadAverage) observeCount(count uint64, now time.Duration) {
	if a.isStarted && now-a.time < loadSampleInterval {
		return
	}
	if a.isStarted && count >= a.count {
		rate := float64(count-a.count) / (now - a.time).Seconds()
		a.sampleCount = min(a.sampleCount+1, loadSampleCount)
		a.perSecond += (rate - a.perSecond) / float64(a.sampleCount)
	}
	a.isStarted = true
	a.count = count
	a.time = now
}

// getUsage returns the size of the largest readable replica, and the mean load of all.
func (s *shard) getUsage() placement.Usage {
	var usage placement.Usage
	readableCount := 0
	for _, r := range s.replicas {
		if r.isReadable {
			usage.ByteCount = max(usage.ByteCount, r.report.LiveBytes+r.report.HistoryBytes)
			usage.OperationsPerSecond += r.load.perSecond
			readableCount++
		}
	}
	usage.OperationsPerSecond /= float64(max(readableCount, 1))
	return usage
}
