package direct

import (
	"errors"
	"sync/atomic"
	"unsafe"
)

const (
	// ringCapacity holds a batch of reads, or a generation of ordinary traffic. A larger write uses the socket.
	ringCapacity = 256 << 10
	// ringBytes is the memory of one direction: a page for ringCounters, and the data.
	ringCounterBytes = 4 << 10
	ringBytes        = ringCounterBytes + ringCapacity
)

var errInvalidRing = errors.New("the peer has written an invalid position to shared memory")

// ringCounters are in shared memory. The counts of a socket include its handshake. Each end writes its own cache line.
type ringCounters struct {
	ringWritten, socketWritten atomic.Uint64
	_                          [112]byte
	ringRead, socketRead       atomic.Uint64
	// isWaiting is set by a reader that sleeps until it is notified, and cleared by the writer that notifies it.
	isWaiting atomic.Bool
}

// ring is one end of one direction of a byte stream that passes partly through shared memory, and partly through a socket.
//
// Invariant: the writer uses the memory only while the reader has read every byte of the socket. So the bytes in memory
// precede all unread bytes of the socket, and a reader that prefers the memory gets the stream in order. Whatever does
// not fit goes to the socket, which is the flow control.
//
// The peer can change the memory at any time. So each end keeps its own position, and only copies bytes out.
type ring struct {
	counters *ringCounters
	data     []byte
	// position counts the bytes that this end has written to or read from data.
	position uint64
}

// newRing requires ringBytes of aligned memory, which were zero when the first end got them.
func newRing(memory []byte) ring {
	return ring{counters: (*ringCounters)(unsafe.Pointer(&memory[0])), data: memory[ringCounterBytes:ringBytes]}
}

// tryWrite writes all of data or nothing. socketWritten counts the bytes that were destined for the socket so far.
func (r *ring) tryWrite(data []byte, socketWritten uint64) bool {
	usedBytes := r.position - r.counters.ringRead.Load()
	hasRoom := usedBytes <= ringCapacity && uint64(len(data)) <= ringCapacity-usedBytes
	if !hasRoom || r.counters.socketRead.Load() != socketWritten {
		return false
	}
	copiedCount := copy(r.data[r.position%ringCapacity:], data)
	copy(r.data, data[copiedCount:])
	r.position += uint64(len(data))
	r.counters.ringWritten.Store(r.position)
	return true
}

// read copies the next bytes to buffer if they are in memory. Otherwise it returns how many must be read from the socket
// next, of which socketRead have been read so far. Both results are 0 if nothing is unread.
func (r *ring) read(buffer []byte, socketRead uint64) (count int, socketCount uint64, _ error) {
	// In this order, no byte that precedes those of the socket is missed.
	socketWritten := r.counters.socketWritten.Load()
	unreadCount := r.counters.ringWritten.Load() - r.position
	if unreadCount == 0 {
		return 0, socketWritten - min(socketWritten, socketRead), nil
	}
	if unreadCount > ringCapacity {
		return 0, 0, errInvalidRing
	}
	buffer = buffer[:min(uint64(len(buffer)), unreadCount)]
	copiedCount := copy(buffer, r.data[r.position%ringCapacity:])
	copy(buffer[copiedCount:], r.data)
	r.position += uint64(len(buffer))
	r.counters.ringRead.Store(r.position)
	return len(buffer), 0, nil
}

// hasUnread reports whether read would return more than zeros.
func (r *ring) hasUnread(socketRead uint64) bool {
	return r.counters.ringWritten.Load() != r.position || r.counters.socketWritten.Load() > socketRead
}
