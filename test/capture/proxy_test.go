package capture_test

import (
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"
)

// stallingProxy forwards connections to the fixture's PostgreSQL, and holds each one back at a number of bytes.
type stallingProxy struct {
	url string
	// byteLimit is how much a connection may receive, or 0 for no limit. A change to 0 resumes the stalled
	// connections. Another change ends them, and discards what the socket buffers hold.
	byteLimit  atomic.Int64
	stallCount atomic.Int64
}

func (f *fixture) startProxy() *stallingProxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	sourceURL := f.parseSourceURL()
	serverAddress := sourceURL.Host
	sourceURL.Host = listener.Addr().String()
	proxy := &stallingProxy{url: sourceURL.String()}
	f.t.Cleanup(func() {
		listener.Close()
		proxy.byteLimit.Store(0)
	})
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go proxy.forward(connection, serverAddress)
		}
	}()
	return proxy
}

func (p *stallingProxy) forward(connection net.Conn, serverAddress string) {
	defer connection.Close()
	server, err := net.Dial("tcp", serverAddress)
	if err != nil {
		return
	}
	defer server.Close()
	go func() {
		_, _ = io.Copy(server, connection)
		server.Close()
	}()
	if limit := p.byteLimit.Load(); limit > 0 {
		if _, err := io.CopyN(connection, server, limit); err != nil {
			return
		}
		for p.stallCount.Add(1); p.byteLimit.Load() == limit; {
			time.Sleep(pollInterval)
		}
		if p.byteLimit.Load() != 0 {
			return
		}
	}
	_, _ = io.Copy(connection, server)
}
