package gateway

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/direct"
	"github.com/bilmora/genpin/internal/gateway/admission"
	"github.com/bilmora/genpin/internal/gateway/loop"
	"github.com/bilmora/genpin/internal/gateway/read"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/security"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/internal/wire/fieldnumber"
)

const (
	// resultBatchBytes closes a ContextResultBatch. Only a single larger result exceeds it.
	resultBatchBytes = limits.MaxReadWorkBytes
	// submitBatchSize bounds the reads of one step, and so the time for which a large message holds the loop.
	submitBatchSize = 64
	// A goroutine writes maxFlushedMessages to a stream before it returns to its own socket.
	maxFlushedMessages = 3
)

// readStream is one StreamContexts call. One goroutine decodes and submits its requests. The goroutine that finishes
// some reads sends them if that is quick, and otherwise leaves them to the handler.
type readStream struct {
	service *readService
	stream  grpc.ServerStream
	// sender is nil unless this is a direct stream.
	sender direct.Sender
	caller *caller
	grant  *security.Grant
	// unansweredCount reads have been submitted and not encoded.
	unansweredCount atomic.Int64
	hasEnded        atomic.Bool
	// flushCount calls of flushResults are pending. The first one serves all.
	flushCount atomic.Int64

	// These fields belong to the goroutine that receives. batch holds the reads that are decoded and not submitted.
	sendClock admission.SendClock
	// driver will get batch.
	driver                *driver
	batch                 []*read.Read
	arrivedDuringOverload bool
	// gateDelay is how long the current message has waited at the receiveGate.
	gateDelay time.Duration

	mutex   sync.Mutex
	results []*read.Read
	// resultBytes is about the size of results, and hasSlowResult is set if one is not quick to encode.
	resultBytes   int
	hasSlowResult bool
	// spareResults is the memory of an earlier value of results.
	spareResults []*read.Read

	// hasResults wakes the handler.
	hasResults chan struct{}
}

func (s *readService) serveReadStream(_ any, stream grpc.ServerStream) error {
	node.PrefaultHeap(0)
	r := &readStream{service: s, stream: stream, hasResults: make(chan struct{}, 1)}
	r.grant = security.GetGrant(stream.Context())
	r.sender, _ = stream.(direct.Sender)
	r.caller = newCaller(r, direct.GetConnection(stream.Context()), s.unsent)
	err := r.serveRequests()
	// After a regular end the last results may still be unsent, and must go on counting.
	if err != nil {
		r.caller.cancelReads()
	}
	return err
}

func (r *readStream) serveRequests() error {
	received := make(chan error, 1)
	go func() { received <- r.receiveRequests() }()
	for !r.hasEnded.Load() || r.unansweredCount.Load() > 0 {
		select {
		case <-r.hasResults:
			if err := r.sendResults(); err != nil {
				return err
			}
		case err := <-received:
			if !errors.Is(err, io.EOF) {
				return err
			}
			r.hasEnded.Store(true)
		case <-r.stream.Context().Done():
			return r.stream.Context().Err()
		}
	}
	return nil
}

// receiveRequests submits the requests of all messages that have arrived together, in batches of submitBatchSize.
func (r *readStream) receiveRequests() error {
	receiver, _ := r.stream.(direct.Receiver)
	turn := make(chan struct{}, 1)
	var message wire.Message
	for hasBufferedMessage := false; ; {
		if err := r.stream.RecvMsg(&message); err != nil {
			r.submitBatch()
			return err
		}
		if !hasBufferedMessage {
			r.gateDelay = r.service.gate.waitForTurn(r.stream.Context(), turn)
			r.driver = r.service.loops.selectDriver(r.caller, r.unansweredCount.Load())
		}
		if err := r.decodeMessage(message); err != nil {
			r.submitBatch()
			return err
		}
		hasBufferedMessage = receiver != nil && receiver.HasBufferedMessage()
		if !hasBufferedMessage {
			r.submitBatch()
		}
	}
}

