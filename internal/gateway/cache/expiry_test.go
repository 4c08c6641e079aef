package cache

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// Compaction copies the bodies that nothing has replaced, which includes those of deleted documents.
func TestUnusedBodyExpiresAlsoWhileTheCacheIsCompacted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const deadline = time.Minute
		cache := New(64 * segmentBytes)
		go cache.RunExpiry(t.Context(), deadline)
		stored, err := (&genpinv1.StoredDocument{Text: strings.Repeat("x", 30_000)}).MarshalVT()
		require.NoError(t, err)
		cache.AddBody([]byte("deleted"), 1, stored)
		key := cache.getVersion([]byte("deleted"), 1).getKey()
		isCached := func() bool {
			cache.mutex.Lock()
			defer cache.mutex.Unlock()
			_, exists := cache.locations.Get(key)
			return exists
		}
		start := time.Now()
		for generation := uint64(2); time.Since(start) < deadline*3/4; generation++ {
			cache.AddBody(fmt.Append(nil, generation%20), generation, stored)
			cache.CollectBodies(generation)
			require.True(t, isCached() || time.Since(start) >= deadline/sweepDivisor)
			time.Sleep(20 * time.Millisecond)
		}
		require.False(t, isCached())
	})
}
