package direct

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
)

// socket is a TCP connection that makes its own system calls, and that can write without blocking. Between
// processes of one machine, most bytes pass through shared memory instead.
// One goroutine may read while another writes.
type socket struct {
	net.Conn
	// raw is nil if Conn is not a socket, and partitioned is nil without fault injection.
	raw         syscall.RawConn
	partitioned partitionedConn
	read, write transfer

	// hasMoreToWrite lets the kernel hold a write back until the next one.
	hasMoreToWrite atomic.Bool

	// hasReceived is set by every Read that returns data.
	hasReceived atomic.Bool
	// notifyRead, unless it is nil, is called by every Read that returns data.
	notifyRead func(byteCount int)

	// shared is nil until the handshake sets it. readBytes and writtenBytes count only those of the connection.
	shared                  atomic.Pointer[sharedChannel]
	readBytes, writtenBytes uint64
	isClosed                atomic.Bool

	isCollecting atomic.Bool
	backlog      []byte
}

// partitionedConn is a connection of package fault. Outside a partition it takes the same path as a plain socket,
// so that fault schedules measure and test that path.
type partitionedConn interface {
	GetRawConn() syscall.RawConn
	IsHoldingWrites() bool
}

// transfer is the state of one direction. attempt is bound once, so that a call allocates nothing.
type transfer struct {
	buffer  []byte
	count   int
	err     error
	attempt func(descriptor uintptr) (isDone bool)
}

func newSocket(conn net.Conn) *socket {
	s := &socket{Conn: conn}
	switch conn := conn.(type) {
	case *net.TCPConn:
		s.raw, _ = conn.SyscallConn() // it fails only for a nil connection
	case partitionedConn:
		s.raw, s.partitioned = conn.GetRawConn(), conn
	}
	if s.raw != nil {
		_ = s.raw.Control(setUserTimeout) // it fails only for a closed connection
	}
	s.read.attempt = func(descriptor uintptr) bool {
		s.read.count, s.read.err = readNonBlocking(descriptor, s.read.buffer)
		return !errors.Is(s.read.err, syscall.EAGAIN)
	}
	s.write.attempt = func(descriptor uintptr) bool {
		for s.write.count < len(s.write.buffer) {
			count, err := writeNonBlocking(descriptor, s.write.buffer[s.write.count:], s.hasMoreToWrite.Load())
			if errors.Is(err, syscall.EAGAIN) {
				return s.isCollecting.Load()
			} else if s.write.err = err; err != nil {
				break
			}
			s.write.count += count
		}
		return true
	}
	return s
}

// shareMemory makes the socket use channel, unless that is nil, and close it. No Read or Write may be running.
// The socket must have written a byte, so that it writes none to memory until the peer has counted that.
func (s *socket) shareMemory(channel *sharedChannel) {
	if channel == nil {
		return
	}
	channel.recordSocketRead(s.readBytes)
	s.shared.Store(channel)
	if s.isClosed.Load() {
		channel.close()
	}
}

// Close must replace that of Conn, which does not end a Read that waits for shared memory.
func (s *socket) Close() error {
	s.isClosed.Store(true)
	err := s.Conn.Close()
	if channel := s.shared.Load(); channel != nil {
		channel.close()
	}
	return err
}

func (s *socket) Read(buffer []byte) (int, error) {
	count, err := s.readNext(buffer)
	if count > 0 && !s.hasReceived.Load() {
		s.hasReceived.Store(true)
	}
	if count > 0 && s.notifyRead != nil {
		s.notifyRead(count)
	}
	return count, err
}

func (s *socket) readNext(buffer []byte) (int, error) {
	channel := s.shared.Load()
	if channel != nil && len(buffer) > 0 {
		count, socketCount, err := channel.read(buffer, s.readBytes)
		if socketCount == 0 {
			if err = cmp.Or(err, s.waitForPartition()); err != nil {
				return 0, err
			}
			return count, nil
		}
		buffer = buffer[:socketCount]
	}
	count, err := s.readConnection(buffer)
	s.readBytes += uint64(count)
	if channel != nil {
		channel.recordSocketRead(s.readBytes)
	}
	return count, err
}

// waitForPartition blocks for as long as an injected partition would hold back bytes of the connection.
func (s *socket) waitForPartition() error {
	if s.partitioned == nil {
		return nil
	}
	return s.raw.Read(func(uintptr) bool { return true })
}

func (s *socket) readConnection(buffer []byte) (int, error) {
	if s.raw == nil || len(buffer) == 0 {
		return s.Conn.Read(buffer)
	}
	s.read.buffer = buffer
	err := s.raw.Read(s.read.attempt)
	s.read.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case s.read.err != nil:
		return 0, os.NewSyscallError("read", s.read.err)
	case s.read.count == 0:
		return 0, io.EOF
	}
	return s.read.count, nil
}

// canBypassConn reports whether a write may go to the descriptor or to shared memory now.
func (s *socket) canBypassConn() bool {
	return s.raw != nil && (s.partitioned == nil || !s.partitioned.IsHoldingWrites())
}

// Write fails from the start of Close. Close ends a Read before it releases the shared memory, and what the reader
// writes in response, such as a handler's CANCELLED status, must not reach the peer.
func (s *socket) Write(data []byte) (int, error) {
	if s.isClosed.Load() {
		return 0, net.ErrClosed
	}
	channel := s.shared.Load()
	if channel != nil && channel.write(data, s.writtenBytes, s.canBypassConn(), s.hasMoreToWrite.Load()) {
		return len(data), nil
	}
	s.writtenBytes += uint64(len(data))
	return s.writeConnection(data)
}

func (s *socket) writeConnection(data []byte) (int, error) {
	isRaw := s.canBypassConn()
	if s.isCollecting.Load() && (!isRaw || len(s.backlog) > 0) {
		s.backlog = append(s.backlog, data...)
		return len(data), nil
	}
	if !isRaw {
		return s.Conn.Write(data)
	}
	s.write.buffer, s.write.count, s.write.err = data, 0, nil
	err := s.raw.Write(s.write.attempt)
	s.write.buffer = nil
	if err != nil || s.write.err != nil {
		return s.write.count, errors.Join(err, os.NewSyscallError("write", s.write.err))
	}
	if s.write.count < len(data) {
		s.backlog = append(s.backlog, data[s.write.count:]...)
	}
	return len(data), nil
}

// collectBacklog runs write, during which Write never blocks, and returns the bytes that the socket did
// not take. The caller must pass them to writeConnection before anything else.
func (s *socket) collectBacklog(write func()) (backlog []byte) {
	s.isCollecting.Store(true)
	write()
	s.isCollecting.Store(false)
	backlog, s.backlog = s.backlog, nil
	return backlog
}
