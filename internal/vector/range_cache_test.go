package vector

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/predicate"
)

func TestRangeCacheKeepsOnlyFrequentRanges(t *testing.T) {
	var cache rangeCache
	buildCount := 0
	getRows := func(boundary int) bitmap {
		return cache.getRows(entryRange{predicate.Below, boundary}, func() bitmap {
			buildCount++
			return bitmap{uint64(boundary)}
		})
	}
	for index := range 2 * rangePeriodUseCount {
		require.Nil(t, getRows(100+index%1000))
		if rows := getRows(7); index >= minRangeUseCount {
			require.Equal(t, bitmap{7}, rows)
		}
	}
	require.Equal(t, 1, buildCount)

	for index := range rangePeriodUseCount {
		getRows(100 + index)
	}
	require.Nil(t, getRows(7))
	require.Len(t, cache.ranges, 1)
}
