package direct

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// faultyConn discards or delays data as a proxy that keeps acknowledging it does.
type faultyConn struct {
	net.Conn
	dropsWrites, dropsReads, isSlow atomic.Bool
}

func (c *faultyConn) Write(data []byte) (int, error) {
	switch {
	case c.dropsWrites.Load():
		return len(data), nil
	case !c.isSlow.Load():
		return c.Conn.Write(data)
	}
	for chunk := range slices.Chunk(data, 100) {
		time.Sleep(keepaliveInterval / 10)
		if _, err := c.Conn.Write(chunk); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (c *faultyConn) Read(buffer []byte) (int, error) {
	for {
		if count, err := c.Conn.Read(buffer); err != nil || !c.dropsReads.Load() {
			return count, err
		}
	}
}

// Close is not passed on in a direction that drops data.
func (c *faultyConn) Close() error {
	if c.dropsWrites.Load() {
		return c.SetReadDeadline(time.Now())
	}
	return c.Conn.Close()
}

func openKeepaliveStream(t *testing.T) (stream grpc.ClientStream, conn *faultyConn, handlerError <-chan error) {
	t.Parallel()
	result := make(chan error, 1)
	f := newFixture(t, true, true, func(stream grpc.ServerStream) error {
		result <- echoMessages(stream)
		return nil
	})
	conn = &faultyConn{}
	f.wrapConn = func(inner net.Conn) net.Conn {
		conn.Conn = inner
		t.Cleanup(func() { inner.Close() })
		return conn
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return f.openStream(ctx, t, Bulk{}, Keepalive{}), conn, result
}

func TestKeepaliveEndsSilentStreamAtBothEnds(t *testing.T) {
	t.Parallel()
	for _, direction := range []string{"requests", "responses", "both"} {
		t.Run(direction, func(t *testing.T) {
			stream, conn, handlerError := openKeepaliveStream(t)
			conn.dropsWrites.Store(direction != "responses")
			conn.dropsReads.Store(direction != "requests")
			require.Equal(t, codes.Unavailable, status.Code(stream.RecvMsg(&wrapperspb.BytesValue{})))
			require.Equal(t, codes.Unavailable, status.Code(<-handlerError))
		})
	}
}

func TestKeepaliveKeepsIdleAndSlowStreams(t *testing.T) {
	t.Parallel()
	const intervalCount = maxSilentIntervals + 4
	for _, state := range []string{"idle", "slow"} {
		t.Run(state, func(t *testing.T) {
			stream, conn, _ := openKeepaliveStream(t)
			var echo wrapperspb.BytesValue
			received := make(chan error, 1)
			go func() { received <- stream.RecvMsg(&echo) }()
			if conn.isSlow.Store(state == "slow"); state == "idle" {
				time.Sleep(intervalCount * keepaliveInterval)
			}
			require.NoError(t, stream.SendMsg(wrapperspb.Bytes(make([]byte, intervalCount*1000))))
			require.NoError(t, <-received)
			require.Len(t, echo.Value, intervalCount*1000)
		})
	}
}
