package client

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
)

// CreateSourceMarker shows a producer that fakeCluster supports ExpectedEpoch.
func (c *fakeCluster) CreateSourceMarker(context.Context, *genpinv1.CreateSourceMarkerRequest) (*genpinv1.CreateSourceMarkerResponse, error) {
	return &genpinv1.CreateSourceMarkerResponse{Marker: 1}, nil
}

func startOutboxClient(t *testing.T, outbox genpinv1.AppendServiceServer) *Client {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	genpinv1.RegisterAppendServiceServer(server, outbox)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	addresses := []string{listener.Addr().String()}
	c, err := New(Options{Gateways: addresses, Outbox: addresses})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	return c
}

func TestOpenProducerReplacesASupersededRequestID(t *testing.T) {
	const supersededID = 7
	c := startOutboxClient(t, supersedingOutbox{supersededID: supersededID})
	c.failedOpens.recordFailure(&genpinv1.OpenStreamRequest{Stream: "stream", RequestId: supersededID})
	producer, err := c.OpenProducer(t.Context(), "stream")
	require.NoError(t, err)
	producer.Close()
}

type supersedingOutbox struct {
	genpinv1.UnimplementedAppendServiceServer
	supersededID uint64
}

func (o supersedingOutbox) OpenStream(_ context.Context, request *genpinv1.OpenStreamRequest) (*genpinv1.StreamState, error) {
	if request.RequestId == o.supersededID {
		return nil, apierror.New(apierror.StreamFenced, "the request is superseded")
	}
	return &genpinv1.StreamState{Epoch: 1, NextSequence: 1}, nil
}
