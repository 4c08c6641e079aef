package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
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

// publicationLog has the times at which the clients of one site learned of generations. The writer's mutex guards changes.
type publicationLog struct {
	newest       atomic.Uint64
	publications []publication
}

// findTime returns when the site first knew of generation or a later one. It needs generation <= newest.
func (l *publicationLog) findTime(generation uint64) time.Duration {
	index := sort.Search(len(l.publications), func(i int) bool { return l.publications[i].generation >= generation })
	return l.publications[index].time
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
	// siteLogs is by site.
	siteLogs []publicationLog
	observer atomic.Pointer[func(stream int, latency time.Duration)]

	mutex       sync.Mutex
	newest      position
	unpublished []unpublishedTransaction
}

func newWriter(ctx context.Context, r *run) (w *writer, err error) {
	streamCount := r.options.Profile.StreamCount
	w = &writer{run: r, firstStream: r.options.WorkerIndex * streamCount, siteLogs: make([]publicationLog, len(r.Sites))}
	for i := range streamCount {
		producer, err := r.openProducer(ctx, r.Sites[r.GetStreamSite(i)].client, "live", w.firstStream+i)
		if err != nil {
			return nil, err
		}
		w.producers = append(w.producers, producer)
	}
	if r.options.WorkerIndex == 0 && r.options.Fault != nil {
		w.bulkProducer, err = r.openProducer(ctx, r.Client, "bulk", 0)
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

// listSiteStreams returns the indexes in producers of the streams of one site.
func (w *writer) listSiteStreams(site int) (streams []int) {
	for stream := range w.producers {
		if w.run.GetStreamSite(stream) == site {
			streams = append(streams, stream)
		}
	}
	return streams
}

// generateWrites submits transactions of streams on the schedule of pace. Those that are still not submitted when
// ctx ends, because the outbox accepts too few, count as errors.
func (w *writer) generateWrites(ctx context.Context, streams []int, pace pacer, startTime time.Duration, recorder *recorder) (failure error) {
	random := w.run.dataset.NewRandom(uint64(pace.random), 0)
	pace.run(startTime, func(scheduledAt time.Duration) {
		if failure != nil {
			recorder.recordTransaction(scheduledAt, 0, 0, failure)
			return
		}
		i := streams[random.IntN(len(streams))]
		failure = w.submitTransaction(ctx, w.producers[i], w.firstStream+i, func(eventCount int, generation uint64, err error) {
			latency := w.run.getTime() - scheduledAt
			if recorder.recordTransaction(scheduledAt, latency, eventCount, err); err == nil {
				if observer := w.observer.Load(); observer != nil {
					(*observer)(i, latency)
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

// recordPublication notes when this worker's clients at a site first learned that generation is published.
func (w *writer) recordPublication(site int, generation uint64) {
	log := &w.siteLogs[site]
	if generation <= log.newest.Load() {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if generation > log.newest.Load() {
		log.newest.Store(generation)
		log.publications = append(log.publications, publication{generation, w.run.getTime()})
	}
}

// getPublished returns the newest generation that is readable at every site, and that which is readable at any.
func (w *writer) getPublished() (everywhere, anywhere uint64) {
	everywhere = math.MaxUint64
	for site := range w.siteLogs {
		newest := w.siteLogs[site].newest.Load()
		everywhere = min(everywhere, newest)
		anywhere = max(anywhere, newest)
	}
	return everywhere, anywhere
}

// measureVisibility records the visibility of the acknowledged transactions that are readable at every site.
func (w *writer) measureVisibility() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	published, _ := w.getPublished()
	w.unpublished = slices.DeleteFunc(w.unpublished, func(t unpublishedTransaction) bool {
		if t.generation > published {
			return false
		}
		var visibleAt time.Duration
		for site := range w.siteLogs {
			visibleAt = max(visibleAt, w.siteLogs[site].findTime(t.generation))
		}
		t.recorder.recordVisibility(t.scheduledAt, visibleAt-t.scheduledAt)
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
