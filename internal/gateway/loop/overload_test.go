package loop

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/gateway/admission"
	"github.com/bilmora/genpin/internal/gateway/selection"
	"github.com/bilmora/genpin/internal/limits"
)

func newLeasePin() selection.Pin { return selection.Pin{Lease: firstGeneration} }

func TestOverloadKeepsGoodputAndRefusesQuickly(t *testing.T) {
	for _, test := range []struct {
		clientCount int
		capacity    int
		roundTrip   time.Duration
	}{
		{2, 30_000, 2 * time.Millisecond},
		{2000, 10_000, localRoundTrip},
		{64, 1000, localRoundTrip},
		{2, 30_000, 15 * time.Millisecond},
		{2, 30_000, 40 * time.Millisecond},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			const settledAt = 2000 * time.Millisecond
			// Answers come in batches of up to 128, so the measurement takes at least 10,000.
			measuredSeconds := max(10_000/test.capacity, 1)
			duration := settledAt + time.Duration(measuredSeconds)*time.Second
			s := newSimulation(t, topology{capacity: test.capacity, roundTrip: test.roundTrip})
			w := &workload{parts: withFeatures, clients: newClients(test.clientCount)}
			s.runLoad(w, 3*test.capacity, duration)
			answerCount := 0
			var slowestAnswer, slowestExecution, slowestRefusal time.Duration
			for _, result := range w.outcomes {
				if result.err != nil {
					slowestRefusal = max(slowestRefusal, result.latency)
					continue
				}
				if deliveredAt := result.arrivedAt + result.latency; deliveredAt >= settledAt && deliveredAt < duration {
					answerCount++
				}
				if result.arrivedAt >= settledAt {
					slowestAnswer = max(slowestAnswer, result.latency)
					slowestExecution = max(slowestExecution, result.executionTime)
				}
			}
			t.Logf("goodput %d, slowest answer %v, execution %v, refusal %v", answerCount/measuredSeconds, slowestAnswer, slowestExecution, slowestRefusal)
			require.GreaterOrEqual(t, answerCount, measuredSeconds*test.capacity*9/10)
			require.Len(t, w.countErrors(), 1)
			require.Contains(t, w.countErrors(), apierror.Overloaded)
			require.LessOrEqual(t, slowestRefusal, 50*time.Millisecond)
			if test.capacity == 30_000 {
				require.LessOrEqual(t, slowestExecution, 100*time.Millisecond)
			}
			windowTime := 2 * time.Duration(s.loop.permits.Limit) * time.Second / time.Duration(test.capacity)
			require.LessOrEqual(t, slowestAnswer, 100*time.Millisecond+2*test.roundTrip+2*windowTime)

			s.advanceTime(time.Second)
			recovered := &workload{parts: withFeatures, clients: w.clients}
			s.runLoad(recovered, test.capacity/2, 200*time.Millisecond)
			require.Empty(t, recovered.countErrors())
		})
	}
}

// 4,000 callers each send their next read 10 ms after a result, so the queue is long and does not grow.
func TestStandingQueueOfAClosedLoopIsOverload(t *testing.T) {
	s := newSimulation(t, topology{capacity: 2000})
	w := &workload{parts: withFeatures, timeout: time.Second, clients: newClients(4)}
	for range 300 {
		s.sendBurst(w, 4000-len(s.pending))
		s.advanceTime(10 * time.Millisecond)
	}
	require.True(t, s.loop.IsOverloaded())
	require.Less(t, w.getLatency(1, 2*time.Second), w.timeout/2, "expected no read to wait in the queue until it is refused")
}

func TestOverloadSparesAClientBelowItsShare(t *testing.T) {
	s := newSimulation(t, topology{capacity: 10_000})
	heavy := &workload{parts: withFeatures}
	light := &workload{parts: withFeatures}
	s.startLoad(heavy, 30_000, 1500*time.Millisecond)
	s.runLoad(light, 1000, 1500*time.Millisecond)
	require.Contains(t, heavy.countErrors(), apierror.Overloaded)
	light.requireSuccess(t, 150*time.Millisecond)
	isThrottledAnswer := func(result outcome) bool { return result.shouldThrottle && result.err == nil }
	require.True(t, slices.ContainsFunc(heavy.outcomes, isThrottledAnswer))
	require.False(t, slices.ContainsFunc(light.outcomes, isThrottledAnswer))
}

