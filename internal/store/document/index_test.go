package document

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/vector"
)

func newEmptyStore(t testing.TB, index *Index) *Store {
	if !index.options.KeepsBodiesInEngine {
		return index.NewStore(mvcc.NewMemoryEngine())
	}
	pool := mvcc.NewDiskPool(1 << 20)
	t.Cleanup(pool.Close)
	return index.NewDiskStore(mvcc.NewDiskEngine(pool, vfs.NewMem(), "/segments"))
}

func openStore(t testing.TB, index *Index, schema *genpinv1.DocumentSchema) *Store {
	store := newEmptyStore(t, index)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	require.NoError(t, store.SetSchema(&genpinv1.Schema{Documents: schema}))
	return store
}

// putScored writes a document whose score is score for the queries of newQuery.
func putScored(t testing.TB, store *Store, generation uint64, id string, score float32, text string) {
	value := encodeDocument(&genpinv1.StoredDocument{Text: text, Vector: []float32{score, 0, 0, 0, 0, 1}})
	_, err := store.Apply(generation, mvcc.Mutation{Key: []byte(id), Value: value})
	require.NoError(t, err)
}

func newQuery(generation uint64, k uint32) *genpinv1.SearchQuery {
	return &genpinv1.SearchQuery{Generation: generation, K: k, Vector: []float32{1, 0, 0, 0, 0, 0}}
}

func searchStores(request *genpinv1.SearchQuery, stores ...*Store) Result {
	return stores[0].index.Search(context.Background(), []Query{{Request: request, Stores: stores}})[0]
}

func searchBatch(store *Store, requests []*genpinv1.SearchQuery) []Result {
	stores := []*Store{store}
	queries := make([]Query, len(requests))
	for i, request := range requests {
		queries[i] = Query{Request: request, Stores: stores}
	}
	return store.index.Search(context.Background(), queries)
}

// formatHits appends * to the id of a hit with a value.
func formatHits(t testing.TB, result Result) string {
	require.NoError(t, result.Err)
	var names []string
	for _, hit := range result.Hits {
		names = append(names, string(hit.Id)+strings.Repeat("*", min(len(hit.Value), 1)))
	}
	return strings.Join(names, " ")
}

func TestShardsAreIndependent(t *testing.T) {
	index := NewIndex(Options{})
	first, second := openStore(t, index, testSchema), openStore(t, index, testSchema)
	putScored(t, first, 1, "a", 4, "")
	putScored(t, second, 1, "b", 3, "")
	putScored(t, first, 2, "a", 1, "")
	putScored(t, second, 2, "b", 2, "")
	require.Equal(t, "a b", formatHits(t, searchStores(newQuery(1, 5), first, second, openStore(t, index, nil))))
	require.Equal(t, "b", formatHits(t, searchStores(newQuery(1, 1), second)))

	collectAll(t, first, 2)
	require.NoError(t, first.rows.Load().space.searcher.(*vector.Index).Merge(t.Context()))
	result := searchStores(newQuery(1, 5), second, first)
	require.ErrorIs(t, result.Err, mvcc.ErrBelowFloor)
	require.Same(t, first, result.FailedStore)
	require.EqualValues(t, 3, searchStores(newQuery(1, 5), second).Hits[0].Score)
	require.Positive(t, second.GetStatistics().SupersededBytes)
	require.Zero(t, first.GetStatistics().SupersededBytes)

	replacement := openStore(t, index, testSchema)
	copyEngine(t, first, replacement, 2, 2, 0, func() {})
	require.Equal(t, "b a", formatHits(t, searchStores(newQuery(2, 5), first, second)))
	require.NoError(t, first.Close())
	require.Equal(t, "b a", formatHits(t, searchStores(newQuery(2, 5), replacement, second)))
	result = searchStores(newQuery(2, 5), second, first)
	require.ErrorIs(t, result.Err, mvcc.ErrClosed)
	require.Same(t, first, result.FailedStore)

	otherHistory := openStore(t, index, &genpinv1.DocumentSchema{Dimension: 2, Metric: testSchema.Metric})
	require.ErrorIs(t, searchStores(newQuery(2, 5), second, otherHistory).Err, errMixedSchemas)
	for _, store := range []*Store{second, replacement, otherHistory} {
		require.NoError(t, store.Close())
	}
	require.Empty(t, index.spaces)
}