// decodeMessage adds the requests of a ContextRequestBatch to r.batch, which it submits whenever that is full.
func (r *readStream) decodeMessage(message []byte) error {
	r.arrivedDuringOverload = r.gateDelay > overloadGateDelay || r.driver.isOverloaded.Load()
	requests := wire.Reader{Rest: message}
	for len(requests.Rest) > 0 {
		if len(r.batch) == 0 {
			if err := r.waitForRoom(); err != nil {
				return err
			}
		}
		now := r.service.clock.getTime()
		for len(r.batch) < submitBatchSize && requests.Next() {
			if requests.Number == fieldnumber.ContextRequestBatchRequests {
				r.batch = r.appendRead(r.batch, &requests, now)
			}
		}
		if len(r.batch) == submitBatchSize {
			r.submitBatch()
			r.driver = r.service.loops.selectDriver(r.caller, r.unansweredCount.Load())
		}
	}
	if requests.IsMalformed {
		return apierror.NewInvalidField("requests", fmt.Sprint(len(message), " bytes"), "expected an encoded ContextRequestBatch")
	}
	return nil
}

func (r *readStream) submitBatch() {
	if len(r.batch) > 0 {
		r.unansweredCount.Add(int64(len(r.batch)))
		r.driver.submitReads(r.caller, r.arrivedDuringOverload, r.batch...)
		r.batch = clearSlice(r.batch)
	}
}

// waitForRoom stops receiving from a client that is ahead of the loops, or does not even take its errors. It fails once
// the stream has ended.
func (r *readStream) waitForRoom() error {
	for r.caller.inboxCount.Load() >= maxInboxReads || r.caller.unsentBytes.Load() > 2*limits.MaxUnsentResultBytes {
		select {
		case <-r.caller.released:
		case <-r.stream.Context().Done():
			return r.stream.Context().Err()
		}
	}
	return r.stream.Context().Err()
}

// appendRead decodes the ContextRequest at which requests stands, or marks requests as malformed.
func (r *readStream) appendRead(reads []*read.Read, requests *wire.Reader, now time.Duration) []*read.Read {
	var id, timeoutMilliseconds, sendTimeMicroseconds uint64
	var body, traceparent []byte
	fields := wire.Reader{Rest: requests.Bytes}
	for fields.Next() {
		switch fields.Number {
		case fieldnumber.ContextRequestID:
			id = fields.Integer
		case fieldnumber.ContextRequestTimeoutMs:
			timeoutMilliseconds = min(fields.Integer, math.MaxUint32)
		case fieldnumber.ContextRequestSendTimeUs:
			sendTimeMicroseconds = fields.Integer
		case fieldnumber.ContextRequestRequest:
			body = fields.Bytes
		case fieldnumber.ContextRequestTraceparent:
			traceparent = fields.Bytes[:min(len(fields.Bytes), maxTraceparentBytes)]
		}
	}
	if fields.IsMalformed {
		*requests = wire.Reader{IsMalformed: true}
		return reads
	}
	var delay time.Duration
	if sendTimeMicroseconds != 0 {
		delay = r.sendClock.ObserveRequest(time.Duration(sendTimeMicroseconds)*time.Microsecond, now, r.service.epoch.Load())
	}
	decoded := r.decodeDelayedRequest(body, now, read.LimitTimeout(time.Duration(timeoutMilliseconds)*time.Millisecond), delay)
	decoded.ID = id
	decoded.GateDelay = r.gateDelay
	decoded.ShouldThrottle = r.gateDelay > overloadGateDelay
	decoded.IsPing = body == nil
	decoded.Traceparent = string(traceparent)
	return append(reads, decoded)
}

// decodeDelayedRequest returns the read of a request that has already used delay of its timeout. If that is all of it, or
// the gateway is too busy for so late a request, the read has an error and body is not decoded.
func (r *readStream) decodeDelayedRequest(body []byte, now, timeout, delay time.Duration) *read.Read {
	isLate := delay > timeout/2
	isShed := r.gateDelay > maxGateDelay || (isLate && r.arrivedDuringOverload)
	if delay >= timeout || isShed {
		dropped := r.service.factory.NewEmpty(now, timeout)
		dropped.Err = loop.ErrLate
		return dropped
	}
	decoded := r.service.decodeRequest(r.caller, body, r.grant, now, timeout-delay)
	decoded.IsLate = isLate
	return decoded
}

