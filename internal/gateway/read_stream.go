package gateway

import (
	"errors"
	"fmt"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/direct"
	"github.com/bilmora/genpin/internal/gateway/executor"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/internal/wire"
)

const (
	// resultBatchBytes closes a ContextResultBatch. Only a single larger result exceeds it.
	resultBatchBytes = 1 << 20
	// submitBatchSize is how many requests of one message are submitted before the backlog is checked again.
	submitBatchSize = 256
)

// readStream is one StreamContexts call. One goroutine decodes its requests, and the handler encodes its results.
type readStream struct {
	service *readService
	stream  grpc.ServerStream
	client  *executor.Client
	// unansweredCount reads have been submitted and not sent.
	unansweredCount atomic.Int64

	mutex     sync.Mutex
	delivered []*executor.Read
	// hasResults wakes the handler, and hasSent the receiving goroutine.
	hasResults, hasSent chan struct{}
}

func (s *readService) StreamContexts(stream genpinv1.ReadService_StreamContextsServer) error {
	r := &readStream{service: s, stream: stream, hasResults: make(chan struct{}, 1), hasSent: make(chan struct{}, 1)}
	r.client = s.executor.NewClient(func(reads []*executor.Read) {
		r.mutex.Lock()
		r.delivered = append(r.delivered, reads...)
		r.mutex.Unlock()
		wait.Notify(r.hasResults)
	})
	defer r.client.Close()
	received := make(chan error, 1)
	go func() { received <- r.receiveRequests() }()
	var reads []*executor.Read
	for isReceiving := true; isReceiving || r.unansweredCount.Load() > 0; {
		select {
		case <-r.hasResults:
			r.mutex.Lock()
			reads, r.delivered = r.delivered, reads[:0]
			r.mutex.Unlock()
			if err := r.sendResults(reads); err != nil {
				return err
			}
			clear(reads)
		case err := <-received:
			if !errors.Is(err, io.EOF) {
				return err
			}
			isReceiving = false
		case <-stream.Context().Done():
			return stream.Context().Err()
		}
	}
	return nil
}

func (r *readStream) receiveRequests() error {
	var message wire.Message
	var reads []*executor.Read
	for {
		if err := r.stream.RecvMsg(&message); err != nil {
			return err
		}
		arrival := r.service.executor.NewArrival(r.client)
		for requests := (wire.Reader{Rest: message}); len(requests.Rest) > 0; {
			for r.client.IsBacklogged() {
				select {
				case <-r.hasSent:
				case <-r.stream.Context().Done():
					return r.stream.Context().Err()
				}
			}
			for reads = reads[:0]; len(reads) < submitBatchSize && requests.Next(); {
				if requests.Number == 1 {
					reads = r.appendRead(reads, &requests, arrival)
				}
			}
			r.unansweredCount.Add(int64(len(reads)))
			r.service.executor.Submit(reads...)
			if requests.IsMalformed {
				return apierror.NewInvalidField("requests", fmt.Sprint(len(message), " bytes"), "expected an encoded ContextRequestBatch")
			}
		}
	}
}

// appendRead prepares the ContextRequest at which requests stands, or marks requests as malformed.
func (r *readStream) appendRead(reads []*executor.Read, requests *wire.Reader, arrival executor.Arrival) []*executor.Read {
	var id, timeoutMilliseconds uint64
	var request, traceparent []byte
	fields := wire.Reader{Rest: requests.Bytes}
	for fields.Next() {
		switch fields.Number {
		case 1:
			id = fields.Integer
		case 2:
			timeoutMilliseconds = min(fields.Integer, math.MaxUint32)
		case 3:
			request = fields.Bytes
		case 4:
			traceparent = fields.Bytes[:min(len(fields.Bytes), maxTraceparentBytes)]
		}
	}
	if fields.IsMalformed {
		*requests = wire.Reader{IsMalformed: true}
		return reads
	}
	read := r.service.executor.Prepare(arrival, request, time.Duration(timeoutMilliseconds)*time.Millisecond)
	read.ID, read.Traceparent = id, string(traceparent)
	return append(reads, read)
}

func (r *readStream) sendResults(reads []*executor.Read) error {
	first, batchSize := 0, 0
	for i, read := range reads {
		size := read.Complete(r.stream.Context())
		if i > first && batchSize+size > resultBatchBytes {
			if err := r.sendBatch(reads[first:i], batchSize); err != nil {
				return err
			}
			first, batchSize = i, 0
		}
		batchSize += size
	}
	if first == len(reads) {
		return nil
	}
	return r.sendBatch(reads[first:], batchSize)
}

// sendBatch sends one ContextResultBatch of about size bytes, and releases its reads.
func (r *readStream) sendBatch(reads []*executor.Read, size int) error {
	buffer := direct.BufferPool.Get(size)
	message := (*buffer)[:0]
	for _, read := range reads {
		var resultStart, responseStart int
		message, resultStart = wire.BeginLargeField(message, 1)
		message = wire.AppendVarint(message, 1, read.ID)
		if read.Err != nil {
			message = wire.AppendMessage(message, 3, read.Err.ToProto())
		} else {
			message, responseStart = wire.BeginLargeField(message, 2)
			message = read.AppendResponse(message)
			wire.EndLargeField(message, responseStart)
		}
		wire.EndLargeField(message, resultStart)
		r.service.tracer.recordRead(read)
		read.Release()
	}
	*buffer = message
	r.unansweredCount.Add(-int64(len(reads)))
	wait.Notify(r.hasSent)
	return r.stream.SendMsg(mem.BufferSlice{mem.NewBuffer(buffer, direct.BufferPool)})
}
