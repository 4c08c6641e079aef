package client

import (
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryCompletionRunsOnceBeforeTheReturn(t *testing.T) {
	for _, count := range []int{0, 1, 2*completionsPerGoroutine - 1, 2 * completionsPerGoroutine, 1000} {
		callCounts := make([]int, count)
		var completions []completion
		for index := range count {
			completions = append(completions, completion{callback: func([]byte, error) { callCounts[index]++ }})
		}
		runCompletions(completions)
		for index, callCount := range callCounts {
			require.Equal(t, 1, callCount, "completion %d of %d", index, count)
		}
	}
}

func TestManyCompletionsRunConcurrently(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), 2)))
	var callCount atomic.Int64
	secondCall := make(chan struct{})
	completions := make([]completion, 2*completionsPerGoroutine)
	for index := range completions {
		completions[index].callback = func([]byte, error) {
			switch callCount.Add(1) {
			case 1:
				<-secondCall
			case 2:
				close(secondCall)
			}
		}
	}
	runCompletions(completions)
	require.EqualValues(t, len(completions), callCount.Load())
}
