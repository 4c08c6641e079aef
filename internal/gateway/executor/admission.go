package executor

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/bilmora/genpin/internal/limits"
)

const (
	// A queue that has not been empty for standingPeriod, and has not shrunk in that time, means overload
	// rather than a burst. New reads are then refused while its oldest has waited for maxQueueDelay.
	standingPeriod = 250 * time.Millisecond
	maxQueueDelay  = 25 * time.Millisecond
	// Overload ends overloadMemory after the last refusal. Detecting it again would take a long queue.
	overloadMemory = time.Second
	// A queue of up to shortQueueLength reads drains at once after a pause of the stores, so refusing would
	// protect nothing. It means overload only when its oldest read has waited for shortQueueDelay.
	shortQueueLength = 1024
	shortQueueDelay  = 2 * time.Second
	// A document cache that grows by warmingBytes in a healthPeriod is still filling, and capacity will rise.
	warmingBytes = 1 << 20
	// No growth of a queue is ignored once its oldest read has waited for maxBurstDelay.
	maxBurstDelay = time.Second
	// readOverheadBytes is the memory of a Read besides its request and results.
	readOverheadBytes = 2048
)

// Client is one source of reads. Each has its own queue, so a client that sends too much or does not take its
// results is refused before others are.
type Client struct {
	deliver              func(reads []*Read)
	unsentBytes          atomic.Int64
	isRefusing, isClosed atomic.Bool

	// The remaining fields belong to the loop.
	queue    readQueue
	isActive bool
	overload overloadDetector
	finished []*Read
}

// NewClient returns a Client. deliver receives its finished reads; it must not block or retain the slice.
func (e *Executor) NewClient(deliver func(reads []*Read)) *Client { return &Client{deliver: deliver} }

// Close cancels the client's reads. They are still delivered.
func (c *Client) Close() { c.isClosed.Store(true) }

// Arrival is the receipt of one message. Admission treats its reads alike, however long they take to decode.
type Arrival struct {
	client     *Client
	receivedAt time.Duration
	// isRefused is set if the client had a standing queue.
	isRefused bool
}

// NewArrival returns the Arrival of a message from client that has just been received.
func (e *Executor) NewArrival(client *Client) Arrival {
	return Arrival{client: client, receivedAt: time.Since(e.epoch), isRefused: client.isRefusing.Load()}
}

// IsBacklogged reports whether so many results have not been released that the caller must submit no more reads.
func (c *Client) IsBacklogged() bool { return c.unsentBytes.Load() > 2*limits.MaxUnsentResultBytes }

// overloadDetector tells a standing queue from one that is draining.
type overloadDetector struct {
	// checkedLength is the queue's length at checkedAt, and 0 if the queue has been empty since.
	checkedLength int
	checkedAt     time.Duration
	// overloadedUntil is extended for as long as the queue keeps coming back.
	overloadedSince, overloadedUntil time.Duration
}

// ignoreBurst makes the next observation the one that later ones are compared with. It follows growth that is not
// overload: the release of the reads that waited for a coordinator failover, a small window or a cold cache.
func (d *overloadDetector) ignoreBurst() { d.checkedLength = 0 }

// shouldRefuse observes a queue whose oldest read has waited for delay.
func (d *overloadDetector) shouldRefuse(length int, delay, now time.Duration) bool {
	switch {
	case length == 0 || d.checkedLength == 0:
		d.checkedLength, d.checkedAt = length, now
	case now-d.checkedAt >= standingPeriod:
		if length > d.checkedLength && (length > shortQueueLength && delay > standingPeriod/2 || delay > shortQueueDelay) {
			if now >= d.overloadedUntil {
				d.overloadedSince = now
			}
			d.overloadedUntil = now + overloadMemory
		}
		d.checkedLength, d.checkedAt = length, now
	}
	if now >= d.overloadedUntil || delay <= maxQueueDelay {
		return false
	}
	d.overloadedUntil = now + overloadMemory
	return true
}

// admission is the loop's state for starting and delivering reads.
type admission struct {
	window windowController
	// checkedCacheBytes is the size of the document cache at the last adaptWindow.
	checkedCacheBytes int
	// slotCounts is indexed by slot. The count of noSlot is meaningless.
	slotCounts [3]int
	// activeClients have queued reads, and finishedClients have undelivered ones.
	activeClients, finishedClients []*Client
	nextClientIndex                int
	firstFinishedAt                time.Duration
}

