package node

import (
	"container/list"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/bilmora/genpin/internal/limits"
)

const (
	// minAnonymousAge is the time that every connection gets for its handshake and its first call.
	minAnonymousAge = 2 * time.Second
	// anonymousCheckPeriod is that of looking for room, and for closed connections, while there is no room.
	anonymousCheckPeriod = 50 * time.Millisecond
)

// anonymousConnections bounds the connections of one listener on which no call has shown a token or a certificate. A
// further one closes the oldest, so callers without credentials can neither exhaust the node nor keep others out.
// A nil one bounds nothing.
type anonymousConnections struct {
	maxCount int

	mutex sync.Mutex
	// entries has an *anonymousEntry for each connection, oldest first. Some may have been closed.
	entries   list.List
	byAddress map[string]*list.Element
	sweptAt   time.Time
}

type anonymousEntry struct {
	connection net.Conn
	acceptedAt time.Time
}

func newAnonymousConnections() *anonymousConnections {
	var descriptors syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors) // It fails only for invalid arguments.
	maxCount := int(min(descriptors.Cur/8+1, limits.MaxAnonymousConnections))
	return &anonymousConnections{maxCount: maxCount, byAddress: map[string]*list.Element{}}
}

// wrapListener returns a listener whose connections have their own type, on which direct streams depend.
func (a *anonymousConnections) wrapListener(listener net.Listener) net.Listener {
	if a == nil {
		return listener
	}
	return anonymousListener{listener, a}
}

type anonymousListener struct {
	net.Listener
	connections *anonymousConnections
}

// Accept waits for at most minAnonymousAge while all anonymous connections are younger than that.
func (l anonymousListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	for err == nil && !l.connections.tryAdd(connection) {
		time.Sleep(anonymousCheckPeriod)
	}
	return connection, err
}

func (a *anonymousConnections) tryAdd(connection net.Conn) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	address := connection.RemoteAddr().String()
	a.removeLocked(address)
	if a.entries.Len() >= a.maxCount && time.Since(a.sweptAt) >= anonymousCheckPeriod {
		a.sweptAt = time.Now()
		for address, element := range a.byAddress {
			if isClosed(element.Value.(*anonymousEntry).connection) {
				a.removeLocked(address)
			}
		}
	}
	if a.entries.Len() >= a.maxCount {
		oldest := a.entries.Front().Value.(*anonymousEntry)
		if time.Since(oldest.acceptedAt) < minAnonymousAge {
			return false
		}
		a.removeLocked(oldest.connection.RemoteAddr().String())
		oldest.connection.Close()
	}
	a.byAddress[address] = a.entries.PushBack(&anonymousEntry{connection, time.Now()})
	return true
}

// markAuthenticated exempts the connection from remoteAddress for good.
func (a *anonymousConnections) markAuthenticated(remoteAddress string) {
	if a == nil {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.removeLocked(remoteAddress)
}

func (a *anonymousConnections) removeLocked(address string) {
	if element := a.byAddress[address]; element != nil {
		a.entries.Remove(element)
		delete(a.byAddress, address)
	}
}

// isClosed reports whether this process has closed connection. It is false for one that is no socket.
func isClosed(connection net.Conn) bool {
	socket, isSocket := connection.(syscall.Conn)
	if !isSocket {
		return false
	}
	raw, err := socket.SyscallConn()
	return err != nil || raw.Control(func(uintptr) {}) != nil
}
