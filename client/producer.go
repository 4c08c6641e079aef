package client

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// Submit blocks while producerWindowBytes are unacknowledged.
	producerWindowBytes = 16 << 20
	// appendWindowBytes is that limit for Append. It is larger, because a call that times out leaves its transaction queued.
	appendWindowBytes = 256 << 20
	// transactionOverheadBytes is charged to the window per transaction, so that empty ones are bounded too.
	transactionOverheadBytes = 128
)

// ErrTransactionStaged is the error of a call that is not allowed between Stage and Commit.
var ErrTransactionStaged = errors.New("genpin: the stream has a staged transaction; call Commit first")

// AppendCallback receives the outcome of a transaction, once and in submission order. Transactions that
// were sent together share a receipt. It must not block or call the Producer.
type AppendCallback func(*genpinv1.AppendResponse, error)

// submissionKind says what a submission adds to its stream.
type submissionKind uint8

const (
	// kindTransaction is a whole transaction, or without events a checkpoint or a source marker.
	kindTransaction submissionKind = iota
	kindPart
	kindCommit
	kindStatus
)

type submission struct {
	kind submissionKind
	// encoded is an AppendRequest that has only the submission's events.
	encoded      []byte
	checkpoint   []byte
	sourceMarker uint64
	sourceStatus string
	callback     AppendCallback
	// number counts the producer's submissions from 1, and partNumber the parts of one transaction.
	number     uint64
	partNumber uint64
}

func (s *submission) getWindowBytes() int { return len(s.encoded) + transactionOverheadBytes }

// Producer appends the transactions of one stream in order, exactly once, with many in flight. It retries
// through failovers until it is closed. The first refused transaction fails it permanently: the earlier
// ones are saved and the later ones are not. If it is fenced or closed while receipts are missing, those
// transactions get ErrOutcomeUnknown. It is safe for concurrent use.
type Producer struct {
	client  *Client
	pool    *endpointPool
	state   *genpinv1.StreamState
	cancel  context.CancelFunc
	wake    chan struct{}
	stopped chan struct{}
	// completion is notified when submissions have got their outcome.
	completion wait.Broadcast
	// openRequestID is AppendRequest.OpenRequestId.
	openRequestID uint64

	mutex           sync.Mutex
	epoch           uint64
	windowBytes     int              // of the submissions without an outcome
	completedNumber uint64           // of the last submission with an outcome
	queue           []submission     // not yet in a request
	requests        []*appendRequest // not yet acknowledged, in sequence order
	sentCount       int              // the prefix of requests that the current call has sent
	isCallDraining  bool             // the current call sends no further request
	nextSequence    uint64
	lastCheckpoint  []byte
	lastNumber      uint64
	stagedPartCount uint64
	hasProgress     bool
	// acknowledgementTimeout is 0 unless the latest call has timed out.
	acknowledgementTimeout time.Duration
	// failure is the cause that stopped the producer, and err is the error of its oldest unacknowledged transaction.
	failure, err error
}

// ProducerOption declares a property of the stream that OpenProducer opens.
type ProducerOption func(*genpinv1.OpenStreamRequest)

// FollowSource declares that the stream mirrors a source, until it is deleted. Its lag is the age of the latest marker
// that was given to ReportSourceProgress. A read that uses the stream's data includes that lag in its staleness. If it
// has no MaxStaleness, it fails with SOURCE_LAGGING while the lag is unknown or above the stream's MaxSourceLag.
func FollowSource() ProducerOption {
	return func(request *genpinv1.OpenStreamRequest) { request.FollowsSource = true }
}

// MaxSourceLag, with FollowSource, sets the lag that reads without MaxStaleness tolerate. It lasts until it is set
// again, and is 5 seconds at first. The maximum, 365 days, never fails a read.
func MaxSourceLag(maxLag time.Duration) ProducerOption {
	return func(request *genpinv1.OpenStreamRequest) { request.MaxSourceLag = durationpb.New(maxLag) }
}

// DeclareWriteSet, with FollowSource, replaces the record of the data that the stream writes. The outbox adds to that
// record whatever the stream writes, but only a declaration makes reads depend on the stream before its first write.
func DeclareWriteSet(writeSet *genpinv1.WriteSet) ProducerOption {
	return func(request *genpinv1.OpenStreamRequest) { request.WriteSet = writeSet }
}

// Temporary lets the outbox delete the stream early if it needs room for another.
func Temporary() ProducerOption {
	return func(request *genpinv1.OpenStreamRequest) { request.IsTemporary = true }
}

// ResumeTransaction keeps the uncommitted parts of the previous producer, if it gave one of them a resume position. The
// last such position is then in GetResumeState. Parts after it are kept too, so staging them again must be harmless.
func ResumeTransaction() ProducerOption {
	return func(request *genpinv1.OpenStreamRequest) { request.ResumeTransaction = true }
}

