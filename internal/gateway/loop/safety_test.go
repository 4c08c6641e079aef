package loop

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/gateway/selection"
)

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	// Each order of magnitude below limit is about as likely.
	return time.Duration(s.random.Int64N(int64(limit>>s.random.IntN(8)))) + 1
}

func (s *simulation) drawPin() selection.Pin {
	recent := max(s.published-s.random.Uint64N(20), firstGeneration)
	switch s.random.IntN(8) {
	case 0:
		return selection.Pin{Lease: recent}
	case 1:
		return selection.Pin{Session: recent + s.random.Uint64N(20)}
	case 2:
		return selection.Pin{IsBounded: true, MaxStaleness: s.drawDuration(2 * time.Second)}
	case 3:
		return selection.Pin{IsBounded: true, MaxStaleness: s.drawDuration(2 * time.Second), Session: recent}
	}
	return selection.Pin{}
}

// injectRandomFault starts a fault that ends within maxDuration.
func (s *simulation) injectRandomFault(w *workload, maxDuration time.Duration) {
	hosts := s.listHosts(genpinv1.Store(1 + s.random.IntN(3)))
	host := hosts[s.random.IntN(len(hosts))]
	member := &s.coordinators[s.random.IntN(len(s.coordinators))].server
	duration := s.drawDuration(maxDuration)
	switch s.random.IntN(12) {
	case 0, 1:
		s.pauseServer(&host.server, duration)
	case 2:
		s.killServer(&host.server, duration)
	case 3:
		host.startLagging(duration)
	case 4:
		s.moveShard(host, hosts[s.random.IntN(len(hosts))], duration/4)
	case 5:
		s.failOver()
	case 6:
		s.killServer(member, duration)
	case 7:
		s.pauseGateway(duration / 8)
	case 8:
		s.watchDelay = duration / 16
	case 9:
		for _, r := range s.sendBurst(w, s.random.IntN(1000)) {
			r.IsCanceled.Store(s.random.IntN(4) == 0)
		}
	case 10:
		index := s.random.IntN(len(w.clients))
		w.clients[index].Close()
		w.clients[index] = newClients(1)[0]
	case 11:
		unblockAt := s.now + duration
		w.clients[s.random.IntN(len(w.clients))] = NewClient(nil, func(int) bool { return s.now < unblockAt })
	}
}

// The simulation checks each delivery, and for leaks. Small quotas make every refusal reachable.
func TestReadsStayCorrectThroughRandomFaults(t *testing.T) {
	const faultyTime = 3 * time.Second
	const maxFaultDuration = 3 * time.Second
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			s := newSimulation(t, topology{seed: seed, replicaCount: 1 + int(seed%3), hostCount: 1 << (seed / 3 % 3), capacity: 30_000})
			if seed%2 == 0 {
				s.loop.options.MaxExecutingReads = 8
				s.loop.options.TimeSlice = time.Duration(seed%4) * 50 * time.Microsecond
				s.loop.options.MaxStalledAttempts = int(seed % 3)
				s.loop.queuedQuota.Limit = 1 << 20
				s.loop.waitingQuota.Limit = 1 << 20
			}
			w := &workload{parts: withAll, newPin: s.drawPin, clients: newClients(5)}
			s.startLoad(w, 500, faultyTime)
			for s.now < faultyTime {
				w.timeout = s.drawDuration(10 * time.Second)
				s.injectRandomFault(w, maxFaultDuration)
				s.advanceTime(s.drawDuration(300 * time.Millisecond))
			}
			s.drainReads()
			errorCount := 0
			for _, count := range w.countErrors() {
				errorCount += count
			}
			require.Less(t, errorCount, len(w.outcomes), "no answer was checked")

			s.watchDelay = 0
			s.advanceTime(maxFaultDuration + time.Second)
			recovered := &workload{parts: withAll, clients: w.clients}
			s.runLoad(recovered, 500, 200*time.Millisecond)
			recovered.requireSuccess(t, 20*time.Millisecond)
			require.Empty(t, s.status.Impairment)
			require.Zero(t, s.status.StalledShardCounts)
		})
	}
}

func TestReadsThatExpireTogetherAreDeliveredInTime(t *testing.T) {
	s := newSimulation(t, topology{})
	w := &workload{parts: withFeatures, timeout: 100 * time.Millisecond}
	w.newPin = func() selection.Pin { return selection.Pin{Session: 2 * firstGeneration} }
	s.sendBurst(w, 20_000)
	s.drainReads()
	require.Len(t, w.outcomes, 20_000)
	require.GreaterOrEqual(t, w.getLatency(0, 0), w.timeout)
}

func TestStopDeliversPresentAndFutureReads(t *testing.T) {
	s := newSimulation(t, topology{capacity: 10_000})
	s.advanceTime(time.Second)
	w := &workload{parts: withAll}
	s.sendBurst(w, 2000)
	s.advanceTime(checkPeriod)
	s.inbox = append(s.inbox, s.loop.Stop)
	s.sendBurst(w, 10)
	s.advanceTime(0)
	require.Len(t, w.outcomes, 2010)
	for _, result := range w.outcomes {
		require.Same(t, errStopped, result.err)
	}
}
