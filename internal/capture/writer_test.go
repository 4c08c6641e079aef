package capture

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
)

// lateOutbox lets its first OpenStream call time out.
type lateOutbox struct {
	genpinv1.UnimplementedAppendServiceServer
	requestIDs chan uint64
}

func (o *lateOutbox) OpenStream(_ context.Context, request *genpinv1.OpenStreamRequest) (*genpinv1.StreamState, error) {
	o.requestIDs <- request.RequestId
	if len(o.requestIDs) == 1 {
		return nil, status.Error(codes.DeadlineExceeded, "the request is delayed")
	}
	return &genpinv1.StreamState{Stream: request.Stream, Epoch: 1, NextSequence: 1, FollowsSource: true}, nil
}

func openTestWriter(t *testing.T, outbox genpinv1.AppendServiceServer) *Writer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	genpinv1.RegisterAppendServiceServer(server, outbox)
	go func() { _ = server.Serve(listener) }() // It returns at Stop.
	t.Cleanup(server.Stop)
	addresses := []string{listener.Addr().String()}
	genpin, err := client.New(client.Options{Gateways: addresses, Outbox: addresses})
	require.NoError(t, err)
	t.Cleanup(func() { genpin.Close() })

	opened, err := openWriter(t.Context(), genpin, slog.New(slog.DiscardHandler), "genpin")
	require.NoError(t, err)
	t.Cleanup(func() { opened.producer.Close() })
	return opened
}

func TestFailedOpenIsRepeatedWithTheSameRequestID(t *testing.T) {
	outbox := &lateOutbox{requestIDs: make(chan uint64, 2)}
	openTestWriter(t, outbox)
	firstID := <-outbox.requestIDs
	assert.NotZero(t, firstID)
	assert.Equal(t, firstID, <-outbox.requestIDs)
}

// expiringOutbox has one stream, whose epoch and last request id a test can set as an expiry or a successor would.
type expiringOutbox struct {
	genpinv1.UnimplementedAppendServiceServer
	epoch, requestID atomic.Uint64
}

func (o *expiringOutbox) OpenStream(_ context.Context, request *genpinv1.OpenStreamRequest) (*genpinv1.StreamState, error) {
	if request.RequestId != o.requestID.Load() {
		if request.ExpectedEpoch != 0 && request.ExpectedEpoch != o.epoch.Load() {
			return nil, apierror.New(apierror.StreamFenced, "the stream has another epoch")
		}
		o.epoch.Add(1)
		o.requestID.Store(request.RequestId)
	}
	return &genpinv1.StreamState{Stream: request.Stream, Epoch: o.epoch.Load(), NextSequence: 1, FollowsSource: true}, nil
}

func TestWriterIsReopenedAfterAnExpiryAndNotAfterASuccessor(t *testing.T) {
	outbox := &expiringOutbox{}
	opened := openTestWriter(t, outbox)
	outbox.epoch.Add(1)
	require.NoError(t, opened.reopenAfterExpiry(t.Context()))
	assert.EqualValues(t, 2, opened.producer.GetResumeState().Epoch)

	outbox.epoch.Add(1)
	outbox.requestID.Add(1)
	assert.Equal(t, apierror.StreamFenced, apierror.GetReason(opened.reopenAfterExpiry(t.Context())))
	assert.EqualValues(t, 3, outbox.epoch.Load())
}
