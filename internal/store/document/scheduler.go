package document

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bilmora/genpin/internal/vector"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	// maxPassQueries bounds the queries of a pass, and so its memory and duration.
	maxPassQueries = 128
	// The queue is divided into passes of about passDuration of work, and of at least an efficient batch. Each pass may
	// cost a wake-up, and makes its own reads of the shared tables.
	passDuration = 300 * time.Microsecond
	// maxQuickDuration is the longest search that may run on the goroutine that receives further requests. A longer
	// one would make them queue.
	maxQuickDuration = 150 * time.Microsecond
	// maxQueryDuration keeps one preempted pass from dominating scheduler.queryDuration.
	maxQueryDuration = 500 * time.Microsecond
	// durationGainDivisor is the inverse weight of a pass in scheduler.queryDuration.
	durationGainDivisor = 16
)

// searcher answers queries of type Q with results of type R, like a vector.Searcher.
type searcher[Q, R any] interface {
	Search(queries []Q, parallelize vector.Parallelizer) []R
	GetEfficientBatchSize() int
}

// scheduler runs the queries of concurrent calls on a bounded number of cores, in the order of their arrival.
//
// The queries wait in one queue, from which each busy core takes its next pass. A caller runs passes itself until all
// its queries are taken, so a short call involves no other goroutine.
//
// Invariant: while a core is idle, every pass of the queue has a helper on its way, unless the queue is less than an
// efficient batch and a pass is running. There is no timer.
type scheduler[Q, R any] struct {
	searcher  searcher[Q, R]
	coreCount int
	helpers   *wait.Workers
	// helperTask is runHelper.
	helperTask func()

	mutex         sync.Mutex
	idleCoreCount int
	// passCount passes are running. wakingCount helpers have a core, and have not looked at the queue yet.
	passCount, wakingCount int
	// queue has the calls with a query that no pass has taken. Those queries are queuedCount.
	queue       []*call[Q, R]
	queuedCount int
	// queryDuration is a moving average of the time per query.
	queryDuration time.Duration
}

type call[Q, R any] struct {
	queries []Q
	results []R
	// takenCount of queries have been taken by passes. It needs scheduler.mutex.
	takenCount int
	// unanswered counts the queries without a result.
	unanswered sync.WaitGroup
}

// callRange is the queries [first, end) of a call.
type callRange[Q, R any] struct {
	*call[Q, R]
	first, end int
}

func newScheduler[Q, R any](coreCount int, searcher searcher[Q, R]) *scheduler[Q, R] {
	s := &scheduler[Q, R]{
		searcher:      searcher,
		coreCount:     coreCount,
		helpers:       wait.NewWorkers(),
		idleCoreCount: coreCount,
	}
	s.helperTask = s.runHelper
	return s
}

// isQuick reports whether a call of queryCount queries would start at once and take at most maxQuickDuration.
func (s *scheduler[Q, R]) isQuick(queryCount int) bool {
	if s.searcher.GetEfficientBatchSize() > 1 {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.idleCoreCount > 0 && time.Duration(s.queuedCount+queryCount)*s.queryDuration <= maxQuickDuration
}

// search returns one result per query.
func (s *scheduler[Q, R]) search(queries []Q) []R {
	if len(queries) == 0 {
		return nil
	}
	own := &call[Q, R]{queries: queries, results: make([]R, len(queries))}
	own.unanswered.Add(len(queries))
	s.mutex.Lock()
	s.queue = append(s.queue, own)
	s.queuedCount += len(queries)
	if s.idleCoreCount > 0 {
		s.idleCoreCount--
		for own.takenCount < len(queries) && s.runPassLocked() {
		}
		s.idleCoreCount++
		s.startHelpersLocked()
	}
	s.mutex.Unlock()
	own.unanswered.Wait()
	return own.results
}

// countPassesLocked returns the number of passes into which the queue is divided, or 0 if it should wait for more
// queries. A backlog makes longer passes, which are cheaper for each query of a full scan.
func (s *scheduler[Q, R]) countPassesLocked() int {
	if s.queuedCount == 0 {
		return 0
	}
	batchSize := s.searcher.GetEfficientBatchSize()
	if s.passCount > 0 && s.queuedCount < batchSize {
		return 0
	}
	work := time.Duration(s.queuedCount) * s.queryDuration
	count := min(int((work+passDuration/2)/passDuration), s.queuedCount/batchSize, s.coreCount)
	return max(count, (s.queuedCount+maxPassQueries-1)/maxPassQueries)
}

// startHelpersLocked gives idle cores to the passes of the queue.
func (s *scheduler[Q, R]) startHelpersLocked() {
	for range min(s.countPassesLocked()-s.wakingCount, s.idleCoreCount) {
		s.idleCoreCount--
		s.wakingCount++
		s.helpers.Go(s.helperTask)
	}
}

// runHelper runs passes on the core that startHelpersLocked took, until the queue has none.
func (s *scheduler[Q, R]) runHelper() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.wakingCount--
	for s.runPassLocked() {
	}
	s.idleCoreCount++
}

