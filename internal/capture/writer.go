package capture

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/wait"
)

// A transaction that reaches either limit is staged in parts of this size.
const (
	partBytes      = 2 << 20
	PartEventCount = 10_000
)

const openRetryDelay = time.Second

// Writer collects events into transactions of any size, and submits them with their checkpoint.
type Writer struct {
	client *client.Client
	logger *slog.Logger
	// declarations are options of every call that opens the stream.
	declarations []client.ProducerOption
	// producerMutex lets reportStatus run beside Reset. Other methods are for one goroutine at a time.
	producerMutex sync.Mutex
	producer      *client.Producer
	// requestID is that of the call that opened producer.
	requestID uint64

	// checkpoint is that of the last submitted transaction.
	checkpoint []byte

	events    []*genpinv1.Event
	byteCount int
	isStaging bool
	// resumePosition is the resume position of the copy whose parts an earlier attempt has staged, if any.
	resumePosition []byte
}

func openWriter(ctx context.Context, genpin *client.Client, logger *slog.Logger, stream string,
	declarations ...client.ProducerOption,
) (*Writer, error) {
	w := &Writer{client: genpin, logger: logger, declarations: declarations}
	return w, w.openProducer(ctx, stream, rand.Uint64(), client.ResumeTransaction())
}

func (w *Writer) openProducer(ctx context.Context, stream string, requestID uint64, options ...client.ProducerOption) error {
	options = append(options, w.declarations...)
	// A failed call may still arrive, and would fence the producer of a later one that had another request id.
	options = append(options, client.FollowSource(), func(request *genpinv1.OpenStreamRequest) { request.RequestId = requestID })
	producer, err := w.client.OpenProducer(ctx, stream, options...)
	for err != nil && IsTransient(err) && wait.Sleep(ctx, openRetryDelay) == nil {
		w.logger.Warn("opening the stream again", "error", err)
		producer, err = w.client.OpenProducer(ctx, stream, options...)
	}
	if err != nil {
		return err
	}
	if w.producer != nil {
		w.producer.Close()
	}
	w.producer = producer
	w.requestID = requestID
	w.checkpoint = producer.GetResumeState().SourceCheckpoint
	w.resumePosition = producer.GetResumeState().ResumePosition
	w.isStaging = len(w.resumePosition) > 0
	w.clearEvents()
	return nil
}

// Reset discards an unfinished transaction, and waits until GetCheckpoint is the saved one. With the option
// ResumeTransaction, it keeps the parts of a copy.
func (w *Writer) Reset(ctx context.Context, options ...client.ProducerOption) error {
	w.producerMutex.Lock()
	defer w.producerMutex.Unlock()
	if err := w.producer.Flush(ctx); err != nil {
		return err
	}
	if w.isStaging {
		return w.replaceProducer(ctx, options...)
	}
	w.clearEvents()
	return nil
}

// replaceProducer starts the stream's next epoch, also after the outbox has refused a transaction. It fails, and fences
// nobody, if another capture has opened the stream since.
func (w *Writer) replaceProducer(ctx context.Context, options ...client.ProducerOption) error {
	options = append(options, func(request *genpinv1.OpenStreamRequest) { request.PreviousRequestId = w.requestID })
	return w.openProducer(ctx, w.producer.GetResumeState().Stream, rand.Uint64(), options...)
}

// reopenAfterExpiry replaces a fenced producer. It succeeds only if the outbox has discarded idle staged parts, and
// fences nobody: unless the writer's request is still the last that opened the stream, the outdated epoch is refused.
func (w *Writer) reopenAfterExpiry(ctx context.Context) error {
	state := w.producer.GetResumeState()
	return w.openProducer(ctx, state.Stream, w.requestID, func(request *genpinv1.OpenStreamRequest) {
		request.ExpectedEpoch, request.PreviousRequestId = state.Epoch, w.requestID
	})
}

func (w *Writer) reportStatus(ctx context.Context, text string) error {
	w.producerMutex.Lock()
	defer w.producerMutex.Unlock()
	return w.producer.SetSourceStatus(ctx, text)
}

// GetCheckpoint returns the checkpoint of the last submitted transaction.
func (w *Writer) GetCheckpoint() []byte { return w.checkpoint }

// GetResumePosition returns the position of the staged parts that Reset or the opening of the stream has kept, or nil.
func (w *Writer) GetResumePosition() []byte { return w.resumePosition }

// IsStaging reports whether the unfinished transaction has staged parts.
func (w *Writer) IsStaging() bool { return w.isStaging }

// HasEvents reports whether there is an unfinished transaction.
func (w *Writer) HasEvents() bool { return w.isStaging || len(w.events) > 0 }

func (w *Writer) clearEvents() {
	clear(w.events)
	w.events = w.events[:0]
	w.byteCount = 0
}

// AddEvents adds events to the unfinished transaction, and stages each full part.
func (w *Writer) AddEvents(ctx context.Context, events ...*genpinv1.Event) error {
	for _, event := range events {
		w.events = append(w.events, event)
		w.byteCount += event.SizeVT()
		if w.byteCount >= partBytes || len(w.events) >= PartEventCount {
			if err := w.stageEvents(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *Writer) stageEvents(ctx context.Context) error {
	if len(w.events) == 0 {
		return nil
	}
	return w.StageWithPosition(ctx, nil)
}

// StageWithPosition stages the added events, even if there are none.
func (w *Writer) StageWithPosition(ctx context.Context, resumePosition []byte) error {
	w.isStaging = true
	defer w.clearEvents()
	return w.producer.StageWithPosition(ctx, w.events, resumePosition)
}

// Submit queues the added events, if any, and checkpoint as one transaction. It calls onSaved from another goroutine
// once the outbox has acknowledged it.
func (w *Writer) Submit(ctx context.Context, checkpoint []byte, onSaved func()) error {
	callback := func(_ *genpinv1.AppendResponse, err error) {
		if err == nil {
			onSaved()
		}
	}
	var err error
	if !w.isStaging {
		err = w.producer.Submit(ctx, w.events, checkpoint, callback)
	} else if err = w.stageEvents(ctx); err == nil {
		err = w.producer.Commit(ctx, checkpoint, callback)
	}
	if err != nil {
		return err
	}
	w.checkpoint = checkpoint
	w.resumePosition = nil
	w.isStaging = false
	w.clearEvents()
	return nil
}

// Flush waits until the outbox has acknowledged everything that was submitted or staged.
func (w *Writer) Flush(ctx context.Context) error { return w.producer.Flush(ctx) }
