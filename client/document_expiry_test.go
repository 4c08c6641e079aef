package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

func TestIdleCacheForgetsABodyWithinAnHour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := NewDocumentCache(1 << 20)
		for range 2 {
			new(responseExpander).expandResponse(cache, encodeCachedResponse(1, "text", genpinv1.CacheAction_CACHE_ACTION_STORE))
			time.Sleep(time.Hour - time.Second)
			require.NotZero(t, cache.GetStatistics().SizeBytes)
			time.Sleep(2 * time.Second)
			require.Zero(t, cache.GetStatistics().SizeBytes)

			var state genpinv1.DocumentCache
			require.NoError(t, state.UnmarshalVT(*cache.encodedState.Load()))
			require.Greater(t, state.OldestEpoch, uint32(0))
		}
	})
}
