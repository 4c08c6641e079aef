//go:build exactreplay

package simulation

import (
	"runtime"
	"runtime/debug"
	"testing/synctest"
	"time"
)

const (
	// collectionInterval is in simulated time.
	collectionInterval = time.Second
	// Only a loop that never waits reaches maxHeapBytes.
	maxHeapBytes = 4 << 30
)

// configureRuntime seeds the runtime of runtime.patch. The garbage collector preempts goroutines, so it runs only at
// fixed times, while all of them wait.
func configureRuntime(seed uint64) {
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(maxHeapBytes)
	runtime.SeedBubble(seed)
	go func() {
		for {
			time.Sleep(collectionInterval)
			synctest.Wait()
			runtime.GC()
		}
	}()
}
