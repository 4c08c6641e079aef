package client

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

// completionsPerGoroutine callbacks take a few times as long as waking a thread.
const completionsPerGoroutine = 12

// completion is an outcome that waits for the multiplexer's mutex to be released.
type completion struct {
	callback        EncodedReadCallback
	encodedResponse []byte
	err             error
}

// runCompletions returns once it has called every callback, because the responses alias a receive buffer. Many results
// in one message mean a high rate, so it divides them among cores. One stream would otherwise be bound by one core.
func runCompletions(completions []completion) {
	if len(completions) >= 2*completionsPerGoroutine {
		// The copy keeps the caller's slice on its stack.
		runCompletionsConcurrently(slices.Clone(completions))
		return
	}
	for _, next := range completions {
		next.callback(next.encodedResponse, next.err)
	}
}

func runCompletionsConcurrently(completions []completion) {
	var takenCount atomic.Int64
	var unfinished sync.WaitGroup
	unfinished.Add(len(completions))
	// The caller takes whatever the others have not, so it never waits for a goroutine to start.
	runRemaining := func() {
		for index := int(takenCount.Add(1)) - 1; index < len(completions); index = int(takenCount.Add(1)) - 1 {
			next := &completions[index]
			next.callback(next.encodedResponse, next.err)
			unfinished.Done()
		}
	}
	for range min(len(completions)/completionsPerGoroutine, runtime.GOMAXPROCS(0)) - 1 {
		go runRemaining()
	}
	runRemaining()
	unfinished.Wait()
}
