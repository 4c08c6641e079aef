package client

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// pausedHealthServer answers its first check late, like a process that was paused.
type pausedHealthServer struct {
	grpc_health_v1.UnimplementedHealthServer
	checkCount atomic.Int32
}

func (s *pausedHealthServer) Check(context.Context, *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	if s.checkCount.Add(1) == 1 {
		time.Sleep(maxProbeTimeout / 3)
	}
	return &grpc_health_v1.HealthCheckResponse{}, nil
}

func TestPauseDoesNotLengthenTheNextProbe(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	grpc_health_v1.RegisterHealthServer(server, &pausedHealthServer{})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	paused, err := newEndpoint(t.Context(), listener.Addr().String(), Options{}, newClusterIdentity(""))
	require.NoError(t, err)
	defer paused.connection.Close()

	paused.probeTimeout.Store(int64(maxProbeTimeout))
	require.NoError(t, paused.probe(t.Context()))
	require.Less(t, time.Duration(paused.probeTimeout.Load()), maxProbeTimeout)
}

// busyOutbox answers neither an append nor the health checks that follow it for several probe timeouts.
type busyOutbox struct {
	genpinv1.UnimplementedAppendServiceServer
	grpc_health_v1.UnimplementedHealthServer
	busyMutex sync.RWMutex
}

func (*busyOutbox) GetSchema(context.Context, *genpinv1.GetSchemaRequest) (*genpinv1.Schema, error) {
	return &genpinv1.Schema{}, nil
}

func (s *busyOutbox) Append(context.Context, *genpinv1.AppendRequest) (*genpinv1.AppendResponse, error) {
	s.busyMutex.Lock()
	defer s.busyMutex.Unlock()
	time.Sleep(3 * minProbeTimeout)
	return &genpinv1.AppendResponse{Generation: 7}, nil
}

func (s *busyOutbox) Check(context.Context, *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	s.busyMutex.RLock()
	defer s.busyMutex.RUnlock()
	return &grpc_health_v1.HealthCheckResponse{}, nil
}

func TestAppendOutsideAStreamWaitsForABusyNode(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	outbox := &busyOutbox{}
	genpinv1.RegisterAppendServiceServer(server, outbox)
	grpc_health_v1.RegisterHealthServer(server, outbox)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	addresses := []string{listener.Addr().String()}
	c, err := New(Options{Gateways: addresses, Outbox: addresses})
	require.NoError(t, err)
	defer c.Close()

	receipt, err := c.Append(t.Context())
	require.NoError(t, err)
	require.Equal(t, uint64(7), receipt.Generation)
}

func TestFailoverTimeoutCountsOnlyFailingTime(t *testing.T) {
	var timer failoverTimer
	now := time.Now()
	failAfter := func(duration time.Duration) (hasExpired bool) {
		now = now.Add(duration)
		return timer.recordFailure(now.Add(-duration), now)
	}
	for range 2 {
		require.False(t, failAfter(2*failoverTimeout), "a long call meets a failover")
		require.False(t, failAfter(failoverTimeout*2/3))
	}
	require.True(t, failAfter(failoverTimeout*2/3))
}
