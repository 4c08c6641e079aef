package apierror

import (
	"context"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/types/known/emptypb"
)

func TestLongErrorKeepsItsReasonWithin8KiBOfHeaders(t *testing.T) {
	for _, unit := range []string{"x", "%", "é", "\U0001F600", "\xff "} {
		text := strings.Repeat(unit, 10_000)
		sent := New(StreamBehind, "start %s end", text).With(KeyField, text).With(KeyValue, text).With(KeyStream, "live")
		listener := bufconn.Listen(1 << 20)
		server := grpc.NewServer(grpc.UnknownServiceHandler(func(any, grpc.ServerStream) error { return sent }))
		go func() { _ = server.Serve(listener) }() // Stop ends it
		t.Cleanup(server.Stop)
		connection, err := grpc.NewClient("passthrough:///test", grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithMaxHeaderListSize(8<<10),
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
		received := FromError(connection.Invoke(t.Context(), "/test/Fail", &emptypb.Empty{}, &emptypb.Empty{}))
		require.Equal(t, StreamBehind, received.Reason, "%q: %v", unit, received)
		require.Regexp(t, `^start .* end$`, received.Message)
		require.Equal(t, "live", received.Metadata[KeyStream])
	}
}