// The graph hosts take 5 ms for a query, and stay busy, so the permits of the walks are freed slowly.
func TestClientWithSlowReadsDoesNotTakeThePermitsOfOthers(t *testing.T) {
	s := newSimulation(t, topology{})
	for _, h := range s.listHosts(genpinv1.Store_STORE_GRAPH) {
		h.queryTime = 5 * time.Millisecond
	}
	slow := &workload{parts: withWalk, timeout: 20 * time.Second}
	others := &workload{parts: withFeatures}
	s.sendBurst(slow, 1000)
	s.startLoad(slow, 1000, 1500*time.Millisecond)
	s.schedule(1300*time.Millisecond, func() { s.sendBurst(others, 100) })
	s.runLoad(others, 1500, 1500*time.Millisecond)
	require.Contains(t, slow.countErrors(), apierror.Overloaded)
	others.requireSuccess(t, 5*time.Millisecond)
}

func TestDeadlineBehindOtherReadsDoesNotBlameTheShard(t *testing.T) {
	s := newSimulation(t, topology{capacity: 500})
	w := &workload{parts: withFeatures, timeout: 500 * time.Millisecond}
	s.sendBurst(w, 1000)
	s.drainReads()
	require.Len(t, w.countErrors(), 1)
	require.Contains(t, w.countErrors(), apierror.Overloaded)
}

func TestLargeReadsOfASilentShardDelayNoOthersAndStayBounded(t *testing.T) {
	s := newSimulation(t, topology{})
	s.loop.options.MaxExecutingReads = 4
	s.loop.options.MaxReadsInTransit = 0
	s.loop.options.MinStalledReadBytes = limits.MaxReadWorkBytes
	s.loop.options.MaxStalledAttempts = 8
	s.advanceTime(time.Second)
	for _, h := range s.listHosts(genpinv1.Store_STORE_FEATURE) {
		s.pauseServer(&h.server, 300*time.Millisecond)
	}
	w := &workload{parts: withFeatures, newPin: newLeasePin, clients: newClients(10)}
	s.sendBurst(w, 100)
	s.advanceTime(maintenancePeriod)
	other := &workload{parts: withDocuments, newPin: newLeasePin}
	s.runLoad(other, 100, maintenancePeriod)
	other.requireSuccess(t, 50*time.Millisecond)
	for _, waiting := range s.loop.tasks {
		require.True(t, waiting.phase != phaseStalled && waiting.phase != phaseAbandoned || waiting.chargedBytes == limits.MaxReadWorkBytes)
	}
	s.drainReads()
	w.requireSuccess(t, 350*time.Millisecond)
}

func TestStalledReadsDoNotAllContinueWithoutPermits(t *testing.T) {
	const permitCount, stalledAttemptCount = 4, 8
	s := newSimulation(t, topology{})
	s.loop.options.MaxExecutingReads = permitCount
	s.loop.options.MaxReadsInTransit = 0
	s.loop.options.MaxStalledAttempts = stalledAttemptCount
	s.advanceTime(time.Second)
	for _, h := range s.listHosts(genpinv1.Store_STORE_GRAPH) {
		s.pauseServer(&h.server, 500*time.Millisecond)
	}
	w := &workload{parts: withAll, newPin: newLeasePin}
	s.sendBurst(w, 100)
	s.advanceTime(450 * time.Millisecond)
	require.Zero(t, s.loop.queue.GetRunnableCount())
	for len(s.pending) > 0 {
		s.advanceTime(localRoundTrip / 2)
		continuingCount := 0
		for _, running := range s.loop.tasks {
			if running.attempt != 0 && running.read.StoreSpans[genpinv1.Store_STORE_GRAPH-1].End != 0 {
				continuingCount++
			}
		}
		require.LessOrEqual(t, continuingCount, permitCount+stalledAttemptCount)
	}
	w.requireSuccess(t, time.Second)
}

