package capture

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/wait"
)

// A transaction that reaches either limit is staged in parts of this size.
const (
	partBytes      = 2 << 20
	partEventCount = 10_000
)

const openRetryDelay = time.Second

// writer collects events into transactions of any size, and submits them with their checkpoint.
type writer struct {
	client *client.Client
	logger *slog.Logger
	// producerMutex lets reportStatus run beside reset. Other methods are for one goroutine at a time.
	producerMutex sync.Mutex
	producer      *client.Producer
	// requestID is that of the call that opened producer.
	requestID uint64

	// checkpoint describes the state after the added events, and submitted that after the last transaction.
	checkpoint, submitted checkpoint
	// isPositionVerified is true once the slot has proved that it continues the submitted state.
	isPositionVerified bool
	// acknowledged is nil until a checkpoint of this attempt is saved. Any goroutine may read it.
	acknowledged atomic.Pointer[checkpointHeader]

	events    []*genpinv1.Event
	byteCount int
	isStaging bool
	// interrupted is the resume position of the copy whose parts an earlier attempt has staged, if any.
	interrupted []byte
}

func openWriter(ctx context.Context, genpin *client.Client, logger *slog.Logger, stream string) (*writer, error) {
	w := &writer{client: genpin, logger: logger}
	return w, w.openProducer(ctx, stream, rand.Uint64(), client.ResumeTransaction())
}

func (w *writer) openProducer(ctx context.Context, stream string, requestID uint64, options ...client.ProducerOption) error {
	// A failed call may still arrive, and would fence the producer of a later one that had another request id.
	options = append(options, client.FollowSource(), func(request *genpinv1.OpenStreamRequest) { request.RequestId = requestID })
	producer, err := w.client.OpenProducer(ctx, stream, options...)
	for err != nil && isTransient(err) && wait.Sleep(ctx, openRetryDelay) == nil {
		w.logger.Warn("opening the stream again", "error", err)
		producer, err = w.client.OpenProducer(ctx, stream, options...)
	}
	if err != nil {
		return err
	}
	if w.submitted, err = decodeCheckpoint(producer.GetResumeState().SourceCheckpoint); err != nil {
		producer.Close()
		return err
	}
	if w.producer != nil {
		w.producer.Close()
	}
	w.producer = producer
	w.requestID = requestID
	w.interrupted = producer.GetResumeState().ResumePosition
	w.isStaging = len(w.interrupted) > 0
	w.rewind()
	return nil
}

// reset discards an unfinished transaction, and waits until checkpoint is the saved one. With the option
// ResumeTransaction, it keeps the parts of a copy.
func (w *writer) reset(ctx context.Context, options ...client.ProducerOption) error {
	w.producerMutex.Lock()
	defer w.producerMutex.Unlock()
	if err := w.producer.Flush(ctx); err != nil {
		return err
	}
	if w.isStaging {
		// An unconditional request would fence another capture that has started since the last acknowledgement.
		options = append(options, func(request *genpinv1.OpenStreamRequest) { request.PreviousRequestId = w.requestID })
		return w.openProducer(ctx, w.producer.GetResumeState().Stream, rand.Uint64(), options...)
	}
	w.rewind()
	return nil
}

// reopenAfterExpiry replaces a fenced producer. It succeeds only if the outbox has discarded idle staged parts, and
// fences nobody: unless the writer's request is still the last that opened the stream, the outdated epoch is refused.
func (w *writer) reopenAfterExpiry(ctx context.Context) error {
	state := w.producer.GetResumeState()
	return w.openProducer(ctx, state.Stream, w.requestID, func(request *genpinv1.OpenStreamRequest) {
		request.ExpectedEpoch, request.PreviousRequestId = state.Epoch, w.requestID
	})
}

func (w *writer) rewind() {
	w.checkpoint = w.submitted.clone()
	w.isPositionVerified = false
	w.acknowledged.Store(nil)
	w.clearEvents()
}

