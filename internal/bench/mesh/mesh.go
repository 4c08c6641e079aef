// Package mesh connects the workers of one benchmark, each to every other.
//
// The connections carry only data: append receipts, and the values of Gather. Messages of one worker
// arrive in the order in which it sent them.
package mesh

import (
	"bufio"
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bilmora/genpin/internal/bench/check"
)

const (
	dialInterval     = 100 * time.Millisecond
	handshakeTimeout = 5 * time.Second
	closeTimeout     = 30 * time.Second
	sendQueueLength  = 16384
)

type handshake struct {
	Index int
	// Fingerprint describes the settings that all workers must share.
	Fingerprint string
}

type message struct {
	Update   *check.Update
	Gathered []byte
}

type peer struct {
	index              int
	address            string
	outgoing, incoming net.Conn
	sendQueue          chan message
	// gathered is closed when the incoming connection ends. A worker is at most one Gather ahead of another.
	gathered chan []byte
}

// Mesh is one worker's connections. With a single worker it has none.
type Mesh struct {
	index    int
	peers    []*peer
	onUpdate atomic.Pointer[func(peer int, update check.Update)]
	senders  sync.WaitGroup
}

// Connect listens on addresses[index] and waits until every other worker is connected.
func Connect(ctx context.Context, addresses []string, index int, fingerprint string) (*Mesh, error) {
	m := &Mesh{index: index}
	if len(addresses) <= 1 {
		return m, nil
	}
	listener, err := net.Listen("tcp", addresses[index])
	if err != nil {
		return nil, fmt.Errorf("listen for other workers: %w", err)
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for i, address := range addresses {
		if i == index {
			continue
		}
		p := &peer{index: i, address: address, sendQueue: make(chan message, sendQueueLength), gathered: make(chan []byte, 2)}
		m.peers = append(m.peers, p)
		if err := m.dialPeer(ctx, p, handshake{index, fingerprint}); err != nil {
			m.Close()
			return nil, fmt.Errorf("connect to worker %d at %s: %w", i, address, err)
		}
	}
	for range m.peers {
		if err := m.acceptPeer(listener, fingerprint); err != nil {
			m.Close()
			return nil, fmt.Errorf("accept another worker: %w", err)
		}
	}
	return m, nil
}

func (m *Mesh) dialPeer(ctx context.Context, p *peer, greeting handshake) (err error) {
	for dialer := (net.Dialer{}); ; time.Sleep(dialInterval) {
		if p.outgoing, err = dialer.DialContext(ctx, "tcp", p.address); err == nil {
			break
		}
		if ctx.Err() != nil {
			return err
		}
	}
	encoder := gob.NewEncoder(p.outgoing)
	err = encoder.Encode(greeting)
	m.senders.Go(func() {
		for queued := range p.sendQueue {
			// A broken connection is reported by Gather, which then misses the peer's value.
			_ = encoder.Encode(queued)
		}
	})
	return err
}

func (m *Mesh) acceptPeer(listener net.Listener, fingerprint string) error {
	connection, err := listener.Accept()
	if err != nil {
		return err
	}
	var greeting handshake
	decoder := gob.NewDecoder(bufio.NewReader(connection))
	timer := time.AfterFunc(handshakeTimeout, func() { connection.Close() })
	err = decoder.Decode(&greeting)
	timer.Stop()
	for i, p := range m.peers {
		if err == nil && greeting.Fingerprint == fingerprint && p.index == greeting.Index && p.incoming == nil {
			p.incoming = connection
			go m.receiveMessages(i, decoder)
			return nil
		}
	}
	connection.Close()
	if err != nil {
		return fmt.Errorf("read the handshake of %s: %w", connection.RemoteAddr(), err)
	}
	return fmt.Errorf("worker %d has a repeated index or other settings: it has %s, and this worker has %s", greeting.Index, greeting.Fingerprint, fingerprint)
}

func (m *Mesh) receiveMessages(peerIndex int, decoder *gob.Decoder) {
	defer close(m.peers[peerIndex].gathered)
	for {
		var received message
		if decoder.Decode(&received) != nil {
			return
		}
		if received.Update != nil {
			(*m.onUpdate.Load())(peerIndex, *received.Update)
		} else {
			m.peers[peerIndex].gathered <- received.Gathered
		}
	}
}

// GetPeerCount returns the number of other workers.
func (m *Mesh) GetPeerCount() int { return len(m.peers) }

// SetUpdateHandler sets the receiver of updates. Every worker must call it before any calls SendUpdate.
func (m *Mesh) SetUpdateHandler(handler func(peer int, update check.Update)) {
	m.onUpdate.Store(&handler)
}

// SendUpdate sends update to every other worker. It blocks while one has a full queue.
func (m *Mesh) SendUpdate(ctx context.Context, update check.Update) {
	m.broadcast(ctx, message{Update: &update})
}

func (m *Mesh) broadcast(ctx context.Context, sent message) {
	for _, p := range m.peers {
		select {
		case p.sendQueue <- sent:
		case <-ctx.Done():
		}
	}
}

// Gather waits until every worker has called it, and returns their values by worker index.
func Gather[T any](ctx context.Context, m *Mesh, value T) ([]T, error) {
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(value); err != nil {
		return nil, err
	}
	m.broadcast(ctx, message{Gathered: encoded.Bytes()})
	values := make([]T, len(m.peers)+1)
	values[m.index] = value
	for _, p := range m.peers {
		select {
		case received, isOpen := <-p.gathered:
			if !isOpen {
				return nil, fmt.Errorf("worker %d at %s has disconnected", p.index, p.address)
			}
			if err := gob.NewDecoder(bytes.NewReader(received)).Decode(&values[p.index]); err != nil {
				return nil, fmt.Errorf("decode the value of worker %d: %w", p.index, err)
			}
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	return values, nil
}

// Synchronize waits until every worker has called it.
func (m *Mesh) Synchronize(ctx context.Context) error {
	_, err := Gather(ctx, m, true)
	return err
}

// Close sends what is queued and closes the connections. No other call may be in progress.
func (m *Mesh) Close() {
	for _, p := range m.peers {
		close(p.sendQueue)
		if p.outgoing != nil {
			_ = p.outgoing.SetWriteDeadline(time.Now().Add(closeTimeout))
		}
	}
	m.senders.Wait()
	for _, p := range m.peers {
		for _, connection := range []net.Conn{p.outgoing, p.incoming} {
			if connection != nil {
				connection.Close()
			}
		}
	}
}