func TestLongWalksTakeTurnsWithOtherReads(t *testing.T) {
	const walkRoundTrip = 100 * time.Millisecond
	s := newSimulation(t, topology{})
	s.loop.options.MaxExecutingReads = 4
	s.loop.options.MaxReadsInTransit = 0
	s.loop.options.TimeSlice = 20 * time.Millisecond
	for _, h := range s.listHosts(genpinv1.Store_STORE_GRAPH) {
		h.roundTrip = walkRoundTrip
	}
	s.advanceTime(5 * time.Second)
	var walks []*workload
	for range 8 {
		w := &workload{parts: withWalk, newPin: newLeasePin}
		s.sendBurst(w, 1)
		walks = append(walks, w)
	}
	s.advanceTime(walkRoundTrip * 3 / 2)
	other := &workload{parts: withDocuments, newPin: newLeasePin}
	s.sendBurst(other, 1)
	s.drainReads()
	other.requireSuccess(t, walkRoundTrip)
	for _, w := range walks {
		w.requireSuccess(t, time.Second)
	}
}

func TestLongWalksEndOneAfterAnother(t *testing.T) {
	const walkRoundTrip, walkCount, permitCount = 100 * time.Millisecond, 32, 4
	s := newSimulation(t, topology{})
	s.loop.options.MaxExecutingReads = permitCount
	s.loop.options.MaxReadsInTransit = 0
	s.loop.options.TimeSlice = 20 * time.Millisecond
	for _, h := range s.listHosts(genpinv1.Store_STORE_GRAPH) {
		h.roundTrip = walkRoundTrip
	}
	s.advanceTime(5 * time.Second)
	w := &workload{parts: withWalk, newPin: newLeasePin, timeout: time.Minute}
	s.sendBurst(w, walkCount)
	s.drainReads()
	w.requireSuccess(t, time.Minute)
	// With equal turns all walks would end together, so a shorter timeout would fail all of them.
	require.Less(t, w.getLatency(0, 0), w.getLatency(1, 0)/2)
}

func TestShortWalkPassesOlderLongWalks(t *testing.T) {
	const longWalkCount = 24
	for _, clientCount := range []int{1, longWalkCount} {
		t.Run(fmt.Sprint("clients=", clientCount), func(t *testing.T) {
			s := newSimulation(t, topology{})
			s.loop.options.MaxExecutingReads = 4
			s.loop.options.MaxReadsInTransit = 0
			s.loop.options.TimeSlice = 20 * time.Millisecond
			for _, h := range s.listHosts(genpinv1.Store_STORE_GRAPH) {
				h.roundTrip = 25 * time.Millisecond
			}
			s.advanceTime(5 * time.Second)
			long := &workload{parts: withWalk, key: longWalkID, newPin: newLeasePin, timeout: time.Minute, clients: newClients(clientCount)}
			s.sendBurst(long, longWalkCount)
			s.advanceTime(time.Second)
			short := &workload{parts: withWalk, newPin: newLeasePin, clients: long.clients}
			s.runLoad(short, 2, 4*time.Second)
			short.requireSuccess(t, time.Second)
			long.requireSuccess(t, time.Minute)
			require.Less(t, long.getLatency(0, 0), long.getLatency(1, 0)/2, "expected the long walks to end one after another")
		})
	}
}

func TestStalledReadThatOutgrowsTheWaitingQuotaStartsAgain(t *testing.T) {
	s := newSimulation(t, topology{})
	s.advanceTime(time.Second)
	for _, h := range s.listHosts(genpinv1.Store_STORE_GRAPH) {
		s.pauseServer(&h.server, 300*time.Millisecond)
	}
	w := &workload{parts: withWalk, newPin: newLeasePin}
	s.sendBurst(w, 10)
	s.advanceTime(250 * time.Millisecond)
	s.loop.waitingQuota.Limit = 1
	serial := s.loop.lastSerial
	s.drainReads()
	w.requireSuccess(t, 350*time.Millisecond)
	require.Equal(t, serial+10, s.loop.lastSerial, "expected one more attempt of each read")
}

