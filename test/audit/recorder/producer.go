package recorder

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/test/audit/history"
)

const (
	// capturedStream is the live stream that backfill chunks refer to.
	capturedStream       = "stream-0"
	goProducerStream     = "go-producer"
	goStagingStream      = "go-staged"
	pythonStream         = "python-producer"
	smallStagingStream   = "staged-small"
	resumedStagingStream = "staged-resumed"
	largeStagingStream   = "staged-large"
	chainStreamCount     = 6
	maxAddedColumns      = 200
)

// producer owns one stream.
type producer struct {
	*client
	stream              string
	epoch, nextSequence uint64
	checkpointCount     uint64
	// pending holds the requests without a receipt, in order.
	pending []*genpinv1.AppendRequest
	// lastAcknowledged is the newest request with a receipt.
	lastAcknowledged *genpinv1.AppendRequest
	// fenced holds requests of earlier epochs whose sequence numbers now belong to other transactions.
	fenced []*genpinv1.AppendRequest
}

func encodeCheckpoint(sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(nil, sequence)
}

func getEndSequence(request *genpinv1.AppendRequest) uint64 {
	if request.Part.GetCommit() {
		return request.FirstSequence + 1
	}
	return request.FirstSequence + uint64(len(request.Transactions))
}

// openStream starts a new epoch. Pending requests that were applied stay pending, to obtain their receipts.
func (p *producer) openStream(ctx context.Context) error {
	state, err := p.requestEpoch(ctx, p.stream)
	if err == nil {
		p.adoptState(state)
	}
	return err
}

func (c *client) requestEpoch(ctx context.Context, stream string) (*genpinv1.StreamState, error) {
	state := &genpinv1.StreamState{}
	return state, c.callUntilSuccess(ctx, history.OpenStream, &genpinv1.OpenStreamRequest{Stream: stream}, state)
}

func (p *producer) adoptState(state *genpinv1.StreamState) {
	p.epoch, p.nextSequence = state.Epoch, state.NextSequence
	if p.stream == capturedStream {
		p.isCapturedStreamOpen.Store(true)
	}
	p.pending = slices.DeleteFunc(p.pending, func(request *genpinv1.AppendRequest) bool {
		if request.Part != nil && !request.Part.Commit || getEndSequence(request) > state.NextSequence {
			p.fenced = append(p.fenced, request)
			return true
		}
		request.Epoch = state.Epoch
		return false
	})
}

func (p *producer) buildRequest(firstSequence uint64) *genpinv1.AppendRequest {
	request := &genpinv1.AppendRequest{Stream: p.stream, Epoch: p.epoch, FirstSequence: firstSequence}
	for range 1 + p.drawIndex(4) {
		request.Transactions = append(request.Transactions, p.drawTransaction(p.getSharedSpace()))
	}
	request.SourceCheckpoint = encodeCheckpoint(getEndSequence(request) - 1)
	return request
}

func (p *producer) queueRequest() {
	request := p.buildRequest(p.nextSequence)
	p.nextSequence = getEndSequence(request)
	if last := p.lastAcknowledged; last != nil && getEndSequence(last) == request.FirstSequence && p.drawChance(0.05) {
		// A request that overlaps its predecessor: only its new transactions may be applied.
		request.FirstSequence--
		request.Transactions = slices.Concat(last.Transactions[len(last.Transactions)-1:], request.Transactions)
	}
	p.pending = append(p.pending, request)
}

func (p *producer) acceptReceipt(receipt *genpinv1.AppendResponse) {
	p.lastAcknowledged, p.pending = p.pending[0], p.pending[1:]
	if p.stream == capturedStream {
		p.capturedSequence.Store(getEndSequence(p.lastAcknowledged) - 1)
	}
	if receipt.SessionToken != "" {
		p.shareReceipt(receipt)
	}
}

func (r *Recorder) shareReceipt(receipt *genpinv1.AppendResponse) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.newestReceipt = receipt
}

// sendPending makes one attempt to obtain the receipts of the pending requests.
func (p *producer) sendPending() *history.Error {
	if len(p.pending) > 1 {
		return p.pipelinePending()
	}
	receipt := &genpinv1.AppendResponse{}
	failure := p.callOnce(history.Append, p.pending[0], receipt, p.drawWriteTimeout())
	if failure == nil {
		p.acceptReceipt(receipt)
	}
	return failure
}

func (p *producer) pipelinePending() *history.Error {
	ctx, cancel := context.WithTimeout(context.Background(), p.drawWriteTimeout())
	defer cancel()
	target := pickElement(p.random, p.outboxNodes)
	stream, err := genpinv1.NewAppendServiceClient(target).StreamAppends(ctx)
	if err != nil {
		return convertError(err)
	}
	requests, sent := p.pending, p.writer.GetTime()
	for _, request := range requests {
		if stream.Send(request) != nil {
			break // Recv returns the cause.
		}
	}
	for index, request := range requests {
		receipt, err := stream.Recv()
		failure := convertError(err)
		p.writer.WriteCall(history.Append, target.Name, sent, removePadding(request), receipt, failure)
		if failure != nil {
			for _, unanswered := range requests[index+1:] {
				p.writer.WriteCall(history.Append, target.Name, sent, removePadding(unanswered), nil, newUnknownOutcome())
			}
			return failure
		}
		p.acceptReceipt(receipt)
	}
	return nil
}