func (r *readStream) addResult(finished *read.Read) (needsFlush bool) {
	if !finished.ApplyCachedSchema() {
		// The other results of the stream do not wait for the fetch.
		go func() {
			r.service.fetchSchema(r.stream.Context(), finished)
			r.addResult(finished)
			wait.Notify(r.hasResults)
		}()
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.results = append(r.results, finished)
	r.resultBytes += finished.UnsentBytes
	r.hasSlowResult = r.hasSlowResult || !finished.IsQuickToEncode() || r.resultBytes > resultBatchBytes
	return len(r.results) == 1
}

// takeResults returns nothing if onlyQuick is set and a result is slow. The caller passes the slice to recycleResults.
func (r *readStream) takeResults(onlyQuick bool) []*read.Read {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if onlyQuick && r.hasSlowResult {
		wait.Notify(r.hasResults)
		return nil
	}
	results := r.results
	r.results = r.spareResults
	r.spareResults = nil
	r.resultBytes = 0
	r.hasSlowResult = false
	return results
}

func (r *readStream) recycleResults(results []*read.Read) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.spareResults = clearSlice(results)
}

// flushResults leaves the results to a goroutine that is flushing already, which wakes no thread.
func (r *readStream) flushResults() {
	if r.flushCount.Add(1) > 1 {
		return
	}
	for range maxFlushedMessages {
		requestedCount := r.flushCount.Load()
		if !r.trySendResults() || r.hasEnded.Load() {
			break
		}
		if r.flushCount.Add(-requestedCount) == 0 {
			return
		}
	}
	r.flushCount.Store(0)
	wait.Notify(r.hasResults)
}

func (r *readStream) trySendResults() bool {
	r.mutex.Lock()
	size := min(r.resultBytes, resultBatchBytes)
	r.mutex.Unlock()
	return r.sender != nil && r.sender.TrySendFunc(size, r.appendQuickResults)
}

func (r *readStream) appendQuickResults(message []byte) []byte {
	results := r.takeResults(true)
	defer r.recycleResults(results)
	for _, finished := range results {
		r.service.completeRead(r.caller, finished)
	}
	return r.appendResults(message, results)
}

// sendResults may block on the client.
func (r *readStream) sendResults() error {
	results := r.takeResults(false)
	defer r.recycleResults(results)
	first := 0
	batchBytes := 0
	for index, finished := range results {
		size := r.service.completeRead(r.caller, finished)
		if index > first && batchBytes+size > resultBatchBytes {
			if err := r.sendBatch(results[first:index], batchBytes); err != nil {
				return err
			}
			first = index
			batchBytes = 0
		}
		batchBytes += size
	}
	if first == len(results) {
		return nil
	}
	return r.sendBatch(results[first:], batchBytes)
}

func (r *readStream) sendBatch(results []*read.Read, size int) error {
	buffer := direct.BufferPool.Get(max(size, minResponseBufferBytes))
	r.caller.prepareResult(r.service.largeWork, size, func() { *buffer = r.appendResults((*buffer)[:0], results) })
	return r.stream.SendMsg(r.caller.newMessage(buffer))
}

// appendResults appends the fields of a ContextResultBatch, and releases the completed reads.
func (r *readStream) appendResults(message []byte, results []*read.Read) []byte {
	if slices.ContainsFunc(results, func(finished *read.Read) bool { return finished.ShouldThrottle }) {
		message = wire.AppendVarint(message, fieldnumber.ContextResultBatchIsOverloaded, 1)
	}
	if slices.ContainsFunc(results, func(finished *read.Read) bool { return finished.ReadsOtherSites }) {
		message = wire.AppendVarint(message, fieldnumber.ContextResultBatchReadsOtherSites, 1)
	}
	for _, finished := range results {
		var resultStart, responseStart int
		message, resultStart = wire.BeginLargeField(message, fieldnumber.ContextResultBatchResults)
		message = wire.AppendVarint(message, fieldnumber.ContextResultID, finished.ID)
		if finished.Err != nil {
			message = wire.AppendMessage(message, fieldnumber.ContextResultError, finished.Err.ToProto())
		} else {
			message, responseStart = wire.BeginLargeField(message, fieldnumber.ContextResultResponse)
			message = r.service.appendResponse(message, finished)
			wire.EndLargeField(message, responseStart)
		}
		wire.EndLargeField(message, resultStart)
		r.caller.releaseRead(finished)
	}
	r.unansweredCount.Add(-int64(len(results)))
	return message
}
