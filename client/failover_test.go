package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"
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
	connection, err := dialAddress(listener.Addr().String(), Options{})
	require.NoError(t, err)
	defer connection.Close()

	paused := &endpoint{connection: connection}
	paused.probeTimeout.Store(int64(maxProbeTimeout))
	require.NoError(t, paused.probe(t.Context()))
	require.Less(t, time.Duration(paused.probeTimeout.Load()), maxProbeTimeout)
}
