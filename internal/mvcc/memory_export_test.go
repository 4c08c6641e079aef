package mvcc

import (
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadsPassAWriterThatWaitsForAnExport(t *testing.T) {
	engine := newMemoryEngine(defaultNodeBytes, 0)
	defer engine.Close()
	mutation := Mutation{Key: []byte("key"), Value: []byte("value")}
	_, err := engine.Apply(1, mutation)
	require.NoError(t, err)

	// This is an export that was descheduled inside the only stripe.
	exportMutex := &engine.stripes[0].exportMutex
	exportMutex.RLock()
	var writer sync.WaitGroup
	defer writer.Wait()
	defer exportMutex.RUnlock()
	writer.Go(func() { _, _ = engine.Apply(2, mutation) })
	for exportMutex.TryRLock() {
		exportMutex.RUnlock()
		runtime.Gosched()
	}
	value, _, err := engine.Get(mutation.Key, nil, 1, nil)
	require.NoError(t, err)
	require.Equal(t, mutation.Value, value)
}
