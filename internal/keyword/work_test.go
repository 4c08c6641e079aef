package keyword

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/bilmora/genpin/internal/predicate"
)

// newDatedQuery returns a search of rowCount rows that each have dateCount dates, with the predicate in text.
func newDatedQuery(t *testing.T, rowCount, dateCount int, text string) Query {
	var dates []any
	for index := range dateCount {
		dates = append(dates, fmt.Sprintf("%d-01-01", 1000+index))
	}
	message, err := structpb.NewStruct(map[string]any{"dates": dates})
	require.NoError(t, err)
	properties, err := proto.Marshal(message)
	require.NoError(t, err)
	index := new(Index)
	for number := range rowCount {
		index.Insert(Row{ID: fmt.Append(nil, number), Text: []byte("outage"), Labels: [][]byte{[]byte("a=b")}, Properties: properties, Created: 1})
	}
	parsed, err := predicate.Parse(text)
	require.NoError(t, err)
	program, refusal := predicate.Compile("predicate", parsed, predicate.InSearchQuery)
	require.Nil(t, refusal)
	return Query{Generation: 1, K: 20, Scorer: newTestScorer(t, nil, "outage"), Predicate: program, Indexes: []*Index{index}}
}

func TestRangeOnLongListsEndsWithinOneTimeSlice(t *testing.T) {
	query := newDatedQuery(t, 500, 800, `dates >= 2030-01-01`)
	query.Yield = func() bool { return false }
	require.Equal(t, []Hit{}, Search(query))
}

func TestCostlySearchLetsInsertsPassAndEndsWhenAsked(t *testing.T) {
	const rowCount = 2*denseListLength + 1
	query := newDatedQuery(t, rowCount, 100, `dates = 1050-01-01`)
	query.Filters = [][]string{{"a=b"}, {"a=b", "a=b"}}
	expected := Search(query)
	require.Len(t, expected, query.K)

	yieldCount := 0
	query.Yield = func() bool {
		yieldCount++
		// These would wait forever for a lock of the search.
		query.Indexes[0].Insert(Row{ID: fmt.Append(nil, "-", yieldCount), Text: []byte("outage"), Labels: [][]byte{[]byte("a=b")}, Created: 2})
		query.Indexes[0].Delete(expected[yieldCount].ID, 2)
		return true
	}
	require.Equal(t, expected, Search(query))
	require.Greater(t, yieldCount, 1)

	yieldCount = 0
	query.Yield = func() bool {
		yieldCount++
		return false
	}
	require.Nil(t, Search(query))
	require.Equal(t, 1, yieldCount)
}
