package cache

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

func TestCacheKeepsOnlyTheBodiesOfRetainedGenerations(t *testing.T) {
	const documentCount, retainedGenerations, textBytes = 2000, 1000, 1000
	stored, err := (&genpinv1.StoredDocument{Text: strings.Repeat("x", textBytes)}).MarshalVT()
	require.NoError(t, err)
	for _, budget := range []int{1 << 30, documentCount * textBytes} {
		cache := New(budget)
		random := rand.New(rand.NewPCG(1, 1))
		// writes is indexed by generation - 1, and atFloor has each document's version at the floor.
		var writes []Entry
		atFloor := map[string]Entry{}
		for generation := uint64(1); generation <= 30*documentCount; generation++ {
			write := Entry{ID: fmt.Append(nil, random.IntN(documentCount)), Generation: generation}
			writes = append(writes, write)
			cache.AddBody(write.ID, generation, stored)
			if generation > retainedGenerations {
				floor := generation - retainedGenerations
				atFloor[string(writes[floor-1].ID)] = writes[floor-1]
				cache.CollectBodies(floor)
			}
			require.Less(t, cache.size, 3*(documentCount+retainedGenerations)*textBytes/2)
		}
		liveBytes := 0
		for _, location := range cache.locations.listLocations() {
			liveBytes += int(location.end-location.start) + cacheEntryOverheadBytes
		}
		require.LessOrEqual(t, liveBytes+cache.deadBytes, cache.size)
		require.LessOrEqual(t, len(cache.newestGenerations), len(cache.locations.listLocations()))
		if budget < 1<<30 {
			continue
		}
		readable := writes[len(writes)-retainedGenerations:]
		for _, version := range atFloor {
			readable = append(readable, version)
		}
		cache.FindBodies(readable)
		for _, version := range readable {
			require.NotNil(t, version.Body, "document %s of generation %d", version.ID, version.Generation)
		}
	}
}
