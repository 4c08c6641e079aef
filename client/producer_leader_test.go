package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// leaderServer is an outbox node that opens streams with one leader, and then names another.
type leaderServer struct {
	*siteServer
	formerLeader  string
	currentLeader string
	queryCount    atomic.Int64
}

func (s *leaderServer) OpenStream(_ context.Context, request *genpinv1.OpenStreamRequest) (*genpinv1.StreamState, error) {
	return &genpinv1.StreamState{Stream: request.Stream, Epoch: 1, NextSequence: 1, LeaderAddress: s.formerLeader}, nil
}

func (s *leaderServer) GetStream(context.Context, *genpinv1.GetStreamRequest) (*genpinv1.StreamState, error) {
	s.queryCount.Add(1)
	return &genpinv1.StreamState{LeaderAddress: s.currentLeader}, nil
}

// StreamAppends acknowledges a request only on the current leader, and only once that has been asked for its name.
func (s *leaderServer) StreamAppends(stream genpinv1.AppendService_StreamAppendsServer) error {
	for {
		if _, err := stream.Recv(); err != nil {
			return err
		}
		if s.address != s.currentLeader || s.queryCount.Load() == 0 {
			continue
		}
		if err := stream.Send(&genpinv1.AppendResponse{Generation: 7}); err != nil {
			return err
		}
	}
}

func TestProducerAsksAnotherSiteWhenItsLeaderAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	var listeners []net.Listener
	var addresses []string
	sites := []string{"former", "current"}
	for range sites {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		listeners = append(listeners, listener)
		addresses = append(addresses, listener.Addr().String())
	}
	for index, site := range sites {
		s := &leaderServer{
			siteServer:   &siteServer{fakeCluster: &fakeCluster{}, site: site, address: addresses[index]},
			formerLeader: addresses[0], currentLeader: addresses[1],
		}
		server := grpc.NewServer()
		genpinv1.RegisterReadServiceServer(server, s)
		genpinv1.RegisterAppendServiceServer(server, s)
		go func() { _ = server.Serve(listeners[index]) }()
		t.Cleanup(server.Stop)
	}
	c, err := New(Options{Gateways: addresses, Outbox: addresses})
	require.NoError(t, err)
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), discoveryTestTimeout)
	defer cancel()
	producer, err := c.OpenProducer(ctx, "orders")
	require.NoError(t, err)
	defer producer.Close()
	event := &genpinv1.Event{Change: &genpinv1.Event_PutNode{PutNode: &genpinv1.PutNode{Id: "a", Type: "t"}}}
	receipt, err := producer.Append(ctx, []*genpinv1.Event{event}, nil)
	require.NoError(t, err)
	require.EqualValues(t, 7, receipt.Generation)
}
