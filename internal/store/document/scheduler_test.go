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
	s := newScheduler(coreCount, func(queries []vector.Query, parallelize vector.Parallelizer) ([]vector.Result, int) {
		var finishedParts, expectedParts atomic.Int64
		parallelize(len(queries), func(part, partCount int) {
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
		return echoGenerations(queries), len(queries) * int(passCount.Add(1)%2)
	})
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
	require.Equal(t, coreCount, s.idleCoreCount)
}

func TestCallsShareThePassAfterAFullScan(t *testing.T) {
	passSizes, proceed := make(chan int), make(chan struct{})
	s := newScheduler(8, func(queries []vector.Query, _ vector.Parallelizer) ([]vector.Result, int) {
		passSizes <- len(queries)
		<-proceed
		return echoGenerations(queries), len(queries)
	})
	var callers sync.WaitGroup
	startCall := func() { callers.Go(func() { s.search(make([]vector.Query, 1)) }) }
	startCall()
	require.Equal(t, 1, <-passSizes)
	proceed <- struct{}{}
	callers.Wait()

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
	s := newScheduler(3, func(queries []vector.Query, _ vector.Parallelizer) ([]vector.Result, int) {
		mutex.Lock()
		defer mutex.Unlock()
		partSizes = append(partSizes, len(queries))
		return echoGenerations(queries), 0
	})
	s.queryDuration = prunedPartDuration
	queries := make([]vector.Query, 20)
	for i := range queries {
		queries[i].Generation = uint64(i)
	}
	for i, result := range s.search(queries) {
		require.Equal(t, uint64(i), result.Hits[0].Created)
	}
	require.ElementsMatch(t, []int{6, 7, 7}, partSizes)
}
