package loop

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/gateway/read"
)

// newDistantSimulation returns a simulation whose feature and graph hosts have a round trip of 100 ms.
func newDistantSimulation(t *testing.T) *simulation {
	s := newSimulation(t, topology{})
	for _, h := range s.hosts {
		if h.store != genpinv1.Store_STORE_DOCUMENT {
			h.roundTrip = 100 * time.Millisecond
		}
	}
	s.advanceTime(3 * time.Second)
	return s
}

// runOversizedRead sends one read of w, and returns its error. The read is oversized at its start, and is submitted
// again to the simulation's loop, which then stands for an idle loop of large reads. Other reads are dropped.
func (s *simulation) runOversizedRead(w *workload) *apierror.Error {
	large := s.sendBurst(w, 1)[0]
	s.loop.workspace.MaxWorkBytes = 0
	handoverCount := 0
	s.loop.options.Deliver = func(owner any, r *read.Read) {
		switch {
		case r != large:
			delete(s.pending, r)
		case r.Err != read.ErrOversized:
			s.checkDelivery(owner, r)
		default:
			handoverCount++
			r.Err = nil
			s.schedule(s.now+time.Millisecond, func() {
				s.loop.saturatedAt, s.loop.workspace.MaxWorkBytes = 0, math.MaxInt
				s.inbox = append(s.inbox, func() { s.loop.Submit(w.clients[0], r, false) })
			})
		}
	}
	s.drainReads()
	require.Equal(s.t, 1, handoverCount)
	require.NotNil(s.t, w.outcomes[0].err)
	return w.outcomes[0].err
}

func TestOversizedReadThatWasQueuedNamesNoShard(t *testing.T) {
	s := newDistantSimulation(t)
	s.loop.options.MaxExecutingReads, s.loop.options.MaxReadsInTransit, s.loop.permits.Limit = 1, 0, 1
	first := &workload{parts: withFeatures, newPin: newLeasePin}
	s.sendBurst(first, 1)
	s.advanceTime(time.Millisecond)
	err := s.runOversizedRead(&workload{parts: withWalk, newPin: newLeasePin, timeout: 250 * time.Millisecond, clients: first.clients})
	require.Equal(t, apierror.Overloaded, err.Reason, err)
}

func TestOversizedReadThatStartsLateNamesTheCauseOfItsWait(t *testing.T) {
	s := newDistantSimulation(t)
	w := &workload{parts: withFeatures, timeout: outageDuration + 50*time.Millisecond}
	blockOnGraphStore(s, w)
	err := s.runOversizedRead(w)
	require.Equal(t, apierror.GenerationNotPublished, err.Reason, err)
	require.Equal(t, "graph", err.Metadata[apierror.KeyStore], err)
}

func TestOversizedReadWithoutADelayNamesTheStoreAndItsAnsweredRounds(t *testing.T) {
	s := newDistantSimulation(t)
	err := s.runOversizedRead(&workload{parts: withWalk, key: longWalkID, newPin: newLeasePin, timeout: 350 * time.Millisecond})
	require.Equal(t, apierror.StoreUnavailable, err.Reason, err)
	require.Equal(t, "graph", err.Metadata[apierror.KeyStore], err)
	require.Contains(t, err.Message, "the read reached its deadline in round 4 of its queries")
}
