package simnet

import (
	"net"
	"net/netip"
	"sync"
	"syscall"
)

type listener struct {
	stack    *Stack
	address  netip.AddrPort
	backlog  []*conn
	isClosed bool
	changed  sync.Cond
}

// Listen accepts connections to address, which must be one of the stack's machine.
func (s *Stack) Listen(address string) (net.Listener, error) {
	n := s.machine.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	parsed, _ := netip.ParseAddrPort(address) // No machine has the zero address.
	switch {
	case s.isClosed:
		return nil, newError("listen", net.ErrClosed)
	case parsed.Addr() != s.machine.address:
		return nil, newError("listen", syscall.EADDRNOTAVAIL)
	case s.machine.listeners[parsed.Port()] != nil:
		return nil, newError("listen", syscall.EADDRINUSE)
	}
	l := &listener{stack: s, address: parsed}
	l.changed.L = &n.mutex
	s.machine.listeners[parsed.Port()] = l
	return l, nil
}

// Accept blocks until Close after the end of the stack's process.
func (l *listener) Accept() (net.Conn, error) {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	for !l.isClosed && len(l.backlog) == 0 {
		l.changed.Wait()
	}
	if l.isClosed {
		return nil, newError("accept", net.ErrClosed)
	}
	accepted := l.backlog[0]
	l.backlog = l.backlog[1:]
	return accepted, nil
}

func (l *listener) Close() error {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	l.unregister()
	l.isClosed = true
	for _, waiting := range l.backlog {
		waiting.closeLocked()
	}
	l.backlog = nil
	l.changed.Broadcast()
	return nil
}

func (l *listener) unregister() {
	if listeners := l.stack.machine.listeners; listeners[l.address.Port()] == l {
		delete(listeners, l.address.Port())
	}
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.address) }
