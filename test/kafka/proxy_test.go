package kafka_test

import (
	"io"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// proxy forwards TCP connections, and can close all of them in the middle of their data.
type proxy struct {
	address string

	mutex       sync.Mutex
	connections []net.Conn
	// remainingBytes pass before the next cut, if it is positive.
	remainingBytes int
	cutCount       int
}

func startProxy(t testing.TB, address, targetAddress string) *proxy {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	p := &proxy{address: listener.Addr().String()}
	t.Cleanup(func() {
		listener.Close()
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.cutLocked()
	})
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			target, err := net.Dial("tcp", targetAddress)
			if err != nil {
				client.Close()
				continue
			}
			p.mutex.Lock()
			p.connections = append(p.connections, client, target)
			p.mutex.Unlock()
			go p.forwardData(client, target)
			go p.forwardData(target, client)
		}
	}()
	return p
}

func (p *proxy) forwardData(source io.Reader, destination net.Conn) {
	defer destination.Close()
	buffer := make([]byte, 512)
	for {
		byteCount, err := source.Read(buffer)
		if err != nil {
			return
		}
		if _, err := destination.Write(buffer[:byteCount]); err != nil {
			return
		}
		p.mutex.Lock()
		if p.remainingBytes > 0 {
			if p.remainingBytes -= byteCount; p.remainingBytes <= 0 {
				p.cutLocked()
			}
		}
		p.mutex.Unlock()
	}
}

func (p *proxy) cutLocked() {
	for _, connection := range p.connections {
		connection.Close()
	}
	p.connections = nil
	p.cutCount++
}

// scheduleCut closes the connections after byteCount more bytes. The result reports whether that has happened.
func (p *proxy) scheduleCut(byteCount int) (hasCut func() bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.remainingBytes = byteCount
	previousCount := p.cutCount
	return func() bool {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		return p.cutCount > previousCount
	}
}
