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

// requestQueue holds the encoded ContextRequestBatch messages that a stream has yet to send.
type requestQueue struct {
	messages [][]byte
	spare    []byte
}

func (q *requestQueue) isEmpty() bool { return len(q.messages) == 0 }

func (q *requestQueue) takeMessage() []byte {
	message := q.messages[0]
	q.messages = slices.Delete(q.messages, 0, 1)
	return message
}

func (q *requestQueue) recycle(message []byte) { q.spare = wire.Recycle(message, requestBatchBytes) }

// getOpenMessage returns the message to which addedBytes may be appended.
func (q *requestQueue) getOpenMessage(addedBytes int) *[]byte {
	if q.isEmpty() || len(q.messages[len(q.messages)-1])+addedBytes > requestBatchBytes {
		q.messages = append(q.messages, q.spare)
		q.spare = nil
	}
	return &q.messages[len(q.messages)-1]
}

func (q *requestQueue) addRead(read *pendingRead, remaining time.Duration) {
	margin := min(remaining/10, maxResponseMargin)
	timeout := max(remaining-margin, time.Millisecond)
	header := genpinv1.ContextRequest{Id: read.id, TimeoutMs: uint32(timeout.Milliseconds()), Traceparent: read.traceparent}
	headerSize := header.SizeVT()
	size := headerSize + protowire.SizeTag(fieldnumber.ContextRequestRequest) + protowire.SizeBytes(len(read.encodedRequest))
	message := q.getOpenMessage(size)
	*message = wire.AppendHeader(*message, fieldnumber.ContextRequestBatchRequests, size)
	*message = append(*message, make([]byte, headerSize)...)
	_, _ = header.MarshalToSizedBufferVT(*message) // scalar fields cannot fail
	*message = wire.AppendBytes(*message, fieldnumber.ContextRequestRequest, read.encodedRequest)
}

// addPing adds an empty ContextRequest. Its id of 0 belongs to no read.
func (q *requestQueue) addPing() {
	message := q.getOpenMessage(0)
	*message = wire.AppendHeader(*message, fieldnumber.ContextRequestBatchRequests, 0)
}

// appendResults decodes a ContextResultBatch. The responses stay encoded, and point into message.
func appendResults(results []readResult, message []byte) ([]readResult, error) {
	elements := wire.Reader{Rest: message}
	for elements.Next() {
		if elements.Number != fieldnumber.ContextResultBatchResults {
			continue
		}
		result, err := decodeResult(elements.Bytes)
		if err != nil {
			return nil, err
		}
		results = append(results, result)
	}
	return results, elements.GetError()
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
