package executor

import (
	"sync/atomic"
	"time"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/gateway/selection"
	"github.com/bilmora/genpin/internal/gateway/walk"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/wire"
)

// phase is where a read is in its life.
type phase uint8

const (
	// phaseSelecting waits for a confirmation or a publication before it executes.
	phaseSelecting phase = iota
	phaseQueued
	phaseExecuting
	// phaseExecuted waits for a confirmation or a publication after it has executed speculatively.
	phaseExecuted
)

// Read is one GetContext call. It is pooled, and its buffers keep their memory.
type Read struct {
	executor *Executor
	// serial identifies this use of the Read, and attempt its current execution. Both are 0 if there is none.
	// Only the loop accesses them, also while the Read is in the pool, so it can recognize outdated references.
	serial, attempt uint64
	isCanceled      atomic.Bool
	// done receives the delivery of a unary read.
	done chan struct{}

	readState
	request
	// features holds the encoded GetContextResponse.features, with packed rows.
	features []byte
	// walker produces the page. filterWalker runs only if a later page's read has a filter from the walk.
	walker, filterWalker walk.Walker
	// searchResults holds the shards' encoded results, and searchEnds the end of each.
	searchResults []byte
	searchEnds    []int
	hits          []hit
}

// readState is the part of a Read that starts from zero.
type readState struct {
	// ID and Traceparent belong to the caller.
	ID          uint64
	Traceparent string

	// The outcome is valid after delivery.
	Err        *apierror.Error
	Generation uint64
	// StoreSpans are those of the last attempt, indexed like cluster.StoreKinds.
	StoreSpans [storeCount]Span
	Span       Span
	grant      selection.Grant

	client   *Client
	pin      selection.Pin
	deadline time.Duration
	// receivedAt is that of the read's Arrival.
	receivedAt time.Duration
	// admittedBytes is the read's share of Executor.admittedBytes; it is 0 if it was not admitted.
	admittedBytes int
	// resultBytes is the read's share of Client.unsentBytes.
	resultBytes int

	// index is the position in Executor.reads, plus 1.
	index                                        int
	phase                                        phase
	isAwaitingConfirmation, isAwaitingGeneration bool
	slot                                         slot
	// waitingSince is when the read was queued or had executed.
	waitingSince time.Duration
	// pendingCounts are the unanswered queries of the attempt.
	pendingCounts [queryKindCount]int32
	documentBytes int
}

// Span is an interval on the executor's clock; see Read.GetTime. It is zero if it never began.
type Span struct{ Start, End time.Duration }

// GetTime converts a time of a Span.
func (r *Read) GetTime(instant time.Duration) time.Time { return r.executor.epoch.Add(instant) }

// readReference refers to one use of a Read.
type readReference struct {
	read   *Read
	serial uint64
}

func (r *Read) getReference() readReference { return readReference{r, r.serial} }

func (r readReference) isLive() bool { return r.read.serial == r.serial }

func (e *Executor) newRead(arrival Arrival, timeout time.Duration) *Read {
	read := e.readPool.Get().(*Read)
	if timeout <= 0 {
		timeout = limits.DefaultReadTimeout
	}
	read.client, read.receivedAt, read.Span.Start = arrival.client, arrival.receivedAt, time.Since(e.epoch)
	read.deadline = read.Span.Start + min(timeout, limits.MaxReadTimeout)
	return read
}

// maxPooledBufferBytes keeps the buffers of unusually large reads out of the pool.
const maxPooledBufferBytes = 32 << 10

// Release recycles a delivered read.
func (r *Read) Release() {
	e, size := r.executor, int64(r.resultBytes)
	if remaining := r.client.unsentBytes.Add(-size); remaining < limits.MaxUnsentResultBytes && remaining+size >= limits.MaxUnsentResultBytes {
		e.wakeLoop() // the client's queued reads may start again
	}
	r.readState = readState{}
	r.isCanceled.Store(false)
	r.resetRequest()
	clear(r.hits)
	r.hits = wire.Recycle(r.hits, 4*limits.DefaultK)
	r.features = wire.Recycle(r.features, maxPooledBufferBytes)
	r.searchResults = wire.Recycle(r.searchResults, maxPooledBufferBytes)
	r.walker.Page = wire.Recycle(r.walker.Page, maxPooledBufferBytes)
	e.readPool.Put(r)
}