func (e *Executor) enqueueRead(read *Read) {
	client := read.client
	maxLength := limits.MaxQueuedReadsPerStream
	if e.now < client.overload.overloadedUntil && read.receivedAt > client.overload.overloadedSince {
		// Under overload, many reads arrive while isRefusing is briefly unset. Reads from before the overload are
		// exempt: they may be one burst, whose own decoding or confirmation made the queue grow.
		maxLength = max(e.window.limit/max(len(e.activeClients), 1), minWindow)
	}
	if client.queue.getLength() >= maxLength {
		e.finishRead(read, errOverloaded)
		return
	}
	read.phase, read.waitingSince = phaseQueued, e.now
	client.queue.pushRead(read)
	if !client.isActive {
		client.isActive = true
		e.activeClients = append(e.activeClients, client)
	}
}

// startQueuedReads fills the window from the clients' queues in turn.
func (e *Executor) startQueuedReads() {
	for idleCount := 0; idleCount < len(e.activeClients) && e.slotCounts[windowSlot] < e.window.limit; {
		e.nextClientIndex = (e.nextClientIndex + 1) % len(e.activeClients)
		client := e.activeClients[e.nextClientIndex]
		if client.queue.dropEndedReads(); client.queue.getLength() == 0 || client.unsentBytes.Load() >= limits.MaxUnsentResultBytes {
			idleCount++
			continue
		}
		idleCount = 0
		e.selectGeneration(client.queue.popRead())
	}
	e.window.observeExecuting(e.slotCounts[windowSlot], e.now)
	e.activeClients = slices.DeleteFunc(e.activeClients, func(client *Client) bool {
		client.queue.dropEndedReads()
		length := client.queue.getLength()
		if isRefusing := client.overload.shouldRefuse(length, client.queue.getDelay(e.now), e.now); isRefusing != client.isRefusing.Load() {
			client.isRefusing.Store(isRefusing)
		}
		client.isActive = length > 0
		return !client.isActive
	})
}

// adaptWindow ends a period of length elapsed, in which executedCount reads have executed.
func (e *Executor) adaptWindow(executedCount int, elapsed time.Duration) {
	queuedCount := 0
	for _, client := range e.activeClients {
		// A client that does not take its results is not waiting for the window.
		if client.unsentBytes.Load() < limits.MaxUnsentResultBytes {
			queuedCount += client.queue.getLength()
		}
	}
	isWarming := e.documents.size >= e.checkedCacheBytes+warmingBytes
	e.checkedCacheBytes = e.documents.size
	if isRampingUp := e.window.endPeriod(executedCount, queuedCount, elapsed, e.getRoundTrip()); isRampingUp || isWarming {
		e.ignoreBursts()
	}
}

func (e *Executor) ignoreBursts() {
	for _, client := range e.activeClients {
		if client.queue.dropEndedReads(); client.queue.getDelay(e.now) < maxBurstDelay {
			client.overload.ignoreBurst()
		}
	}
}

// slot says how an executing read is counted.
type slot uint8

const (
	noSlot slot = iota
	windowSlot
	stalledSlot
)

func (e *Executor) setSlot(read *Read, s slot) {
	e.slotCounts[read.slot]--
	e.slotCounts[s]++
	read.slot = s
}

// stallRead takes a read that waits for a failing shard out of the window, so that it cannot hold up the reads that
// do not need that shard. It reports false if too many are waiting already.
func (e *Executor) stallRead(read *Read) bool {
	if read.slot != stalledSlot && e.slotCounts[stalledSlot] >= limits.MaxStalledReads {
		return false
	}
	e.setSlot(read, stalledSlot)
	return true
}

func (e *Executor) queueResult(read *Read) {
	client := read.client
	read.resultBytes = readOverheadBytes + len(read.encoded) + read.getPayloadSize()
	client.unsentBytes.Add(int64(read.resultBytes))
	if len(e.finishedClients) == 0 {
		e.firstFinishedAt = e.now
	}
	if len(client.finished) == 0 {
		e.finishedClients = append(e.finishedClients, client)
	}
	client.finished = append(client.finished, read)
}

// deliverResults hands finished reads to their clients if that is due, and otherwise returns when it is.
func (e *Executor) deliverResults() (dueAt time.Duration) {
	if len(e.finishedClients) == 0 {
		return notDue
	}
	if dueAt = e.getDeliveryTime(e.firstFinishedAt); e.now < dueAt {
		return dueAt
	}
	for _, client := range e.finishedClients {
		client.deliver(client.finished)
		clear(client.finished)
		client.finished = client.finished[:0]
	}
	clear(e.finishedClients)
	e.finishedClients = e.finishedClients[:0]
	return notDue
}