// OpenProducer starts the next epoch of stream, which fences its previous producer. Unless an option is
// ResumeTransaction, it discards the parts that are staged and not committed.
func (c *Client) OpenProducer(ctx context.Context, stream string, options ...ProducerOption) (*Producer, error) {
	request := &genpinv1.OpenStreamRequest{Stream: stream}
	for _, applyOption := range options {
		applyOption(request)
	}
	isOwnRequestID := request.RequestId == 0
	if isOwnRequestID {
		request.RequestId = c.failedOpens.takeRequestID(request)
	}
	state, err := c.openStream(ctx, request)
	if isOwnRequestID && apierror.GetReason(err) == apierror.StreamFenced {
		// An earlier attempt with this id has taken effect and was superseded, so no delayed one can fence this producer.
		request.RequestId = rand.Uint64()
		state, err = c.openStream(ctx, request)
	}
	if err != nil {
		// The caller may repeat an id of its own, and two producers with one id would share an epoch.
		if isOwnRequestID {
			c.failedOpens.recordFailure(request)
		}
		return nil, err
	}
	lifetime, cancel := context.WithCancel(c.lifetime)
	p := &Producer{
		client: c, pool: c.outbox.Load(), state: state, epoch: state.Epoch, cancel: cancel,
		wake: make(chan struct{}, 1), stopped: make(chan struct{}),
		nextSequence: state.NextSequence, lastCheckpoint: state.SourceCheckpoint, stagedPartCount: state.StagedPartCount,
	}
	p.openRequestID = request.RequestId
	if request.ExpectedEpoch != 0 {
		p.openRequestID = request.PreviousRequestId
	}
	go p.run(lifetime)
	return p, nil
}

// GetResumeState returns the stream's state when the producer was opened: the source continues after
// SourceCheckpoint, and the first transaction gets NextSequence.
func (p *Producer) GetResumeState() *genpinv1.StreamState { return p.state }

// Submit queues one transaction, and blocks only while too much is unacknowledged. With no events it
// records checkpoint alone; an empty checkpoint keeps the previous one. The arguments may be reused when it
// returns. After an error nothing is queued. callback may be nil, and is called only if Submit returns nil.
func (p *Producer) Submit(ctx context.Context, events []*genpinv1.Event, checkpoint []byte, callback AppendCallback) error {
	return p.enqueueSubmission(ctx, submission{checkpoint: bytes.Clone(checkpoint), callback: callback}, newTransactionContent(events))
}

func newTransactionContent(events []*genpinv1.Event) *genpinv1.AppendRequest {
	if len(events) == 0 {
		return nil
	}
	return &genpinv1.AppendRequest{Transactions: []*genpinv1.Transaction{{Events: protectProperties(events)}}}
}

// Stage queues the next part of a transaction of any size, and blocks as Submit does. Parts of about 1 MiB are
// efficient. They stay invisible until Commit, and then apply in order. To abandon them, open the stream again.
func (p *Producer) Stage(ctx context.Context, events []*genpinv1.Event) error {
	return p.StageWithPosition(ctx, events, nil)
}

// StageWithPosition is Stage for a transaction that a later producer can continue from resumePosition.
func (p *Producer) StageWithPosition(ctx context.Context, events []*genpinv1.Event, resumePosition []byte) error {
	part := &genpinv1.TransactionPart{Events: protectProperties(events), ResumePosition: resumePosition}
	return p.enqueueSubmission(ctx, submission{kind: kindPart}, &genpinv1.AppendRequest{Part: part})
}

// Commit queues the end of the staged transaction, whose parts become visible together with checkpoint.
// checkpoint and callback are as for Submit.
func (p *Producer) Commit(ctx context.Context, checkpoint []byte, callback AppendCallback) error {
	return p.enqueueSubmission(ctx, submission{kind: kindCommit, checkpoint: bytes.Clone(checkpoint), callback: callback}, nil)
}

// ReportSourceProgress queues the statement that the transactions submitted so far hold everything that the source had
// committed when CreateSourceMarker returned marker. The stream must have been opened with FollowSource.
func (p *Producer) ReportSourceProgress(ctx context.Context, marker uint64) error {
	return p.enqueueSubmission(ctx, submission{sourceMarker: marker}, nil)
}

// SetSourceStatus queues a text that tells operators and readers why the stream lags behind its source. It is
// truncated to 256 bytes, and "" removes it. The stream must have been opened with FollowSource.
func (p *Producer) SetSourceStatus(ctx context.Context, text string) error {
	text = strings.ToValidUTF8(text[:min(len(text), limits.MaxSourceStatusBytes)], "")
	return p.enqueueSubmission(ctx, submission{kind: kindStatus, sourceStatus: text}, nil)
}

// enqueueSubmission queues item with the events of content, which may be nil.
func (p *Producer) enqueueSubmission(ctx context.Context, item submission, content *genpinv1.AppendRequest) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	return p.enqueueWithinWindow(ctx, item, content, producerWindowBytes)
}

