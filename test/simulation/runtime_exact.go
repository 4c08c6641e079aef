//go:build exactreplay

package simulation

import (
	"runtime"
	"runtime/debug"
	"testing/synctest"
	"time"
)

// collectionInterval is in simulated time.
const collectionInterval = time.Second

// configureRuntime seeds the runtime of runtime.patch. The garbage collector preempts goroutines, so it runs only at
// fixed times, while all of them wait.
func configureRuntime(seed uint64) {
	debug.SetGCPercent(-1)
	runtime.SeedBubble(seed)
	go func() {
		for {
			time.Sleep(collectionInterval)
			synctest.Wait()
			runtime.GC()
		}
	}()
}
