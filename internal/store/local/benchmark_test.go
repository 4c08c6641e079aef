package local

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/mvcc"
)

// BenchmarkApplyAndCollect updates random feature rows, 16 in each generation, and collects the history behind them.
func BenchmarkApplyAndCollect(b *testing.B) {
	const keyCount, sliceLength, retainedGenerations = 1 << 21, 16, 1 << 14
	data := newDataset(mvcc.NewMemoryEngine())
	defer data.engine.Close()
	value := make([]byte, 205)
	random := rand.New(rand.NewPCG(1, 0))
	slices := make([]*genpinv1.GenerationSlice, keyCount/sliceLength)
	for index := range slices {
		var list genpinv1.MutationList
		for range sliceLength {
			list.Mutations = append(list.Mutations, &genpinv1.Mutation{Key: fmt.Append(nil, "c", random.IntN(keyCount)), Subkey: []byte("usage"), Value: value})
		}
		encoded, err := list.MarshalVT()
		require.NoError(b, err)
		slices[index] = &genpinv1.GenerationSlice{LiveMutations: encoded}
	}
	generation := uint64(retainedGenerations)
	applyNext := func() {
		generation++
		slice := slices[generation%uint64(len(slices))]
		slice.Generation = generation
		if err := data.applySlice(slice); err != nil {
			b.Fatal(err)
		}
		if _, err := data.engine.Collect(generation-retainedGenerations, 1000); err != nil {
			b.Fatal(err)
		}
	}
	for range len(slices) + retainedGenerations {
		applyNext()
	}
	for b.Loop() {
		applyNext()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*sliceLength), "ns/event")
}
