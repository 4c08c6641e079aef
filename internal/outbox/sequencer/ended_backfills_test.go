package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/outboxpb"
)

func TestEndedBackfillsAreBoundedForEachStore(t *testing.T) {
	newCut := func(store genpinv1.Store, beginGeneration uint64) *outboxpb.Cut {
		return &outboxpb.Cut{EndedBackfills: []*genpinv1.BackfillState{{Store: store, BeginGeneration: beginGeneration}}}
	}
	const feature, graph = genpinv1.Store_STORE_FEATURE, genpinv1.Store_STORE_GRAPH
	endedBackfills := EndedBackfills{}.AddCut(newCut(feature, 1))
	for index := range uint64(limits.RetainedBackfills) {
		endedBackfills = endedBackfills.AddCut(newCut(graph, 2+index))
	}
	next := endedBackfills.AddCut(newCut(graph, 1000))
	require.Len(t, next, limits.RetainedBackfills+1)
	require.Nil(t, next.FindState(graph, 2))
	require.NotNil(t, next.FindState(graph, 3))
	require.NotNil(t, next.FindState(feature, 1))
	require.NotNil(t, endedBackfills.FindState(graph, 2), "AddCut modified its receiver")
}
