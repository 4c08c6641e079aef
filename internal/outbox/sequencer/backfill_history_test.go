package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/limits"
)

func TestBackfillHistoryIsBoundedForEachStore(t *testing.T) {
	newCut := func(store genpinv1.Store, beginGeneration uint64) *genpinv1.Cut {
		return &genpinv1.Cut{EndedBackfills: []*genpinv1.BackfillState{{Store: store, BeginGeneration: beginGeneration}}}
	}
	const feature, graph = genpinv1.Store_STORE_FEATURE, genpinv1.Store_STORE_GRAPH
	history := BackfillHistory{}.AddCut(newCut(feature, 1))
	for index := range uint64(limits.RetainedBackfills) {
		history = history.AddCut(newCut(graph, 2+index))
	}
	next := history.AddCut(newCut(graph, 1000))
	require.Len(t, next, limits.RetainedBackfills+1)
	require.Nil(t, next.FindState(graph, 2))
	require.NotNil(t, next.FindState(graph, 3))
	require.NotNil(t, next.FindState(feature, 1))
	require.NotNil(t, history.FindState(graph, 2), "AddCut modified its receiver")
}
