package document

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/vector"
)

type fakeSearcher struct {
	search       func(queries []vector.Query, parallelize vector.Parallelizer) []vector.Result
	getBatchSize func() int
}

func (f fakeSearcher) Search(queries []vector.Query, parallelize vector.Parallelizer) []vector.Result {
	return f.search(queries, parallelize)
}

func (f fakeSearcher) GetEfficientBatchSize() int { return f.getBatchSize() }

func startScheduler(t *testing.T, coreCount int, searcher searcher) *scheduler {
	s := newScheduler(coreCount, searcher)
	t.Cleanup(s.helpers.Stop)
	return s
}

// echoGenerations answers each query with one hit that names its generation.
func echoGenerations(queries []vector.Query) (results []vector.Result) {
	for _, query := range queries {
		results = append(results, vector.Result{Hits: []vector.Hit{{Created: query.Generation}}})
	}
	return results
}

func TestSchedulerBoundsCoresAndRoutesResults(t *testing.T) {
	const coreCount = 3
	var busyCount, passCount atomic.Int64
	s := startScheduler(t, coreCount, fakeSearcher{search: func(queries []vector.Query, parallelize vector.Parallelizer) []vector.Result {
		var finishedParts, expectedParts atomic.Int64
		parallelize(max(len(queries), 1), func(part, partCount int) {
			if busy := busyCount.Add(1); busy > coreCount || len(queries) > maxPassQueries {
				t.Errorf("%d busy cores in a pass of %d queries", busy, len(queries))
			}
			runtime.Gosched()
			busyCount.Add(-1)
			finishedParts.Add(1 << part)
			expectedParts.Store(1<<partCount - 1)
		})
		if finishedParts.Load() != expectedParts.Load() {
			t.Errorf("finished parts %b, expected %b", finishedParts.Load(), expectedParts.Load())
		}
		return echoGenerations(queries)
	}, getBatchSize: func() int { return 1 + 7*int(passCount.Add(1)%2) }})
	var callers sync.WaitGroup
	for caller := range 20 {
		callers.Go(func() {
			for round := range 30 {
				queries := make([]vector.Query, caller*round%300)
				for i := range queries {
					queries[i].Generation = uint64(1000*caller + i)
				}
				results := s.search(queries, false)
				for i, query := range queries {
					if actual := results[i].Hits[0].Created; actual != query.Generation {
						t.Errorf("result of query %d, expected %d", actual, query.Generation)
					}
				}
			}
		})
	}
	callers.Wait()
	require.Equal(t, coreCount, s.idleCoreCount)
}

func TestCallsShareTheNextPassIfBatchesArePreferred(t *testing.T) {
	passSizes, proceed := make(chan int), make(chan struct{})
	s := startScheduler(t, 8, fakeSearcher{search: func(queries []vector.Query, _ vector.Parallelizer) []vector.Result {
		passSizes <- len(queries)
		<-proceed
		return echoGenerations(queries)
	}, getBatchSize: func() int { return 8 }})
	var callers sync.WaitGroup
	startCall := func() { callers.Go(func() { s.search(make([]vector.Query, 1), false) }) }
	startCall()
	require.Equal(t, 1, <-passSizes, "a lone query starts at once")
	for range 5 {
		startCall()
	}
	require.Eventually(t, func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return len(s.queue) == 5
	}, 30*time.Second, time.Millisecond)
	close(proceed)
	require.Equal(t, 5, <-passSizes)
	callers.Wait()
}

func TestSlowPrunedPassIsSplitInOrder(t *testing.T) {
	var mutex sync.Mutex
	var partSizes []int
	s := startScheduler(t, 3, fakeSearcher{search: func(queries []vector.Query, _ vector.Parallelizer) []vector.Result {
		mutex.Lock()
		defer mutex.Unlock()
		partSizes = append(partSizes, len(queries))
		return echoGenerations(queries)
	}, getBatchSize: func() int { return 1 }})
	s.queryDuration = partDuration
	queries := make([]vector.Query, 26)
	for i := range queries {
		queries[i].Generation = uint64(i)
	}
	for i, result := range s.search(queries, false) {
		require.Equal(t, uint64(i), result.Hits[0].Created)
	}
	require.ElementsMatch(t, []int{8, 9, 9}, partSizes)
}

func TestHeavyCallsDelayNoOtherCall(t *testing.T) {
	started, proceed := make(chan struct{}), make(chan struct{})
	s := startScheduler(t, 1, fakeSearcher{search: func(queries []vector.Query, _ vector.Parallelizer) []vector.Result {
		if queries[0].K > maxLightK {
			started <- struct{}{}
			<-proceed
		}
		return echoGenerations(queries)
	}, getBatchSize: func() int { return 8 }})
	var callers sync.WaitGroup
	for range 2 {
		callers.Go(func() { s.search([]vector.Query{{K: 1000}}, true) })
	}
	<-started
	require.Len(t, s.search([]vector.Query{{K: 20}}, false), 1)
	close(proceed)
	<-started
	callers.Wait()
}
