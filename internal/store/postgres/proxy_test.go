package postgres_test

import (
	"io"
	"net"
	"net/url"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// databaseProxy is an address of a database that can move, or lose its connections.
type databaseProxy struct {
	t *testing.T
	// URL connects through the proxy.
	URL string

	mutex            sync.Mutex
	target           string
	clients, servers []net.Conn
}

func startProxy(t *testing.T, databaseURL string) *databaseProxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	p := &databaseProxy{t: t}
	proxyURL := p.setTarget(databaseURL)
	proxyURL.Host = listener.Addr().String()
	p.URL = proxyURL.String()
	var accepting sync.WaitGroup
	accepting.Go(func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			p.forwardConnection(client)
		}
	})
	t.Cleanup(func() {
		listener.Close()
		accepting.Wait()
		for _, connection := range append(p.clients, p.servers...) {
			connection.Close()
		}
	})
	return p
}

// setTarget directs new connections to databaseURL.
func (p *databaseProxy) setTarget(databaseURL string) *url.URL {
	parsed, err := url.Parse(databaseURL)
	require.NoError(p.t, err)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.target = parsed.Host
	return parsed
}

func (p *databaseProxy) forwardConnection(client net.Conn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	server, err := net.Dial("tcp", p.target)
	if err != nil {
		client.Close()
		return
	}
	p.clients, p.servers = append(p.clients, client), append(p.servers, server)
	go func() {
		_, _ = io.Copy(server, client)
		server.Close()
	}()
	go func() {
		// The copy fails if silenceConnections has closed server.
		if _, err := io.Copy(client, server); err == nil {
			client.Close()
		}
	}()
}

// silenceConnections closes only the server's side of the existing connections.
func (p *databaseProxy) silenceConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, server := range p.servers {
		server.Close()
	}
}