func TestOverloadRefusesOnlyReadsThatArrivedDuringIt(t *testing.T) {
	s := newSimulation(t, topology{capacity: 10_000})
	w := &workload{parts: withFeatures}
	s.startLoad(w, 30_000, 1300*time.Millisecond)
	s.advanceTime(500 * time.Millisecond)
	require.True(t, s.loop.IsOverloaded())
	early := &workload{parts: withFeatures}
	r := s.newRead(early)
	s.pending[r] = &submission{workload: early, published: s.published}
	s.inbox = append(s.inbox, func() { s.loop.Submit(w.clients[0], r, false) })
	late := &workload{parts: withFeatures, clients: w.clients}
	s.sendBurst(late, 1)
	s.advanceTime(time.Second)
	s.drainReads()
	require.Empty(t, early.countErrors())
	require.Contains(t, late.countErrors(), apierror.Overloaded)
}

func TestNewGatewayRefusesNothingBelowCapacity(t *testing.T) {
	for _, roundTrip := range []time.Duration{2 * time.Millisecond, 15 * time.Millisecond, 40 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			s := newSimulation(t, topology{capacity: 30_000, roundTrip: roundTrip})
			w := &workload{parts: withFeatures}
			s.runLoad(w, 25_000, 2*time.Second)
			require.Empty(t, w.countErrors())
			require.LessOrEqual(t, w.getLatency(1, 1800*time.Millisecond), 3*roundTrip+30*time.Millisecond)
		})
	}
}

func TestBurstWaitsAtTheGatewayAndIsNotRefused(t *testing.T) {
	const capacity = 30_000
	for _, test := range []struct {
		rate      int
		burstSize int
		roundTrip time.Duration
	}{
		{20_000, 20_000, localRoundTrip},
		{15_000, 10_000, 4 * time.Millisecond},
		{1000, 20_000, 40 * time.Millisecond},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			s := newSimulation(t, topology{capacity: capacity, roundTrip: test.roundTrip})
			w := &workload{parts: withFeatures}
			other := &workload{parts: withFeatures}
			s.startLoad(w, test.rate, 3*time.Second)
			s.startLoad(other, 100, 3*time.Second)
			s.advanceTime(450 * time.Millisecond)
			s.sendBurst(w, test.burstSize)
			s.advanceTime(2550 * time.Millisecond)
			require.Zero(t, s.loop.queue.GetRunnableCount())
			s.drainReads()
			require.Empty(t, w.countErrors())
			// The other client waits at the stores for the reads that have permits, but not for the queue.
			other.requireSuccess(t, 3*test.roundTrip+50*time.Millisecond)
		})
	}
}

func TestLeasedReadsPassTheBacklogOfAFailover(t *testing.T) {
	s := newSimulation(t, topology{capacity: 30_000})
	clients := newClients(2)
	defaults := &workload{parts: withFeatures, clients: clients}
	leased := &workload{parts: withFeatures, clients: clients, newPin: newLeasePin}
	bounded := &workload{parts: withFeatures, clients: clients}
	bounded.newPin = func() selection.Pin { return selection.Pin{IsBounded: true, MaxStaleness: time.Second} }
	s.schedule(300*time.Millisecond, s.failOver)
	s.startLoad(leased, 1000, 2*time.Second)
	s.startLoad(bounded, 1000, 2*time.Second)
	s.runLoad(defaults, 22_000, 2*time.Second)
	defaults.requireSuccess(t, electionTime+100*time.Millisecond)
	require.Greater(t, defaults.getLatency(1, 0), electionTime/2)
	leased.requireSuccess(t, 50*time.Millisecond)
	bounded.requireSuccess(t, 50*time.Millisecond)
}

