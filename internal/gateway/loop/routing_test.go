package loop

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/gateway/selection"
)

// measureShares runs a load of feature reads, and returns the fraction of the queries that each feature host got.
func (s *simulation) measureShares(rate int, duration time.Duration) (shares []float64) {
	hosts := s.listHosts(genpinv1.Store_STORE_FEATURE)
	for _, h := range hosts {
		h.queryCount = 0
	}
	w := &workload{parts: withFeatures, newPin: newLeasePin}
	s.runLoad(w, rate, duration)
	require.Empty(s.t, w.countErrors())
	for _, h := range hosts {
		shares = append(shares, float64(h.queryCount)/float64(len(w.outcomes)))
	}
	return shares
}

func TestLoneReadIsNotDelayed(t *testing.T) {
	for _, roundTrip := range []time.Duration{localRoundTrip, 2 * time.Millisecond, 20 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			s := newSimulation(t, topology{roundTrip: roundTrip, hostCount: 4, capacity: 100_000_000})
			s.advanceTime(3 * time.Second)
			w := &workload{parts: withAll, newPin: newLeasePin}
			for range 20 {
				s.sendBurst(w, 1)
				s.drainReads()
				s.advanceTime(s.drawDuration(time.Second) + 10*time.Millisecond)
			}
			w.requireSuccess(t, (walkHopCount+1)*roundTrip+10*time.Microsecond)
		})
	}
}

func TestConfirmationOverlapsTheQueries(t *testing.T) {
	const roundTrip = time.Millisecond
	s := newSimulation(t, topology{roundTrip: roundTrip})
	s.advanceTime(3 * time.Second)
	w := &workload{parts: withFeatures}
	s.runLoad(w, 100, 3*time.Second)
	require.Less(t, w.getLatency(0.75, 0), roundTrip*5/4)
	w.requireSuccess(t, 4*roundTrip)
}

func TestFaultOfOneReplicaCostsMilliseconds(t *testing.T) {
	for name, injectFault := range map[string]func(*simulation, *storeHost){
		"killed":  func(s *simulation, h *storeHost) { s.killServer(&h.server, 2500*time.Millisecond) },
		"paused":  func(s *simulation, h *storeHost) { s.pauseServer(&h.server, 2500*time.Millisecond) },
		"lagging": func(_ *simulation, h *storeHost) { h.startLagging(2500 * time.Millisecond) },
		"slow":    func(_ *simulation, h *storeHost) { h.roundTrip = 200 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, topology{})
			// The fault hits the replica that the gateway prefers.
			for store := range 3 {
				hosts := s.listHosts(genpinv1.Store(store + 1))
				hosts[1].roundTrip *= 2
				s.schedule(500*time.Millisecond, func() { injectFault(s, hosts[0]) })
			}
			w := &workload{parts: withAll}
			s.runLoad(w, 1000, 3500*time.Millisecond)
			w.requireSuccess(t, 20*time.Millisecond)
			require.Less(t, w.getLatency(0.99, 0), 6*time.Millisecond)
		})
	}
}

func TestFaultOfAFollowerCostsMilliseconds(t *testing.T) {
	s := newSimulation(t, topology{})
	s.schedule(300*time.Millisecond, func() { s.pauseServer(&s.coordinators[1].server, 500*time.Millisecond) })
	s.schedule(time.Second, func() { s.killServer(&s.coordinators[2].server, 500*time.Millisecond) })
	w := &workload{parts: withFeatures}
	s.runLoad(w, 2000, 2*time.Second)
	w.requireSuccess(t, 10*time.Millisecond)
}

func TestMovedShardIsFollowed(t *testing.T) {
	s := newSimulation(t, topology{replicaCount: 1, hostCount: 2})
	for store := range 3 {
		hosts := s.listHosts(genpinv1.Store(store + 1))
		s.schedule(300*time.Millisecond, func() { s.moveShard(hosts[0], hosts[1], 50*time.Millisecond) })
		s.schedule(1500*time.Millisecond, func() { s.moveShard(hosts[0], hosts[1], 50*time.Millisecond) })
	}
	w := &workload{parts: withAll}
	s.runLoad(w, 1000, 2*time.Second)
	w.requireSuccess(t, 100*time.Millisecond)

	s.advanceTime(time.Minute)
	for _, link := range s.listHosts(genpinv1.Store_STORE_GRAPH)[0].links {
		require.True(t, link.isClosed, "a host without shards keeps its link")
	}
}

func TestBoundedReadFallsBackToALaggingShard(t *testing.T) {
	s := newSimulation(t, topology{})
	s.advanceTime(505 * time.Millisecond)
	s.sendBurst(&workload{parts: withFeatures}, 1)
	s.drainReads()
	available := s.published
	for _, h := range s.listHosts(genpinv1.Store_STORE_GRAPH) {
		h.startLagging(time.Minute)
	}
	s.advanceTime(100 * time.Millisecond)
	w := &workload{parts: withAll, newPin: func() selection.Pin { return selection.Pin{IsBounded: true, MaxStaleness: time.Second} }}
	s.runLoad(w, 1000, 500*time.Millisecond)
	w.requireSuccess(t, 10*time.Millisecond)
	require.Equal(t, available, w.outcomes[0].generation)
}

