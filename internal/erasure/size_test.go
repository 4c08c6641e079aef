package erasure_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/erasure"
	"github.com/bilmora/genpin/internal/format"
	"github.com/bilmora/genpin/internal/storewire"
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
		backend := newEngineBackend()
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

func TestWatchedKeysExpireUnlessTheyAreNamedAgain(t *testing.T) {
	var keys erasure.WatchedKeys
	var now time.Time
	require.EqualValues(t, 2, keys.AddKeys([]string{"ann", "bob"}, now))
	for range 4 {
		now = now.Add(time.Minute)
		keys.ExpireKeys(now)
		require.EqualValues(t, 1, keys.AddKeys([]string{"ann"}, now))
	}
	require.EqualValues(t, 3, keys.AddKeys([]string{"bob"}, now))
}

func TestPreparedKeysWithoutRowsCostAShardNoMemory(t *testing.T) {
	const keyCount = 10_000
	backend := newEngineBackend()
	defer backend.engine.Close()
	backend.expandAndCommit(t, genpinv1.Store_STORE_GRAPH, newErasureBatch(0, 1, 0))
	var keys []string
	for index := range keyCount {
		keys = append(keys, fmt.Sprint("2-", index))
	}
	backend.prepareErasure(t, keys...)
	original := newErasureBatch(1, 1, keyCount)
	allocationCount := testing.AllocsPerRun(1, func() {
		batch := &genpinv1.CommitBatch{AfterGeneration: 1, ThroughGeneration: 2, Slices: slices.Clone(original.Slices)}
		require.NoError(t, erasure.Expand(t.Context(), genpinv1.Store_STORE_GRAPH, backend, backend.watchlist, nil, batch))
	})
	require.Less(t, int(allocationCount), keyCount/100)
	require.Zero(t, backend.snapshotCount)
}
