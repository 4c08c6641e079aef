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

func TestOnlyTheNewestSupersededOpensAreRetained(t *testing.T) {
	log := newTestLog()
	for index := range uint64(limits.RetainedOpenRequests + 2) {
		log.commitOpen(t, &genpinv1.OpenStreamRequest{Stream: "s", RequestId: index + 1})
	}
	log.requireOpenIsRefused(t, &genpinv1.OpenStreamRequest{Stream: "s", RequestId: 2})
	log.commitOpen(t, &genpinv1.OpenStreamRequest{Stream: "s", RequestId: 1})
}
