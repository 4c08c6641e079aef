package local

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/store/document"
	"github.com/bilmora/genpin/internal/storewire"
)

type countingEngine struct {
	mvcc.Engine
	applyCount int
}

func (e *countingEngine) Apply(generation uint64, mutation mvcc.Mutation) (bool, error) {
	e.applyCount++
	return e.Engine.Apply(generation, mutation)
}

// K1385. A plain engine applies every mutation, and is the model.
func TestDocumentStoreAppliesOnlyTheLastMutationOfARowInAGeneration(t *testing.T) {
	const keyCount = 20
	subkeys := [][]byte{nil, storewire.DocumentRow{VectorName: "large"}.AppendSubkey(nil)}
	inner := &countingEngine{Engine: mvcc.NewMemoryEngine()}
	documents := newDataset(document.NewIndex(document.Options{CoreCount: 1}).NewStore(inner))
	model := newDataset(mvcc.NewMemoryEngine())
	defer func() {
		require.NoError(t, documents.engine.Close())
		require.NoError(t, model.engine.Close())
	}()
	random := rand.New(rand.NewPCG(1, 2))
	drawList := func(count int) (encoded []byte, rowCount int) {
		var list genpinv1.MutationList
		rows := map[string]bool{}
		for range count {
			mutation := &genpinv1.Mutation{Key: fmt.Append(nil, random.IntN(keyCount)), Subkey: subkeys[random.IntN(2)], Delete: random.IntN(3) == 0}
			if !mutation.Delete {
				mutation.Value, _ = (&genpinv1.StoredDocument{Text: fmt.Sprint(random.Int())}).MarshalVT()
			}
			rows[string(mutation.Key)+string(mutation.Subkey)] = true
			list.Mutations = append(list.Mutations, mutation)
		}
		encoded, err := list.MarshalVT()
		require.NoError(t, err)
		return encoded, len(rows)
	}
	for generation := uint64(1); generation <= 200; generation++ {
		live, expectedCount := drawList(random.IntN(1 + random.IntN(80)))
		slice := &genpinv1.GenerationSlice{Generation: generation, LiveMutations: live}
		if model.backfillGeneration != 0 {
			backfill, rowCount := drawList(80)
			slice.BackfillMutations = backfill
			expectedCount += rowCount
			if random.IntN(3) == 0 {
				slice.Control = &genpinv1.StoreControl{}
			}
		} else {
			slice.Control = &genpinv1.StoreControl{BackfillGeneration: generation}
		}
		inner.applyCount = 0
		require.NoError(t, documents.applySlice(slice))
		require.NoError(t, model.applySlice(slice))
		require.Equal(t, expectedCount, inner.applyCount)
		for key := range keyCount {
			for _, subkey := range subkeys {
				expected, expectedGeneration, err := model.engine.Get(fmt.Append(nil, key), subkey, generation, nil)
				require.NoError(t, err)
				actual, actualGeneration, err := documents.engine.Get(fmt.Append(nil, key), subkey, generation, nil)
				require.NoError(t, err)
				require.Equal(t, string(expected), string(actual))
				require.Equal(t, expectedGeneration, actualGeneration)
			}
		}
	}
}

func BenchmarkFindSupersededMutations(b *testing.B) {
	slice := newBatch(b, 1, 0, 1000, nil).Slices[0]
	for b.Loop() {
		findSupersededMutations(slice)
	}
}