func (w *writer) reportStatus(ctx context.Context, text string) error {
	w.producerMutex.Lock()
	defer w.producerMutex.Unlock()
	return w.producer.SetSourceStatus(ctx, text)
}

func (w *writer) hasEvents() bool { return w.isStaging || len(w.events) > 0 }

func (w *writer) clearEvents() {
	clear(w.events)
	w.events = w.events[:0]
	w.byteCount = 0
}

func (w *writer) addEvents(ctx context.Context, events ...*genpinv1.Event) error {
	for _, event := range events {
		w.events = append(w.events, event)
		w.byteCount += event.SizeVT()
		if w.byteCount >= partBytes || len(w.events) >= partEventCount {
			if err := w.stageEvents(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *writer) stageEvents(ctx context.Context) error {
	if len(w.events) == 0 {
		return nil
	}
	return w.stageWithPosition(ctx, nil)
}

// stageWithPosition stages the added events, even if there are none.
func (w *writer) stageWithPosition(ctx context.Context, resumePosition []byte) error {
	w.isStaging = true
	defer w.clearEvents()
	return w.producer.StageWithPosition(ctx, w.events, resumePosition)
}

// addBatch adds the events of a batch, and advances the checkpoint. It calls onBoundary at each boundary, and stops at
// its error. Otherwise it returns the batch's error.
func (w *writer) addBatch(ctx context.Context, received *batch, onBoundary func(current boundary, isLast bool) error) error {
	<-received.converted
	addedRowCount := 0
	for index, current := range received.boundaries {
		if err := w.addRows(ctx, received, addedRowCount, current.rowCount); err != nil {
			return err
		}
		addedRowCount = current.rowCount
		w.isPositionVerified = true
		w.checkpoint.Position = max(w.checkpoint.Position, current.position)
		if current.committed.EndPosition != 0 {
			w.checkpoint.History = current.committed
		}
		if err := onBoundary(current, index == len(received.boundaries)-1); err != nil {
			return err
		}
	}
	if received.err != nil {
		return received.err
	}
	return w.addRows(ctx, received, addedRowCount, len(received.rows))
}

// addRows adds the events of received.rows[start:end].
func (w *writer) addRows(ctx context.Context, received *batch, start, end int) error {
	for _, row := range received.rows[start:end] {
		if row.digestChange != 0 {
			w.checkpoint.keyDigests[row.relation.table.root.quotedName] += row.digestChange
		}
	}
	return w.addEvents(ctx, received.events[received.eventCounts[start]:received.eventCounts[end]]...)
}

// submit queues the added events, if any, and the checkpoint as one transaction.
func (w *writer) submit(ctx context.Context) error {
	w.checkpoint.trackDivergence(w.submitted.checkpointHeader)
	header := w.checkpoint.checkpointHeader
	callback := func(_ *genpinv1.AppendResponse, err error) {
		if err == nil {
			w.acknowledged.Store(&header)
		}
	}
	var err error
	if !w.isStaging {
		err = w.producer.Submit(ctx, w.events, w.checkpoint.encode(), callback)
	} else if err = w.stageEvents(ctx); err == nil {
		err = w.producer.Commit(ctx, w.checkpoint.encode(), callback)
	}
	if err != nil {
		return err
	}
	w.submitted = w.checkpoint.clone()
	w.interrupted = nil
	w.isStaging = false
	w.clearEvents()
	return nil
}

// save submits and waits for the acknowledgement.
func (w *writer) save(ctx context.Context) error {
	if err := w.submit(ctx); err != nil {
		return err
	}
	return w.producer.Flush(ctx)
}

// getAcknowledgedHeader returns the zero value until a checkpoint of this attempt is saved.
func (w *writer) getAcknowledgedHeader() checkpointHeader {
	if header := w.acknowledged.Load(); header != nil {
		return *header
	}
	return checkpointHeader{}
}
