package client

import (
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/internal/wire/fieldnumber"
)

const (
	// A message is closed at this size, so that with one more request it stays below the gateway's limit.
	requestBatchBytes = 256 << 10
	// The gateway's timeout is shorter than the caller's by up to this much, so that its error, which
	// names the store at fault, arrives in time.
	maxResponseMargin = 100 * time.Millisecond
)

// queuedRequest locates one request in a queuedMessage.
type queuedRequest struct {
	endOffset int
	deadline  time.Duration
}

// queuedMessage is an encoded ContextRequestBatch.
type queuedMessage struct {
	encoded  []byte
	requests []queuedRequest
	// firstDeadline is the lowest deadline of requests.
	firstDeadline time.Duration
}

// recordRequest accounts for the request at the end of encoded.
func (m *queuedMessage) recordRequest(deadline time.Duration) {
	m.requests = append(m.requests, queuedRequest{len(m.encoded), deadline})
	m.firstDeadline = min(m.firstDeadline, deadline)
}

func (m *queuedMessage) dropExpired(now time.Duration) {
	if m.firstDeadline > now {
		return
	}
	remaining := queuedMessage{firstDeadline: never}
	startOffset := 0
	for _, request := range m.requests {
		if request.deadline > now {
			remaining.encoded = append(remaining.encoded, m.encoded[startOffset:request.endOffset]...)
			remaining.recordRequest(request.deadline)
		}
		startOffset = request.endOffset
	}
	*m = remaining
}

// requestQueue holds the messages that a stream has yet to send.
type requestQueue struct {
	messages      []queuedMessage
	spare         []byte
	spareRequests []queuedRequest
}

func (q *requestQueue) isEmpty() bool { return len(q.messages) == 0 }

// dropExpired removes the reads that have failed at their deadline, which would delay later ones on a slow link.
func (q *requestQueue) dropExpired(now time.Duration) {
	for index := range q.messages {
		q.messages[index].dropExpired(now)
	}
	q.messages = slices.DeleteFunc(q.messages, func(message queuedMessage) bool { return len(message.requests) == 0 })
}

func (q *requestQueue) takeMessage() []byte {
	message := q.messages[0]
	q.messages = slices.Delete(q.messages, 0, 1)
	q.spareRequests = message.requests[:0]
	return message.encoded
}

func (q *requestQueue) recycle(message []byte) { q.spare = wire.Recycle(message, requestBatchBytes) }

// getOpenMessage returns the message to which addedBytes may be appended.
func (q *requestQueue) getOpenMessage(addedBytes int) *queuedMessage {
	if q.isEmpty() || len(q.messages[len(q.messages)-1].encoded)+addedBytes > requestBatchBytes {
		q.messages = append(q.messages, queuedMessage{encoded: q.spare, requests: q.spareRequests, firstDeadline: never})
		q.spare, q.spareRequests = nil, nil
	}
	return &q.messages[len(q.messages)-1]
}

func (q *requestQueue) addRead(read *pendingRead, now time.Duration) {
	remaining := read.getDeadline() - now
	margin := min(remaining/10, maxResponseMargin)
	timeout := max(remaining-margin, time.Millisecond)
	header := genpinv1.ContextRequest{Id: read.id, TimeoutMs: uint32(timeout.Milliseconds()), Traceparent: read.traceparent}
	header.SendTimeUs = uint64(now.Microseconds()) + 1 // 0 means none
	headerSize := header.SizeVT()
	size := headerSize + protowire.SizeTag(fieldnumber.ContextRequestRequest) + protowire.SizeBytes(len(read.encodedRequest))
	messageCount := len(q.messages)
	message := q.getOpenMessage(size)
	message.encoded = wire.AppendHeader(message.encoded, fieldnumber.ContextRequestBatchRequests, size)
	message.encoded = append(message.encoded, make([]byte, headerSize)...)
	_, _ = header.MarshalToSizedBufferVT(message.encoded) // scalar fields cannot fail
	message.encoded = wire.AppendBytes(message.encoded, fieldnumber.ContextRequestRequest, read.encodedRequest)
	message.recordRequest(read.getDeadline())
	if messageCount > 0 && len(q.messages) > messageCount {
		q.dropExpired(now)
	}
}

// addPing adds an empty ContextRequest. Its id of 0 belongs to no read.
func (q *requestQueue) addPing() {
	message := q.getOpenMessage(0)
	message.encoded = wire.AppendHeader(message.encoded, fieldnumber.ContextRequestBatchRequests, 0)
	message.recordRequest(never)
}

// decode replaces b with a ContextResultBatch. The responses stay encoded, and point into message.
func (b *resultBatch) decode(message []byte) error {
	*b = resultBatch{results: b.results[:0]}
	fields := wire.Reader{Rest: message}
	for fields.Next() {
		switch fields.Number {
		case fieldnumber.ContextResultBatchIsOverloaded:
			b.isOverloaded = fields.Integer != 0
		case fieldnumber.ContextResultBatchReadsOtherSites:
			b.readsOtherSites = fields.Integer != 0
		case fieldnumber.ContextResultBatchResults:
			result, err := decodeResult(fields.Bytes)
			if err != nil {
				return err
			}
			b.results = append(b.results, result)
		}
	}
	return fields.GetError()
}

func decodeResult(encoded []byte) (result readResult, err error) {
	fields := wire.Reader{Rest: encoded}
	for fields.Next() {
		switch fields.Number {
		case fieldnumber.ContextResultID:
			result.id = fields.Integer
		case fieldnumber.ContextResultResponse:
			result.encodedResponse = fields.Bytes
		case fieldnumber.ContextResultError:
			var decoded genpinv1.Error
			if err := decoded.UnmarshalVT(fields.Bytes); err != nil {
				return result, err
			}
			result.err = apierror.FromProto(&decoded)
		}
	}
	if result.id != 0 && result.encodedResponse == nil && result.err == nil {
		return result, errors.New("a result has neither a response nor an error")
	}
	return result, fields.GetError()
}