// enqueueWithinWindow is enqueueSubmission, and uses ctx only to wait until less than maxWindowBytes are unacknowledged.
func (p *Producer) enqueueWithinWindow(ctx context.Context, item submission, content *genpinv1.AppendRequest, maxWindowBytes int) (err error) {
	size := content.SizeVT()
	if size > limits.MaxTransactionBytes {
		return apierror.NewLimitExceeded("events", size, limits.MaxTransactionBytes, "bytes")
	}
	if item.encoded, err = encodeMessage(content, size); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := p.waitUntilLocked(ctx, func() bool { return p.failure != nil || p.windowBytes < maxWindowBytes }); err != nil {
		return err
	}
	if p.failure != nil {
		return newProducerFailed(p.failure)
	}
	if item.kind == kindTransaction && p.stagedPartCount > 0 {
		return ErrTransactionStaged
	}
	switch item.kind {
	case kindPart:
		p.stagedPartCount++
		item.partNumber = p.stagedPartCount
	case kindCommit:
		item.partNumber = p.stagedPartCount + 1
		p.stagedPartCount = 0
	}
	p.windowBytes += item.getWindowBytes()
	if len(item.checkpoint) == 0 {
		item.checkpoint = p.lastCheckpoint
	}
	p.lastCheckpoint = item.checkpoint
	p.lastNumber++
	item.number = p.lastNumber
	p.queue = append(p.queue, item)
	if len(p.queue) == 1 {
		wait.Notify(p.wake)
	}
	return nil
}

// waitUntilLocked releases the mutex until a completion makes isSatisfied true, or ctx ends.
func (p *Producer) waitUntilLocked(ctx context.Context, isSatisfied func() bool) error {
	for !isSatisfied() {
		completed := p.completion.Subscribe()
		p.mutex.Unlock()
		err := wait.Receive(ctx, completed)
		p.mutex.Lock()
		if err != nil {
			return err
		}
	}
	return nil
}

// Append submits one transaction and waits for its receipt. If ctx ends first, the transaction stays queued, and the
// error wraps ErrOutcomeUnknown. If 256 MiB are unacknowledged until then, it is refused with OVERLOADED instead.
func (p *Producer) Append(ctx context.Context, events []*genpinv1.Event, checkpoint []byte) (*genpinv1.AppendResponse, error) {
	var receipt *genpinv1.AppendResponse
	done := make(chan error, 1)
	item := submission{checkpoint: bytes.Clone(checkpoint), callback: func(response *genpinv1.AppendResponse, err error) {
		receipt = response
		done <- err
	}}
	switch err := p.enqueueWithinWindow(ctx, item, newTransactionContent(events), appendWindowBytes); {
	case err == nil:
	case errors.Is(err, ctx.Err()):
		return nil, apierror.New(apierror.Overloaded, "the transaction was not queued: stream %q has %d unacknowledged bytes, which is the limit",
			p.state.Stream, appendWindowBytes)
	default:
		return nil, err
	}
	select {
	case err := <-done:
		return receipt, err
	case <-ctx.Done():
		return nil, newOutcomeUnknown(ctx.Err())
	}
}

// Flush waits until every transaction that was submitted before the call has its outcome, and returns the producer's
// failure, if any. If ctx ends first, the transactions stay queued, and the error wraps ErrOutcomeUnknown.
func (p *Producer) Flush(ctx context.Context) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	lastNumber := p.lastNumber
	if err := p.waitUntilLocked(ctx, func() bool { return p.completedNumber >= lastNumber }); err != nil {
		return newOutcomeUnknown(err)
	}
	return p.err
}

// Close stops the producer without flushing. Unacknowledged transactions get ErrClosed. It is wrapped in
// ErrOutcomeUnknown for those that may be saved; the next producer's resume state tells which are.
func (p *Producer) Close() {
	p.cancel()
	<-p.stopped
}

// completeSubmissions gives one outcome to items, which are the oldest submissions without one.
func (p *Producer) completeSubmissions(items []submission, receipt *genpinv1.AppendResponse, err error) {
	byteCount := 0
	for _, item := range items {
		if item.callback != nil {
			item.callback(receipt, err)
		}
		byteCount += item.getWindowBytes()
	}
	p.mutex.Lock()
	p.windowBytes -= byteCount
	p.completedNumber += uint64(len(items))
	p.mutex.Unlock()
	p.completion.Notify()
}

// fail stops the producer and gives every unacknowledged transaction its error.
func (p *Producer) fail(cause error) {
	p.mutex.Lock()
	var first, later []submission
	for _, request := range p.requests {
		if request.mayBeSaved {
			first = append(first, later...)
			first, later = append(first, request.items...), nil
		} else {
			later = append(later, request.items...)
		}
	}
	later = append(later, p.queue...)
	p.failure, p.err, p.requests, p.queue = cause, cause, nil, nil
	if len(first) > 0 {
		p.err = newOutcomeUnknown(cause)
	} else if len(later) > 0 {
		first, later = later[:1], later[1:]
	}
	p.mutex.Unlock()
	p.completeSubmissions(first, nil, p.err)
	p.completeSubmissions(later, nil, newProducerFailed(cause))
}
