// Package simnet is a TCP network in memory, for the clock of a testing/synctest bubble.
//
// Connections behave as TCP's do when packets are lost: bytes arrive in order or not at all, a cut holds them back
// until it heals, and a peer that has lost power is silent until it answers with a reset.
package simnet

import (
	"context"
	"encoding/binary"
	"hash"
	"hash/fnv"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/bilmora/genpin/internal/wait"
)

const (
	// A packet takes between minLatency and twice that long, plus the delay of its route.
	minLatency = 100 * time.Microsecond
	// bytesPerSecond is the bandwidth of each direction of a connection.
	bytesPerSecond = 1 << 30
	// keepaliveInterval is Go's default. A silent peer is given up after keepaliveTimeout, or after
	// acknowledgementTimeout if it was sent data.
	keepaliveInterval      = 15 * time.Second
	keepaliveTimeout       = 10 * keepaliveInterval
	acknowledgementTimeout = 10 * time.Second
	firstEphemeralPort     = 1024
)

// Network connects machines. All methods of the package are safe for concurrent use.
type Network struct {
	// mutex guards everything in the network.
	mutex     sync.Mutex
	random    *rand.Rand
	machines  map[netip.Addr]*Machine
	cuts      map[route]bool
	delays    map[route]time.Duration
	sentBytes map[route]int
	// conns has the sockets that are open, in the order of their creation.
	conns []*conn
	// changed is notified when a route, a machine or a stack changes.
	changed wait.Broadcast
	trace   hash.Hash64
}

type route struct{ from, to *Machine }

// Machine is one IP address.
type Machine struct {
	network   *Network
	address   netip.Addr
	isOff     bool
	lastPort  uint16
	listeners map[uint16]*listener
}

// New returns a network without machines, whose latencies are drawn from seed.
func New(seed uint64) *Network {
	return &Network{
		random:    rand.New(rand.NewPCG(seed, 0)),
		machines:  map[netip.Addr]*Machine{},
		cuts:      map[route]bool{},
		delays:    map[route]time.Duration{},
		sentBytes: map[route]int{},
		trace:     fnv.New64a(),
	}
}

// GetTraceHash returns a hash of the time, the route and the size of every write so far. Two runs with the same hash
// took the same course.
func (n *Network) GetTraceHash() uint64 {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.trace.Sum64()
}

func (n *Network) traceWrite(from *conn, byteCount int) {
	n.sentBytes[route{from.stack.machine, from.peer.stack.machine}] += byteCount
	record := binary.AppendVarint(make([]byte, 0, 64), time.Now().UnixNano())
	record, _ = from.local.AppendBinary(record)      // It never fails.
	record, _ = from.peer.local.AppendBinary(record) // It never fails.
	n.trace.Write(binary.AppendVarint(record, int64(byteCount)))
}

// CountBytes returns how many bytes one machine has written to its connections with another.
func (n *Network) CountBytes(from, to *Machine) int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.sentBytes[route{from, to}]
}

// AddMachine returns a running machine with the next address. Addresses are on loopback, so nodes need no TLS.
func (n *Network) AddMachine() *Machine {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	number := len(n.machines) + 1
	machine := &Machine{
		network:   n,
		address:   netip.AddrFrom4([4]byte{127, 77, byte(number >> 8), byte(number)}),
		listeners: map[uint16]*listener{},
	}
	n.machines[machine.address] = machine
	return machine
}

// change runs update under the mutex, and then lets every blocked call test its condition again.
func (n *Network) change(update func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	update()
	for _, c := range n.conns {
		c.wakeCalls()
	}
	n.changed.Notify()
}

// SetCut sets whether the packets from one machine to another are held back. The other direction is not affected.
func (n *Network) SetCut(from, to *Machine, isCut bool) {
	n.change(func() { n.cuts[route{from, to}] = isCut && from != to })
}

// Heal ends every cut.
func (n *Network) Heal() { n.change(func() { clear(n.cuts) }) }

// SetDelay adds delay to the packets that one machine sends to another from now on.
func (n *Network) SetDelay(from, to *Machine, delay time.Duration) {
	n.change(func() { n.delays[route{from, to}] = delay })
}

// GetDelay returns the last argument of SetDelay, or 0.
func (n *Network) GetDelay(from, to *Machine) (delay time.Duration) {
	n.change(func() { delay = n.delays[route{from, to}] })
	return delay
}

