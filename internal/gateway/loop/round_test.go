package loop

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/limits"
)

// blockQueries makes the hosts of one shard answer only probes, like those whose database is locked.
func (s *simulation) blockQueries(store genpinv1.Store, shard int) {
	for _, h := range s.listHosts(store) {
		if h.shards[0] == shard {
			h.busyUntil = s.now + time.Hour
		}
	}
}

// countFailedStores counts the reads by the store that their error names, or else by its reason.
func (w *workload) countFailedStores() map[string]int {
	counts := map[string]int{}
	for _, result := range w.outcomes {
		switch {
		case result.err == nil:
			counts["success"]++
		case result.err.Metadata[apierror.KeyStore] != "":
			counts[result.err.Metadata[apierror.KeyStore]]++
		default:
			counts[string(result.err.Reason)]++
		}
	}
	return counts
}

func TestLargeRoundsOfABlockedShardAreNotOverloaded(t *testing.T) {
	for _, timeout := range []time.Duration{100 * time.Millisecond, 5 * time.Second} {
		t.Run(timeout.String(), func(t *testing.T) {
			s := newSimulation(t, topology{shardCount: 2, hostCount: 2, capacity: 5_000_000})
			s.advanceTime(time.Second)
			s.blockQueries(genpinv1.Store_STORE_GRAPH, 1-cluster.GetKeyShard(hubID, 2))
			walks := &workload{parts: withWalk, key: hubID, newPin: newLeasePin, timeout: timeout}
			s.sendBurst(walks, 300)
			s.drainReads()
			require.Equal(t, map[string]int{"graph": 300}, walks.countFailedStores())
		})
	}
}

func TestQueuedRoundDoesNotHideAFailedFeatureStore(t *testing.T) {
	for name, injectFault := range map[string]func(*simulation, *storeHost){
		"paused":  func(s *simulation, h *storeHost) { s.pauseServer(&h.server, time.Minute) },
		"blocked": func(s *simulation, h *storeHost) { h.busyUntil = s.now + time.Hour },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, topology{capacity: 500_000})
			s.advanceTime(time.Second)
			for _, h := range s.listHosts(genpinv1.Store_STORE_FEATURE) {
				injectFault(s, h)
			}
			walks := &workload{parts: withWalk, key: hubID, newPin: newLeasePin, clients: newClients(1)}
			s.sendBurst(walks, 450)
			affected := &workload{parts: withFeatures | withWalk, key: hubID, newPin: newLeasePin, clients: walks.clients, timeout: 100 * time.Millisecond}
			s.sendBurst(affected, 10)
			s.drainReads()
			require.Equal(t, map[string]int{"feature": 10}, affected.countFailedStores())
			require.Empty(t, walks.countErrors())
		})
	}
}

func TestLargeRoundsOfABlockedShardDoNotFailOtherWalks(t *testing.T) {
	for name, affectedClientCount := range map[string]int{"same client": 1, "other clients": 1000} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, topology{shardCount: 2, hostCount: 2, capacity: 5_000_000})
			s.advanceTime(time.Second)
			healthyShard := cluster.GetKeyShard(colocatedHubID, 2)
			require.Equal(t, healthyShard, cluster.GetKeyShard(hubID, 2))
			s.blockQueries(genpinv1.Store_STORE_GRAPH, 1-healthyShard)
			affected := &workload{parts: withWalk, key: hubID, newPin: newLeasePin, clients: newClients(affectedClientCount)}
			others := &workload{parts: withWalk, key: colocatedHubID, newPin: newLeasePin, timeout: time.Second}
			if affectedClientCount == 1 {
				others.clients = affected.clients
			}
			s.startLoad(affected, 130, 3*time.Second)
			s.runLoad(others, 50, 3*time.Second)
			others.requireSuccess(t, 20*time.Millisecond)
		})
	}
}

func TestFailedShardPrevailsOverABusyOne(t *testing.T) {
	s := newSimulation(t, topology{})
	s.advanceTime(time.Second)
	s.blockQueries(genpinv1.Store_STORE_FEATURE, 0)
	for _, h := range s.listHosts(genpinv1.Store_STORE_GRAPH) {
		s.pauseServer(&h.server, time.Minute)
	}
	w := &workload{parts: withFeatures | withWalk, newPin: newLeasePin, timeout: time.Second}
	s.sendBurst(w, 600)
	s.drainReads()
	require.Equal(t, map[string]int{"graph": 600}, w.countFailedStores())
}

func TestQuotaOfRowsHoldsWhileASlowStoreDelivers(t *testing.T) {
	for _, isFIFO := range []bool{true, false} {
		for _, timeout := range []time.Duration{3 * time.Second, 30 * time.Second} {
			t.Run(fmt.Sprintf("isFIFO=%t/timeout=%v", isFIFO, timeout), func(t *testing.T) {
				// A slow link also delays probes. A slow processor does not.
				capacity := 40_000
				if isFIFO {
					capacity = 10_000
				}
				s := newSimulation(t, topology{hostCount: 1, replicaCount: 1, capacity: capacity})
				for _, h := range s.hosts {
					h.isFIFO = isFIFO
				}
				s.advanceTime(time.Second)
				burst := &workload{parts: withWalk, key: hubID, newPin: newLeasePin, timeout: timeout}
				s.sendBurst(burst, 500)
				small := &workload{parts: withWalk, newPin: newLeasePin}
				s.runLoad(small, 10, 5*time.Second)
				// Each round of a small read waits for about one quota. The burst has 25 of them.
				small.requireSuccess(t, time.Duration(6*limits.MaxRequestedWalkRows)*time.Second/time.Duration(capacity))
				require.Zero(t, burst.countFailedStores()["graph"])
			})
		}
	}
}
