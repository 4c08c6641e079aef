package document

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/storewire"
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

func startScheduler(t *testing.T, coreCount int, searcher fakeSearcher) *scheduler[vector.Query, vector.Result] {
	s := newScheduler(coreCount, searcher)
	t.Cleanup(s.helpers.Stop)
	return s
}

// waitForScheduler calls isReached under s.mutex.
func waitForScheduler(t *testing.T, s *scheduler[vector.Query, vector.Result], isReached func() bool) {
	require.Eventually(t, func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return isReached()
	}, 30*time.Second, time.Millisecond)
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
				results := s.search(queries)
				for i, query := range queries {
					if actual := results[i].Hits[0].Created; actual != query.Generation {
						t.Errorf("result of query %d, expected %d", actual, query.Generation)
					}
				}
			}
		})
	}
	callers.Wait()
	waitForScheduler(t, s, func() bool { return s.idleCoreCount == coreCount })
}

func TestCallsShareTheNextPassIfBatchesArePreferred(t *testing.T) {
	passSizes, proceed := make(chan int), make(chan struct{})
	s := startScheduler(t, 8, fakeSearcher{search: func(queries []vector.Query, _ vector.Parallelizer) []vector.Result {
		passSizes <- len(queries)
		<-proceed
		return echoGenerations(queries)
	}, getBatchSize: func() int { return 8 }})
	var callers sync.WaitGroup
	startCall := func() { callers.Go(func() { s.search(make([]vector.Query, 1)) }) }
	startCall()
	require.Equal(t, 1, <-passSizes, "a lone query starts at once")
	for range 5 {
		startCall()
	}
	waitForScheduler(t, s, func() bool { return len(s.queue) == 5 })
	close(proceed)
	require.Equal(t, 5, <-passSizes)
	callers.Wait()
}

// A call that found every core busy must get all of them as they become idle. Otherwise a gateway, which has only a few
// batches in flight, would leave most cores idle under overload.
func TestWaitingCallGetsEveryCoreThatBecomesIdle(t *testing.T) {
	const coreCount, blockerK, laterK = 3, 1, 2
	proceed := map[int]chan struct{}{blockerK: make(chan struct{}), laterK: make(chan struct{})}
	started := make(chan int, 64)
	s := startScheduler(t, coreCount, fakeSearcher{search: func(queries []vector.Query, _ vector.Parallelizer) []vector.Result {
		started <- queries[0].K
		<-proceed[queries[0].K]
		return echoGenerations(queries)
	}, getBatchSize: func() int { return 1 }})
	s.queryDuration = passDuration
	var callers sync.WaitGroup
	for range coreCount {
		callers.Go(func() { s.search([]vector.Query{{K: blockerK}}) })
		require.Equal(t, blockerK, <-started)
	}
	queries := make([]vector.Query, 26)
	for i := range queries {
		queries[i] = vector.Query{Generation: uint64(i), K: laterK}
	}
	var results []vector.Result
	callers.Go(func() { results = s.search(queries) })
	waitForScheduler(t, s, func() bool { return s.queuedCount == len(queries) })
	for range coreCount {
		proceed[blockerK] <- struct{}{}
		require.Equal(t, laterK, <-started)
	}
	close(proceed[laterK])
	callers.Wait()
	require.Equal(t, echoGenerations(queries), results)
}

func TestEachSlowQueryOfACallGetsAnIdleCore(t *testing.T) {
	const queryCount = 4
	proceed := make(chan struct{})
	passSizes := make(chan int, queryCount)
	s := startScheduler(t, queryCount, fakeSearcher{search: func(queries []vector.Query, _ vector.Parallelizer) []vector.Result {
		passSizes <- len(queries)
		<-proceed
		return echoGenerations(queries)
	}, getBatchSize: func() int { return 1 }})
	s.queryDuration = passDuration
	var caller sync.WaitGroup
	defer caller.Wait()
	defer close(proceed)
	caller.Go(func() { s.search(make([]vector.Query, queryCount)) })
	for range queryCount {
		require.Equal(t, 1, <-passSizes)
	}
}

func TestHeavyCallsDelayNoOtherCall(t *testing.T) {
	started, proceed := make(chan struct{}), make(chan struct{})
	s := startScheduler(t, 1, fakeSearcher{search: func(queries []vector.Query, _ vector.Parallelizer) []vector.Result {
		if queries[0].K > storewire.MaxLightK {
			started <- struct{}{}
			<-proceed
		}
		return echoGenerations(queries)
	}, getBatchSize: func() int { return 8 }})
	var callers sync.WaitGroup
	permits := newHeavyPermits(1)
	for range 2 {
		callers.Go(func() { permits.searchVectors(t.Context(), s.searcher, []vector.Query{{K: 1000}}) })
	}
	<-started
	require.Len(t, s.search([]vector.Query{{K: 20}}), 1)
	close(proceed)
	<-started
	callers.Wait()
}