func (n *Network) drawLatency(from, to *Machine) time.Duration {
	return n.delays[route{from, to}] + minLatency + time.Duration(n.random.Int64N(int64(minLatency)))
}

// FormatAddress returns host:port for a port of the machine.
func (m *Machine) FormatAddress(port uint16) string {
	return netip.AddrPortFrom(m.address, port).String()
}

// Stack is the sockets of one process. It implements node.Network.
type Stack struct {
	machine  *Machine
	isPaused bool
	isClosed bool
	// deferredCloses has the sockets that the process has closed during its pause.
	deferredCloses []*conn
}

// NewStack starts the machine if it is off, and returns the Stack of a new process on it.
func (m *Machine) NewStack() *Stack {
	n := m.network
	n.change(func() {
		m.isOff = false
		for _, c := range n.conns {
			if c.peer.stack.machine == m && c.peer.isLost {
				c.scheduleReset(time.Duration(n.random.Int64N(int64(keepaliveInterval))))
			}
		}
	})
	return &Stack{machine: m}
}

// SetPaused sets whether the process's calls block. Its machine still accepts connections and data.
func (s *Stack) SetPaused(isPaused bool) {
	s.machine.network.change(func() {
		s.isPaused = isPaused
		if isPaused {
			return
		}
		for _, c := range s.deferredCloses {
			c.closeLocked()
		}
		s.deferredCloses = nil
	})
}

// Close closes the sockets, as the kernel does at the end of a process. Later calls fail.
func (s *Stack) Close() { s.machine.network.change(s.closeLocked) }

// CutPower is Close on a machine that tells its peers nothing, and answers nothing before its next NewStack.
func (s *Stack) CutPower() {
	n := s.machine.network
	n.change(func() {
		s.machine.isOff = true
		for _, c := range n.conns {
			if c.stack == s {
				c.isLost = true
				c.peer.scheduleReset(keepaliveTimeout)
			}
		}
		s.closeLocked()
	})
}

func (s *Stack) closeLocked() {
	s.isClosed = true
	s.isPaused = false
	for _, l := range s.machine.listeners {
		if l.stack == s {
			l.unregister()
		}
	}
	for _, c := range slices.Clone(s.machine.network.conns) {
		if c.stack == s {
			c.closeLocked()
		}
	}
}

// Dial connects to address after one round trip. It blocks while the target is off or either direction is cut.
func (s *Stack) Dial(ctx context.Context, address string) (net.Conn, error) {
	n := s.machine.network
	target, _ := netip.ParseAddrPort(address) // No machine has the zero address.
	n.mutex.Lock()
	machine := n.machines[target.Addr()]
	roundTrip := n.drawLatency(s.machine, machine) + n.drawLatency(machine, s.machine)
	n.mutex.Unlock()
	if machine == nil {
		return nil, newError("dial", syscall.EHOSTUNREACH)
	}
	for err := wait.Sleep(ctx, roundTrip); err == nil; {
		changed := n.changed.Subscribe()
		if connected, err := s.tryToConnect(machine, target); connected != nil || err != nil {
			return connected, err
		}
		err = wait.Receive(ctx, changed)
	}
	return nil, newError("dial", ctx.Err())
}

// tryToConnect returns neither a connection nor an error if the handshake gets no answer.
func (s *Stack) tryToConnect(machine *Machine, target netip.AddrPort) (net.Conn, error) {
	n := s.machine.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	isCut := n.cuts[route{s.machine, machine}] || n.cuts[route{machine, s.machine}]
	l := machine.listeners[target.Port()]
	switch {
	case s.isClosed:
		return nil, newError("dial", net.ErrClosed)
	case s.isPaused || machine.isOff || isCut:
		return nil, nil
	case l == nil:
		return nil, newError("dial", syscall.ECONNREFUSED)
	}
	s.machine.lastPort = max(s.machine.lastPort+1, firstEphemeralPort)
	client := newConn(s, netip.AddrPortFrom(s.machine.address, s.machine.lastPort))
	server := newConn(l.stack, target)
	client.peer = server
	server.peer = client
	n.conns = append(n.conns, client, server)
	l.backlog = append(l.backlog, server)
	l.changed.Broadcast()
	return client, nil
}

func newError(operation string, cause error) error {
	return &net.OpError{Op: operation, Net: "tcp", Err: cause}
}
