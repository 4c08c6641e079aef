package node_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/bilmora/genpin/internal/apierror"
)

func TestHealthCallsWithoutCredentialsAreBounded(t *testing.T) {
	config, clientTLS := newSecureConfig(t)
	instance, _ := startServices(t, config, "outbox-0")
	connection := dialWithTLS(t, instance.Spec.Address, clientTLS)
	client := grpc_health_v1.NewHealthClient(connection)
	startWatch := func(client grpc_health_v1.HealthClient, service string, options ...grpc.CallOption) error {
		stream, err := client.Watch(t.Context(), &grpc_health_v1.HealthCheckRequest{Service: service}, options...)
		if err == nil {
			_, err = stream.Recv()
		}
		return err
	}
	checkHealth := func(client grpc_health_v1.HealthClient, service string, options ...grpc.CallOption) error {
		_, err := client.Check(t.Context(), &grpc_health_v1.HealthCheckRequest{Service: service}, options...)
		return err
	}
	require.NoError(t, checkHealth(client, ""))
	require.Equal(t, codes.NotFound, status.Code(checkHealth(client, "unknown")))

	largeName := strings.Repeat("x", 256<<10)
	require.Equal(t, apierror.LimitExceeded, apierror.FromError(checkHealth(client, largeName)).Reason)
	require.Equal(t, apierror.LimitExceeded, apierror.FromError(startWatch(client, largeName)).Reason)
	require.ErrorContains(t, checkHealth(client, largeName, grpc.UseCompressor(gzip.Name)), "compressed")
	require.ErrorContains(t, startWatch(client, largeName, grpc.UseCompressor(gzip.Name)), "compressed")

	stream, err := connection.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, grpc_health_v1.Health_Watch_FullMethodName)
	require.NoError(t, err)
	for range 2 {
		require.NoError(t, stream.SendMsg(&grpc_health_v1.HealthCheckRequest{}))
	}
	require.ErrorContains(t, stream.RecvMsg(&grpc_health_v1.HealthCheckResponse{}), "one complete message")

	for range 64 {
		require.NoError(t, startWatch(client, ""))
	}
	require.Equal(t, apierror.Overloaded, apierror.FromError(startWatch(client, "")).Reason)
	require.NoError(t, checkHealth(grpc_health_v1.NewHealthClient(dialWithTLS(t, instance.Spec.Address, clientTLS)), ""))

	// A node probes its peer once for each call that it forwards.
	peerConnection, err := instance.Dial("outbox-0")
	require.NoError(t, err)
	for range 100 {
		require.NoError(t, startWatch(grpc_health_v1.NewHealthClient(peerConnection), ""))
	}
}
