package document

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bilmora/genpin/internal/vector"
)

const (
	// maxPassQueries bounds the queries of a pass, and so its memory and duration.
	maxPassQueries = 128
	// efficientPassQueries is the batch size beyond which a full scan gets no cheaper per query.
	efficientPassQueries = 32
	// A pass of pruned searches takes one idle core per prunedPartDuration of work. Each part costs about
	// 45 µs, for a wake-up and for the tables that its queries would have shared. See journal/search-scheduling.md.
	prunedPartDuration = 900 * time.Microsecond
	minPartQueries     = 4
	// durationGainDivisor is the inverse weight of a pass in scheduler.queryDuration.
	durationGainDivisor = 16
)

// searchFunc is vector.Index.Search.
type searchFunc func([]vector.Query, vector.Parallelizer) (results []vector.Result, sharedCount int)

// scheduler merges concurrent calls into passes, and runs those on a bounded
// number of cores. A pass runs on the goroutine of its first call, so an idle
// scheduler adds no wake-up. The queue holds one entry per blocked caller.
type scheduler struct {
	runSearch searchFunc

	mutex         sync.Mutex
	idleCoreCount int
	passCount     int
	queue         []*call
	// prefersBatches is set while most queries scan most rows. Calls then wait
	// for the running pass, so that they share the next one.
	prefersBatches bool
	// queryDuration is a moving average of the time per query.
	queryDuration time.Duration
}

type call struct {
	queries []vector.Query
	results []vector.Result
	// wake receives the calls of a pass that this call has to run, or nil once results is set.
	wake chan []*call
}

func newScheduler(coreCount int, runSearch searchFunc) *scheduler {
	return &scheduler{idleCoreCount: coreCount, runSearch: runSearch}
}

func (s *scheduler) search(queries []vector.Query) (results []vector.Result) {
	for batch := range slices.Chunk(queries, maxPassQueries) {
		own := &call{queries: batch, wake: make(chan []*call, 1)}
		s.mutex.Lock()
		s.queue = append(s.queue, own)
		s.dispatchPasses()
		s.mutex.Unlock()
		if calls := <-own.wake; calls != nil {
			s.runPass(calls)
		}
		results = append(results, own.results...)
	}
	return results
}

// dispatchPasses starts as many passes as the cores and the batching policy allow. It needs s.mutex.
func (s *scheduler) dispatchPasses() {
	for len(s.queue) > 0 && s.idleCoreCount > 0 {
		callCount, queryCount := 0, 0
		for ; callCount < len(s.queue) && queryCount+len(s.queue[callCount].queries) <= maxPassQueries; callCount++ {
			queryCount += len(s.queue[callCount].queries)
		}
		if s.prefersBatches && s.passCount > 0 && queryCount < efficientPassQueries && callCount == len(s.queue) {
			return
		}
		calls := slices.Clone(s.queue[:callCount])
		s.queue = slices.Delete(s.queue, 0, callCount)
		s.idleCoreCount--
		s.passCount++
		calls[0].wake <- calls
	}
}

func (s *scheduler) runPass(calls []*call) {
	queries := slices.Clip(calls[0].queries)
	for _, member := range calls[1:] {
		queries = append(queries, member.queries...)
	}
	results, sharedCount, duration := s.searchInParts(queries)
	for i, member := range calls {
		member.results, results = results[:len(member.queries)], results[len(member.queries):]
		if i > 0 {
			member.wake <- nil
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.prefersBatches = 2*sharedCount > len(queries)
	s.queryDuration += (min(duration/time.Duration(len(queries)), prunedPartDuration) - s.queryDuration) / durationGainDivisor
	s.idleCoreCount++
	s.passCount--
	s.dispatchPasses()
}

// searchInParts divides queries that share little work among idle cores. duration is the sum over the parts.
func (s *scheduler) searchInParts(queries []vector.Query) (results []vector.Result, sharedCount int, duration time.Duration) {
	maxPartCount := 1
	s.mutex.Lock()
	if !s.prefersBatches {
		work := time.Duration(len(queries)) * s.queryDuration
		maxPartCount = max(min(int((work+prunedPartDuration/2)/prunedPartDuration), len(queries)/minPartQueries), 1)
	}
	s.mutex.Unlock()
	results = make([]vector.Result, len(queries))
	var mutex sync.Mutex
	s.parallelize(maxPartCount, func(part, partCount int) {
		first, start := len(queries)*part/partCount, time.Now()
		found, partSharedCount := s.runSearch(queries[first:len(queries)*(part+1)/partCount], s.parallelize)
		copy(results[first:], found)
		mutex.Lock()
		defer mutex.Unlock()
		sharedCount, duration = sharedCount+partSharedCount, duration+time.Since(start)
	})
	return results, sharedCount, duration
}

// parallelize is the vector.Parallelizer of a pass. It adds only cores that are idle. The caller
// runs every part that no other goroutine has begun, so a slow wake-up does not delay the pass.
func (s *scheduler) parallelize(maxPartCount int, run func(part, partCount int)) {
	s.mutex.Lock()
	partCount := 1 + min(maxPartCount-1, s.idleCoreCount)
	s.idleCoreCount -= partCount - 1
	s.mutex.Unlock()
	var lastPart atomic.Int64
	var parts sync.WaitGroup
	parts.Add(partCount - 1)
	releaseCore := func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.idleCoreCount++
		s.dispatchPasses()
	}
	for range partCount - 1 {
		go func() {
			if part := int(lastPart.Add(1)); part < partCount {
				run(part, partCount)
				releaseCore()
				parts.Done()
			}
		}()
	}
	run(0, partCount)
	for part := int(lastPart.Add(1)); part < partCount; part = int(lastPart.Add(1)) {
		releaseCore()
		run(part, partCount)
		parts.Done()
	}
	parts.Wait()
}
