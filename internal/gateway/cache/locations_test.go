package cache

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func (t *locationTable) listLocations() (locations []bodyLocation) {
	for index := range t {
		for location := range t[index].Values() {
			locations = append(locations, location)
		}
	}
	return locations
}

func TestGrowthOfTheCacheRehashesFewBodiesAtATime(t *testing.T) {
	const bodyCount = 100_000
	cache := New(1 << 30)
	for index := range bodyCount {
		cache.AddBody([]byte(strconv.Itoa(index)), 1, nil)
	}
	require.Len(t, cache.locations.listLocations(), bodyCount)
	for index := range cache.locations {
		require.Less(t, cache.locations[index].Len(), bodyCount/100)
	}
}
