package fault

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// sendBufferSize is how many bytes a partitioned connection accepts before Write blocks, like a socket buffer.
const sendBufferSize = 4 << 20

// partitionedConn behaves like a TCP connection whose packets are lost during a partition: nothing arrives,
// not even the end of the stream, and everything arrives in order once the partition heals.
type partitionedConn struct {
	net.Conn
	injector *Injector
	openTime time.Time
	// peer is the name of the node at the other end; nil for a client, and until IdentifyPeer is called.
	peer      atomic.Pointer[string]
	closed    chan struct{}
	closeOnce sync.Once

	mutex sync.Mutex
	held  []byte
	// delivered is non-nil while a goroutine waits to deliver held, and is closed once it has.
	delivered chan struct{}
}

// peerAddress lets IdentifyPeer find the connection of a gRPC call.
type peerAddress struct {
	net.Addr
	conn *partitionedConn
}

type partitionedListener struct {
	net.Listener
	injector *Injector
}

// Dial calls dial to connect to the node named peer at peerSite, over the emulated link to that site if there is one.
// During a partition from the node, in either direction, it blocks.
func (i *Injector) Dial(ctx context.Context, peer, peerSite string, dial func() (net.Conn, error)) (net.Conn, error) {
	if i == nil {
		return dial()
	}
	isBlocked := func(s *settings) bool {
		return slices.Contains(s.blockedSenders, peer) || slices.Contains(s.blockedReceivers, peer)
	}
	if !i.waitWhile(ctx.Done(), isBlocked) {
		return nil, ctx.Err()
	}
	conn, err := i.links[peerSite].connect(ctx, dial)
	if err != nil {
		return nil, err
	}
	wrapped := i.wrapConn(conn)
	wrapped.peer.Store(&peer)
	return wrapped, nil
}

// WrapListener subjects accepted connections to partitions, once IdentifyPeer has named their other end.
func (i *Injector) WrapListener(listener net.Listener) net.Listener {
	if i == nil {
		return listener
	}
	return &partitionedListener{Listener: listener, injector: i}
}

// IdentifyPeer records that the accepted connection with the given remote address comes from the node named
// peer, and blocks while that node's traffic does not arrive. It fails only if ctx ends.
func (i *Injector) IdentifyPeer(ctx context.Context, remoteAddress net.Addr, peer string) error {
	if address, ok := remoteAddress.(peerAddress); ok {
		address.conn.peer.Store(&peer)
		if !i.waitWhile(ctx.Done(), address.conn.isReceiveBlocked) {
			return ctx.Err()
		}
	}
	return nil
}

func (i *Injector) wrapConn(conn net.Conn) *partitionedConn {
	return &partitionedConn{Conn: conn, injector: i, openTime: time.Now(), closed: make(chan struct{})}
}

func (l *partitionedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.injector.wrapConn(conn), nil
}

func (c *partitionedConn) RemoteAddr() net.Addr {
	return peerAddress{Addr: c.Conn.RemoteAddr(), conn: c}
}

func (c *partitionedConn) isPeerIn(names []string) bool {
	peer := c.peer.Load()
	return peer != nil && slices.Contains(names, *peer)
}

func (c *partitionedConn) isReceiveBlocked(s *settings) bool { return c.isPeerIn(s.blockedSenders) }

func (c *partitionedConn) isSendBlocked(s *settings) bool {
	return c.isPeerIn(s.blockedReceivers) || c.peer.Load() == nil && c.openTime.Before(s.silenceTime)
}

func (c *partitionedConn) isSendHeld(s *settings) bool { return s.sendDelay > 0 || c.isSendBlocked(s) }

func (c *partitionedConn) isClosed() bool {
	select {
	case <-c.closed:
		return true
	default:
		return false
	}
}

func (c *partitionedConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if !c.waitToReceive() {
		return 0, net.ErrClosed
	}
	return count, err
}

// waitToReceive blocks during a partition. It reports false if the connection is closed.
func (c *partitionedConn) waitToReceive() bool {
	return c.injector.waitWhile(c.closed, c.isReceiveBlocked) && !c.isClosed()
}

// partitionedRawConn subjects the reads of a caller that makes its own system calls to partitions.
type partitionedRawConn struct {
	syscall.RawConn
	conn *partitionedConn
}

func (r partitionedRawConn) Read(attempt func(descriptor uintptr) (isDone bool)) error {
	err := r.RawConn.Read(attempt)
	if !r.conn.waitToReceive() {
		return net.ErrClosed
	}
	return err
}

// GetRawConn returns the socket, or nil if there is none. While IsHoldingWrites, the caller must use Write instead.
func (c *partitionedConn) GetRawConn() syscall.RawConn {
	tcp, ok := c.Conn.(*net.TCPConn)
	if !ok {
		return nil
	}
	raw, _ := tcp.SyscallConn() // it fails only for a nil connection
	return partitionedRawConn{raw, c}
}

// IsHoldingWrites reports whether written data would be queued instead of sent.
func (c *partitionedConn) IsHoldingWrites() bool {
	delivered, _ := c.holdIfBlocked(nil)
	return delivered != nil
}

func (c *partitionedConn) Write(data []byte) (int, error) {
	if c.isClosed() {
		return 0, net.ErrClosed
	}
	delivered, heldSize := c.holdIfBlocked(data)
	if delivered == nil {
		count, err := c.Conn.Write(data)
		// The peer's reset cannot arrive either. gRPC would spin between a failed write and a read that still blocks.
		if err != nil && !c.waitToReceive() {
			return count, net.ErrClosed
		}
		return count, err
	}
	if heldSize > sendBufferSize {
		select {
		case <-delivered:
		case <-c.closed:
			return 0, net.ErrClosed
		}
	}
	return len(data), nil
}

// holdIfBlocked queues data if sending is blocked or delayed, or earlier data is still queued. Otherwise it returns nil.
func (c *partitionedConn) holdIfBlocked(data []byte) (delivered <-chan struct{}, heldSize int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.delivered == nil {
		if isBlocked, _ := c.injector.check(c.isSendHeld); !isBlocked {
			return nil, 0
		}
		c.delivered = make(chan struct{})
		go c.deliverHeld()
	}
	c.held = append(c.held, data...)
	return c.delivered, len(c.held)
}

func (i *Injector) getSendDelay() time.Duration {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.settings.sendDelay
}

func (c *partitionedConn) deliverHeld() {
	for {
		c.injector.waitWhile(nil, c.isSendBlocked)
		c.mutex.Lock()
		data := c.held
		c.held = nil
		if len(data) == 0 {
			close(c.delivered)
			c.delivered = nil
			c.mutex.Unlock()
			return
		}
		c.mutex.Unlock()
		time.Sleep(c.injector.getSendDelay())
		if _, err := c.Conn.Write(data); err != nil {
			c.Conn.Close()
		}
	}
}

func (c *partitionedConn) Close() (err error) {
	c.closeOnce.Do(func() {
		close(c.closed)
		delivered, _ := c.holdIfBlocked(nil)
		if delivered == nil {
			err = c.Conn.Close()
			return
		}
		// The socket stays open until the partition heals; an expired deadline ends a pending Read.
		err = c.SetReadDeadline(time.Now())
		go func() {
			<-delivered
			c.Conn.Close()
		}()
	})
	return err
}
