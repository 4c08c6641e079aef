package capture

import (
	"context"
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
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
	return &genpinv1.StreamState{Stream: request.Stream, Epoch: 1, NextSequence: 1}, nil
}

func TestFailedOpenIsRepeatedWithTheSameRequestID(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	outbox := &lateOutbox{requestIDs: make(chan uint64, 2)}
	server := grpc.NewServer()
	genpinv1.RegisterAppendServiceServer(server, outbox)
	go func() { _ = server.Serve(listener) }() // It returns at Stop.
	defer server.Stop()
	addresses := []string{listener.Addr().String()}
	genpin, err := client.New(client.Options{Gateways: addresses, Outbox: addresses})
	require.NoError(t, err)
	defer genpin.Close()

	opened, err := openWriter(t.Context(), genpin, slog.New(slog.DiscardHandler), "genpin")
	require.NoError(t, err)
	defer opened.producer.Close()
	firstID := <-outbox.requestIDs
	assert.NotZero(t, firstID)
	assert.Equal(t, firstID, <-outbox.requestIDs)
}
