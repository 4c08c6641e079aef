package outbox

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/node/nodetest"
)

func TestMemberIndexesDoNotDependOnTheOrderInTheClusterFile(t *testing.T) {
	outbox := &nodetest.NewConfig(t, twoSets).Outbox
	for index, set := range outbox.Sets {
		expected := listSetMembers(outbox, index)
		require.Len(t, expected, 3)
		slices.Reverse(set.Nodes)
		require.Equal(t, expected, listSetMembers(outbox, index))
	}
}
