package client

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
)

// openTestProducer returns a producer of one server of cluster.
func openTestProducer(t *testing.T, cluster *fakeCluster) *Producer {
	address, _ := startServer(t, cluster, &atomic.Bool{})
	c, err := New(Options{Gateways: []string{address}, Outbox: []string{address}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	producer, err := c.OpenProducer(t.Context(), "stream")
	require.NoError(t, err)
	t.Cleanup(producer.Close)
	return producer
}

func TestFlushThatEndsEarlyHasAnUnknownOutcome(t *testing.T) {
	cluster := &fakeCluster{}
	producer := openTestProducer(t, cluster)
	cluster.mutex.Lock() // blocks appends
	defer cluster.mutex.Unlock()
	ctx, cancel := context.WithCancel(t.Context())
	require.NoError(t, producer.Submit(ctx, newDeleteEvents("a"), nil, nil))
	cancel()
	err := producer.Flush(ctx)
	require.ErrorIs(t, err, ErrOutcomeUnknown)
	require.ErrorIs(t, err, context.Canceled)
}

func TestFencedProducerDoesNotRenewItsEpoch(t *testing.T) {
	cluster := &fakeCluster{}
	producer := openTestProducer(t, cluster)
	cluster.successorCount.Add(1)
	require.Equal(t, apierror.StreamFenced, apierror.GetReason(producer.renewEpoch(t.Context())))
	require.Zero(t, cluster.renewalCount.Load())
}

func TestOnlyAFailedOpenIsRepeatedWithItsRequestID(t *testing.T) {
	cluster := &fakeCluster{}
	c := openTestProducer(t, cluster).client
	openStream := func(stream string, isRefused bool, options ...ProducerOption) uint64 {
		cluster.isOpenRefused.Store(isRefused)
		producer, err := c.OpenProducer(t.Context(), stream, options...)
		if require.Equal(t, isRefused, err != nil, err); err == nil {
			producer.Close()
		}
		return cluster.lastOpenRequestID.Load()
	}
	failedID := openStream("a", true)
	require.Equal(t, failedID, openStream("a", true))
	require.NotEqual(t, failedID, openStream("b", false))
	require.NotEqual(t, failedID, openStream("a", false, Temporary()))
	require.Equal(t, failedID, openStream("a", false))
	require.NotEqual(t, failedID, openStream("a", false))
}

func TestOpenNamesTheEpochThatItReplaces(t *testing.T) {
	cluster := &fakeCluster{}
	cluster.minMaxEpoch.Store(7)
	openTestProducer(t, cluster)
	require.EqualValues(t, 7, cluster.lastMaxEpoch.Load())
}

func TestAppendsNameTheRequestThatOpenedTheStream(t *testing.T) {
	cluster := &fakeCluster{}
	_, err := openTestProducer(t, cluster).Append(t.Context(), nil, []byte("1"))
	require.NoError(t, err)
	require.NotZero(t, cluster.lastOpenRequestID.Load())
	require.Equal(t, cluster.lastOpenRequestID.Load(), cluster.lastAppendOpenRequestID.Load())
}

func TestRequestIDOfTheCallerIsNotReused(t *testing.T) {
	const requestID = 7
	cluster := &fakeCluster{}
	c := openTestProducer(t, cluster).client
	cluster.isOpenRefused.Store(true)
	_, err := c.OpenProducer(t.Context(), "a", func(request *genpinv1.OpenStreamRequest) { request.RequestId = requestID })
	require.Error(t, err)
	cluster.isOpenRefused.Store(false)
	producer, err := c.OpenProducer(t.Context(), "a")
	require.NoError(t, err)
	producer.Close()
	require.NotEqual(t, uint64(requestID), cluster.lastOpenRequestID.Load())
}