// flushPending repeats the pending requests until each has a receipt or is fenced.
func (p *producer) flushPending(ctx context.Context) error {
	for len(p.pending) > 0 {
		failure := p.sendPending()
		switch {
		case failure == nil:
		case wait.Sleep(ctx, retryDelay) != nil:
			return fmt.Errorf("append to %s did not succeed: %w", p.stream, failure)
		case failure.IsRefusal():
			// A delayed OpenStream of this producer can fence it too.
			if err := p.openStream(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// raceWithFencing opens a new epoch while the pending requests are in flight.
func (p *producer) raceWithFencing(ctx context.Context) error {
	successor, done := p.newClient(), make(chan error)
	var state *genpinv1.StreamState
	go func() {
		var err error
		state, err = successor.requestEpoch(ctx, p.stream)
		done <- err
	}()
	time.Sleep(time.Duration(p.random.Int64N(int64(time.Millisecond))))
	_ = p.sendPending() // The failure is recorded, and the new state resolves it.
	if err := <-done; err != nil {
		return err
	}
	p.adoptState(state)
	return nil
}

// buildCheckpointRequest returns a request without transactions, whose checkpoint is above all earlier ones.
func (p *producer) buildCheckpointRequest() *genpinv1.AppendRequest {
	p.checkpointCount++
	return &genpinv1.AppendRequest{
		Stream: p.stream, Epoch: p.epoch, FirstSequence: p.nextSequence, CheckpointSequence: p.checkpointCount,
		SourceCheckpoint: slices.Concat(encodeCheckpoint(p.nextSequence-1), encodeCheckpoint(p.checkpointCount)),
	}
}

// sendProbe sends requests that must change no data.
func (p *producer) sendProbe() {
	var request *genpinv1.AppendRequest
	switch choice := p.random.IntN(40); {
	case len(p.fenced) > 0:
		request, p.fenced = p.fenced[0], p.fenced[1:]
	case choice == 0 && p.lastAcknowledged != nil:
		request = proto.CloneOf(p.lastAcknowledged)
		request.Epoch = p.epoch
	case choice == 1:
		request = p.buildRequest(p.nextSequence + 1<<30)
	case choice == 2 && p.epoch > 1:
		request = p.buildRequest(p.nextSequence)
		request.Epoch--
	case choice == 3:
		request = p.buildRequest(p.nextSequence)
		last := request.Transactions[len(request.Transactions)-1]
		last.Events = append(last.Events, buildPutFeatures("customer-0", "unknown_group", nil))
	case choice == 4:
		// The third attempt is a delayed copy of the first.
		first, second := p.buildCheckpointRequest(), p.buildCheckpointRequest()
		for _, request := range []*genpinv1.AppendRequest{first, second, first} {
			_ = p.callOnce(history.Append, request, &genpinv1.AppendResponse{}, p.drawWriteTimeout())
		}
		fallthrough
	case choice < 8:
		_ = p.callOnce(history.GetStream, &genpinv1.GetStreamRequest{Stream: p.stream}, &genpinv1.StreamState{}, callTimeout)
		return
	default:
		return
	}
	_ = p.callOnce(history.Append, request, &genpinv1.AppendResponse{}, callTimeout)
}

// runProducer pipelines one stream, with retries, fencing and requests that must be refused.
func (c *client) runProducer(ctx, load context.Context, stream string) error {
	p := &producer{client: c, stream: stream}
	if err := p.openStream(ctx); err != nil {
		return err
	}
	for c.pause(load, 2) {
		for range 1 + c.random.IntN(4) {
			p.queueRequest()
		}
		if c.drawChance(0.04) {
			if err := p.raceWithFencing(ctx); err != nil {
				return err
			}
		}
		if err := p.flushPending(ctx); err != nil {
			return err
		}
		p.sendProbe()
	}
	return nil
}

// runChain submits each transaction as soon as the previous one, on another stream, is acknowledged.
func (c *client) runChain(ctx, load context.Context) error {
	var producers []*producer
	for index := range chainStreamCount {
		p := &producer{client: c, stream: fmt.Sprint("chain-", index)}
		if err := p.openStream(ctx); err != nil {
			return err
		}
		producers = append(producers, p)
	}
	for c.pause(load, chainStreamCount) {
		for _, index := range c.random.Perm(len(producers)) {
			producers[index].queueRequest()
			if err := producers[index].flushPending(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// runOneOffAppends never repeats a request. One with an unknown outcome has no known position among the writes of
// its generation, so the client then moves to new keys.
func (c *client) runOneOffAppends(load context.Context) {
	for load.Err() == nil {
		space := keySpace{fmt.Sprint("once-", c.markerCount.Add(1), "-"), 1, 2}
		c.mutex.Lock()
		c.newestOneOffSpace = space
		c.mutex.Unlock()
		for c.pause(load, 3) {
			request, receipt := &genpinv1.AppendRequest{Transactions: []*genpinv1.Transaction{c.drawTransaction(space)}}, &genpinv1.AppendResponse{}
			if c.callOnce(history.Append, request, receipt, c.drawWriteTimeout()) != nil {
				_ = wait.Sleep(load, 10*retryDelay)
				break
			}
			c.shareReceipt(receipt)
		}
	}
}

// runSchemaGrowth adds columns, which the next transactions use.
func (c *client) runSchemaGrowth(ctx, load context.Context) error {
	for count := int64(1); count <= maxAddedColumns && wait.Sleep(load, 2*time.Second) == nil; count++ {
		if err := c.callUntilSuccess(ctx, history.ExtendSchema, c.buildSchema(count), &genpinv1.Schema{}); err != nil {
			return err
		}
		c.addedColumnCount.Store(count)
	}
	return nil
}
