package erasure_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/erasure"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/storekit"
)

// newErasureBatch returns generationCount generations after afterGeneration, each of which erases keyCount new keys.
func newErasureBatch(afterGeneration uint64, generationCount, keyCount int) *genpinv1.CommitBatch {
	batch := &genpinv1.CommitBatch{AfterGeneration: afterGeneration, ThroughGeneration: afterGeneration}
	for range generationCount {
		batch.ThroughGeneration++
		var list genpinv1.MutationList
		for index := range keyCount {
			key := fmt.Appendf(nil, "%d-%d", batch.ThroughGeneration, index)
			list.Mutations = append(list.Mutations, &genpinv1.Mutation{Key: key, Subkey: []byte(storewire.ErasureSubkey), Delete: true})
		}
		encoded, _ := list.MarshalVT()
		batch.Slices = append(batch.Slices, &genpinv1.GenerationSlice{Generation: batch.ThroughGeneration, LiveMutations: encoded})
	}
	return batch
}

func TestCommitSizeDuringBackfillIsBounded(t *testing.T) {
	const (
		earlierCount = 5000
		laterCount   = 50
		// maxExclusionBytes bounds one exclusion with the slice that has it.
		maxExclusionBytes = 40
	)
	for formatVersion, maxExclusionCount := range map[uint32]int{format.V4: earlierCount + laterCount, format.V5: laterCount} {
		backend := &engineBackend{engine: mvcc.NewMemoryEngine(), state: &genpinv1.ReplicaState{}}
		begin := newErasureBatch(0, 1, 0)
		begin.Slices[0].Control = &genpinv1.StoreControl{BackfillGeneration: 1, FormatVersion: formatVersion}
		later := newErasureBatch(2, laterCount, 1)
		for _, batch := range []*genpinv1.CommitBatch{begin, newErasureBatch(1, 1, earlierCount), later} {
			backend.expandAndCommit(t, genpinv1.Store_STORE_GRAPH, batch)
		}
		require.LessOrEqual(t, later.SizeVT(), maxExclusionCount*maxExclusionBytes, "format version %d", formatVersion)
		require.NoError(t, backend.engine.Close())
	}
}

func TestWatchlistForgetsKeysThatAreNotNamedAgain(t *testing.T) {
	var watchlist erasure.Watchlist
	var now time.Time
	watchlist.AddKeys([]string{"ann", "bob"}, now)
	require.NoError(t, watchlist.Scan(func(func(*storekit.Mutation)) error { return nil }))
	for range 4 {
		now = now.Add(time.Minute)
		watchlist.ExpireKeys(now)
		isNew, isScanning := watchlist.AddKeys([]string{"ann"}, now)
		require.False(t, isNew || isScanning)
	}
	isNew, _ := watchlist.AddKeys([]string{"bob"}, now)
	require.True(t, isNew)
}
