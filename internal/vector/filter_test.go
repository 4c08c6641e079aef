package vector

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLargeFilterLetsAWaitingInsertPass(t *testing.T) {
	source := &attributes{rowCapacity: 64}
	var hasInserted atomic.Bool
	var writer sync.WaitGroup
	defer writer.Wait()
	source.postingsMutex.RLock()
	defer source.postingsMutex.RUnlock()
	writer.Go(func() {
		source.postingsMutex.Lock()
		defer source.postingsMutex.Unlock()
		hasInserted.Store(true)
	})
	// TryRLock fails once the writer waits.
	for source.postingsMutex.TryRLock() {
		source.postingsMutex.RUnlock()
		runtime.Gosched()
	}
	(&filterEvaluator{source: source}).addLabels(make([]string, maxLockedLookups))
	require.True(t, hasInserted.Load())
}
