package client

import (
	"context"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// startSlowProxy forwards requests to address at about 1 MB/s, and counts their bytes.
func startSlowProxy(t *testing.T, address string, byteCount *atomic.Int64) string {
	const bufferBytes = 16 << 10
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(descriptor uintptr) {
			_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, bufferBytes)
		})
	}}
	listener, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	forward := func(downstream net.Conn) {
		defer downstream.Close()
		upstream, err := net.Dial("tcp", address)
		if err != nil {
			return
		}
		defer upstream.Close()
		go func() {
			_, _ = io.Copy(downstream, upstream)
			downstream.Close()
		}()
		buffer := make([]byte, bufferBytes)
		for size, err := downstream.Read(buffer); err == nil && t.Context().Err() == nil; size, err = downstream.Read(buffer) {
			_, _ = upstream.Write(buffer[:size])
			byteCount.Add(int64(size))
			time.Sleep(time.Duration(size) * time.Microsecond)
		}
	}
	go func() {
		for downstream, err := listener.Accept(); err == nil; downstream, err = listener.Accept() {
			go forward(downstream)
		}
	}()
	return listener.Addr().String()
}

func TestSlowUploadIsSentOnce(t *testing.T) {
	const size = 3 << 20 // takes longer than minAcknowledgementTimeout
	text := strings.Repeat("x", size)
	for name, send := range map[string]func(context.Context, *Client) error{
		"append": func(ctx context.Context, c *Client) error {
			producer, err := c.OpenProducer(ctx, "stream")
			if err != nil {
				return err
			}
			defer producer.Close()
			_, err = producer.Append(ctx, newDeleteEvents(text), nil)
			return err
		},
		"read": func(ctx context.Context, c *Client) error {
			_, err := c.GetContext(ctx, &genpinv1.GetContextRequest{Features: &genpinv1.FeatureQuery{EntityId: text}})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var byteCount atomic.Int64
			address, _ := startServer(t, &fakeCluster{}, &atomic.Bool{})
			addresses := []string{startSlowProxy(t, address, &byteCount)}
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			// A machine that starves the proxy makes the link silent, so one of several runs must avoid a repetition.
			for runCount := 1; ; runCount++ {
				c, err := New(Options{Gateways: addresses, Outbox: addresses})
				require.NoError(t, err)
				byteCount.Store(0)
				err = send(ctx, c)
				require.NoError(t, c.Close())
				require.NoError(t, err)
				if byteCount.Load() < size+size/10 {
					return
				}
				require.Less(t, runCount, 8, "the proxy forwarded %d bytes", byteCount.Load())
			}
		})
	}
}
