package client

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// redirectingServer is an outbox node whose receipts name currentLeader. It sends none before it has heldCount requests.
type redirectingServer struct {
	*leaderServer
	heldCount    int
	requestCount atomic.Int64
}

func (s *redirectingServer) StreamAppends(stream genpinv1.AppendService_StreamAppendsServer) error {
	for unansweredCount := 1; ; unansweredCount++ {
		if _, err := stream.Recv(); err != nil {
			return err
		}
		if s.requestCount.Add(1) < int64(s.heldCount) {
			continue
		}
		for ; unansweredCount > 0; unansweredCount-- {
			if err := stream.Send(&genpinv1.AppendResponse{Generation: 7, LeaderAddress: s.currentLeader}); err != nil {
				return err
			}
		}
	}
}

func TestRedirectedProducerDoesNotRepeatForwardedRequests(t *testing.T) {
	t.Parallel()
	const forwardedCount = 3
	var listeners []net.Listener
	var addresses []string
	for range 2 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		listeners = append(listeners, listener)
		addresses = append(addresses, listener.Addr().String())
	}
	var servers []*redirectingServer
	for index, heldCount := range []int{forwardedCount, 0} {
		s := &redirectingServer{heldCount: heldCount, leaderServer: &leaderServer{
			siteServer:   &siteServer{fakeCluster: &fakeCluster{}, address: addresses[index]},
			formerLeader: addresses[0], currentLeader: addresses[1],
		}}
		servers = append(servers, s)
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
	// No two of these fit one request.
	put := &genpinv1.PutNode{Id: "a", Type: strings.Repeat("t", appendBatchBytes/2+1)}
	events := []*genpinv1.Event{{Change: &genpinv1.Event_PutNode{PutNode: put}}}
	for range forwardedCount {
		require.NoError(t, producer.Submit(ctx, events, nil, nil))
	}
	require.NoError(t, producer.Flush(ctx))
	_, err = producer.Append(ctx, events, nil)
	require.NoError(t, err)
	require.EqualValues(t, forwardedCount, servers[0].requestCount.Load())
	require.EqualValues(t, 1, servers[1].requestCount.Load())
}