func TestBoundedReadWaitsForTheSlowerOfTwoLaggingReplicas(t *testing.T) {
	s := newSimulation(t, topology{})
	s.advanceTime(505 * time.Millisecond)
	hosts := s.listHosts(genpinv1.Store_STORE_FEATURE)
	for _, h := range hosts {
		// The gateway falls back only to a generation that it has confirmed.
		s.sendBurst(&workload{parts: withWalk}, 1)
		s.drainReads()
		h.startLagging(time.Minute)
		s.advanceTime(100 * time.Millisecond)
	}
	w := &workload{parts: withFeatures, newPin: func() selection.Pin { return selection.Pin{IsBounded: true, MaxStaleness: time.Minute} }}
	for _, queryTime := range []time.Duration{0, 20 * time.Millisecond} {
		hosts[1].queryTime = queryTime
		s.sendBurst(w, 1)
		s.drainReads()
		require.Equal(t, hosts[1].laggingGeneration, w.outcomes[len(w.outcomes)-1].generation)
	}
	s.pauseServer(&hosts[1].server, time.Second)
	s.sendBurst(w, 1)
	s.drainReads()
	w.requireSuccess(t, 500*time.Millisecond)
	require.Equal(t, hosts[0].laggingGeneration, w.outcomes[2].generation)
}

func TestNearReplicaIsPreferredAndARecoveredOneIsUsedAgain(t *testing.T) {
	s := newSimulation(t, topology{})
	hosts := s.listHosts(genpinv1.Store_STORE_FEATURE)
	hosts[0].roundTrip = 6 * time.Millisecond
	hosts[1].roundTrip = 2 * time.Millisecond
	s.measureShares(50, 2*time.Second)
	require.Equal(t, []float64{0, 1}, s.measureShares(20, 2*time.Second))
	hosts[0].roundTrip = time.Millisecond
	s.measureShares(50, 2*time.Second)
	require.Greater(t, s.measureShares(20, 2*time.Second)[0], 0.95)
}

func TestBusyReplicaSharesItsLoadWithASlowerOne(t *testing.T) {
	s := newSimulation(t, topology{capacity: 20_000})
	hosts := s.listHosts(genpinv1.Store_STORE_FEATURE)
	hosts[0].roundTrip = 5 * time.Millisecond
	hosts[1].roundTrip = 2 * time.Millisecond
	shares := s.measureShares(15_000, time.Second)
	require.Greater(t, shares[1], shares[0])
	require.Greater(t, shares[0], 0.3)
	require.Less(t, shares[0]+shares[1], 1.05, "hedges add load")
}

func TestMessageRateIsBounded(t *testing.T) {
	for _, roundTrip := range []time.Duration{localRoundTrip, 2 * time.Millisecond, 20 * time.Millisecond} {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) {
			s := newSimulation(t, topology{replicaCount: 1})
			s.advanceTime(time.Second)
			for _, node := range s.servers {
				node.roundTrip = roundTrip
			}
			w := &workload{parts: withFeatures | withDocuments}
			s.runLoad(w, 5000, 500*time.Millisecond)
			for _, node := range s.servers {
				node.messageCount = 0
			}
			s.runLoad(w, 5000, time.Second)
			require.Empty(t, w.countErrors())
			totalCount := 0
			for _, node := range s.servers {
				totalCount += node.messageCount
				require.LessOrEqual(t, node.messageCount, int(6*time.Second/roundTrip)+20, node.name)
			}
			require.LessOrEqual(t, totalCount, int(time.Second/messageInterval)*11/10)
		})
	}
}

func TestSilentConfirmationLinkIsReplaced(t *testing.T) {
	s := newSimulation(t, topology{})
	s.advanceTime(time.Second)
	for _, link := range s.coordinators[s.leader].links {
		link.receive = func([]byte, error) {}
	}
	w := &workload{parts: withFeatures}
	s.runLoad(w, 100, 3*time.Second)
	w.requireSuccess(t, 2500*time.Millisecond)
	require.Empty(t, s.status.Impairment)
}

func TestShortTimeoutNamesTheSilentShardInTime(t *testing.T) {
	s := newSimulation(t, topology{})
	s.advanceTime(time.Second)
	for _, h := range s.listHosts(genpinv1.Store_STORE_GRAPH) {
		s.pauseServer(&h.server, time.Second)
	}
	w := &workload{parts: withAll, timeout: 45 * time.Millisecond}
	s.runLoad(w, 100, 500*time.Millisecond)
	for _, result := range w.outcomes {
		require.Equal(t, "graph", result.err.Metadata[apierror.KeyStore])
	}
	require.Less(t, w.getLatency(1, 0), 50*time.Millisecond)
}

func TestImpairmentIsReportedWithinASecondAndEnds(t *testing.T) {
	for cause, names := range map[string][]string{
		"no majority of the coordinators": {"coordinator-1", "coordinator-2"},
		"no replica answers":              {"graph-0", "graph-1"},
	} {
		t.Run(cause, func(t *testing.T) {
			s := newSimulation(t, topology{})
			s.advanceTime(time.Second)
			s.failOver()
			for range 10 {
				s.advanceTime(maintenancePeriod)
				require.Empty(t, s.status.Impairment)
			}
			for _, name := range names {
				s.pauseServer(s.servers[name], 3*time.Second)
			}
			s.advanceTime(time.Second)
			require.Contains(t, s.status.Impairment, cause)
			s.advanceTime(2500 * time.Millisecond)
			require.Empty(t, s.status.Impairment)
		})
	}
}

// With fewer tokens than the stores could use, the slowest store must get the smallest batches.
func TestSlowestStoreGetsTheMostMessages(t *testing.T) {
	s := newSimulation(t, topology{replicaCount: 1})
	s.loop.pacer.messageInterval = 300 * time.Microsecond
	features := s.listHosts(genpinv1.Store_STORE_FEATURE)[0]
	documents := s.listHosts(genpinv1.Store_STORE_DOCUMENT)[0]
	documents.roundTrip = time.Millisecond
	w := &workload{parts: withFeatures | withDocuments}
	s.advanceTime(time.Second)
	s.runLoad(w, 15_000, time.Second)
	w.requireSuccess(t, 10*time.Millisecond)
	require.Greater(t, documents.messageCount, features.messageCount*3/2)
}
