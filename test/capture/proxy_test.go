package capture_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"
)

// stallingProxy forwards connections to the fixture's PostgreSQL, and holds each one back at a number of bytes.
type stallingProxy struct {
	url string
	// target is the address to which new connections are forwarded.
	target atomic.Value
	// byteLimit is how much a connection may receive, or 0 for no limit. A change to 0 resumes the stalled
	// connections. Another change ends them, and discards what the socket buffers hold.
	byteLimit  atomic.Int64
	stallCount atomic.Int64
	// droppedQuery is a part of a query that the server does not receive, or "".
	droppedQuery string
	// onRequest, if set, is called with what a client has sent, before the server receives it.
	onRequest func(request []byte)
}

func (f *fixture) startProxy() *stallingProxy { return f.startDroppingProxy("") }

func (f *fixture) startDroppingProxy(droppedQuery string) *stallingProxy {
	return f.serveProxy(&stallingProxy{droppedQuery: droppedQuery})
}

// holdQuery makes the next captures connect through a proxy that delays the first query with the text queryPart.
// waitUntilHeld returns once it has arrived, and release forwards it.
func (f *fixture) holdQuery(queryPart string) (waitUntilHeld, release func()) {
	var isHeld atomic.Bool
	released, release := context.WithCancel(f.t.Context())
	f.options.SourceURL = f.serveProxy(&stallingProxy{onRequest: func(request []byte) {
		if bytes.Contains(request, []byte(queryPart)) && isHeld.CompareAndSwap(false, true) {
			<-released.Done()
		}
	}}).url
	return func() { f.waitUntil("capture sends "+queryPart, isHeld.Load) }, release
}

func (f *fixture) serveProxy(proxy *stallingProxy) *stallingProxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	sourceURL := f.parseSourceURL()
	proxy.target.Store(sourceURL.Host)
	sourceURL.Host = listener.Addr().String()
	proxy.url = sourceURL.String()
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
			go proxy.forward(connection, proxy.target.Load().(string))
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
		p.forwardRequests(server, connection)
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

// forwardRequests relies on a query arriving in one read, as a single write does on the loopback interface.
func (p *stallingProxy) forwardRequests(server io.Writer, connection io.Reader) {
	buffer := make([]byte, 64<<10)
	for {
		count, err := connection.Read(buffer)
		if err != nil {
			return
		}
		if p.onRequest != nil {
			p.onRequest(buffer[:count])
		}
		if p.droppedQuery != "" && bytes.Contains(buffer[:count], []byte(p.droppedQuery)) {
			p.stallCount.Add(1)
		} else if _, err := server.Write(buffer[:count]); err != nil {
			return
		}
	}
}

// interruptCopy starts capture, lets its copy stall at a query, and kills it once it has saved a new resume position.
func (f *fixture) interruptCopy(mappingText, droppedQuery string) {
	f.t.Helper()
	previous, _ := f.client.GetStream(f.t.Context(), streamName)
	proxy := f.startDroppingProxy(droppedQuery)
	process := f.startCaptureProcess(proxy.url, mappingText)
	f.waitUntil("the copy stalls at "+droppedQuery, func() bool {
		state, _ := f.client.GetStream(f.t.Context(), streamName)
		position := state.GetResumePosition()
		return proxy.stallCount.Load() > 0 && len(position) > 0 && !bytes.Equal(position, previous.GetResumePosition())
	})
	process.kill()
}
