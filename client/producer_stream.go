package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/direct"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// Queued transactions are combined up to this size. The smallest event has 7 bytes, so a
	// combined request also stays below the limit on events.
	appendBatchBytes = 512 << 10
	// appendInterval spaces requests that are not full. A request costs the leader two wake-ups and every
	// outbox node a log entry, and waits for the next cut anyway. See journal/outbox-log.md.
	appendInterval = 5 * time.Millisecond
	// A call that neither uploads nor gets an acknowledgement is replaced even if its node answers probes, which use another connection. The
	// timeout doubles with each call that is replaced in a row, so that a slow link or a long commit can finish.
	minAcknowledgementTimeout = 2 * time.Second
	maxAcknowledgementTimeout = 16 * time.Second
	// The maximum grows by the time that the oldest request takes at this rate, in buffers that the client cannot see.
	minUploadBytesPerSecond = 64 << 10
)

// appendRequest is a run of submissions with fixed sequence numbers. Every retry sends the same request.
type appendRequest struct {
	firstSequence uint64
	items         []submission
	// mayBeSaved is set once an attempt has ended without an answer.
	mayBeSaved bool
	// unansweredEpoch is the epoch of the latest such attempt, which can take effect until that epoch ends.
	unansweredEpoch uint64
}

func countTransactions(items []submission) (count uint64) {
	for _, item := range items {
		if item.kind == kindCommit || item.kind == kindTransaction && len(item.encoded) > 0 {
			count++
		}
	}
	return count
}

// countCombinable returns how many of the first items form one request. A part is always a request of its own.
func countCombinable(items []submission) int {
	if items[0].partNumber != 0 {
		return 1
	}
	size := 0
	for index, item := range items {
		size += len(item.encoded)
		if index > 0 && (item.partNumber != 0 || size > appendBatchBytes) {
			return index
		}
	}
	return len(items)
}

// maxDiskFullDelay is the longest pause after DISK_FULL. Twice that without one resets the backoff.
const maxDiskFullDelay = time.Second

// diskFullBackoff slows the retries of a producer that full disks refuse. Each retry sends the whole window again, which
// would otherwise saturate the links that the outbox needs to archive its log.
type diskFullBackoff struct {
	delay      time.Duration
	resumeTime time.Time
}

func (b *diskFullBackoff) getNextDelay(now time.Time) time.Duration {
	if now.Sub(b.resumeTime) > 2*maxDiskFullDelay {
		b.delay = 0
	}
	b.delay = min(max(2*b.delay, retryDelay), maxDiskFullDelay)
	b.resumeTime = now.Add(b.delay)
	return b.delay
}

// run keeps one call open while there is work, until the producer fails or is closed.
func (p *Producer) run(ctx context.Context) {
	defer close(p.stopped)
	var endpoint *endpoint
	var diskFull diskFullBackoff
	leaderAddress := p.state.LeaderAddress
	for {
		endpoint = p.pickNode(endpoint, leaderAddress)
		var err error
		leaderAddress, err = p.runCall(ctx, endpoint)
		p.recordEndOfCall(isRefusal(err) && !isRetryable(err))
		if err != nil {
			p.pool.recordFailure(ctx, err)
		}
		switch {
		case ctx.Err() != nil:
			p.fail(ErrClosed)
			return
		case leaderAddress != "":
		case apierror.GetReason(err) == apierror.IdentityMismatch && p.pool.isMisdirected():
			p.fail(err)
			return
		case apierror.GetReason(err) == apierror.DiskFull:
			_ = wait.Sleep(ctx, diskFull.getNextDelay(time.Now()))
		case isRetryable(err) || errors.Is(err, context.DeadlineExceeded):
			_ = wait.Sleep(ctx, retryDelay)
		case !mayConcernOneEvent(err):
			p.fail(err)
			return
		case p.splitOldestRequest():
		case p.hasUnansweredAttempt():
			// That attempt would be applied if it arrived after a schema extension or an upgrade.
			if err := p.renewEpoch(ctx); err != nil {
				p.fail(err)
				return
			}
		default:
			p.fail(err)
			return
		}
	}
}

// mayConcernOneEvent reports whether a request that failed with err may be accepted without one of its transactions.
func mayConcernOneEvent(err error) bool {
	failure := apierror.FromError(err)
	return failure.Code == codes.InvalidArgument ||
		slices.Contains([]apierror.Reason{apierror.PermissionDenied, apierror.CapabilityMissing, apierror.UpgradeIncomplete}, failure.Reason)
}

// recordEndOfCall marks the requests that a call has sent and not answered. A permanent refusal answers them all,
// because the outbox starts no request of a call after a refused one.
func (p *Producer) recordEndOfCall(isRefused bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !isRefused {
		for _, request := range p.requests[:p.sentCount] {
			request.mayBeSaved, request.unansweredEpoch = true, p.epoch
		}
	}
	p.sentCount, p.isCallDraining = 0, false
}

// hasUnansweredAttempt reports whether an earlier attempt of the oldest request can still take effect.
func (p *Producer) hasUnansweredAttempt() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.requests) > 0 && p.requests[0].unansweredEpoch == p.epoch
}

