package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/bench/check"
	"github.com/bilmora/genpin/internal/bench/source"
	"github.com/bilmora/genpin/internal/bench/stats"
)

// position is a generation and a session token for it.
type position struct {
	Generation   uint64
	SessionToken string
}

type publication struct {
	generation uint64
	time       time.Duration
}

type unpublishedTransaction struct {
	recorder    *recorder
	generation  uint64
	scheduledAt time.Duration
}

// writer submits this worker's transactions, gives their receipts to the checker, and measures their visibility.
type writer struct {
	run *run
	// producers[i] holds stream firstStream+i. Worker 0 also has a bulkProducer.
	firstStream  int
	producers    []*client.Producer
	bulkProducer *client.Producer
	published    atomic.Uint64
	observer     atomic.Pointer[func(stream int, latency time.Duration)]

	mutex        sync.Mutex
	newest       position
	publications []publication
	unpublished  []unpublishedTransaction
}

func newWriter(ctx context.Context, r *run) (w *writer, err error) {
	streamCount := r.options.Profile.StreamCount
	w = &writer{run: r, firstStream: r.options.WorkerIndex * streamCount}
	for i := range streamCount {
		producer, err := r.openProducer(ctx, "live", w.firstStream+i)
		if err != nil {
			return nil, err
		}
		w.producers = append(w.producers, producer)
	}
	if r.options.WorkerIndex == 0 && r.options.Fault != nil {
		w.bulkProducer, err = r.openProducer(ctx, "bulk", 0)
	}
	return w, err
}

func (w *writer) listProducers() []*client.Producer {
	if w.bulkProducer == nil {
		return w.producers
	}
	return append(slices.Clip(w.producers), w.bulkProducer)
}

// submitTransaction submits the next transaction of a stream. Calls for one stream must not overlap. After
// an error the stream's sequence numbers no longer match the model's, so it must not be used again.
func (w *writer) submitTransaction(ctx context.Context, producer *client.Producer, stream int, onOutcome func(eventCount int, generation uint64, err error)) error {
	checker, dataset := w.run.checker, w.run.dataset
	var buffer [16]source.Write
	events := dataset.BuildEvents(dataset.GenerateTransaction(buffer[:], stream, checker.RecordSubmission(stream)))
	eventCount := len(events)
	complete := func(response *genpinv1.AppendResponse, err error) {
		if err != nil {
			checker.RecordReceipt(check.Receipt{Stream: stream, Generation: check.UnknownGeneration, IsUpperBound: true})
			onOutcome(eventCount, 0, err)
			return
		}
		checker.RecordReceipt(check.Receipt{
			Stream: stream, Generation: response.Generation, Partition: response.Partition, Offset: response.Offset, IsUpperBound: response.IsUpperBound,
		})
		w.recordPosition(position{response.Generation, response.SessionToken})
		onOutcome(eventCount, response.Generation, nil)
	}
	err := producer.Submit(ctx, events, nil, complete)
	if err != nil {
		producer.Close() // the earlier transactions get their outcomes first
		complete(nil, err)
	}
	return err
}

func (w *writer) recordPosition(acknowledged position) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if acknowledged.Generation > w.newest.Generation {
		w.newest = acknowledged
	}
}

// generateWrites submits transactions on the schedule of pace. Those that are still not submitted when
// ctx ends, because the outbox accepts too few, count as errors.
func (w *writer) generateWrites(ctx context.Context, pace pacer, startTime time.Duration, recorder *recorder) (failure error) {
	random := w.run.dataset.NewRandom(uint64(pace.random), 0)
	pace.run(startTime, func(scheduledAt time.Duration) {
		if failure != nil {
			recorder.recordTransaction(scheduledAt, 0, failure)
			return
		}
		i := random.IntN(len(w.producers))
		failure = w.submitTransaction(ctx, w.producers[i], w.firstStream+i, func(eventCount int, generation uint64, err error) {
			if recorder.recordTransaction(scheduledAt, eventCount, err); err == nil {
				if observer := w.observer.Load(); observer != nil {
					(*observer)(i, w.run.getTime()-scheduledAt)
				}
				w.mutex.Lock()
				defer w.mutex.Unlock()
				w.unpublished = append(w.unpublished, unpublishedTransaction{recorder, generation, scheduledAt})
			}
		})
	})
	return failure
}

// flush waits for the outcome of every transaction, and returns the newest acknowledged position.
// Outcomes that are missing when ctx ends stay unknown.
func (w *writer) flush(ctx context.Context) (newest position, failure error) {
	for _, producer := range w.listProducers() {
		if err := producer.Flush(ctx); err != nil {
			producer.Close()
			failure = cmp.Or(failure, fmt.Errorf("stream %s: %w", producer.GetResumeState().Stream, err))
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.newest, failure
}

func (w *writer) close() {
	for _, producer := range w.listProducers() {
		producer.Close()
	}
}

// recordPublication notes when this worker first learned that generation is published.
func (w *writer) recordPublication(generation uint64) {
	if generation <= w.published.Load() {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if generation > w.published.Load() {
		w.published.Store(generation)
		w.publications = append(w.publications, publication{generation, w.run.getTime()})
	}
}

// measureVisibility records the visibility of the acknowledged transactions that have been published.
func (w *writer) measureVisibility() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	published := w.published.Load()
	w.unpublished = slices.DeleteFunc(w.unpublished, func(t unpublishedTransaction) bool {
		if t.generation > published {
			return false
		}
		i := sort.Search(len(w.publications), func(i int) bool { return w.publications[i].generation >= t.generation })
		t.recorder.recordVisibility(t.scheduledAt, w.publications[i].time-t.scheduledAt)
		return true
	})
}

// finishVisibility counts the transactions that are still not published as never visible.
func (w *writer) finishVisibility() {
	w.measureVisibility()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, t := range w.unpublished {
		t.recorder.recordVisibility(t.scheduledAt, stats.Infinite)
	}
	w.unpublished = nil
}
