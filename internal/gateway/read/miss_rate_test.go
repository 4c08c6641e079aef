package read

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/gateway/cache"
	"github.com/bilmora/genpin/internal/storewire"
)

// searchStores has the methods of Stores that a search calls.
type searchStores struct {
	Stores
	query       Query
	search      []byte
	lookupCount int
}

func (s *searchStores) AddSearch(query Query, search []byte) int {
	s.query = query
	s.search = append(s.search[:0], search...)
	return 1
}

func (s *searchStores) GetSearchShare() float64 { return 1 }

func (s *searchStores) AddLookup(Query, genpinv1.Store, *storewire.Lookup) { s.lookupCount++ }

func TestBodiesComeWithTheHitsOnlyWhileManyAreMissing(t *testing.T) {
	const hitCount = 20
	const writtenGeneration = 2
	factory := NewFactory(&cluster.Config{ClusterID: "test"}, nil)
	workspace := &Workspace{Cache: cache.New(64 << 20), MaxWorkBytes: math.MaxInt}
	request, err := (&genpinv1.GetContextRequest{Documents: &genpinv1.DocumentQuery{Vector: []float32{1}, K: hitCount}}).MarshalVT()
	require.NoError(t, err)
	// runSearch answers a search with the documents from firstIndex on.
	runSearch := func(firstIndex int) (hasBodies bool, lookupCount int) {
		stores := new(searchStores)
		r := factory.Decode(request, 0, 0)
		require.Nil(t, r.Start(10*recentGenerationCount, stores, workspace))
		var search genpinv1.SearchQuery
		require.NoError(t, search.UnmarshalVT(stores.search))
		hasBodies = search.ValuesAfterGeneration != 0 && search.ValuesAfterGeneration < writtenGeneration
		var result genpinv1.SearchResult
		for index := range hitCount {
			found := &genpinv1.SearchHit{Id: fmt.Append(nil, firstIndex+index), Score: float32(-index), WrittenGeneration: writtenGeneration}
			if hasBodies {
				found.Value, _ = (&genpinv1.StoredDocument{Text: "text"}).MarshalVT()
			}
			result.Hits = append(result.Hits, found)
		}
		encoded, _ := result.MarshalVT()
		require.Nil(t, r.AddResult(stores.query, encoded))
		return hasBodies, stores.lookupCount
	}

	_, lookupCount := runSearch(0)
	require.Equal(t, hitCount, lookupCount)
	for round := range missWindowHitCount {
		hasBodies, lookupCount := runSearch(round * hitCount)
		require.True(t, hasBodies)
		require.Zero(t, lookupCount)
	}
	for range 4 * missWindowHitCount / hitCount {
		runSearch(0)
	}
	hasBodies, lookupCount := runSearch(-1)
	require.False(t, hasBodies)
	require.Equal(t, 1, lookupCount)
}
