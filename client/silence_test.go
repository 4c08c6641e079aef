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

// K1832. A proxy answers health checks from another gateway than the one that has the stream.
func TestReadsLeaveASilentStreamOfAHealthyConnection(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var hasSilentStream atomic.Bool
	server := grpc.NewServer(grpc.StreamInterceptor(func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		if info.FullMethod == genpinv1.ReadService_StreamContexts_FullMethodName && !hasSilentStream.Swap(true) {
			<-stream.Context().Done()
			return nil
		}
		return handler(service, stream)
	}))
	genpinv1.RegisterReadServiceServer(server, &fakeCluster{})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	c, err := New(Options{Gateways: []string{listener.Addr().String()}})
	require.NoError(t, err)
	defer c.Close()

	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, err = c.GetContext(ctx, &genpinv1.GetContextRequest{})
	require.NoError(t, err)
	require.True(t, hasSilentStream.Load())
}