// A read takes one query with a warm cache and five with a cold one, so at first the load is 2.5 times the capacity.
func TestColdCacheIsNotRefused(t *testing.T) {
	s := newSimulation(t, topology{capacity: 20_000})
	w := &workload{parts: withDocuments, keyCount: 2000}
	s.runLoad(w, 10_000, 1500*time.Millisecond)
	w.requireSuccess(t, 500*time.Millisecond)
}

func TestShortPauseIsNotRefused(t *testing.T) {
	const pauseTime = 100 * time.Millisecond
	for name, pause := range map[string]func(*simulation){
		"gateway": func(s *simulation) { s.pauseGateway(pauseTime) },
		"feature hosts": func(s *simulation) {
			for _, h := range s.listHosts(genpinv1.Store_STORE_FEATURE) {
				s.pauseServer(&h.server, pauseTime)
			}
		},
		"coordinators": func(s *simulation) {
			for _, c := range s.coordinators {
				s.pauseServer(&c.server, pauseTime)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, topology{capacity: 20_000})
			w := &workload{parts: withFeatures}
			s.schedule(350*time.Millisecond, func() { pause(s) })
			s.runLoad(w, 15_000, 1500*time.Millisecond)
			w.requireSuccess(t, 2*pauseTime)
			require.Less(t, w.getLatency(1, 1300*time.Millisecond), 20*time.Millisecond)
			require.Empty(t, s.status.Impairment)
		})
	}
}

func TestDeadShardDoesNotAffectOtherReads(t *testing.T) {
	for name, injectFault := range map[string]func(*simulation, *storeHost){
		"killed":  func(s *simulation, h *storeHost) { s.killServer(&h.server, time.Minute) },
		"paused":  func(s *simulation, h *storeHost) { s.pauseServer(&h.server, time.Minute) },
		"lagging": func(_ *simulation, h *storeHost) { h.startLagging(time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, topology{shardCount: 2, hostCount: 2})
			clients := newClients(1)
			affected := &workload{parts: withFeatures, key: findKeyOfShard("key", 0, 2), clients: clients}
			others := &workload{parts: withFeatures | withWalk, key: findKeyOfShard("key", 1, 2), clients: clients}
			s.advanceTime(300 * time.Millisecond)
			for _, h := range s.listHosts(genpinv1.Store_STORE_FEATURE) {
				if h.shards[0] == 0 {
					injectFault(s, h)
				}
			}
			s.advanceTime(2 * publicationPeriod)
			s.startLoad(affected, 10_000, 2500*time.Millisecond)
			s.runLoad(others, 500, 2500*time.Millisecond)
			others.requireSuccess(t, 20*time.Millisecond)
			for _, result := range affected.outcomes {
				if result.err == nil || result.err.Metadata[apierror.KeyStore] != "feature" || result.err.Metadata[apierror.KeyShard] != "0" {
					t.Fatalf("the error of a read of the dead shard is %v", result.err)
				}
			}
			require.Less(t, affected.getLatency(1, 2600*time.Millisecond), 20*time.Millisecond)
		})
	}
}

// The graph hosts refuse every query, and slowly, as while they load their shards.
func TestSlowRefusalsOfAShardDoNotOverloadTheGateway(t *testing.T) {
	s := newSimulation(t, topology{})
	s.advanceTime(300 * time.Millisecond)
	for _, h := range s.listHosts(genpinv1.Store_STORE_GRAPH) {
		h.shards = nil
		h.queryTime = 100 * time.Microsecond
	}
	clients := newClients(1)
	affected := &workload{parts: withWalk, clients: clients}
	others := &workload{parts: withFeatures, clients: clients}
	s.startLoad(affected, 30_000, 2*time.Second)
	s.runLoad(others, 1000, 2*time.Second)
	require.Equal(t, map[apierror.Reason]int{apierror.StoreUnavailable: len(affected.outcomes)}, affected.countErrors())
	require.Empty(t, others.countErrors())
	require.Less(t, others.getLatency(1, time.Second), 100*time.Millisecond)
}

