package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/encoding/protowire"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// producerWindowBytes bounds the transactions that are submitted and not acknowledged.
	producerWindowBytes = 16 << 20
	// transactionOverheadBytes is charged to the window per transaction, so that empty ones are bounded too.
	transactionOverheadBytes = 128
	// maxRequestHeaderBytes bounds the fields of an AppendRequest other than its transactions.
	maxRequestHeaderBytes = limits.MaxNameBytes + limits.MaxSourceCheckpointBytes + 64
)

// ErrProducerFailed wraps the error of a transaction that was not saved because an earlier one failed.
var ErrProducerFailed = errors.New("genpin: an earlier transaction of the stream failed")

// AppendCallback receives the outcome of a transaction, once and in submission order. Transactions that
// were sent together share a receipt. It must not block or call the Producer.
type AppendCallback func(*genpinv1.AppendResponse, error)

type submission struct {
	encoded    []byte // one element of AppendRequest.transactions; empty for a checkpoint alone
	checkpoint []byte
	callback   AppendCallback
	number     uint64 // counts the producer's submissions from 1
}

func (s *submission) getWindowBytes() int64 {
	return int64(min(len(s.encoded)+transactionOverheadBytes, producerWindowBytes))
}

// Producer appends the transactions of one stream in order, exactly once, with many in flight. It retries
// through failovers until it is closed. The first refused transaction fails it permanently: the earlier
// ones are saved and the later ones are not.
type Producer struct {
	client  *Client
	pool    *endpointPool
	state   *genpinv1.StreamState
	window  *semaphore.Weighted
	cancel  context.CancelFunc
	wake    chan struct{}
	stopped chan struct{}

	mutex          sync.Mutex
	queue          []submission     // not yet in a request
	requests       []*appendRequest // not yet acknowledged, in sequence order
	sentCount      int              // the prefix of requests that the current call has sent
	nextSequence   uint64
	lastCheckpoint []byte
	lastNumber     uint64
	hasProgress    bool
	err            error
}

// OpenProducer starts the next epoch of stream, which fences its previous producer.
func (c *Client) OpenProducer(ctx context.Context, stream string) (*Producer, error) {
	state, err := callOutbox(ctx, c, genpinv1.AppendServiceClient.OpenStream, &genpinv1.OpenStreamRequest{Stream: stream, RequestId: rand.Uint64()})
	if err != nil {
		return nil, err
	}
	lifetime, cancel := context.WithCancel(c.lifetime)
	p := &Producer{
		client: c, pool: c.outbox.Load(), state: state, window: semaphore.NewWeighted(producerWindowBytes), cancel: cancel,
		wake: make(chan struct{}, 1), stopped: make(chan struct{}),
		nextSequence: state.NextSequence, lastCheckpoint: state.SourceCheckpoint,
	}
	go p.run(lifetime)
	return p, nil
}

// GetResumeState returns the stream's state when the producer was opened: the source continues after
// SourceCheckpoint, and the first transaction gets NextSequence.
func (p *Producer) GetResumeState() *genpinv1.StreamState { return p.state }

// Submit queues one transaction, and blocks only while too much is unacknowledged. With no events it
// records checkpoint alone; a nil checkpoint keeps the previous one. The arguments may be reused when it
// returns. callback may be nil, and is called only if Submit returns nil.
func (p *Producer) Submit(ctx context.Context, events []*genpinv1.Event, checkpoint []byte, callback AppendCallback) error {
	item := submission{checkpoint: bytes.Clone(checkpoint), callback: callback}
	if len(events) > 0 {
		transaction := genpinv1.Transaction{Events: events}
		size := transaction.SizeVT()
		if limit := limits.MaxAppendRequestBytes - maxRequestHeaderBytes; size > limit {
			return apierror.NewLimitExceeded("events", size, limit, "bytes")
		}
		item.encoded = make([]byte, 0, protowire.SizeTag(4)+protowire.SizeBytes(size))
		item.encoded = protowire.AppendVarint(protowire.AppendTag(item.encoded, 4, protowire.BytesType), uint64(size))
		item.encoded = item.encoded[:len(item.encoded)+size]
		if _, err := transaction.MarshalToSizedBufferVT(item.encoded); err != nil {
			return err
		}
	}
	if err := p.window.Acquire(ctx, item.getWindowBytes()); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.err != nil {
		p.window.Release(item.getWindowBytes())
		return p.err
	}
	if checkpoint == nil {
		item.checkpoint = p.lastCheckpoint
	}
	p.lastNumber++
	item.number, p.lastCheckpoint = p.lastNumber, item.checkpoint
	if p.queue = append(p.queue, item); len(p.queue) == 1 {
		wait.Notify(p.wake)
	}
	return nil
}

// Append submits one transaction and waits for its receipt. If ctx ends first, the transaction stays queued.
func (p *Producer) Append(ctx context.Context, events []*genpinv1.Event, checkpoint []byte) (*genpinv1.AppendResponse, error) {
	var receipt *genpinv1.AppendResponse
	done := make(chan error, 1)
	err := p.Submit(ctx, events, checkpoint, func(response *genpinv1.AppendResponse, err error) {
		receipt = response
		done <- err
	})
	if err != nil {
		return nil, err
	}
	select {
	case err := <-done:
		return receipt, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Flush waits until every submitted transaction has its outcome, and returns the producer's failure, if any.
func (p *Producer) Flush(ctx context.Context) error {
	if err := p.window.Acquire(ctx, producerWindowBytes); err != nil {
		return err
	}
	p.window.Release(producerWindowBytes)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.err
}

// Close stops the producer without flushing. Unacknowledged transactions get ErrClosed and may or may
// not be saved; the next producer's resume state tells which.
func (p *Producer) Close() {
	p.cancel()
	<-p.stopped
}

func (p *Producer) completeSubmission(item submission, receipt *genpinv1.AppendResponse, err error) {
	if item.callback != nil {
		item.callback(receipt, err)
	}
	p.window.Release(item.getWindowBytes())
}

// fail gives err to the oldest unacknowledged transaction, and fails all later ones.
func (p *Producer) fail(err error) {
	p.mutex.Lock()
	var items []submission
	for _, request := range p.requests {
		items = append(items, request.items...)
	}
	items = append(items, p.queue...)
	p.err, p.requests, p.queue = err, nil, nil
	p.mutex.Unlock()
	for i, item := range items {
		if i == 1 && !errors.Is(err, ErrClosed) {
			err = fmt.Errorf("%w: %w", ErrProducerFailed, err)
		}
		p.completeSubmission(item, nil, err)
	}
}
