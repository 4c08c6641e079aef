//go:build exactreplay

package simulation

import (
	"runtime"
	"runtime/debug"
	"testing/synctest"
	"time"
	_ "unsafe" // It permits go:linkname.
)

const (
	// collectionInterval is in simulated time.
	collectionInterval = time.Second
	// Only a loop that never waits reaches maxHeapBytes.
	maxHeapBytes = 4 << 30
)

// disableProtobufRandomness ends the whitespace that protobuf derives from a hash of the executable. That changes the
// sizes of JSON messages, so a seed would repeat only with the same build.
//
//go:linkname disableProtobufRandomness google.golang.org/protobuf/internal/detrand.Disable
func disableProtobufRandomness()

// configureRuntime seeds the runtime of runtime.patch. The garbage collector preempts goroutines, so it runs only at
// fixed times, while all of them wait.
func configureRuntime(seed uint64) {
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(maxHeapBytes)
	disableProtobufRandomness()
	runtime.SeedBubble(seed)
	go func() {
		for {
			time.Sleep(collectionInterval)
			synctest.Wait()
			runtime.GC()
		}
	}()
}