// runPassLocked answers the first pass of the queue on the caller's core, and reports whether there was one. It
// releases s.mutex meanwhile.
func (s *scheduler[Q, R]) runPassLocked() bool {
	passCount := s.countPassesLocked()
	if passCount == 0 {
		return false
	}
	queryCount := (s.queuedCount + passCount - 1) / passCount
	ranges := s.takeQueriesLocked(make([]callRange[Q, R], 0, 4), queryCount)
	s.passCount++
	s.startHelpersLocked()
	isSaturated := s.idleCoreCount == 0 && s.queuedCount > 0
	s.mutex.Unlock()

	start := time.Now()
	s.answerRanges(ranges)
	sample := min(time.Since(start)/time.Duration(queryCount), maxQueryDuration)
	if isSaturated {
		// A caller that this pass has woken would otherwise wait for a processor until the queue is empty.
		runtime.Gosched()
	}

	s.mutex.Lock()
	s.queryDuration += (sample - s.queryDuration) / durationGainDivisor
	s.passCount--
	return true
}

// takeQueriesLocked removes the first queryCount queries from the queue, and appends them to ranges.
func (s *scheduler[Q, R]) takeQueriesLocked(ranges []callRange[Q, R], queryCount int) []callRange[Q, R] {
	s.queuedCount -= queryCount
	finishedCount := 0
	for queryCount > 0 {
		next := s.queue[finishedCount]
		taken := callRange[Q, R]{next, next.takenCount, min(next.takenCount+queryCount, len(next.queries))}
		ranges = append(ranges, taken)
		queryCount -= taken.end - taken.first
		next.takenCount = taken.end
		if taken.end == len(next.queries) {
			finishedCount++
		}
	}
	s.queue = slices.Delete(s.queue, 0, finishedCount)
	return ranges
}

func (s *scheduler[Q, R]) answerRanges(ranges []callRange[Q, R]) {
	queries := slices.Clip(ranges[0].queries[ranges[0].first:ranges[0].end])
	for _, member := range ranges[1:] {
		queries = append(queries, member.queries[member.first:member.end]...)
	}
	results := s.searcher.Search(queries, s.parallelize)
	for _, member := range ranges {
		count := copy(member.results[member.first:member.end], results)
		results = results[count:]
		member.unanswered.Add(-count)
	}
}

// parallelize is the vector.Parallelizer of a pass. It adds only cores that are idle. The caller
// runs every part that no other goroutine has begun, so a slow wake-up does not delay the pass.
func (s *scheduler[Q, R]) parallelize(maxPartCount int, run func(part, partCount int)) {
	if maxPartCount == 1 {
		run(0, 1)
		return
	}
	s.mutex.Lock()
	partCount := 1 + min(maxPartCount-1, s.idleCoreCount)
	s.idleCoreCount -= partCount - 1
	s.mutex.Unlock()
	var lastPart atomic.Int64
	var parts sync.WaitGroup
	parts.Add(partCount - 1)
	for range partCount - 1 {
		s.helpers.Go(func() {
			part := int(lastPart.Add(1))
			if part < partCount {
				run(part, partCount)
				s.releaseCore()
				parts.Done()
			}
		})
	}
	run(0, partCount)
	for part := int(lastPart.Add(1)); part < partCount; part = int(lastPart.Add(1)) {
		s.releaseCore()
		run(part, partCount)
		parts.Done()
	}
	parts.Wait()
}

func (s *scheduler[Q, R]) releaseCore() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.idleCoreCount++
	s.startHelpersLocked()
}
