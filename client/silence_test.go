package client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// silencingListener can make its open connections discard what the server sends, while later ones work.
type silencingListener struct {
	net.Listener
	epoch atomic.Int32
}

type silenceableConn struct {
	net.Conn
	listener *silencingListener
	epoch    int32
}

func (l *silencingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return &silenceableConn{conn, l, l.epoch.Load()}, err
}

func (c *silenceableConn) Write(data []byte) (int, error) {
	if c.epoch != c.listener.epoch.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestCallsReconnectAfterTheirConnectionGoesSilent(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener := &silencingListener{Listener: inner}
	server := grpc.NewServer()
	genpinv1.RegisterReadServiceServer(server, &fakeCluster{})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	c, err := New(Options{Gateways: []string{inner.Addr().String()}})
	require.NoError(t, err)
	defer c.Close()

	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for range 2 {
		_, err = c.GetContext(ctx, &genpinv1.GetContextRequest{})
		require.NoError(t, err)
		listener.epoch.Add(1)
	}
	_, err = c.GetSchema(ctx)
	require.NoError(t, err)
}
