package executor

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
)

// windowScenario is one gateway on a simulated clock. A read takes latency, plus its wait in the stores' FIFO queue.
type windowScenario struct {
	// Rates are reads per millisecond.
	arrivalRate, capacity int
	latency               time.Duration
	// burst reads arrive at once, after two seconds.
	burst int
}

type windowOutcome struct {
	longestExecution          time.Duration
	refusedCount, queuedCount int
	// lastSecondCount reads ended in the last second.
	lastSecondCount int
}

func (s windowScenario) simulate() (outcome windowOutcome) {
	const duration = 5 * time.Second
	var (
		window           = windowController{limit: minWindow}
		detector         overloadDetector
		queue, executing []time.Duration
		executedCount    int
		isRefusing       bool
	)
	for now := time.Millisecond; now <= duration; now += time.Millisecond {
		for count := 0; count < s.capacity && len(executing) > 0 && now-executing[0] >= s.latency; count++ {
			outcome.longestExecution = max(outcome.longestExecution, now-executing[0])
			if executing, executedCount = executing[1:], executedCount+1; now > duration-time.Second {
				outcome.lastSecondCount++
			}
		}
		arrivalCount := s.arrivalRate
		if now == 2*time.Second+healthPeriod/2 {
			arrivalCount += s.burst
		}
		if isRefusing {
			outcome.refusedCount, arrivalCount = outcome.refusedCount+arrivalCount, 0
		}
		if now%healthPeriod == 0 {
			if window.endPeriod(executedCount, len(queue), healthPeriod, 0) {
				detector.ignoreBurst()
			}
			executedCount = 0
		}
		for range arrivalCount {
			queue = append(queue, now)
		}
		for ; len(queue) > 0 && len(executing) < window.limit; queue = queue[1:] {
			executing = append(executing, now)
		}
		window.observeExecuting(len(executing), now)
		var delay time.Duration
		if len(queue) > 0 {
			delay = now - queue[0]
		}
		isRefusing = detector.shouldRefuse(len(queue), delay, now)
	}
	outcome.queuedCount = len(queue)
	return outcome
}

func TestBurstWaitsAtTheGatewayAndNotAtTheStores(t *testing.T) {
	outcome := windowScenario{arrivalRate: 15, capacity: 30, latency: 4 * time.Millisecond, burst: 10_000}.simulate()
	require.Zero(t, outcome.refusedCount)
	require.Zero(t, outcome.queuedCount)
	require.LessOrEqual(t, outcome.longestExecution, 4*windowHeadroom*time.Millisecond+time.Millisecond)
}

func TestBurstOnASlowNetworkOpensTheWindow(t *testing.T) {
	// At minWindow, the burst would take 10 s.
	outcome := windowScenario{arrivalRate: 1, capacity: 30, latency: 40 * time.Millisecond, burst: 20_000}.simulate()
	require.Zero(t, outcome.refusedCount)
	require.Zero(t, outcome.queuedCount)
}

func TestNewGatewayRefusesNothingBelowCapacity(t *testing.T) {
	for _, latency := range []time.Duration{2 * time.Millisecond, 15 * time.Millisecond, 40 * time.Millisecond} {
		outcome := windowScenario{arrivalRate: 25, capacity: 30, latency: latency}.simulate()
		require.Zero(t, outcome.refusedCount, "latency %v", latency)
		require.Zero(t, outcome.queuedCount, "latency %v", latency)
	}
}

func TestWindowKeepsStoresBusyUnderOverload(t *testing.T) {
	for _, latency := range []time.Duration{2 * time.Millisecond, 15 * time.Millisecond, 40 * time.Millisecond} {
		outcome := windowScenario{arrivalRate: 90, capacity: 30, latency: latency}.simulate()
		require.Greater(t, outcome.lastSecondCount, 27_000, "latency %v", latency)
		require.Less(t, outcome.queuedCount, 3000, "latency %v", latency)
		require.LessOrEqual(t, outcome.longestExecution, maxWindowTime+time.Millisecond, "latency %v", latency)
	}
}

func TestLeasedReadPassesBacklogOfDefaultReads(t *testing.T) {
	var queue readQueue
	reads := make([]Read, 100)
	reads[len(reads)-1].pin.Lease = 1
	for i := range reads {
		reads[i].serial, reads[i].waitingSince = uint64(i+1), time.Duration(i)
		queue.pushRead(&reads[i])
	}
	reads[0].serial = 0
	queue.dropEndedReads()
	require.EqualValues(t, 99, queue.getDelay(100))
	for _, index := range []int{1, len(reads) - 1, 2, 3} {
		require.Same(t, &reads[index], queue.popRead())
	}
	require.Equal(t, 95, queue.getLength())
}

func TestQueueMayGrowForALimitedTimeWhileTheCacheFills(t *testing.T) {
	findFirstRefusal := func(cacheGrowth int) time.Duration {
		e := New(Options{Config: &cluster.Config{}, Tuning: DefaultTuning, Metrics: prometheus.NewRegistry()})
		client := e.NewClient(nil)
		e.slotCounts[windowSlot] = maxWindow
		for ; !client.isRefusing.Load(); e.now += healthPeriod {
			for range shortQueueLength {
				e.enqueueRead(&Read{serial: 1, readState: readState{client: client}})
			}
			e.documents.size += cacheGrowth
			e.adaptWindow(0, healthPeriod)
			e.startQueuedReads()
		}
		return e.now
	}
	require.Less(t, findFirstRefusal(0), 2*standingPeriod)
	require.InDelta(t, maxBurstDelay+standingPeriod, findFirstRefusal(warmingBytes), float64(healthPeriod))
}

func TestOverloadRefusesOnlyReadsThatArrivedDuringIt(t *testing.T) {
	e := New(Options{Config: &cluster.Config{}, Tuning: DefaultTuning, Metrics: prometheus.NewRegistry()})
	client := e.NewClient(nil)
	e.slotCounts[windowSlot] = maxWindow
	enqueueReads := func(count int, receivedAt time.Duration) {
		for range count {
			e.enqueueRead(&Read{serial: 1, readState: readState{client: client, receivedAt: receivedAt}})
		}
		e.startQueuedReads()
	}
	// One message is decoded so slowly that its queue grows over several standing periods.
	for e.now = time.Nanosecond; e.now < 4*standingPeriod; e.now += healthPeriod {
		enqueueReads(shortQueueLength, time.Nanosecond)
	}
	require.True(t, client.isRefusing.Load())
	require.Empty(t, client.finished)

	// This message was received after the first detection, and before a later one.
	enqueueReads(1, 2*standingPeriod)
	require.Len(t, client.finished, 1)
	require.Equal(t, errOverloaded, client.finished[0].Err)
}
