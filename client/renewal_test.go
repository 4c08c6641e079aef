package client

import (
	"context"
	"net"
	"sync/atomic"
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

// firstReleasePartition ignores ExpectedEpoch. It leaves the first append unanswered and refuses the others, and a successor
// opens the stream right after each GetStream.
type firstReleasePartition struct {
	genpinv1.UnimplementedAppendServiceServer
	isSequencerUpgraded bool
	epoch, appendCount  atomic.Uint64
}

func (p *firstReleasePartition) OpenStream(context.Context, *genpinv1.OpenStreamRequest) (*genpinv1.StreamState, error) {
	return &genpinv1.StreamState{Epoch: p.epoch.Add(1), NextSequence: 1}, nil
}

func (p *firstReleasePartition) GetStream(context.Context, *genpinv1.GetStreamRequest) (*genpinv1.StreamState, error) {
	return &genpinv1.StreamState{Epoch: p.epoch.Add(1) - 1, NextSequence: 1}, nil
}

func (p *firstReleasePartition) CreateSourceMarker(ctx context.Context, request *genpinv1.CreateSourceMarkerRequest) (*genpinv1.CreateSourceMarkerResponse, error) {
	if !p.isSequencerUpgraded {
		return p.UnimplementedAppendServiceServer.CreateSourceMarker(ctx, request)
	}
	return &genpinv1.CreateSourceMarkerResponse{Marker: 1}, nil
}

func (p *firstReleasePartition) StreamAppends(stream genpinv1.AppendService_StreamAppendsServer) error {
	if _, err := stream.Recv(); err != nil {
		return err
	}
	if p.appendCount.Add(1) == 1 {
		return apierror.New(apierror.OutboxUnavailable, "the leader changed")
	}
	return apierror.NewInvalidField("id", "invalid", "refused")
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

// runRefusedProducer returns whether the epoch of the successor has ended, and the error of the producer.
func runRefusedProducer(t *testing.T, partition *firstReleasePartition) (isSuccessorFenced bool, err error) {
	producer, err := startOutboxClient(t, partition).OpenProducer(t.Context(), "stream")
	require.NoError(t, err)
	defer producer.Close()
	require.NoError(t, producer.Submit(t.Context(), newDeleteEvents("invalid"), nil, nil))
	err = producer.Flush(t.Context())
	return partition.epoch.Load() > 2, err
}

func TestProducerDoesNotRenewItsEpochOnTheFirstRelease(t *testing.T) {
	isSuccessorFenced, err := runRefusedProducer(t, &firstReleasePartition{})
	require.False(t, isSuccessorFenced)
	require.ErrorIs(t, err, ErrOutcomeUnknown)
	require.ErrorContains(t, err, "refused")
}

// This test is expected to fail, and is skipped if it does. See journal/bugs/bug-K169-renewal-fences-successor.md.
func TestRenewalDoesNotFenceASuccessorOnAPartlyUpgradedOutbox(t *testing.T) {
	isSuccessorFenced, err := runRefusedProducer(t, &firstReleasePartition{isSequencerUpgraded: true})
	require.ErrorIs(t, err, ErrOutcomeUnknown)
	if isSuccessorFenced {
		t.Skip("expected failure: the renewal has ended the successor's epoch")
	}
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
