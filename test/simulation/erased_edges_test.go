package simulation_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestErasureAndEdgesOfOneTransactionKeepTheirOrder(t *testing.T) {
	runEntityTest(t, func(e entityTest) {
		e.declareReversible()
		e.waitForReverseEdges()
		e.appendEvents(formatEdgeEvent("put_edge", "bob", "ann-0"), formatEdgeEvent("put_edge", "ann-1", "bob"),
			`{"erase_entity": {"id": "bob"}}`,
			formatEntityEvents("bob")[0], formatEdgeEvent("put_edge", "bob", "ann-1"))
		require.Equal(e.T, []string{"ann"}, e.listOwners("ann-0", ""))
		require.Empty(e.T, e.listOwners("bob", ""))
		require.Equal(e.T, []string{"ann", "bob"}, e.listOwners("ann-1", ""))
	})
}
