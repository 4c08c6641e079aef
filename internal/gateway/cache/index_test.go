package cache

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLocationIndexMatchesMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	index, expected := newLocationIndex(), map[uint64]bodyLocation{}
	for step := range uint32(50_000) {
		// The keys share a few home buckets at both ends of the table, so that probing is long and wraps around.
		key := random.Uint64N(40)<<32 + random.Uint64N(8) - 4
		location, exists := index.get(key)
		require.Equal(t, expected[key], location)
		require.Equal(t, expected[key] != bodyLocation{}, exists)
		if exists {
			index.remove(key)
			delete(expected, key)
		} else {
			expected[key] = bodyLocation{step, step, step + 1}
			index.insert(key, expected[key])
		}
		require.Len(t, expected, index.count)
	}
}