// renewEpoch fences the producer's own delayed attempts, so that the answer to the next attempt is final.
func (p *Producer) renewEpoch(ctx context.Context) error {
	request := &genpinv1.OpenStreamRequest{Stream: p.state.Stream, RequestId: rand.Uint64(), ExpectedEpoch: p.epoch, PreviousRequestId: p.openRequestID}
	state, err := p.openUntilFinal(ctx, request)
	if err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.epoch = state.Epoch
	for index, pending := range p.requests {
		// The outbox applies no request after a refused one, so the state shows whether the oldest is saved.
		pending.mayBeSaved = pending.mayBeSaved && (index > 0 && p.requests[0].mayBeSaved || pending.isCoveredBy(state))
	}
	return nil
}

// openUntilFinal repeats OpenStream until it has a final outcome.
func (p *Producer) openUntilFinal(ctx context.Context, request *genpinv1.OpenStreamRequest) (*genpinv1.StreamState, error) {
	for {
		state, err := callOutbox(ctx, p.client, genpinv1.AppendServiceClient.OpenStream, request)
		switch {
		case ctx.Err() != nil:
			return nil, ErrClosed
		case err == nil || !p.pool.canRetry(err):
			return state, err
		}
	}
}

// isCoveredBy reports whether a stream with state has the request's first transaction or its part.
func (r *appendRequest) isCoveredBy(state *genpinv1.StreamState) bool {
	return r.firstSequence < state.NextSequence || r.items[0].kind == kindPart && r.items[0].partNumber <= state.StagedPartCount
}

// runCall sends the unacknowledged requests, then new ones, until the call fails or the leader
// proves to be another node of the pool. The requests that node has forwarded then get their receipts first, because
// after a failover they are the whole backlog.
func (p *Producer) runCall(ctx context.Context, node *endpoint) (leaderAddress string, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go p.watchLeader(ctx, node, cancel)
	progressTime := time.Now()
	meter := &transferMeter{endpoint: node}
	ctx, finishCall := node.watchCall(meter.bindContext(ctx), func() (isStalled bool) {
		isUploading, _ := meter.takeSample()
		p.mutex.Lock()
		defer p.mutex.Unlock()
		isStalled = len(p.requests)+len(p.queue) > 0 && !p.hasProgress && !isUploading
		p.hasProgress = false
		timeout := max(p.acknowledgementTimeout, minAcknowledgementTimeout)
		if !isStalled {
			progressTime = time.Now()
		} else if time.Since(progressTime) > timeout {
			p.acknowledgementTimeout = min(2*timeout, p.getMaxAcknowledgementTimeout())
			cancel(apierror.New(apierror.OutboxUnavailable, "%s acknowledged nothing for %v", node.address, timeout))
		}
		return isStalled
	})
	stream, err := genpinv1.NewAppendServiceClient(node.connection).StreamAppends(ctx, direct.Bulk{})
	if err != nil {
		return getChangedLeader(ctx), finishCall(err)
	}
	senderDone := make(chan struct{})
	go func() {
		defer close(senderDone)
		p.sendRequests(ctx, stream)
	}()
	defer func() { <-senderDone }()
	for {
		receipt, err := stream.Recv()
		if err != nil {
			return getChangedLeader(ctx), finishCall(err)
		}
		p.mutex.Lock()
		request := p.requests[0]
		if receipt.Duplicate && !request.mayBeSaved {
			p.mutex.Unlock()
			_ = finishCall(nil)
			return "", apierror.New(apierror.Internal, "stream %q already had sequence %d, which this producer sent for the first time: another writer uses epoch %d",
				p.state.Stream, request.firstSequence, p.epoch)
		}
		p.requests[0], p.requests, p.sentCount, p.hasProgress = nil, p.requests[1:], p.sentCount-1, true
		p.acknowledgementTimeout = 0
		if p.pool.findUsableEndpoint(receipt.LeaderAddress) != nil && receipt.LeaderAddress != node.address {
			leaderAddress, p.isCallDraining = receipt.LeaderAddress, true
		}
		isDrained := p.isCallDraining && p.sentCount == 0
		p.mutex.Unlock()
		p.completeSubmissions(request.items, receipt, nil)
		p.pool.recordLeader(receipt.LeaderAddress)
		if isDrained {
			return leaderAddress, finishCall(nil)
		}
	}
}

// getMaxAcknowledgementTimeout needs the mutex.
func (p *Producer) getMaxAcknowledgementTimeout() time.Duration {
	if len(p.requests) == 0 {
		return maxAcknowledgementTimeout
	}
	return maxAcknowledgementTimeout + time.Duration(len(p.requests[0].items[0].encoded)/minUploadBytesPerSecond)*time.Second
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
	if p.isCallDraining {
		return nil, false
	}
	if p.sentCount == len(p.requests) {
		if len(p.queue) == 0 {
			return nil, false
		}
		count := countCombinable(p.queue)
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
	header := genpinv1.AppendRequest{Stream: p.state.Stream, Epoch: p.epoch, FirstSequence: request.firstSequence, OpenRequestId: p.openRequestID}
	if last.kind != kindPart {
		header.SourceCheckpoint = last.checkpoint
	}
	if last.partNumber == 0 {
		header.CheckpointSequence = last.number
	} else {
		// The receiver merges this message with the one that has the events.
		header.Part = &genpinv1.TransactionPart{Number: last.partNumber, Commit: last.kind == kindCommit}
	}
	for _, item := range request.items {
		header.SourceMarker = max(header.SourceMarker, item.sourceMarker)
		if item.kind == kindStatus {
			header.SourceStatus = &item.sourceStatus
		}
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
	second := *first
	second.firstSequence += countTransactions(first.items[:middle])
	second.items = first.items[middle:]
	first.items = first.items[:middle]
	p.requests = slices.Insert(p.requests, 1, &second)
	return true
}