// Other shards are loaded, updated and closed, so that merges reuse their records, while one shard is compared with a plain engine.
func TestShardServesWhileOthersAreReplaced(t *testing.T) {
	index := NewIndex(Options{})
	stable, reference := openStore(t, index, testSchema), mvcc.NewMemoryEngine()
	defer reference.Close()
	var writers sync.WaitGroup
	defer writers.Wait()
	for seed := range uint64(2) {
		writers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 3))
			for range 8 {
				other := openStore(t, index, testSchema)
				for generation := uint64(1); generation < 1500; generation++ {
					_, err := other.Apply(generation, drawMutation(random))
					require.NoError(t, err)
					collectAll(t, other, generation/2)
				}
				require.NoError(t, other.Close())
			}
		})
	}
	random := rand.New(rand.NewPCG(9, 3))
	for generation := uint64(1); generation <= 150; generation++ {
		for range 20 {
			mutation := drawMutation(random)
			for _, engine := range []mvcc.Engine{stable, reference} {
				_, err := engine.Apply(generation, mutation)
				require.NoError(t, err)
			}
		}
		collectAll(t, stable, generation/2)
		require.NoError(t, stable.rows.Load().space.searcher.(*vector.Index).Merge(t.Context()))
		require.NoError(t, checkGeneration(stable, reference, generation-random.Uint64N(generation/2+1), random))
	}
}

func TestHitLimitShortensTheResult(t *testing.T) {
	store := openStore(t, NewIndex(Options{}), testSchema)
	putScored(t, store, 1, "a", 9, "text")
	putScored(t, store, 1, "b", 8, "text")
	putScored(t, store, 1, "c", 7, "text")
	for hitLimit, expected := range []string{"a b", "a", "a b", "a b"} {
		request := newQuery(1, 2)
		request.HitLimit = uint32(hitLimit)
		require.Equal(t, expected, formatHits(t, searchStores(request, store)), "hit_limit %d", hitLimit)
		require.EqualValues(t, 2, request.K)
	}
}

func TestValueRules(t *testing.T) {
	for _, keepsBodiesInEngine := range []bool{false, true} {
		store := openStore(t, NewIndex(Options{KeepsBodiesInEngine: keepsBodiesInEngine}), testSchema)
		large := strings.Repeat("x", maxOptionalValueBytes*2/5)
		putScored(t, store, 1, "a", 9, large)
		putScored(t, store, 2, "b", 8, large)
		putScored(t, store, 3, "c", 7, large)
		putScored(t, store, 3, "d", 6, large)
		putScored(t, store, 3, "e", 5, "small")
		for _, test := range []struct {
			includeValues bool
			valuesAfter   uint64
			expected      string
		}{
			{false, 0, "a b c d e"},
			{true, 0, "a* b* c* d* e*"},
			{true, 2, "a* b* c* d* e*"},
			{false, 1, "a b* c* d e"},
			{false, 2, "a b c* d* e*"},
			{false, 3, "a b c d e"},
		} {
			request := newQuery(3, 5)
			request.IncludeValues = test.includeValues
			request.ValuesAfterGeneration = test.valuesAfter
			require.Equal(t, test.expected, formatHits(t, searchStores(request, store)), "%+v", test)
		}

		labelsRequest := newQuery(3, 5)
		labelsRequest.PrefersLabels = true
		for _, hit := range searchStores(labelsRequest, store).Hits {
			var document genpinv1.StoredDocument
			require.NotEmpty(t, hit.Value)
			require.NoError(t, document.UnmarshalVT(hit.Value))
			require.Empty(t, document.Text)
		}

		largest := strings.Repeat("x", limits.MaxValueBytes)
		for id := range limits.MaxResponseBytes / limits.MaxValueBytes {
			putScored(t, store, 4, fmt.Sprint(id), 1, largest)
		}
		request := newQuery(4, 100)
		request.IncludeValues = true
		var failure *apierror.Error
		require.ErrorAs(t, searchStores(request, store).Err, &failure)
		require.Equal(t, apierror.LimitExceeded, failure.Reason)
	}
}
