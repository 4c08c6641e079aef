package document

import (
	"slices"
	"sync"

	"github.com/bilmora/genpin/internal/vector"
)

const (
	// maxPassQueries bounds the queries of a pass, and so its memory and duration.
	maxPassQueries = 128
	// efficientPassQueries is the batch size beyond which a full scan gets no cheaper per query.
	efficientPassQueries = 32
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
	results, sharedCount := s.runSearch(queries, s.parallelize)
	for i, member := range calls {
		member.results, results = results[:len(member.queries)], results[len(member.queries):]
		if i > 0 {
			member.wake <- nil
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.prefersBatches = 2*sharedCount > len(queries)
	s.idleCoreCount++
	s.passCount--
	s.dispatchPasses()
}

// parallelize is the vector.Parallelizer of a pass. It adds only cores that are idle.
func (s *scheduler) parallelize(maxPartCount int, run func(part, partCount int)) {
	s.mutex.Lock()
	extraCount := min(maxPartCount-1, s.idleCoreCount)
	s.idleCoreCount -= extraCount
	s.mutex.Unlock()
	var workers sync.WaitGroup
	for part := 1; part <= extraCount; part++ {
		workers.Go(func() {
			run(part, extraCount+1)
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.idleCoreCount++
			s.dispatchPasses()
		})
	}
	run(0, extraCount+1)
	workers.Wait()
}
