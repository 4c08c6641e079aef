package loop

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/gateway/selection"
)

const outageDuration = 800 * time.Millisecond

// blockOnGraphStore stops publication for outageDuration, and makes the reads of w wait for it.
func blockOnGraphStore(s *simulation, w *workload) {
	s.blocker = &genpinv1.PublicationBlocker{Store: genpinv1.Store_STORE_GRAPH, Cause: "paused"}
	s.announcePublication()
	s.schedule(s.now+outageDuration, func() { s.blocker = nil })
	session := s.proposed + 1
	w.newPin = func() selection.Pin { return selection.Pin{HistoryID: 1, Session: session} }
}

func pauseCoordinators(s *simulation, _ *workload) {
	for _, member := range s.coordinators {
		s.pauseServer(&member.server, outageDuration)
	}
}

func TestReadThatStartsLateNamesTheCauseOfItsWait(t *testing.T) {
	for reason, test := range map[apierror.Reason]struct {
		injectFault func(*simulation, *workload)
		store       string
	}{
		apierror.GenerationNotPublished: {blockOnGraphStore, "graph"},
		apierror.CoordinatorUnavailable: {pauseCoordinators, ""},
	} {
		t.Run(string(reason), func(t *testing.T) {
			s := newSimulation(t, topology{})
			for _, h := range s.listHosts(genpinv1.Store_STORE_FEATURE) {
				h.roundTrip = 50 * time.Millisecond
			}
			s.advanceTime(3 * time.Second)
			w := &workload{parts: withFeatures, timeout: 500 * time.Millisecond}
			test.injectFault(s, w)
			s.runLoad(w, 1000, outageDuration)
			require.Len(t, w.countErrors(), 1)
			lateStartCount := 0
			for _, result := range w.outcomes {
				if result.err != nil && strings.Contains(result.err.Message, "too little time") {
					require.Equal(t, reason, result.err.Reason, result.err)
					require.Equal(t, test.store, result.err.Metadata[apierror.KeyStore], result.err)
					lateStartCount++
				}
			}
			require.Positive(t, lateStartCount)
		})
	}
}

func TestReadThatStartsLateNamesASilentShard(t *testing.T) {
	for _, timeout := range []time.Duration{5 * time.Millisecond, 50 * time.Millisecond, 500 * time.Millisecond, 5 * time.Second} {
		t.Run(timeout.String(), func(t *testing.T) {
			s := newSimulation(t, topology{})
			s.advanceTime(3 * time.Second)
			w := &workload{parts: withFeatures, timeout: timeout}
			blockOnGraphStore(s, w)
			blockedGeneration := s.proposed
			for _, h := range s.listHosts(genpinv1.Store_STORE_FEATURE) {
				s.pauseServer(&h.server, time.Minute)
			}
			s.runLoad(w, 1000, outageDuration+100*time.Millisecond)
			require.Contains(t, w.countErrors(), apierror.StoreUnavailable)
			for _, result := range w.outcomes {
				if result.arrivedAt+timeout > s.supersededAt[blockedGeneration]+time.Millisecond {
					require.Equal(t, "feature", result.err.Metadata[apierror.KeyStore], result.err)
				}
			}
		})
	}
}

// A slow store delays both the publication and the query. The coordinator names no blocker for a short lag.
func TestReadThatStartsLateNamesASlowShard(t *testing.T) {
	s := newSimulation(t, topology{})
	for _, h := range s.listHosts(genpinv1.Store_STORE_FEATURE) {
		h.roundTrip = 50 * time.Millisecond
	}
	s.advanceTime(3 * time.Second)
	w := &workload{parts: withFeatures, timeout: 80 * time.Millisecond}
	blockOnGraphStore(s, w)
	// The simulation delays publication only while it has a blocker, so this one names no store.
	s.blocker = &genpinv1.PublicationBlocker{}
	s.announcePublication()
	s.runLoad(w, 1000, outageDuration)
	require.Contains(t, w.countErrors(), apierror.StoreUnavailable)
	for _, result := range w.outcomes {
		if result.err != nil {
			require.NotContains(t, result.err.Message, "too little time")
			require.Equal(t, result.err.Reason == apierror.StoreUnavailable, result.err.Metadata[apierror.KeyStore] == "feature", result.err)
		}
	}
}

func TestReadThatStartsLateNamesTheBlockerInsteadOfADistantShard(t *testing.T) {
	s := newSimulation(t, topology{})
	for _, h := range s.listHosts(genpinv1.Store_STORE_FEATURE) {
		h.roundTrip = 30 * time.Millisecond
	}
	s.advanceTime(3 * time.Second)
	w := &workload{parts: withFeatures, timeout: 80 * time.Millisecond}
	blockOnGraphStore(s, w)
	s.runLoad(w, 1000, outageDuration)
	require.Contains(t, w.countFailedStores(), "success")
	require.NotContains(t, w.countFailedStores(), "feature")
}

// The walk's shard answers only probes. It is named as soon as the features alone would have arrived in time.
func TestReadThatStartsLateNamesABlockedShardOfItsSecondStore(t *testing.T) {
	const roundTrip, timeout = 50 * time.Millisecond, 500 * time.Millisecond
	s := newSimulation(t, topology{})
	for _, h := range s.listHosts(genpinv1.Store_STORE_FEATURE) {
		h.roundTrip = roundTrip
	}
	s.advanceTime(3 * time.Second)
	w := &workload{parts: withFeatures | withWalk, timeout: timeout}
	blockOnGraphStore(s, w)
	s.blocker.Store = genpinv1.Store_STORE_DOCUMENT
	blockedGeneration := s.proposed
	for _, h := range s.listHosts(genpinv1.Store_STORE_GRAPH) {
		s.blockQueries(genpinv1.Store_STORE_GRAPH, h.shards[0])
	}
	s.runLoad(w, 1000, outageDuration)
	require.Contains(t, w.countFailedStores(), "graph")
	require.NotContains(t, w.countFailedStores(), "feature")
	for _, result := range w.outcomes {
		if result.arrivedAt+timeout > s.supersededAt[blockedGeneration]+2*roundTrip {
			require.Equal(t, "graph", result.err.Metadata[apierror.KeyStore], result.err)
		}
	}
}
