package document

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/mvcc"
)

func TestKeywordIndexThatIsBuiltBesideWritesEqualsOneThatHasSeenThemAll(t *testing.T) {
	const addedGeneration, lastGeneration = 20, 40
	random := rand.New(rand.NewPCG(1, 2))
	withKeywords := func(firstGeneration uint64) *genpinv1.Schema {
		return &genpinv1.Schema{Keywords: &genpinv1.KeywordSchema{FirstGeneration: firstGeneration}}
	}
	var stores []*Store
	for range 3 {
		store := NewIndex(Options{}).NewStore(mvcc.NewMemoryEngine())
		t.Cleanup(func() { require.NoError(t, store.Close()) })
		stores = append(stores, store)
	}
	early, late, imported := stores[0], stores[1], stores[2]
	require.NoError(t, early.SetSchema(withKeywords(1)))
	for generation := uint64(1); generation <= lastGeneration; generation++ {
		if generation == addedGeneration {
			require.NoError(t, late.SetSchema(withKeywords(addedGeneration)))
		}
		for range 500 {
			text := fmt.Sprint("w", random.IntN(10), " w", random.IntN(100), " w", random.IntN(100))
			mutation := mvcc.Mutation{
				Key: formatKey(random.IntN(5000)), Delete: random.IntN(5) == 0, Value: encodeDocument(&genpinv1.StoredDocument{Text: text}),
			}
			for _, store := range stores[:2] {
				_, err := store.Apply(generation, mutation)
				require.NoError(t, err)
			}
		}
	}
	require.NoError(t, imported.SetSchema(withKeywords(addedGeneration)))
	copyEngine(t, late, imported, addedGeneration, lastGeneration, 0, func() {})
	late.PrepareSearches(t.Context())

	search := func(store *Store, generation uint64, text string) Result {
		request := &genpinv1.SearchQuery{Generation: generation, Text: text, K: 1000, IncludeValues: true}
		return store.index.Search(context.Background(), []Query{{Request: request, Stores: []*Store{store}}})[0]
	}
	require.ErrorIs(t, search(late, addedGeneration-1, "w1").Err, ErrInvalidQuery)
	for generation := uint64(addedGeneration); generation <= lastGeneration; generation++ {
		text := fmt.Sprint("w", random.IntN(10), " w", random.IntN(100))
		expected := search(early, generation, text)
		require.Greater(t, len(expected.Hits), 100)
		for _, store := range []*Store{late, imported} {
			actual := search(store, generation, text)
			require.NoError(t, actual.Err)
			require.EqualExportedValues(t, expected.Hits, actual.Hits)
		}
	}
}

func TestKeywordIndexOfAnImportedShardOmitsTheDocumentThatWasDeletedLast(t *testing.T) {
	const putGeneration, deleteGeneration, addedGeneration = 1, 2, 3
	index := NewIndex(Options{})
	source := index.NewStore(mvcc.NewMemoryEngine())
	imported := index.NewStore(mvcc.NewMemoryEngine())
	t.Cleanup(func() { require.NoError(t, errors.Join(source.Close(), imported.Close())) })
	for number := range 2 {
		put := mvcc.Mutation{Key: formatKey(number), Value: encodeDocument(&genpinv1.StoredDocument{Text: "refund"})}
		_, err := source.Apply(putGeneration, put)
		require.NoError(t, err)
	}
	_, err := source.Apply(deleteGeneration, mvcc.Mutation{Key: formatKey(1), Delete: true})
	require.NoError(t, err)
	copyEngine(t, source, imported, putGeneration, deleteGeneration, 0, func() {})

	require.NoError(t, imported.SetSchema(&genpinv1.Schema{Keywords: &genpinv1.KeywordSchema{FirstGeneration: addedGeneration}}))
	imported.PrepareSearches(t.Context())
	request := &genpinv1.SearchQuery{Generation: addedGeneration, Text: "refund", K: 10}
	result := index.Search(context.Background(), []Query{{Request: request, Stores: []*Store{imported}}})[0]
	require.NoError(t, result.Err)
	require.Len(t, result.Hits, 1)
}
