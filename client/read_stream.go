package client

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/protowire"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	maxPendingReads = 65536
	// A message is closed at this size, so that with one more request it stays below the gateway's limit.
	requestBatchBytes = 256 << 10
	// The gateway's timeout is shorter than the caller's by up to this much, so that its error, which
	// names the store at fault, arrives in time.
	maxResponseMargin = 100 * time.Millisecond
)

// readStream multiplexes reads over one StreamContexts call, which it opens on demand.
type readStream struct {
	client  *Client
	gateway *endpoint
	latency latencyAverage

	mutex       sync.Mutex
	wake        chan struct{} // nil while there is no call
	pending     map[uint64]*pendingRead
	unsent      [][]byte // encoded ContextRequestBatch messages
	lastID      uint64
	hasProgress bool // since the last checkProgress: a result arrived, or the stream was idle
}

func (s *readStream) enqueueRead(read *pendingRead) {
	read.enqueuedAt = time.Now()
	s.mutex.Lock()
	if len(s.pending) >= maxPendingReads {
		s.mutex.Unlock()
		read.callback(nil, apierror.New(apierror.Overloaded, "%d reads are already waiting for gateway %s", maxPendingReads, s.gateway.address))
		return
	}
	if s.wake == nil {
		s.wake, s.pending = make(chan struct{}, 1), map[uint64]*pendingRead{}
		go s.runCall(s.wake)
	}
	s.hasProgress = s.hasProgress || len(s.pending) == 0
	s.lastID++
	s.pending[s.lastID] = read
	if len(s.unsent) == 0 || len(s.unsent[len(s.unsent)-1])+len(read.encodedRequest) > requestBatchBytes {
		s.unsent = append(s.unsent, nil)
	}
	batch := &s.unsent[len(s.unsent)-1]
	*batch = appendContextRequest(*batch, s.lastID, read)
	wake := s.wake
	s.mutex.Unlock()
	wait.Notify(wake)
}

// appendContextRequest appends one element of ContextRequestBatch.requests.
func appendContextRequest(batch []byte, id uint64, read *pendingRead) []byte {
	remaining := time.Until(read.deadline)
	timeout := max(remaining-min(remaining/10, maxResponseMargin), time.Millisecond)
	header := genpinv1.ContextRequest{Id: id, TimeoutMs: uint32(timeout.Milliseconds()), Traceparent: read.traceparent}
	headerSize := header.SizeVT()
	batch = protowire.AppendTag(batch, 1, protowire.BytesType)
	batch = protowire.AppendVarint(batch, uint64(headerSize+protowire.SizeTag(3)+protowire.SizeBytes(len(read.encodedRequest))))
	batch = append(batch, make([]byte, headerSize)...)
	_, _ = header.MarshalToSizedBufferVT(batch) // scalar fields cannot fail
	return protowire.AppendBytes(protowire.AppendTag(batch, 3, protowire.BytesType), read.encodedRequest)
}

// runCall runs one call until it fails, then hands its reads to other gateways.
func (s *readStream) runCall(wake chan struct{}) {
	ctx, finishCall := s.gateway.watchCall(s.client.lifetime, s.checkProgress)
	stream, err := genpinv1.NewReadServiceClient(s.gateway.connection).StreamContexts(ctx)
	if err == nil {
		go s.sendRequests(ctx, stream, wake)
		err = s.receiveResults(stream)
	}
	err = finishCall(err)
	s.mutex.Lock()
	pending := s.pending
	s.wake, s.pending, s.unsent = nil, nil, nil
	s.mutex.Unlock()
	for _, read := range pending {
		s.client.failRead(read, s.gateway, err)
	}
}

func (s *readStream) sendRequests(ctx context.Context, stream grpc.ClientStream, wake chan struct{}) {
	for {
		select {
		case <-wake:
		case <-ctx.Done():
			return
		}
		var batches [][]byte
		s.mutex.Lock()
		if s.wake == wake {
			batches, s.unsent = s.unsent, nil
		}
		s.mutex.Unlock()
		for _, batch := range batches {
			if stream.SendMsg(encodedMessage(batch)) != nil {
				return // receiveResults gets the cause
			}
		}
	}
}

func (s *readStream) receiveResults(stream genpinv1.ReadService_StreamContextsClient) error {
	var reads []*pendingRead
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		reads = reads[:0]
		s.mutex.Lock()
		s.hasProgress = true
		for _, result := range batch.Results {
			reads = append(reads, s.pending[result.Id])
			delete(s.pending, result.Id)
		}
		s.mutex.Unlock()
		now := time.Now()
		for i, result := range batch.Results {
			switch {
			case reads[i] == nil: // it timed out
			case result.Error != nil:
				s.client.failRead(reads[i], s.gateway, apierror.FromProto(result.Error))
			default:
				s.latency.addSample(now.Sub(reads[i].enqueuedAt))
				reads[i].callback(result.Response, nil)
			}
		}
	}
}

// checkProgress fails the reads that are past their deadline, and reports whether the stream is stalled.
func (s *readStream) checkProgress() (isStalled bool) {
	now := time.Now()
	var expired []*pendingRead
	s.mutex.Lock()
	isStalled, s.hasProgress = len(s.pending) > 0 && !s.hasProgress, false
	for id, read := range s.pending {
		if now.After(read.deadline) {
			expired = append(expired, read)
			delete(s.pending, id)
		}
	}
	s.mutex.Unlock()
	for _, read := range expired {
		read.callback(nil, &Error{Code: codes.DeadlineExceeded, Message: "gateway " + s.gateway.address + " did not answer before the deadline"})
	}
	return isStalled
}
