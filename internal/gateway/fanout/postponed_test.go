package fanout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type emptyTag struct{ Tag }

func TestPostponedQueriesMoveToABatchOfTheirOwn(t *testing.T) {
	r := &Router[emptyTag]{}
	queries := make([]query[emptyTag], 5)
	b := &batch[emptyTag]{id: 7, sentAt: time.Second}
	b.queries[lookupKind] = []*query[emptyTag]{&queries[0], &queries[1]}
	b.queries[searchKind] = []*query[emptyTag]{&queries[2]}
	b.queries[walkKind] = []*query[emptyTag]{&queries[3], &queries[4]}
	listIndexes := func(b *batch[emptyTag]) (indexes []int) {
		for q := range b.listQueries {
			for index := range queries {
				if q == &queries[index] {
					indexes = append(indexes, index)
				}
			}
		}
		return indexes
	}
	for _, malformed := range [][]byte{{5}, {1, 1}, {3, 0}, {0x80}} {
		require.Nil(t, r.splitPostponed(b, malformed), "list %v", malformed)
	}
	rest := r.splitPostponed(b, []byte{0, 4})
	require.Equal(t, []int{1, 2, 3}, listIndexes(b))
	require.Equal(t, []int{0, 4}, listIndexes(rest))
	require.Len(t, rest.queries[walkKind], 1)
	require.EqualValues(t, 7, rest.id)
	require.Equal(t, time.Second, rest.sentAt)
}
