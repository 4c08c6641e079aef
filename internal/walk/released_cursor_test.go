package walk

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// Release 1f8b8a7 appended U+0000 and a term to the cursor's last id, whose length then ends in a redundant zero byte.
func TestCursorWithATermContinuesAtTheSamePosition(t *testing.T) {
	graph := newTestGraph()
	graph.nodes["start"] = encodeNode(nil)
	for _, target := range []string{"a", "a0", "b"} {
		graph.nodes[target] = encodeNode(nil)
		graph.addEdge("start", "has", target)
	}
	graph.sortEdges()
	query := Query{StartID: "start", EdgeTypes: []string{"has"}, PageSize: 1}
	var first Walker
	_, failure := graph.runWalk(t, &first, new(Pool), query)
	require.Nil(t, failure)

	var outcomes []outcome
	released := slices.Concat(first.NextCursor[:hashBytes], []byte("\x92\x00a\x0000000000000f4241"))
	for _, encoded := range [][]byte{first.NextCursor, released} {
		var err error
		query.Cursor, err = DecodeCursor(encoded, query.StartID, query.EdgeTypes, nil)
		require.NoError(t, err)
		var walker Walker
		_, failure = graph.runWalk(t, &walker, new(Pool), query)
		outcomes = append(outcomes, getOutcome(&walker, failure))
	}
	require.Equal(t, outcomes[0], outcomes[1])
}
