package hashindex

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTableMatchesMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	table := New[int]()
	expected := map[uint64]int{}
	for step := 1; step <= 50_000; step++ {
		// The keys share a few home buckets at both ends of the table, so that probing is long and wraps around.
		key := random.Uint64N(40)<<32 + random.Uint64N(8) - 4
		value, exists := table.Get(key)
		require.Equal(t, expected[max(key, 1)], value)
		require.Equal(t, value != 0, exists)
		if random.IntN(2) == 0 {
			table.Delete(key)
			delete(expected, max(key, 1))
		} else {
			table.Put(key, step)
			expected[max(key, 1)] = step
		}
		require.Equal(t, len(expected), table.Len())
	}
	require.Equal(t, slices.Sorted(maps.Values(expected)), slices.Sorted(table.Values()))
}
