package gateway

import (
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"weak"

	"google.golang.org/grpc/mem"

	"github.com/bilmora/genpin/internal/direct"
	"github.com/bilmora/genpin/internal/gateway/admission"
	"github.com/bilmora/genpin/internal/gateway/loop"
	"github.com/bilmora/genpin/internal/gateway/read"
	"github.com/bilmora/genpin/internal/wait"
)

// A stream is not read while maxInboxReads of its reads wait for a step. A bound for all streams together would make
// thousands of them wait, and wake them all for each step.
const maxInboxReads = 1024

// receiver takes the finished reads of a caller. Its methods do not block.
type receiver interface {
	// addResult reports whether flushResults must follow.
	addResult(r *read.Read) (needsFlush bool)
	flushResults()
}

// caller is the unit of isolation: one stream of reads, or the unary calls of one connection.
type caller struct {
	receiver receiver
	// clients has the caller's state in each loop that has had one of its reads.
	clients [loopCount]atomic.Pointer[loop.Client]
	// turn selects the loop of the next reads.
	turn atomic.Uint32
	// connection is nil over HTTP, whose responses leave the caller before they are written.
	connection net.Conn
	isClosed   atomic.Bool
	// inboxCount reads wait for a step of their loop. released is notified when it falls below maxInboxReads.
	inboxCount atomic.Int64
	// unaryCount reads of unary calls are in the loops.
	unaryCount atomic.Int64
	// undecodedShare belongs to the largeWorkLock.
	undecodedShare admission.Share

	// The remaining fields belong to unsent. unsentBytes counts the results that have been delivered and not written,
	// and released is notified when it falls.
	unsent      *unsentResults
	weakPointer weak.Pointer[caller]
	unsentBytes atomic.Int64
	released    chan struct{}
	hasReleased atomic.Bool
	isListed    atomic.Bool
	// preparingCount of its results are being completed or encoded, so the client is not at fault if it takes none.
	preparingCount atomic.Int32
}

func newCaller(r receiver, connection net.Conn, unsent *unsentResults) *caller {
	c := &caller{receiver: r, connection: connection, unsent: unsent, released: make(chan struct{}, 1)}
	c.weakPointer = weak.Make(c)
	// Many callers that send one read each must not all choose the same loop.
	c.turn.Store(rand.Uint32())
	return c
}

// getClient runs inside a step of the loop with loopIndex.
func (c *caller) getClient(loopIndex int) *loop.Client {
	if client := c.clients[loopIndex].Load(); client != nil {
		return client
	}
	client := loop.NewClient(c, func(executedBytes int) bool { return c.unsent.isBlocked(c, loopIndex, executedBytes) })
	c.clients[loopIndex].Store(client)
	if c.isClosed.Load() {
		client.Close()
	}
	return client
}

// recordSubmission notes that a loop has taken one of the caller's reads.
func (c *caller) recordSubmission() {
	if c.inboxCount.Add(-1) == maxInboxReads-1 {
		wait.Notify(c.released)
	}
}

// prepareResult is largeWorkLock.runWork for work on a delivered read.
func (c *caller) prepareResult(lock *largeWorkLock, byteCount int, work func()) {
	c.preparingCount.Add(1)
	defer c.preparingCount.Add(-1)
	lock.runWork(byteCount, work)
}

// releaseRead recycles a delivered read.
func (c *caller) releaseRead(r *read.Read) {
	c.unsent.releaseBytes(c, r.UnsentBytes)
	r.Release()
}

// newMessage takes over a buffer of direct.BufferPool, and counts it as unsent until the transport has written it. A large
// one has several parts, so that a client which is still receiving it does not count as stalled.
func (c *caller) newMessage(buffer *[]byte) mem.BufferSlice {
	c.unsent.acquireBytes(c, len(*buffer))
	message := &unsentMessage{BufferPool: direct.BufferPool, caller: c, buffer: buffer}
	parts := make(mem.BufferSlice, max(len(*buffer)/resultBatchBytes, 1))
	message.partCount.Store(int32(len(parts)))
	if len(parts) == 1 {
		parts[0] = mem.NewBuffer(buffer, message)
		return parts
	}
	for index := range parts {
		part := (*buffer)[index*len(*buffer)/len(parts) : (index+1)*len(*buffer)/len(parts)]
		parts[index] = mem.NewBuffer(&part, message)
	}
	return parts
}

type unsentMessage struct {
	mem.BufferPool
	caller *caller
	buffer *[]byte
	// partCount parts have not been written.
	partCount atomic.Int32
}

// Put takes a part that has been written.
func (u *unsentMessage) Put(*[]byte) {
	if u.partCount.Add(-1) > 0 {
		u.caller.hasReleased.Store(true)
		return
	}
	u.caller.unsent.releaseBytes(u.caller, len(*u.buffer))
	u.BufferPool.Put(u.buffer)
}

// disconnect is the only way to free what gRPC has queued for a client.
func (c *caller) disconnect() {
	if c.connection != nil {
		c.cancelReads()
		c.connection.Close()
	}
}

// cancelReads ends the caller's reads, which are still delivered.
func (c *caller) cancelReads() {
	c.isClosed.Store(true)
	for index := range c.clients {
		if client := c.clients[index].Load(); client != nil {
			client.Close()
		}
	}
}

// unaryReceiver wakes the handler of each read.
type unaryReceiver struct{}

func (unaryReceiver) addResult(r *read.Read) (needsFlush bool) {
	r.Done <- struct{}{}
	return false
}

func (unaryReceiver) flushResults() {}

// unaryCallers finds the caller of a connection. A caller lives for as long as a call or an unsent response refers to it.
type unaryCallers struct {
	unsent    *unsentResults
	mutex     sync.Mutex
	byAddress map[string]weak.Pointer[caller]
}

func (u *unaryCallers) getCaller(remoteAddress string, connection net.Conn) *caller {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if c := u.byAddress[remoteAddress].Value(); c != nil && c.connection == connection {
		return c
	}
	c := newCaller(unaryReceiver{}, connection, u.unsent)
	if u.byAddress == nil {
		u.byAddress = map[string]weak.Pointer[caller]{}
	}
	u.byAddress[remoteAddress] = c.weakPointer
	runtime.AddCleanup(c, u.removeCaller, remoteAddress)
	return c
}

func (u *unaryCallers) removeCaller(remoteAddress string) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.byAddress[remoteAddress].Value() == nil {
		delete(u.byAddress, remoteAddress)
	}
}
