//go:build !race

package direct

import (
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// probeWriteCount writes without a notification cause one, because only that shows that the reader has ended.
const probeWriteCount = 16

// sharedChannel is one end of the two rings of a stream. A pipe for each direction wakes a sleeping reader through the
// Go poller, and ends when the peer closes or dies. The socket then has the rest of the stream, and its end.
// One goroutine may read while another writes. See journal/shared-memory.md.
type sharedChannel struct {
	// mutex keeps close from releasing memory and outboundPipe during their use. No wait holds it.
	mutex sync.RWMutex
	// memory is nil after close.
	memory []byte
	// hasPeerEnded is set once a pipe has ended.
	hasPeerEnded atomic.Bool

	inbound     ring
	inboundPipe *os.File
	inboundRaw  syscall.RawConn
	// checkUnread is bound once, so that a wait allocates nothing. socketRead is its argument.
	checkUnread func(descriptor uintptr) bool
	socketRead  uint64

	outbound ring
	// outboundPipe is not in the poller, which would wake whenever the peer empties it.
	outboundPipe     int
	silentWriteCount int
}

// newSharedChannel takes ownership of both pipes, which must not block. The two ends differ in isServer.
func newSharedChannel(memoryFile, inboundPipe, outboundPipe int, isServer bool) (*sharedChannel, error) {
	memory, err := unix.Mmap(memoryFile, 0, 2*ringBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		closeDescriptors(inboundPipe, outboundPipe)
		return nil, err
	}
	c := &sharedChannel{
		memory: memory, inbound: newRing(memory), outbound: newRing(memory[ringBytes:]),
		inboundPipe: os.NewFile(uintptr(inboundPipe), "pipe"), outboundPipe: outboundPipe,
	}
	if isServer {
		c.inbound, c.outbound = c.outbound, c.inbound
	}
	c.inboundRaw, _ = c.inboundPipe.SyscallConn() // it fails only for a nil file
	c.checkUnread = c.prepareWait
	return c, nil
}

func closeDescriptors(descriptors ...int) {
	for _, descriptor := range descriptors {
		_ = unix.Close(descriptor) // none has buffered data
	}
}

// close ends a waiting read. It may be called more than once.
func (c *sharedChannel) close() {
	c.inboundPipe.Close()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.memory != nil {
		closeDescriptors(c.outboundPipe)
		_ = unix.Munmap(c.memory) // it fails only for other memory
		c.memory = nil
	}
}

// write writes data to memory if it can and mayUseMemory is set. Otherwise it announces data to the reader, and the
// caller must write it to the socket, after the socketWritten earlier bytes. hasMore promises another write at once.
func (c *sharedChannel) write(data []byte, socketWritten uint64, mayUseMemory, hasMore bool) (isWritten bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if c.memory == nil || c.hasPeerEnded.Load() {
		return false
	}
	isWritten = mayUseMemory && c.outbound.tryWrite(data, socketWritten)
	if !isWritten {
		c.outbound.counters.socketWritten.Store(socketWritten + uint64(len(data)))
	} else if hasMore {
		return true
	}
	c.silentWriteCount++
	if c.outbound.counters.isWaiting.Swap(false) || c.silentWriteCount >= probeWriteCount {
		c.silentWriteCount = 0
		var notification byte
		// A full pipe has a notification already.
		_, _, errno := unix.RawSyscall(unix.SYS_WRITE, uintptr(c.outboundPipe), uintptr(unsafe.Pointer(&notification)), 1)
		if errno == unix.EPIPE {
			c.hasPeerEnded.Store(true)
		}
	}
	return isWritten
}

// read waits for the next bytes, and returns either the count that it has copied to buffer, or the count that the caller
// may read from the socket. The caller has read socketRead bytes from that.
func (c *sharedChannel) read(buffer []byte, socketRead uint64) (count, socketCount int, _ error) {
	for {
		// The peer's last write precedes its end.
		hasPeerEnded := c.hasPeerEnded.Load()
		count, unreadCount, err := c.readRing(buffer, socketRead)
		switch {
		case count > 0 || err != nil:
			return count, 0, err
		case unreadCount > 0:
			return 0, int(min(unreadCount, uint64(len(buffer)))), nil
		case hasPeerEnded:
			return 0, len(buffer), nil
		}
		c.socketRead = socketRead
		if err := c.inboundRaw.Read(c.checkUnread); err != nil {
			return 0, 0, err
		}
	}
}

func (c *sharedChannel) readRing(buffer []byte, socketRead uint64) (count int, socketCount uint64, _ error) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if c.memory == nil {
		return 0, 0, os.ErrClosed
	}
	return c.inbound.read(buffer, socketRead)
}

// recordSocketRead tells the writer how many bytes have been read from the socket.
func (c *sharedChannel) recordSocketRead(socketRead uint64) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if c.memory != nil {
		c.inbound.counters.socketRead.Store(socketRead)
	}
}

// prepareWait reports whether read can proceed. Otherwise the writer's next write or its end makes the pipe readable.
func (c *sharedChannel) prepareWait(pipe uintptr) (isReady bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if c.memory == nil || c.inbound.hasUnread(c.socketRead) {
		return true
	}
	// The poller reports only changes, so a wait may begin only after the pipe was found empty and open.
	var notifications [512]byte
	for range 2 {
		count, _, errno := unix.RawSyscall(unix.SYS_READ, pipe, uintptr(unsafe.Pointer(&notifications)), uintptr(len(notifications)))
		if errno == unix.EAGAIN {
			c.inbound.counters.isWaiting.Store(true)
			return c.inbound.hasUnread(c.socketRead)
		}
		if count == 0 || errno != 0 {
			c.hasPeerEnded.Store(true)
			break
		}
	}
	return true
}
