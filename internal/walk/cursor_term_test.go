package walk

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/limits"
)

// DecodeCursor without SplitCursorTerm is the decoder of the earlier releases.
func TestCursorWithTermResumesAtTheSameStepInEarlierReleases(t *testing.T) {
	const term = 0x1234_0000_00ab
	maxCompatibleID := strings.Repeat("b", limits.MaxIDBytes-termSuffixBytes)
	for name, test := range map[string]struct {
		ids           []string
		isEverRefused bool
	}{
		"ordinary ids":              {ids: []string{"1", "10", "1\x01", "2\x00a", "é", strings.Repeat("a", 110), strings.Repeat("a", 111), maxCompatibleID, "c"}},
		"id that looks like a term": {ids: []string{"a\x000000000000000007", "b"}},
		"long id":                   {ids: []string{maxCompatibleID + "b", strings.Repeat("c", limits.MaxIDBytes), "d"}, isEverRefused: true},
		"ids extended by U+0000":    {ids: []string{"\x00", "a", "a\x00", "a\x00\x00", "a\x000", "b"}, isEverRefused: true},
	} {
		t.Run(name, func(t *testing.T) {
			graph := newTestGraph()
			for _, source := range append(slices.Clone(test.ids), "start") {
				graph.nodes[source] = encodeNode(nil)
				for _, target := range test.ids {
					graph.addEdge(source, "has", target)
				}
			}
			graph.sortEdges()
			query := Query{StartID: "start", EdgeTypes: []string{"has", "has"}, PageSize: 1}
			var walker Walker
			var pool Pool
			isEverRefused := false
			_, failure := graph.runWalk(t, &walker, &pool, query)
			require.Nil(t, failure)
			require.NotEmpty(t, walker.NextCursor)
			for len(walker.NextCursor) > 0 {
				plain := slices.Clone(walker.NextCursor)
				payload := walker.EncodeCursor(term)
				require.Equal(t, plain, walker.EncodeCursor(0))
				for expectedTerm, encoded := range map[uint64][]byte{0: plain, term: payload} {
					encodedCursor, decodedTerm := SplitCursorTerm(encoded)
					require.Equal(t, plain, encodedCursor)
					require.Equal(t, expectedTerm, decodedTerm)
				}

				var err error
				query.Cursor, err = DecodeCursor(plain, query.StartID, query.EdgeTypes)
				require.NoError(t, err)
				_, failure = graph.runWalk(t, &walker, &pool, query)
				require.Nil(t, failure)

				if query.Cursor, err = DecodeCursor(payload, query.StartID, query.EdgeTypes); err != nil {
					isEverRefused = true
					continue
				}
				var earlierWalker Walker
				_, failure = graph.runWalk(t, &earlierWalker, &pool, query)
				require.Equal(t, getOutcome(&walker, nil), getOutcome(&earlierWalker, failure))
			}
			require.Equal(t, test.isEverRefused, isEverRefused)
		})
	}
}

func TestCursorOfAnEarlierHostGetsNoTerm(t *testing.T) {
	graph, query := newAccount(2, 2)
	query.PageSize = 1
	var walker Walker
	_, failure := graph.runWalk(t, &walker, new(Pool), query)
	require.Nil(t, failure)
	require.NotEqual(t, walker.NextCursor, walker.EncodeCursor(5))
	walker.nextID = nil
	require.Equal(t, walker.NextCursor, walker.EncodeCursor(5))
}
