package partition

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/limits"
)

func (l *testLog) requireOpenIsRefused(t *testing.T, request *genpinv1.OpenStreamRequest) {
	t.Helper()
	for range 2 {
		_, err := l.leader.PlanOpen(request, format.Current)
		require.Equal(t, apierror.StreamFenced, apierror.GetReason(err))
		l.failOver(t)
	}
}

func TestDelayedOpenDoesNotFenceTheNextProducer(t *testing.T) {
	log := newTestLog()
	delayed := &genpinv1.OpenStreamRequest{Stream: "s", RequestId: 1}
	log.commitOpen(t, delayed)
	for _, requestID := range []uint64{0, 0, 2} {
		log.commitOpen(t, &genpinv1.OpenStreamRequest{Stream: "s", RequestId: requestID})
		log.requireOpenIsRefused(t, delayed)
	}
	log.commitOpen(t, &genpinv1.OpenStreamRequest{Stream: "other", RequestId: 1})
}

func TestDelayedOpenDoesNotRecreateADeletedStream(t *testing.T) {
	log := newTestLog()
	delayed := &genpinv1.OpenStreamRequest{Stream: "s", RequestId: 1, FollowsSource: true}
	log.commitOpen(t, delayed)
	header, err := log.leader.PlanDeletion(&genpinv1.DeleteStreamRequest{Stream: "s"})
	require.NoError(t, err)
	log.commitEntry(header)
	log.requireOpenIsRefused(t, delayed)
}

func TestOpenThatNeverTookEffectFencesNoLaterProducer(t *testing.T) {
	log := newTestLog()
	log.commitOpen(t, &genpinv1.OpenStreamRequest{Stream: "s", RequestId: 1, MaxEpoch: new(uint64(0))})
	delayed := &genpinv1.OpenStreamRequest{Stream: "s", RequestId: 2, MaxEpoch: new(uint64(1)), FollowsSource: true}
	live := &genpinv1.OpenStreamRequest{Stream: "s", RequestId: 3, MaxEpoch: new(uint64(1))}
	log.commitOpen(t, live)
	log.commitOpen(t, live)
	requireStale := func() {
		_, err := log.leader.PlanOpen(delayed, format.Current)
		require.Equal(t, apierror.StaleRequest, apierror.GetReason(err))
		require.Equal(t, "2", apierror.FromError(err).Metadata[apierror.KeyValue])
	}
	requireStale()
	header, err := log.leader.PlanDeletion(&genpinv1.DeleteStreamRequest{Stream: "s"})
	require.NoError(t, err)
	log.commitEntry(header)
	log.failOver(t)
	requireStale()
}

func TestOnlyTheNewestSupersededOpensAreRetained(t *testing.T) {
	log := newTestLog()
	for index := range uint64(limits.RetainedOpenRequests + 2) {
		log.commitOpen(t, &genpinv1.OpenStreamRequest{Stream: "s", RequestId: index + 1})
	}
	log.requireOpenIsRefused(t, &genpinv1.OpenStreamRequest{Stream: "s", RequestId: 2})
	log.commitOpen(t, &genpinv1.OpenStreamRequest{Stream: "s", RequestId: 1})
}
