package loop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/gateway/selection"
)

func newBoundedWorkload(maxStaleness time.Duration) *workload {
	return &workload{parts: withWalk, newPin: func() selection.Pin { return selection.Pin{IsBounded: true, MaxStaleness: maxStaleness} }}
}

// blockOnFeatureStore stops publication, and names the feature store, whose hosts stay at the published generation.
func (s *simulation) blockOnFeatureStore() {
	s.advanceTime(505 * time.Millisecond)
	for _, h := range s.listHosts(genpinv1.Store_STORE_FEATURE) {
		h.startLagging(time.Hour)
	}
	s.proposed++
	s.blocker = &genpinv1.PublicationBlocker{Store: genpinv1.Store_STORE_FEATURE, Cause: "slow"}
	s.announcePublication()
	s.advanceTime(2 * maintenancePeriod)
}

// readBlocker returns the blocker in the response to a leased read.
func (s *simulation) readBlocker() *genpinv1.PublicationBlocker {
	w := &workload{parts: withWalk, newPin: newLeasePin}
	s.sendBurst(w, 1)
	s.drainReads()
	require.Empty(s.t, w.countErrors())
	return w.outcomes[0].grant.Blocker
}

func TestShardThatRecoversDuringAFailoverIsNoLongerNamed(t *testing.T) {
	s := newSimulation(t, topology{})
	s.blockOnFeatureStore()
	s.blocker = &genpinv1.PublicationBlocker{Cause: "the leader is new"}
	s.isAwaitingReports = true
	s.announcePublication()
	s.advanceTime(2 * maintenancePeriod)
	require.Equal(t, genpinv1.Store_STORE_FEATURE, s.readBlocker().GetStore())

	s.listHosts(genpinv1.Store_STORE_FEATURE)[0].laggingUntil = 0
	s.advanceTime(2 * maintenancePeriod)
	require.Equal(t, "the leader is new", s.readBlocker().GetCause())
}

func TestCoordinatorsWithoutMajorityReplaceTheBlocker(t *testing.T) {
	s := newSimulation(t, topology{})
	s.blockOnFeatureStore()
	require.Equal(t, genpinv1.Store_STORE_FEATURE, s.readBlocker().GetStore())
	for _, member := range s.coordinators[1:] {
		s.killServer(&member.server, time.Second)
	}
	s.advanceTime(confirmationTimeout + 2*maintenancePeriod)
	blocker := s.readBlocker()
	require.Zero(t, blocker.GetStore())
	require.Contains(t, blocker.GetCause(), "coordinators")
	s.advanceTime(time.Second)
	require.Equal(t, genpinv1.Store_STORE_FEATURE, s.readBlocker().GetStore())
}

// The simulation checks the lease of each answer.
func TestBoundedReadsOfACutOffGatewayEndWithTheGrantWindow(t *testing.T) {
	s := newSimulation(t, topology{})
	s.advanceTime(time.Second)
	s.watchDelay = time.Hour
	for _, member := range s.coordinators {
		s.killServer(&member.server, time.Hour)
	}
	w := newBoundedWorkload(time.Minute)
	s.runLoad(w, 100, 2*s.loop.options.Config.GrantWindow)
	require.Nil(t, w.outcomes[0].err)
	require.Len(t, w.countErrors(), 1)
	require.Contains(t, w.countErrors(), apierror.CoordinatorUnavailable)
}

func TestBoundBelowTheHeadIntervalMakesTheCoordinatorReadTheHead(t *testing.T) {
	s := newSimulation(t, topology{})
	s.headInterval = 50 * time.Millisecond
	s.advanceTime(time.Second)
	w := newBoundedWorkload(20 * time.Millisecond)
	s.runLoad(w, 100, 2*time.Second)
	w.requireSuccess(t, 10*time.Millisecond)
}

func TestUnreachableBoundFailsWithItsCause(t *testing.T) {
	s := newSimulation(t, topology{})
	s.advanceTime(time.Second)
	for _, timeout := range []time.Duration{20 * time.Millisecond, time.Minute} {
		w := newBoundedWorkload(time.Microsecond)
		w.timeout = timeout
		s.sendBurst(w, 10)
		s.drainReads()
		require.Equal(t, map[apierror.Reason]int{apierror.StalenessExceeded: 10}, w.countErrors())
		require.Contains(t, w.outcomes[0].err.Message, "max_staleness is below the time")
		require.Less(t, w.getLatency(1, 0), 200*time.Millisecond)
	}
}

func TestLeaseOfAnotherGatewayIsServedWithinAShortTimeoutWithoutCoordinators(t *testing.T) {
	s := newSimulation(t, topology{})
	s.advanceTime(time.Second)
	s.watchDelay = time.Hour
	for _, member := range s.coordinators {
		s.killServer(&member.server, time.Hour)
	}
	s.advanceTime(3 * publicationPeriod)
	lease := s.published
	require.Greater(t, lease, s.loop.tracker.GetPublished())
	w := &workload{parts: withWalk, timeout: confirmationTimeout / 4, newPin: func() selection.Pin { return selection.Pin{Lease: lease} }}
	s.sendBurst(w, 1)
	s.drainReads()
	require.Empty(t, w.countErrors())
	require.Equal(t, lease, w.outcomes[0].generation)
}
