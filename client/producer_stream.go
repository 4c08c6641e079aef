package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// Queued transactions are combined up to this size. The smallest event has 7 bytes, so a
	// combined request also stays below the limit on events.
	appendBatchBytes = 512 << 10
	// appendInterval spaces requests while others are in flight. A request costs each outbox node a
	// wake-up and an fsync, and waits for the next cut anyway.
	appendInterval = 2 * time.Millisecond
	// A call is replaced after this long without an acknowledgement, even if its node answers probes.
	acknowledgementTimeout = 10 * time.Second
)

// appendRequest is a run of submissions with fixed sequence numbers. Every retry sends the same request.
type appendRequest struct {
	firstSequence uint64
	items         []submission
}

func countTransactions(items []submission) (count uint64) {
	for _, item := range items {
		if len(item.encoded) > 0 {
			count++
		}
	}
	return count
}

// run keeps one call open while there is work, until the producer fails or is closed.
func (p *Producer) run(ctx context.Context) {
	defer close(p.stopped)
	var endpoint *endpoint
	leaderAddress := p.state.LeaderAddress
	for {
		if leader := p.pool.findUsableEndpoint(leaderAddress); leader != nil {
			endpoint = leader
		} else {
			endpoint = p.pool.pickEndpoint(endpoint)
		}
		var err error
		leaderAddress, err = p.runCall(ctx, endpoint)
		switch {
		case ctx.Err() != nil:
			p.fail(ErrClosed)
			return
		case leaderAddress != "":
		case isRetryable(err) || apierror.GetReason(err) == apierror.DiskFull || errors.Is(err, context.DeadlineExceeded):
			_ = wait.Sleep(ctx, retryDelay)
		case apierror.FromError(err).Code == codes.InvalidArgument && p.splitOldestRequest():
		default:
			p.fail(err)
			return
		}
	}
}

// runCall sends the unacknowledged requests, then new ones, until the call fails or the leader
// proves to be another node of the pool.
func (p *Producer) runCall(ctx context.Context, node *endpoint) (leaderAddress string, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	progressTime := time.Now()
	ctx, finishCall := node.watchCall(ctx, func() (isStalled bool) {
		p.mutex.Lock()
		isStalled, p.hasProgress = len(p.requests)+len(p.queue) > 0 && !p.hasProgress, false
		p.mutex.Unlock()
		if !isStalled {
			progressTime = time.Now()
		} else if time.Since(progressTime) > acknowledgementTimeout {
			cancel(apierror.New(apierror.OutboxUnavailable, "%s acknowledged nothing for %v", node.address, acknowledgementTimeout))
		}
		return isStalled
	})
	stream, err := genpinv1.NewAppendServiceClient(node.connection).StreamAppends(ctx)
	if err != nil {
		return "", finishCall(err)
	}
	p.mutex.Lock()
	p.sentCount = 0
	p.mutex.Unlock()
	senderDone := make(chan struct{})
	go func() {
		defer close(senderDone)
		p.sendRequests(ctx, stream)
	}()
	defer func() { <-senderDone }()
	for {
		receipt, err := stream.Recv()
		if err != nil {
			return "", finishCall(err)
		}
		p.mutex.Lock()
		request := p.requests[0]
		p.requests[0], p.requests, p.sentCount, p.hasProgress = nil, p.requests[1:], p.sentCount-1, true
		p.mutex.Unlock()
		for _, item := range request.items {
			p.completeSubmission(item, receipt, nil)
		}
		if p.pool.findUsableEndpoint(receipt.LeaderAddress) != nil && receipt.LeaderAddress != node.address {
			return receipt.LeaderAddress, finishCall(nil)
		}
	}
}

func (p *Producer) sendRequests(ctx context.Context, stream grpc.ClientStream) {
	for {
		request, isBacklogged := p.takeUnsentRequest()
		if request == nil {
			select {
			case <-p.wake:
				continue
			case <-ctx.Done():
				return
			}
		}
		if stream.SendMsg(p.encodeRequest(request)) != nil {
			return // runCall gets the cause
		}
		if !isBacklogged && wait.Sleep(ctx, appendInterval) != nil {
			return
		}
	}
}

// takeUnsentRequest returns the next request for the current call, or nil, and whether more is waiting.
func (p *Producer) takeUnsentRequest() (request *appendRequest, isBacklogged bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.sentCount == len(p.requests) {
		if len(p.queue) == 0 {
			return nil, false
		}
		count, size := 1, len(p.queue[0].encoded)
		for ; count < len(p.queue) && size+len(p.queue[count].encoded) <= appendBatchBytes; count++ {
			size += len(p.queue[count].encoded)
		}
		request = &appendRequest{firstSequence: p.nextSequence, items: slices.Clone(p.queue[:count])}
		clear(p.queue[:count])
		p.queue, p.requests = p.queue[count:], append(p.requests, request)
		p.nextSequence += countTransactions(request.items)
		p.hasProgress = p.hasProgress || len(p.requests) == 1 && p.sentCount == 0
	}
	p.sentCount++
	return p.requests[p.sentCount-1], p.sentCount < len(p.requests) || len(p.queue) > 0
}

func (p *Producer) encodeRequest(request *appendRequest) encodedMessage {
	last := request.items[len(request.items)-1]
	header := genpinv1.AppendRequest{
		Stream: p.state.Stream, Epoch: p.state.Epoch, FirstSequence: request.firstSequence,
		SourceCheckpoint: last.checkpoint, CheckpointSequence: last.number,
	}
	encodedHeader, _ := header.MarshalVT() // scalar fields cannot fail
	pieces := [][]byte{encodedHeader}
	for _, item := range request.items {
		pieces = append(pieces, item.encoded)
	}
	return encodedMessage(slices.Concat(pieces...))
}

// splitOldestRequest halves a refused request, so that the transactions before the invalid one are
// saved. It returns false if the request cannot be split.
func (p *Producer) splitOldestRequest() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.requests) == 0 || len(p.requests[0].items) == 1 {
		return false
	}
	first := p.requests[0]
	middle := len(first.items) / 2
	second := &appendRequest{firstSequence: first.firstSequence + countTransactions(first.items[:middle]), items: first.items[middle:]}
	first.items = first.items[:middle]
	p.requests = slices.Insert(p.requests, 1, second)
	return true
}
