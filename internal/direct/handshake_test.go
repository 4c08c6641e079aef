package direct

import (
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// stalledConn returns received data only after Close, like a process that is paused beyond handshakeTimeout.
type stalledConn struct {
	net.Conn
	closed    chan struct{}
	closeOnce sync.Once
}

func (c *stalledConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	<-c.closed
	return count, err
}

func (c *stalledConn) Close() error {
	defer c.closeOnce.Do(func() { close(c.closed) })
	return c.Conn.Close()
}

func TestHandshakeThatTimesOutAfterItsAnswerIsRepeated(t *testing.T) {
	f := newFixture(t, true, true, echoMessages)
	f.wrapConn = func(conn net.Conn) net.Conn {
		f.wrapConn = nil
		return &stalledConn{Conn: conn, closed: make(chan struct{})}
	}
	stream := f.openStream(t.Context(), t, grpc.WaitForReady(true))
	require.NoError(t, stream.SendMsg(wrapperspb.Bytes([]byte("request"))))
	var response wrapperspb.BytesValue
	require.NoError(t, stream.RecvMsg(&response))
	require.Equal(t, "request", string(response.Value))
}
