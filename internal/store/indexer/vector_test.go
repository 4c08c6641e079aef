package indexer

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/definition"
)

func TestSampleKeepsTheNewestQueriesWithinItsLimits(t *testing.T) {
	const queryCount = 2 * definition.QuerySampleSize
	for textBytes, expectedCount := range map[int]int{0: definition.QuerySampleSize, definition.MaxSampleBytes / 10: 9} {
		text := strings.Repeat("a", textBytes)
		var queries []*genpinv1.SearchQuery
		for index := range uint64(queryCount) {
			queries = append(queries, &genpinv1.SearchQuery{Generation: queryCount - index, Text: text})
		}
		sortOldestFirst(queries)
		var sample []definition.SampledQuery
		for _, query := range queries {
			sample = append(sample, definition.SampledQuery{SearchQuery: query})
		}
		sample = selectNewestQueries(sample)
		require.Len(t, sample, expectedCount)
		for index, query := range sample {
			require.EqualValues(t, queryCount-expectedCount+1+index, query.Generation)
		}
	}
}
