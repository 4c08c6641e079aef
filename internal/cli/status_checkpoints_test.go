package cli

import (
	"context"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

type statusRecorder struct {
	genpinv1.UnimplementedAdminServiceServer
	requests chan *genpinv1.GetStatusRequest
}

func (r statusRecorder) GetStatus(_ context.Context, request *genpinv1.GetStatusRequest) (*genpinv1.ClusterStatus, error) {
	r.requests <- request
	return &genpinv1.ClusterStatus{}, nil
}

func TestStatusRequestsSourceCheckpointsOnlyForJSON(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	recorder := statusRecorder{requests: make(chan *genpinv1.GetStatusRequest, 1)}
	server := grpc.NewServer()
	genpinv1.RegisterAdminServiceServer(server, recorder)
	go func() { _ = server.Serve(listener) }() // It returns at Stop.
	t.Cleanup(server.Stop)
	for flag, isOmitted := range map[string]bool{"--json=false": true, "--json": false} {
		var output strings.Builder
		require.Zero(t, Run(t.Context(), []string{"status", flag, "--gateway", listener.Addr().String()}, strings.NewReader(""), &output, &output), &output)
		require.Equal(t, isOmitted, (<-recorder.requests).OmitSourceCheckpoints, flag)
	}
}
