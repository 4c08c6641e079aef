package wait

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMutexExcludes(t *testing.T) {
	const goroutineCount, incrementCount = 8, 20_000
	var mutex queueMutex
	var group sync.WaitGroup
	total := 0
	for range goroutineCount {
		group.Go(func() {
			for range incrementCount {
				mutex.Lock()
				total++
				mutex.Unlock()
			}
		})
	}
	group.Wait()
	require.Equal(t, goroutineCount*incrementCount, total)
	require.Panics(t, mutex.Unlock)
}

func TestMutexLetsSimulatedTimePass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex queueMutex
		var group sync.WaitGroup
		start := time.Now()
		for range 3 {
			group.Go(func() {
				mutex.Lock()
				defer mutex.Unlock()
				time.Sleep(time.Hour)
			})
		}
		group.Wait()
		require.Equal(t, 3*time.Hour, time.Since(start))
	})
}
