package simnet

import (
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

// bufferBytes bounds what a connection holds in each direction before Write blocks.
const bufferBytes = 4 << 20

// conn is one end of a connection.
type conn struct {
	stack *Stack
	local netip.AddrPort
	peer  *conn

	// inbound has what the peer has written and Read has not returned. inboundBytes is its size.
	inbound      []segment
	inboundBytes int
	// lastArrivalTime keeps the segments in order.
	lastArrivalTime time.Time

	isClosed bool
	// isLost is set if the machine lost power while the socket was open.
	isLost bool
	// resetTime is zero, or the time from which calls fail because the peer is gone.
	resetTime time.Time

	reader, writer waiter
}

// segment is the bytes of one Write. An empty one is the end of the stream.
type segment struct {
	data        []byte
	arrivalTime time.Time
}

// waiter blocks the calls of one direction.
type waiter struct {
	changed  sync.Cond
	deadline time.Time
	timer    *time.Timer
	// isWaiting is set while a call may be blocked.
	isWaiting bool
}

func newConn(stack *Stack, local netip.AddrPort) *conn {
	c := &conn{stack: stack, local: local}
	c.reader.changed.L = &stack.machine.network.mutex
	c.writer.changed.L = &stack.machine.network.mutex
	return c
}

// waitForChange blocks until wake, the deadline or one of times, of which it ignores those that are not in the future.
func (w *waiter) waitForChange(times ...time.Time) {
	w.isWaiting = true
	w.wakeAt(append(times, w.deadline)...)
	w.changed.Wait()
}

func (w *waiter) wakeAt(times ...time.Time) {
	var shortest time.Duration
	for _, at := range times {
		if delay := time.Until(at); delay > 0 && (shortest == 0 || delay < shortest) {
			shortest = delay
		}
	}
	if shortest == 0 {
		return
	}
	if w.timer != nil {
		w.timer.Reset(shortest)
		return
	}
	w.timer = time.AfterFunc(shortest, func() {
		w.changed.L.Lock()
		defer w.changed.L.Unlock()
		w.wake()
	})
}

func (w *waiter) wake() {
	if w.isWaiting {
		w.isWaiting = false
		w.changed.Broadcast()
	}
}

func hasPassed(at time.Time) bool { return !at.IsZero() && time.Until(at) <= 0 }

func (c *conn) wakeCalls() {
	c.reader.wake()
	c.writer.wake()
}

// scheduleReset makes calls fail after delay, or earlier if that was scheduled before.
func (c *conn) scheduleReset(delay time.Duration) {
	if at := time.Now().Add(delay); c.resetTime.IsZero() || at.Before(c.resetTime) {
		c.resetTime = at
		c.wakeCalls()
	}
}

func (c *conn) isInboundCut() bool {
	return c.stack.machine.network.cuts[route{c.peer.stack.machine, c.stack.machine}]
}

func (c *conn) Read(buffer []byte) (int, error) {
	c.reader.changed.L.Lock()
	defer c.reader.changed.L.Unlock()
	for {
		var arrivalTime time.Time
		if len(c.inbound) > 0 {
			arrivalTime = c.inbound[0].arrivalTime
		}
		switch {
		case c.isClosed:
			return 0, newError("read", net.ErrClosed)
		case c.stack.isPaused:
		case hasPassed(c.reader.deadline):
			return 0, newError("read", os.ErrDeadlineExceeded)
		case hasPassed(arrivalTime) && !c.isInboundCut():
			return c.takeArrivedBytes(buffer)
		case hasPassed(c.resetTime):
			return 0, newError("read", syscall.ECONNRESET)
		}
		c.reader.waitForChange(arrivalTime, c.resetTime)
	}
}

func (c *conn) takeArrivedBytes(buffer []byte) (int, error) {
	if len(c.inbound[0].data) == 0 {
		return 0, io.EOF
	}
	total := 0
	for total < len(buffer) && len(c.inbound) > 0 {
		first := &c.inbound[0]
		if len(first.data) == 0 || !hasPassed(first.arrivalTime) {
			break
		}
		count := copy(buffer[total:], first.data)
		total += count
		first.data = first.data[count:]
		if len(first.data) == 0 {
			first.data = nil
			c.inbound = c.inbound[1:]
		}
	}
	c.inboundBytes -= total
	c.peer.writer.wake()
	return total, nil
}

func (c *conn) Write(data []byte) (int, error) {
	c.writer.changed.L.Lock()
	defer c.writer.changed.L.Unlock()
	for total := 0; total < len(data); {
		room := bufferBytes - c.peer.inboundBytes
		switch {
		case c.isClosed:
			return total, newError("write", net.ErrClosed)
		case c.stack.isPaused:
		case hasPassed(c.writer.deadline):
			return total, newError("write", os.ErrDeadlineExceeded)
		case hasPassed(c.resetTime):
			return total, newError("write", syscall.EPIPE)
		case c.peer.isClosed:
			c.scheduleReset(c.getResetDelay())
			return len(data), nil
		case room > 0:
			count := min(room, len(data)-total)
			c.sendSegment(slices.Clone(data[total : total+count]))
			total += count
			continue
		}
		c.writer.waitForChange(c.resetTime)
	}
	return len(data), nil
}

// getResetDelay returns the time in which a write finds out that the peer's socket is gone.
func (c *conn) getResetDelay() time.Duration {
	own, other := c.stack.machine, c.peer.stack.machine
	if other.isOff || c.isInboundCut() || c.peer.isInboundCut() {
		return acknowledgementTimeout
	}
	// The reset follows what the peer has sent before.
	roundTrip := own.network.drawLatency(own, other) + own.network.drawLatency(other, own)
	return max(roundTrip, time.Until(c.lastArrivalTime))
}

func (c *conn) sendSegment(data []byte) {
	n, receiver := c.stack.machine.network, c.peer
	n.traceWrite(c, len(data))
	arrivalTime := time.Now().Add(n.drawLatency(c.stack.machine, receiver.stack.machine))
	if arrivalTime.Before(receiver.lastArrivalTime) {
		arrivalTime = receiver.lastArrivalTime
	}
	arrivalTime = arrivalTime.Add(time.Duration(len(data)) * time.Second / bytesPerSecond)
	receiver.lastArrivalTime = arrivalTime
	receiver.inbound = append(receiver.inbound, segment{data, arrivalTime})
	receiver.inboundBytes += len(data)
	if len(receiver.inbound) == 1 && receiver.reader.isWaiting {
		receiver.reader.wakeAt(arrivalTime, receiver.reader.deadline, receiver.resetTime)
	}
}

func (c *conn) Close() error {
	c.writer.changed.L.Lock()
	defer c.writer.changed.L.Unlock()
	// The peer of a paused process must not see what that does meanwhile.
	if c.stack.isPaused {
		c.stack.deferredCloses = append(c.stack.deferredCloses, c)
		return nil
	}
	c.closeLocked()
	return nil
}

func (c *conn) closeLocked() {
	if c.isClosed {
		return
	}
	n := c.stack.machine.network
	n.conns = slices.DeleteFunc(n.conns, func(other *conn) bool { return other == c })
	c.isClosed = true
	c.inbound = nil
	if !c.isLost && !c.peer.isClosed {
		c.sendSegment(nil)
	}
	c.wakeCalls()
	c.peer.writer.wake()
}

func (c *conn) LocalAddr() net.Addr { return net.TCPAddrFromAddrPort(c.local) }

func (c *conn) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.peer.local) }

func (c *conn) SetDeadline(deadline time.Time) error {
	c.reader.setDeadline(deadline)
	c.writer.setDeadline(deadline)
	return nil
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	c.reader.setDeadline(deadline)
	return nil
}

func (c *conn) SetWriteDeadline(deadline time.Time) error {
	c.writer.setDeadline(deadline)
	return nil
}

func (w *waiter) setDeadline(deadline time.Time) {
	w.changed.L.Lock()
	defer w.changed.L.Unlock()
	w.deadline = deadline
	w.wake()
}
