package document

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/definition"
	"github.com/bilmora/genpin/internal/mvcc"
)

func TestSampleHasLargeSearchesInTheirProportion(t *testing.T) {
	var reservoir queryReservoir
	large := &genpinv1.SearchQuery{Filters: []*genpinv1.LabelSet{{Labels: []string{strings.Repeat("a", definition.MaxSampledFilterBytes-2)}}}}
	small := &genpinv1.SearchQuery{Filters: []*genpinv1.LabelSet{{Labels: []string{"a"}}}}
	for range 500 {
		reservoir.offerQuery(large)
		reservoir.offerQuery(small)
	}
	var largeCount, smallCount, byteCount int
	for _, query := range reservoir.takeQueries(nil) {
		byteCount += query.SizeVT()
		if query.SizeVT() == large.SizeVT() {
			largeCount++
		} else {
			smallCount++
		}
	}
	require.Equal(t, definition.MaxSampleBytes/large.SizeVT(), largeCount)
	require.LessOrEqual(t, byteCount, definition.MaxSampleBytes)
	// That is 7 standard deviations.
	require.InDelta(t, largeCount, smallCount, 100)

	for range 2 * definition.QuerySampleSize {
		reservoir.offerQuery(small)
	}
	require.Len(t, reservoir.takeQueries(nil), definition.QuerySampleSize)
}

func TestLastWriteGenerationSurvivesAnImport(t *testing.T) {
	const putGeneration, deleteGeneration, lastGeneration = 1, 3, 5
	index := NewIndex(Options{})
	source := index.NewStore(mvcc.NewMemoryEngine())
	stores := []*Store{source}
	t.Cleanup(func() {
		var err error
		for _, store := range stores {
			err = errors.Join(err, store.Close())
		}
		require.NoError(t, err)
	})
	_, err := source.Apply(putGeneration, mvcc.Mutation{Key: formatKey(1), Value: encodeDocument(&genpinv1.StoredDocument{Text: "a"})})
	require.NoError(t, err)
	_, err = source.Apply(deleteGeneration, mvcc.Mutation{Key: formatKey(1), Delete: true})
	require.NoError(t, err)
	for floor := uint64(putGeneration); floor <= lastGeneration; floor++ {
		imported := index.NewStore(mvcc.NewMemoryEngine())
		stores = append(stores, imported)
		copyEngine(t, source, imported, floor, lastGeneration, 0, func() {})
		require.EqualValues(t, max(deleteGeneration, floor), imported.GetLastWriteGeneration())
	}
}
