package loop

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/limits"
)

func TestIdleReplicasAreProbedInTurn(t *testing.T) {
	const roundCount = 5
	s := newSimulation(t, topology{replicaCount: 18})
	s.advanceTime(5 * time.Second)
	var hosts []*storeHost
	for store := genpinv1.Store_STORE_FEATURE; store <= genpinv1.Store_STORE_DOCUMENT; store++ {
		hosts = append(hosts, s.listHosts(store)...)
	}
	for _, h := range hosts {
		h.messageCount = 0
	}
	s.advanceTime(time.Duration(roundCount*len(hosts)) * maintenancePeriod)
	for _, h := range hosts {
		require.InDelta(t, roundCount, h.messageCount, 1)
	}
	require.Empty(t, s.status.Impairment)
}

func TestPermitsGrowWithTheHostsOfTheSmallestStore(t *testing.T) {
	for replicaCount, expected := range map[int]int{2: limits.MaxExecutingReads, 16: 4 * limits.MaxExecutingReads, 64: limits.MaxExecutingReads + limits.MaxReadsInTransit} {
		t.Run(fmt.Sprint(replicaCount), func(t *testing.T) {
			s := newSimulation(t, topology{replicaCount: replicaCount})
			s.advanceTime(time.Second)
			require.Equal(t, expected, s.loop.permits.Limit)
		})
	}
}

func TestMessagesSlowDownOnlyIfMostStoresAreDelayed(t *testing.T) {
	s := newSimulation(t, topology{})
	delayStore := func(store genpinv1.Store) {
		for _, h := range s.listHosts(store) {
			h.roundTrip = 20 * time.Millisecond
		}
		s.advanceTime(3 * time.Second)
	}
	s.advanceTime(time.Second)
	delayStore(genpinv1.Store_STORE_DOCUMENT)
	require.Equal(t, messageInterval, s.loop.pacer.getInterval())
	delayStore(genpinv1.Store_STORE_GRAPH)
	require.Equal(t, maxMessageInterval, s.loop.pacer.getInterval())
}

func TestBacklogInTheStreamsMakesLargerBatchesUntilItEnds(t *testing.T) {
	s := newSimulation(t, topology{})
	s.advanceTime(time.Second)
	countMessages := func(gateDelay time.Duration) (totalCount int) {
		for _, server := range s.servers {
			server.messageCount = 0
		}
		w := &workload{parts: withFeatures | withDocuments, gateDelay: gateDelay}
		s.runLoad(w, 5000, time.Second)
		require.Empty(t, w.countErrors())
		for _, server := range s.servers {
			totalCount += server.messageCount
		}
		return totalCount
	}
	usualCount := countMessages(0)
	require.Less(t, countMessages(200*time.Millisecond), usualCount/5)
	s.advanceTime(time.Second)
	require.Equal(t, messageInterval, s.loop.pacer.getInterval())
}

func TestLoopsShareTheMessageInterval(t *testing.T) {
	s := newSimulation(t, topology{})
	for _, loopCount := range []int{3, 1} {
		s.loop.options.CountLoops = func() int { return loopCount }
		s.advanceTime(2 * maintenancePeriod)
		require.Equal(t, time.Duration(loopCount)*messageInterval, s.loop.pacer.getInterval())
	}
}
