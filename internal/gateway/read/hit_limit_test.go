package read

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/gateway/cache"
)

// dividedStores answers searches from parts that each have some of the documents, which rank by their index.
type dividedStores struct {
	Stores
	parts       [][]int
	pending     []dividedResult
	searchCount int
	k           uint32
}

type dividedResult struct {
	query   Query
	encoded []byte
}

func (s *dividedStores) GetSearchShare() float64 { return 1 / float64(len(s.parts)) }

func (s *dividedStores) AddSearch(query Query, encoded []byte) int {
	var search genpinv1.SearchQuery
	if err := search.UnmarshalVT(encoded); err != nil {
		panic(err)
	}
	s.searchCount++
	s.k = search.K
	stored, _ := (&genpinv1.StoredDocument{Text: "text"}).MarshalVT()
	for _, indexes := range s.parts {
		result := genpinv1.SearchResult{InvalidDocumentCount: 1, KeywordWeights: &genpinv1.KeywordWeights{AverageLength: 1}}
		for _, index := range indexes[:min(len(indexes), int(cmp.Or(search.HitLimit, search.K)))] {
			result.Hits = append(result.Hits, &genpinv1.SearchHit{Id: fmt.Append(nil, index), Score: float32(-index), WrittenGeneration: 1, Value: stored})
		}
		encodedResult, _ := result.MarshalVT()
		s.pending = append(s.pending, dividedResult{query, encodedResult})
	}
	return len(s.parts)
}

// runDividedSearch checks the answer to query, and returns the number of searches that each part got.
func runDividedSearch(t *testing.T, query *genpinv1.DocumentQuery, partCount, documentCount int, getPart func(index int) int) int {
	stores := &dividedStores{parts: make([][]int, partCount)}
	var expectedIDs []string
	for index := range documentCount {
		part := getPart(index)
		stores.parts[part] = append(stores.parts[part], index)
		if index < int(query.K) {
			expectedIDs = append(expectedIDs, fmt.Sprint(index))
		}
	}
	request, err := (&genpinv1.GetContextRequest{Documents: query}).MarshalVT()
	require.NoError(t, err)
	r := NewFactory(&cluster.Config{ClusterID: "test"}, nil).Decode(request, 0, 0)
	require.Nil(t, r.Start(1, stores, &Workspace{Cache: cache.New(1 << 16), MaxWorkBytes: math.MaxInt}))
	for ; len(stores.pending) > 0; stores.pending = stores.pending[1:] {
		require.False(t, r.IsComplete())
		require.Equal(t, query.K, stores.k, "the hosts calibrate the recall for the k of their searches")
		require.Nil(t, r.AddResult(stores.pending[0].query, stores.pending[0].encoded))
	}
	require.True(t, r.IsComplete())
	var ids []string
	for _, entry := range r.documents.entries {
		ids = append(ids, string(entry.ID))
	}
	require.Equal(t, expectedIDs, ids)
	require.EqualValues(t, partCount, r.documents.invalidCount)
	return stores.searchCount
}

func TestDividedSearchReturnsTheTopKWhereverTheyAre(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	repeatCount := 0
	for range 2000 {
		query := &genpinv1.DocumentQuery{Vector: []float32{1}, K: uint32(1 + random.IntN(40))}
		rankingCount := 1
		if random.IntN(2) == 0 {
			query.Text, rankingCount = "text", 2
		}
		partCount, firstPartShare := 1+random.IntN(8), random.Float64()
		searchCount := runDividedSearch(t, query, partCount, random.IntN(100), func(int) int {
			if random.Float64() < firstPartShare {
				return 0
			}
			return random.IntN(partCount)
		})
		require.Contains(t, []int{rankingCount, 2 * rankingCount}, searchCount)
		repeatCount += searchCount/rankingCount - 1
	}
	require.Greater(t, repeatCount, 100)
}

func TestDividedSearchIsRarelyRepeated(t *testing.T) {
	const trialCount = 2000
	random := rand.New(rand.NewPCG(3, 4))
	require.Equal(t, 20, estimateHitLimit(20, 1))
	require.Equal(t, 12, estimateHitLimit(20, 0.25))
	for _, partCount := range []int{2, 4, 12} {
		searchCount := 0
		for range trialCount {
			query := &genpinv1.DocumentQuery{Vector: []float32{1}, K: 20}
			searchCount += runDividedSearch(t, query, partCount, 300, func(int) int { return random.IntN(partCount) })
		}
		require.Less(t, searchCount, trialCount*102/100, "%d parts", partCount)
	}
}
