package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/bench/source"
	"github.com/bilmora/genpin/internal/bench/stats"
	"github.com/bilmora/genpin/internal/cluster"
)

// pipelinedChunkCount is the number of backfill chunks in flight.
const pipelinedChunkCount = 4

// Fault runs beside the load of a step, from the end of the warm-up. The load lasts until it has returned
// and Step.Duration has passed. It must leave a cluster that can publish and serve every acknowledged write,
// and no goroutine that uses the Step. Its error is a failure of the run.
type Fault func(ctx context.Context, step *Step) error

// GetElapsed returns the time since the end of the warm-up.
func (s *Step) GetElapsed() time.Duration { return s.run.getTime() - s.recorder.startTime }

// GetLeaseRemaining returns how long lease is still valid; it is negative once it has expired.
func (s *Step) GetLeaseRemaining(lease Lease) time.Duration { return lease.ExpiresAt - s.run.getTime() }

// GetGenerations returns the highest generations that this worker has seen acknowledged and published.
func (s *Step) GetGenerations() (acknowledged, published uint64) {
	_, published = s.run.writer.getPublished()
	return s.run.checker.GetAcknowledgedGeneration(), published
}

// ExpectErrors declares which failed reads are expected from now on; nil expects none. They still count
// as errors and as infinite latency, but not in unexpected_error_count. isExpected must not block.
func (s *Step) ExpectErrors(isExpected func(Outcome) bool) {
	s.reader.isErrorExpected.Store(&isExpected)
}

// ObserveReads passes the outcome of every read of this worker's load to observe; nil ends that.
// observe is called concurrently and must not block.
func (s *Step) ObserveReads(observe func(Outcome)) { s.reader.observer.Store(&observe) }

// ObserveAppends passes every acknowledged transaction of this worker's load to observe, with the index of its
// stream and its latency from the scheduled time. observe is called concurrently and must not block.
func (s *Step) ObserveAppends(observe func(stream int, latency time.Duration)) {
	s.run.writer.observer.Store(&observe)
}

// GetReadRate returns this worker's planned reads per second.
func (s *Step) GetReadRate() float64 { return s.rate / float64(s.run.options.getWorkerCount()) }

// ScaleReadRate makes this worker send a positive factor times its planned reads per second.
func (s *Step) ScaleReadRate(factor float64) { s.readRateFactor.Store(math.Float64bits(factor)) }

func (s *Step) getScaledReadRate() float64 {
	return s.GetReadRate() * math.Float64frombits(s.readRateFactor.Load())
}

// AllowExits sets whether a node of a local cluster may end by itself. By default that ends the run.
func (s *Step) AllowExits(isAllowed bool) { s.allowsExits.Store(isAllowed) }

// SendRead sends one read outside the load and waits for it. It is checked like any other, but not measured.
// read.Timeout must be set.
func (s *Step) SendRead(read Read) Outcome { return s.reader.sendAndWait(read) }

// Summarize returns this worker's completed operations that were scheduled in the whole seconds overlapping
// [from, to), on the clock of GetElapsed. A negative from selects the warm-up instead.
func (s *Step) Summarize(from, to time.Duration) *stats.Interval {
	s.recorder.mutex.Lock()
	defer s.recorder.mutex.Unlock()
	if from < 0 {
		warmUp := &stats.Interval{}
		warmUp.Merge(&s.recorder.timeline.WarmUp)
		return warmUp
	}
	return s.recorder.timeline.Summarize(from, to)
}

// MeasureRSS returns the resident bytes of those nodes that answer, by name.
func (s *Step) MeasureRSS(ctx context.Context, nodes []*cluster.Node) map[string]int64 {
	return s.monitor.sampleNodes(ctx, nodes, scrapeSpacing)
}

// SetFigure adds a number to the result's "figures".
func (s *Step) SetFigure(name string, value float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.share.Figures[name] = value
}

// ReportViolation records that a promise, such as "P4", was broken.
func (s *Step) ReportViolation(promise, format string, arguments ...any) {
	s.run.checker.ReportViolation(promise, format, arguments...)
}

func countBulkTransactions(edgeCount int) int {
	return (edgeCount + source.BulkEdgesPerTransaction - 1) / source.BulkEdgesPerTransaction
}

// AppendBulkEdges appends edgeCount edges as ordinary transactions, as fast as the outbox accepts them, on keys
// that the live load writes too. It returns the generation that holds them all. Calls must not overlap.
func (s *Step) AppendBulkEdges(ctx context.Context, edgeCount int) (generation uint64, err error) {
	w := s.run.writer
	for range countBulkTransactions(edgeCount) {
		if err := w.submitTransaction(ctx, w.bulkProducer, source.BulkStream, func(_ int, acknowledged uint64, _ error) { generation = acknowledged }); err != nil {
			return 0, err
		}
	}
	if err := w.bulkProducer.Flush(ctx); err != nil {
		w.bulkProducer.Close()
		return 0, err
	}
	return generation, nil
}

// RunBackfill writes the edges of AppendBulkEdges through the backfill API, at most
// Dataset.GetBulkEdgeCount of them. It returns once they are all bound to a generation. Calls must not overlap.
func (s *Step) RunBackfill(ctx context.Context, edgeCount int) (*genpinv1.BackfillState, error) {
	const store = genpinv1.Store_STORE_GRAPH
	state, err := s.Client.BeginBackfill(ctx, store, fmt.Sprintf("bench-%d", s.run.getTime()))
	if err != nil {
		return nil, fmt.Errorf("begin the backfill: %w", err)
	}
	backfill := source.Backfill{
		BeginGeneration: state.BeginGeneration,
		ChunkCount:      min(countBulkTransactions(edgeCount), s.Dataset.GetBulkEdgeCount()/source.BulkEdgesPerTransaction),
	}
	s.run.checker.RecordBackfill(backfill)
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(pipelinedChunkCount)
	for sequence := uint64(1); sequence <= uint64(backfill.ChunkCount) && groupContext.Err() == nil; sequence++ {
		group.Go(func() error {
			events := s.Dataset.BuildEvents(s.Dataset.GenerateChunk(backfill, sequence))
			chunk := &genpinv1.BackfillChunk{Store: store, BeginGeneration: backfill.BeginGeneration, Sequence: sequence, Events: events}
			if _, err := s.Client.StageBackfillChunk(groupContext, chunk); err != nil {
				return fmt.Errorf("stage backfill chunk %d: %w", sequence, err)
			}
			return nil
		})
	}
	if err := cmp.Or(group.Wait(), ctx.Err()); err != nil {
		return nil, err
	}
	if state, err = s.Client.EndBackfill(ctx, &genpinv1.EndBackfillRequest{Store: store, BeginGeneration: backfill.BeginGeneration}); err != nil {
		return nil, fmt.Errorf("end the backfill: %w", err)
	}
	backfill.EndGeneration = state.EndGeneration
	s.run.checker.RecordBackfill(backfill)
	s.run.writer.recordPosition(position{state.EndGeneration, state.SessionToken})
	return state, nil
}
