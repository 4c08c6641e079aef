package client

import (
	"context"
	"net"
	"sync/atomic"
)

// minDownloadBytes is more than the answers to probes and pings add between two samples.
const minDownloadBytes = 2 << 10

// transferCounts is the kernel's account of one TCP connection.
type transferCounts struct {
	acknowledgedBytes, receivedBytes uint64
	// hasBacklog is set if bytes wait because the link or the peer is slower than the sender.
	hasBacklog bool
}

// transferMeter tells a slow connection from a silent one by the bytes that it moves. One goroutine at a time may sample it.
type transferMeter struct {
	endpoint *endpoint
	// directSocket is that of a direct stream. Without an open one, the meter uses the endpoint's gRPC socket.
	directSocket atomic.Pointer[net.Conn]
	lastSocket   *net.Conn
	lastCounts   transferCounts
}

type meterKey struct{}

// bindContext returns a context whose direct stream the meter measures.
func (m *transferMeter) bindContext(ctx context.Context) context.Context {
	return context.WithValue(ctx, meterKey{}, m)
}

// dialDirectSocket connects to address, and gives the socket to the meter of ctx, if it has one.
func dialDirectSocket(ctx context.Context, address string, options Options) (socket net.Conn, err error) {
	if options.Dial != nil {
		socket, err = options.Dial(ctx, address)
	} else {
		socket, err = new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	if meter, isBound := ctx.Value(meterKey{}).(*transferMeter); isBound && err == nil {
		meter.directSocket.Store(&socket)
	}
	return socket, err
}

// takeSample reports what the connection has done since the previous sample. An upload needs a backlog, because a paused
// server or a broken proxy still acknowledges a few bytes at once.
func (m *transferMeter) takeSample() (isUploading, isDownloading bool) {
	for _, socket := range []*net.Conn{m.directSocket.Load(), m.endpoint.socket.Load()} {
		if socket == nil {
			continue
		}
		counts, isOpen := readTransferCounts(*socket)
		if !isOpen {
			continue
		}
		if last := m.lastCounts; socket == m.lastSocket {
			isUploading = counts.acknowledgedBytes > last.acknowledgedBytes && (last.hasBacklog || counts.hasBacklog)
			isDownloading = counts.receivedBytes >= last.receivedBytes+minDownloadBytes
		}
		m.lastSocket, m.lastCounts = socket, counts
		break
	}
	return isUploading, isDownloading
}

// hasMovedBytes is takeSample for either direction.
func (m *transferMeter) hasMovedBytes() bool {
	isUploading, isDownloading := m.takeSample()
	return isUploading || isDownloading
}
