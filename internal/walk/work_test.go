package walk

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/predicate"
)

// K1381
func TestFiltersCountTowardsTheWorkOfAWalk(t *testing.T) {
	graph := newTestGraph()
	graph.nodes["root"] = encodeNode(nil)
	for number := range 100 {
		graph.nodes[fmt.Sprint(number)] = encodeNode(map[string]any{"day": "2026-01-01", "days": slices.Repeat([]any{"2026-01-01"}, 200)})
		graph.addEdge("root", "to", fmt.Sprint(number))
	}
	graph.sortEdges()
	host := newTestHost(t, graph)
	buildQuery := func(property string) Query {
		parsed, err := predicate.Parse(property + " >= 2020-01-01")
		require.NoError(t, err)
		filters, refusal := CompileFilters([]*genpinv1.HopFilter{{Hop: 1, Node: parsed}}, 1)
		require.Nil(t, refusal)
		return Query{StartID: "root", EdgeTypes: []string{"to"}, PageSize: 1000, Filters: filters}
	}

	// A host leaves the rest of a costly walk to the gateway.
	for property, isLeftToGateway := range map[string]bool{"day": false, "days": true} {
		actual, cost := host.runWalk(buildQuery(property), nil)
		require.Equal(t, getModelOutcome(t, graph, buildQuery(property)), actual)
		require.Equal(t, isLeftToGateway, cost.roundCount > 0, property)
	}

	// A walker that has skipped an evaluation returns no page.
	var walker Walker
	walker.Start(buildQuery("days"), &host.pool)
	walker.RemainingWork = 100_000
	actual, _ := host.continueWalk(&walker, nil)
	require.Same(t, ErrWorkExceeded, actual.failure)
}
