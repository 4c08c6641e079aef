package walk

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/storewire"
)

// encodeMark returns a stored mark whose row identifies it.
func encodeMark(row string) []byte {
	encoded, _ := (&genpinv1.MarkInvalid{Row: row, Cause: "NaN"}).MarshalVT()
	return append([]byte(storewire.MarkPrefix), encoded...)
}

// markedStep is a step of the model, or the place where the walk meets the mark of row.
type markedStep struct {
	hop         int
	target, row string
}

// listMarkedSteps returns the steps below source in pre-order. markedEdges has the source id and subkey of each mark.
func listMarkedSteps(graph *testGraph, markedEdges map[string]bool, source string, hop, hopCount int) (steps []markedStep) {
	if hop > hopCount {
		return nil
	}
	for _, subkey := range graph.edges[source] {
		target := strings.TrimPrefix(subkey, "to\x00")
		switch node := graph.nodes[target]; {
		case markedEdges[source+subkey]:
			steps = append(steps, markedStep{hop, target, source + subkey})
		case storewire.IsMark(node):
			steps = append(steps, markedStep{hop, target, target})
		case node != nil:
			steps = append(steps, markedStep{hop, target, ""})
			steps = append(steps, listMarkedSteps(graph, markedEdges, target, hop+1, hopCount)...)
		}
	}
	return steps
}

// A walk fails at the first mark that is in its page or that a collector passes, wherever the host hands it over.
func TestWalkFailsExactlyAtTheMarksThatItNeeds(t *testing.T) {
	failureCount := 0
	const seedCount = 600
	for seed := range uint64(seedCount) {
		random := rand.New(rand.NewPCG(seed, 3))
		graph := newTestGraph()
		const nodeCount = 12
		for index := range nodeCount {
			id := fmt.Sprint(index)
			switch random.IntN(12) {
			case 0:
				graph.nodes[id] = encodeMark(id)
			case 1, 2:
			default:
				graph.nodes[id] = encodeNode(nil)
			}
			for range random.IntN(4) {
				graph.addEdge(id, "to", fmt.Sprint(random.IntN(nodeCount)))
			}
		}
		graph.sortEdges()
		host := newTestHost(t, graph)
		host.isLocal = func(key []byte) bool { return (uint64(key[0])+seed)%4 != 0 }
		markedEdges := map[string]bool{}
		for index := range nodeCount {
			source := fmt.Sprint(index)
			for _, subkey := range graph.edges[source] {
				if random.IntN(12) == 0 {
					markedEdges[source+subkey] = true
					host.applyMutation(9, mvcc.Mutation{Key: []byte(source), Subkey: []byte(subkey), Value: encodeMark(source + subkey)})
				}
			}
		}
		hopCount := random.IntN(4)
		query := Query{StartID: "0", EdgeTypes: slices.Repeat([]string{"to"}, hopCount), PageSize: 1 + random.IntN(6)}
		collectorHop := random.IntN(hopCount+2) - 1
		if collectorHop >= 0 {
			query.Collectors = []Collector{{Hop: collectorHop, Property: "p"}}
		}

		expectedRow := ""
		if storewire.IsMark(graph.nodes["0"]) {
			expectedRow = "0"
		} else if graph.nodes["0"] != nil {
			for index, step := range listMarkedSteps(graph, markedEdges, "0", 1, hopCount) {
				if step.row != "" && (index < query.PageSize || step.hop <= collectorHop) {
					expectedRow = step.row
					break
				}
			}
		}
		actual, _ := host.runWalk(query, random)
		if expectedRow == "" {
			require.Nil(t, actual.failure, "seed %d", seed)
			require.NotContains(t, actual.page, storewire.MarkPrefix, "seed %d", seed)
			continue
		}
		failureCount++
		require.NotNil(t, actual.failure, "seed %d", seed)
		require.Equal(t, apierror.InvalidItem, actual.failure.Reason, "seed %d", seed)
		require.Equal(t, expectedRow, actual.failure.Metadata[apierror.KeyRow], "seed %d", seed)
	}
	require.Greater(t, failureCount, seedCount/10)
}
