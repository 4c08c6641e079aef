package cli

import (
	"bytes"
	"context"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// stallingOutbox interrupts the command instead of acknowledging its first part, or its commit.
type stallingOutbox struct {
	genpinv1.UnimplementedAppendServiceServer
	genpinv1.UnimplementedReadServiceServer
	address        string
	stallsAtCommit bool
	interrupt      context.CancelFunc
	hasCommit      atomic.Bool
}

func (o *stallingOutbox) GetEndpoints(context.Context, *genpinv1.GetEndpointsRequest) (*genpinv1.Endpoints, error) {
	return &genpinv1.Endpoints{OutboxAddresses: []string{o.address}}, nil
}

func (*stallingOutbox) GetSchema(context.Context, *genpinv1.GetSchemaRequest) (*genpinv1.Schema, error) {
	return &genpinv1.Schema{}, nil
}

func (*stallingOutbox) OpenStream(_ context.Context, request *genpinv1.OpenStreamRequest) (*genpinv1.StreamState, error) {
	return &genpinv1.StreamState{Stream: request.Stream, Epoch: 1, NextSequence: 1}, nil
}

func (o *stallingOutbox) StreamAppends(stream genpinv1.AppendService_StreamAppendsServer) error {
	for {
		request, err := stream.Recv()
		switch {
		case err != nil:
			return err
		case request.Part.GetCommit():
			o.hasCommit.Store(true)
			o.interrupt()
		case o.stallsAtCommit:
			if err := stream.Send(&genpinv1.AppendResponse{}); err != nil {
				return err
			}
		default:
			// A commit that does not wait for this part's receipt arrives meanwhile.
			time.AfterFunc(100*time.Millisecond, o.interrupt)
		}
	}
}

func TestInterruptedAtomicAppendReportsWhetherItSentTheCommit(t *testing.T) {
	path := filepath.Join(t.TempDir(), "events.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(`{"delete_node": {"id": "n"}}`), 0o600))
	for _, stallsAtCommit := range []bool{false, true} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		outbox := &stallingOutbox{address: listener.Addr().String(), stallsAtCommit: stallsAtCommit, interrupt: cancel}
		server := grpc.NewServer()
		genpinv1.RegisterAppendServiceServer(server, outbox)
		genpinv1.RegisterReadServiceServer(server, outbox)
		go func() { _ = server.Serve(listener) }() // It returns at Stop.
		t.Cleanup(server.Stop)

		var output bytes.Buffer
		require.Equal(t, 1, Run(ctx, []string{"append", path, "--atomic", "--gateway", outbox.address}, &bytes.Buffer{}, &output, &output))
		require.Contains(t, output.String(), "interrupted")
		require.Equal(t, stallsAtCommit, outbox.hasCommit.Load())
		require.Equal(t, stallsAtCommit, bytes.Contains(output.Bytes(), []byte("the whole input may be saved")), &output)
	}
}