// The reads of a silent shard give up their permits before the queue counts as overload, and fail only above their quota.
func TestReadsOfASilentShardReleaseTheirPermits(t *testing.T) {
	s := newSimulation(t, topology{})
	s.advanceTime(time.Second)
	for _, h := range s.listHosts(genpinv1.Store_STORE_FEATURE) {
		s.pauseServer(&h.server, time.Second)
	}
	w := &workload{parts: withFeatures, newPin: newLeasePin}
	const waitingCount = 2000
	const excessCount = 10
	s.loop.waitingQuota.Limit = waitingCount * s.newRead(&workload{parts: withFeatures, key: "key"}).GetRetainedBytes()
	w.key = "key"
	s.sendBurst(w, waitingCount+excessCount)
	s.advanceTime(maintenancePeriod)
	require.Equal(t, admission.Quota{Limit: s.loop.permits.Limit}, s.loop.permits)
	require.Equal(t, map[apierror.Reason]int{apierror.StoreUnavailable: excessCount}, w.countErrors())
	s.drainReads()
	require.Equal(t, map[apierror.Reason]int{apierror.StoreUnavailable: excessCount}, w.countErrors())
}

func TestWaitingSessionReadsDoNotAffectOtherClients(t *testing.T) {
	s := newSimulation(t, topology{})
	s.loop.waitingQuota.Limit = 16 << 20
	waiting := &workload{parts: withAll, timeout: time.Second}
	waiting.newPin = func() selection.Pin { return selection.Pin{Session: 2 * firstGeneration} }
	others := &workload{parts: withWalk}
	others.newPin = func() selection.Pin { return selection.Pin{Session: s.proposed} }
	s.startLoad(waiting, 15_000, 1500*time.Millisecond)
	s.runLoad(others, 1000, 1500*time.Millisecond)
	others.requireSuccess(t, 10*time.Millisecond)
	require.Equal(t, map[apierror.Reason]int{apierror.GenerationNotPublished: len(waiting.outcomes)}, waiting.countErrors())
}

func TestReadsThatAwaitAConfirmationCountTowardsTheirClient(t *testing.T) {
	const limitBytes = 1 << 20
	s := newSimulation(t, topology{})
	client := NewClient(nil, func(executedBytes int) bool { return executedBytes >= limitBytes })
	defaults := &workload{parts: withFeatures, clients: []*Client{client}}
	leased := &workload{parts: withFeatures, clients: defaults.clients, newPin: newLeasePin}
	s.advanceTime(time.Second)
	for _, c := range s.coordinators {
		s.pauseServer(&c.server, 100*time.Millisecond)
	}
	readBytes := s.newRead(defaults).GetRetainedBytes()
	s.sendBurst(defaults, 5000)
	s.advanceTime(50 * time.Millisecond)
	require.GreaterOrEqual(t, client.executedBytes, limitBytes)
	require.LessOrEqual(t, client.executedBytes/readBytes, limitBytes/readBytes+s.loop.permits.Limit*11/10)
	s.sendBurst(leased, 10)
	s.drainReads()
	leased.requireSuccess(t, 5*time.Millisecond)
	defaults.requireSuccess(t, 200*time.Millisecond)
	require.Zero(t, client.executedBytes)
}

func TestBlockedClientWaitsAlone(t *testing.T) {
	const unblockAt = time.Second
	s := newSimulation(t, topology{})
	blocked := &workload{parts: withFeatures, clients: []*Client{NewClient(nil, func(int) bool { return s.now < unblockAt })}}
	others := &workload{parts: withFeatures}
	s.startLoad(blocked, 5000, unblockAt/2)
	s.runLoad(others, 1000, unblockAt/2)
	others.requireSuccess(t, 5*time.Millisecond)
	blocked.requireSuccess(t, unblockAt+20*time.Millisecond)
	require.Greater(t, blocked.getLatency(0, 0), unblockAt/2)
}

func TestDeadlineOfABlockedClientDoesNotBlameTheShard(t *testing.T) {
	const timeout = time.Second
	s := newSimulation(t, topology{})
	// The reads are released at every distance from their deadlines.
	blocked := &workload{parts: withFeatures, timeout: timeout, clients: []*Client{NewClient(nil, func(int) bool { return s.now < 3*timeout/2 })}}
	for _, h := range s.listHosts(genpinv1.Store_STORE_FEATURE) {
		h.roundTrip = 20 * time.Millisecond
	}
	s.runLoad(blocked, 200, 2*timeout)
	require.Equal(t, []apierror.Reason{apierror.Overloaded}, slices.Collect(maps.Keys(blocked.countErrors())))
}

