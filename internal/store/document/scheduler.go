package document

import (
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
	// A pass divides its queries among idle cores, one for each partDuration of work and minPartQueries queries, or
	// an efficient batch if that is more. Each part costs a wake-up and its own reads of the shared tables.
	partDuration   = 250 * time.Microsecond
	minPartQueries = 3
	// maxQuickDuration is the longest search that may run on the goroutine that receives further requests. A longer one would make them queue.
	maxQuickDuration = 150 * time.Microsecond
	// maxQueryDuration keeps one preempted pass from dominating scheduler.queryDuration.
	maxQueryDuration = 500 * time.Microsecond
	// durationGainDivisor is the inverse weight of a pass in scheduler.queryDuration.
	durationGainDivisor = 16
)

// searcher is the part of vector.Searcher that a scheduler uses.
type searcher interface {
	Search(queries []vector.Query, parallelize vector.Parallelizer) []vector.Result
	GetEfficientBatchSize() int
}

// scheduler merges concurrent calls into passes, and runs those on a bounded number of cores. A pass
// runs on the goroutine of its first call, so a call that need not wait involves no other goroutine.
//
// Calls wait for the running pass to end, or until they make an efficient batch. There is no timer.
type scheduler struct {
	searcher searcher
	// heavyPermits is a semaphore of the heavy calls, which run beside the passes.
	heavyPermits chan struct{}
	// helpers run the parts of passes.
	helpers *wait.Workers

	mutex         sync.Mutex
	idleCoreCount int
	passCount     int
	// queue holds one entry per blocked caller.
	queue []*call
	// queryDuration is a moving average of the time per query.
	queryDuration time.Duration
}

type call struct {
	queries []vector.Query
	results []vector.Result
	// wake receives the calls of a pass that this call has to run, or nil once results is set.
	wake chan []*call
}

func newScheduler(coreCount int, searcher searcher) *scheduler {
	return &scheduler{searcher: searcher, helpers: wait.NewWorkers(), idleCoreCount: coreCount, heavyPermits: make(chan struct{}, max(coreCount/2, 1))}
}

// isQuick reports whether a call of queryCount queries would start at once and take at most maxQuickDuration.
func (s *scheduler) isQuick(queryCount int) bool {
	if s.searcher.GetEfficientBatchSize() > 1 {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.idleCoreCount > 0 && time.Duration(queryCount)*s.queryDuration <= maxQuickDuration
}

// search returns one result per query.
func (s *scheduler) search(queries []vector.Query, isHeavy bool) []vector.Result {
	if len(queries) > maxPassQueries {
		return append(s.search(queries[:maxPassQueries], isHeavy), s.search(queries[maxPassQueries:], isHeavy)...)
	}
	if isHeavy {
		s.heavyPermits <- struct{}{}
		defer func() { <-s.heavyPermits }()
		return s.searcher.Search(queries, nil)
	}
	s.mutex.Lock()
	if len(s.queue) == 0 && s.tryStartPassLocked(len(queries)) {
		s.mutex.Unlock()
		return s.runPass(queries)
	}
	own := &call{queries: queries, wake: make(chan []*call, 1)}
	s.queue = append(s.queue, own)
	s.dispatchCallsLocked()
	s.mutex.Unlock()
	if calls := <-own.wake; calls != nil {
		s.runCalls(calls)
	}
	return own.results
}

// tryStartPassLocked takes a core for a pass, unless its queryCount waiting queries should wait longer.
func (s *scheduler) tryStartPassLocked(queryCount int) bool {
	if s.idleCoreCount == 0 || s.passCount > 0 && queryCount < s.searcher.GetEfficientBatchSize() {
		return false
	}
	s.idleCoreCount--
	s.passCount++
	return true
}

// dispatchCallsLocked starts as many passes as the cores and the batching policy allow.
func (s *scheduler) dispatchCallsLocked() {
	for len(s.queue) > 0 {
		callCount := 0
		queryCount := 0
		for _, waiting := range s.queue {
			queryCount += len(waiting.queries)
			if queryCount > maxPassQueries {
				break
			}
			callCount++
		}
		if !s.tryStartPassLocked(queryCount) {
			return
		}
		calls := slices.Clone(s.queue[:callCount])
		s.queue = slices.Delete(s.queue, 0, callCount)
		calls[0].wake <- calls
	}
}

// runCalls runs one pass for calls, the first of which is the caller's.
func (s *scheduler) runCalls(calls []*call) {
	queries := slices.Clip(calls[0].queries)
	for _, member := range calls[1:] {
		queries = append(queries, member.queries...)
	}
	results := s.runPass(queries)
	for i, member := range calls {
		member.results = slices.Clip(results[:len(member.queries)])
		results = results[len(member.queries):]
		if i > 0 {
			member.wake <- nil
		}
	}
}

// runPass answers queries on the core that tryStartPassLocked took, and on idle ones if they are many.
func (s *scheduler) runPass(queries []vector.Query) []vector.Result {
	s.mutex.Lock()
	work := time.Duration(len(queries)) * s.queryDuration
	s.mutex.Unlock()
	maxPartCount := min(int((work+partDuration/2)/partDuration), len(queries)/minPartQueries)
	if maxPartCount > 1 {
		maxPartCount = min(maxPartCount, len(queries)/s.searcher.GetEfficientBatchSize())
	}

	var results []vector.Result
	var duration time.Duration
	if maxPartCount > 1 {
		results, duration = s.searchInParts(queries, maxPartCount)
	} else {
		start := time.Now()
		results = s.searcher.Search(queries, s.parallelize)
		duration = time.Since(start)
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	sample := min(duration/time.Duration(max(len(queries), 1)), maxQueryDuration)
	s.queryDuration += (sample - s.queryDuration) / durationGainDivisor
	s.idleCoreCount++
	s.passCount--
	s.dispatchCallsLocked()
	return results
}

// searchInParts divides queries among cores. It returns the sum of the durations of the parts.
func (s *scheduler) searchInParts(queries []vector.Query, maxPartCount int) ([]vector.Result, time.Duration) {
	results := make([]vector.Result, len(queries))
	var duration atomic.Int64
	s.parallelize(maxPartCount, func(part, partCount int) {
		first := len(queries) * part / partCount
		end := len(queries) * (part + 1) / partCount
		start := time.Now()
		copy(results[first:], s.searcher.Search(queries[first:end], s.parallelize))
		duration.Add(int64(time.Since(start)))
	})
	return results, time.Duration(duration.Load())
}

// parallelize is the vector.Parallelizer of a pass. It adds only cores that are idle. The caller
// runs every part that no other goroutine has begun, so a slow wake-up does not delay the pass.
func (s *scheduler) parallelize(maxPartCount int, run func(part, partCount int)) {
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

func (s *scheduler) releaseCore() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.idleCoreCount++
	s.dispatchCallsLocked()
}