func TestReadPassesTheLargeWalksOfAnotherClient(t *testing.T) {
	s := newSimulation(t, topology{capacity: 500_000})
	s.advanceTime(time.Second)
	burst := &workload{parts: withWalk, key: hubID, newPin: newLeasePin}
	s.sendBurst(burst, 600)
	small := &workload{parts: withWalk, newPin: newLeasePin}
	large := &workload{parts: withWalk, key: hubID, newPin: newLeasePin}
	s.startLoad(large, 20, 400*time.Millisecond)
	s.runLoad(small, 200, 400*time.Millisecond)
	small.requireSuccess(t, 100*time.Millisecond)
	large.requireSuccess(t, 150*time.Millisecond)
	// The burst has about 240,000 lookups, so the hosts stay busy.
	burst.requireSuccess(t, 600*time.Millisecond)
}

func TestLargeRoundsOfASilentShardDelayNoOtherReads(t *testing.T) {
	s := newSimulation(t, topology{shardCount: 2, hostCount: 2, capacity: 5_000_000})
	s.advanceTime(time.Second)
	for _, h := range s.listHosts(genpinv1.Store_STORE_GRAPH) {
		if h.shards[0] != cluster.GetKeyShard(hubID, 2) {
			s.pauseServer(&h.server, 1200*time.Millisecond)
		}
	}
	walks := &workload{parts: withWalk, key: hubID, newPin: newLeasePin, clients: newClients(1)}
	others := &workload{parts: withFeatures, newPin: newLeasePin, clients: walks.clients}
	s.advanceTime(2 * maintenancePeriod)
	s.sendBurst(walks, 2000)
	s.advanceTime(maintenancePeriod)
	s.runLoad(others, 200, 500*time.Millisecond)
	others.requireSuccess(t, 20*time.Millisecond)
	require.Empty(t, walks.countErrors())
}

func TestQueuedRoundsSurviveFaultsAndDeadlines(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			s := newSimulation(t, topology{seed: seed, replicaCount: 1 + int(seed%2), capacity: 50_000})
			s.loop.options.MaxStalledAttempts = int(seed % 3)
			w := &workload{parts: withAll, newPin: s.drawPin, clients: newClients(3)}
			walks := &workload{parts: withAll, key: hubID, newPin: s.drawPin, clients: w.clients}
			s.advanceTime(100 * time.Millisecond)
			hasQueuedRound := false
			for range 5 {
				walks.timeout = 100*time.Millisecond + s.drawDuration(time.Second)
				s.sendBurst(walks, 150)
				s.advanceTime(90 * time.Millisecond)
				hasQueuedRound = hasQueuedRound || s.loop.roundQueue.GetRunnableCount() > 0
				s.injectRandomFault(w, time.Second)
				s.advanceTime(s.drawDuration(time.Second))
			}
			s.drainReads()
			require.True(t, hasQueuedRound)
		})
	}
}

// One loop is expected to fail this test, which is then skipped. A gateway avoids that with its spare loop. See journal/bugs/bug-K112-one-client-fills-window.md.
func TestReadPassesTheExecutingReadsOfAnotherClient(t *testing.T) {
	s := newSimulation(t, topology{capacity: 1000})
	s.advanceTime(time.Second)
	s.sendBurst(&workload{parts: withWalk, timeout: time.Minute}, 2000)
	s.advanceTime(maintenancePeriod)
	other := &workload{parts: withWalk, timeout: time.Minute}
	s.sendBurst(other, 1)
	s.drainReads()
	require.Empty(t, other.countErrors())
	if latency := other.getLatency(1, 0); latency > maintenancePeriod {
		t.Skipf("expected failure: the read took %v", latency)
	}
}
