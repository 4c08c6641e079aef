package walk

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/storewire"
)

// testGraph is the naive model, and the store that the Walker reads.
type testGraph struct {
	// nodes maps an id to its encoded Node, and edges a source id to sorted subkeys.
	nodes map[string][]byte
	edges map[string][]string
	// random, if set, cuts scans short, as a replica's size limit does.
	random                                   *rand.Rand
	roundCount, rowCount, largestLookupCount int
}

func newTestGraph() *testGraph {
	return &testGraph{nodes: map[string][]byte{}, edges: map[string][]string{}}
}

func encodeNode(properties map[string]any) []byte {
	converted, err := structpb.NewStruct(properties)
	if err != nil {
		panic(err)
	}
	encoded, _ := (&genpinv1.Node{Type: "thing", Properties: converted}).MarshalVT()
	return encoded
}

func (g *testGraph) addEdge(source, edgeType, target string) {
	g.edges[source] = append(g.edges[source], edgeType+"\x00"+target)
}

func (g *testGraph) sortEdges() {
	for source, subkeys := range g.edges {
		slices.Sort(subkeys)
		g.edges[source] = slices.Compact(subkeys)
	}
}

// listSteps returns the whole walk as "hop source target".
func (g *testGraph) listSteps(source string, edgeTypes []string, hop int) (steps []string) {
	if g.nodes[source] == nil || len(edgeTypes) == 0 {
		return nil
	}
	for _, subkey := range g.edges[source] {
		if target, isOfType := strings.CutPrefix(subkey, edgeTypes[0]+"\x00"); isOfType && g.nodes[target] != nil {
			steps = append(steps, fmt.Sprint(hop, " ", source, " ", target))
			steps = append(steps, g.listSteps(target, edgeTypes[1:], hop+1)...)
		}
	}
	return steps
}

func (g *testGraph) answerLookup(lookup *storewire.Lookup) *storewire.LookupResult {
	result := &storewire.LookupResult{}
	if node := g.nodes[string(lookup.Key)]; node != nil && len(lookup.Subkeys) > 0 {
		result.Rows = append(result.Rows, storewire.Row{Value: node, Generation: 7})
	}
	limit, subkeys := lookup.ScanLimit, g.edges[string(lookup.Key)]
	if g.random != nil && limit > 0 {
		limit = 1 + g.random.IntN(limit)
	}
	first, _ := slices.BinarySearch(subkeys, max(string(lookup.ScanPrefix), string(lookup.ScanAfter)+"\x00"))
	for i, subkey := range subkeys[first:] {
		if limit == 0 || !strings.HasPrefix(subkey, string(lookup.ScanPrefix)) {
			break
		}
		if result.HasMore = i == limit; result.HasMore {
			break
		}
		result.Rows = append(result.Rows, storewire.Row{Subkey: []byte(subkey), Generation: 9})
	}
	g.rowCount += len(result.Rows)
	return result
}

func (g *testGraph) runWalk(t *testing.T, walker *Walker, pool *Pool, query Query) (*genpinv1.Walk, *apierror.Error) {
	walker.Start(query, pool)
	var lookup storewire.Lookup
	for {
		lookupCount, err := walker.Advance()
		if err != nil {
			return nil, err
		}
		if lookupCount == 0 {
			page := &genpinv1.Walk{}
			require.NoError(t, proto.Unmarshal(walker.Page, page))
			return page, nil
		}
		g.roundCount, g.largestLookupCount = g.roundCount+1, max(g.largestLookupCount, lookupCount)
		results := make([]*storewire.LookupResult, lookupCount)
		for i := range results {
			walker.GetLookup(i, &lookup)
			results[i] = g.answerLookup(&lookup)
		}
		for i, result := range slices.Backward(results) {
			require.True(t, walker.AddResult(i, result))
		}
	}
}

// readPages follows the cursors, and returns the steps of each page and the cursors.
func (g *testGraph) readPages(t *testing.T, query Query) (pages [][]string, cursors []string) {
	var walker Walker
	var pool Pool
	for {
		page, failure := g.runWalk(t, &walker, &pool, query)
		require.Nil(t, failure)
		require.Equal(t, g.nodes[query.StartID] != nil, page.Start.GetId() == query.StartID)
		var steps []string
		for _, step := range page.Steps {
			steps = append(steps, fmt.Sprint(step.Hop, " ", step.SourceId, " ", step.Target.Id))
			if step.EdgeWrittenGeneration != 9 || step.Target.WrittenGeneration != 7 || step.Target.Type != "thing" {
				t.Fatalf("step has wrong content: %v", step)
			}
		}
		if pages = append(pages, steps); len(walker.NextCursor) == 0 {
			return pages, cursors
		}
		cursors = append(cursors, string(walker.NextCursor))
		var err error
		query.Cursor, err = DecodeCursor(slices.Clone(walker.NextCursor), query.StartID, query.EdgeTypes, query.Filters)
		require.NoError(t, err)
		query.Collectors = nil
	}
}

func listValues(set *ValueSet) (values []string) {
	for value := range set.All() {
		values = append(values, string(value))
	}
	return values
}

func TestPaginationMatchesModel(t *testing.T) {
	for seed := range uint64(400) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 1))
			graph, nodeCount := newTestGraph(), 1+random.IntN(20)
			edgeTypes := []string{"a", "ab"} // one is a prefix of the other
			for i := range nodeCount {
				if random.IntN(5) > 0 {
					graph.nodes[fmt.Sprint(i)] = encodeNode(map[string]any{"name": fmt.Sprint(i)})
				}
				for range random.IntN(14) {
					graph.addEdge(fmt.Sprint(i), edgeTypes[random.IntN(2)], fmt.Sprint(random.IntN(nodeCount)))
				}
			}
			graph.sortEdges()
			query := Query{StartID: "0", PageSize: 1 + random.IntN(1<<random.IntN(8))}
			for range random.IntN(5) {
				query.EdgeTypes = append(query.EdgeTypes, edgeTypes[random.IntN(2)])
			}
			expected := graph.listSteps("0", query.EdgeTypes, 1)
			expectedPages, expectedCursors := graph.readPages(t, query)
			require.Equal(t, strings.Join(expected, ","), strings.Join(slices.Concat(expectedPages...), ","))
			require.Len(t, expectedPages, max(1, (len(expected)+query.PageSize-1)/query.PageSize))

			// Neither short scans nor a collector change a page or a cursor.
			graph.random = random
			query.Collectors = []Collector{{Hop: random.IntN(len(query.EdgeTypes) + 1), Property: "name"}}
			pages, cursors := graph.readPages(t, query)
			require.Equal(t, expectedPages, pages)
			require.Equal(t, expectedCursors, cursors)

			expectedValues := map[string]struct{}{}
			if query.Collectors[0].Hop == 0 && graph.nodes["0"] != nil {
				expectedValues["0"] = struct{}{}
			}
			for _, step := range expected {
				if fields := strings.Fields(step); fields[0] == fmt.Sprint(query.Collectors[0].Hop) {
					expectedValues[fields[2]] = struct{}{}
				}
			}
			for _, query.PageSize = range []int{query.PageSize, 0} {
				var walker Walker
				_, err := graph.runWalk(t, &walker, &Pool{}, query)
				require.Nil(t, err)
				require.ElementsMatch(t, slices.Collect(maps.Keys(expectedValues)), listValues(walker.GetCollected(0)))
			}
		})
	}
}

// newAccount returns a customer whose devices have 50 distinct models.
func newAccount(contractCount, devicesPerContract int) (*testGraph, Query) {
	graph := newTestGraph()
	graph.nodes["customer"] = encodeNode(nil)
	for contract := range contractCount {
		graph.nodes[fmt.Sprint("c", contract)] = encodeNode(nil)
		graph.addEdge("customer", "has", fmt.Sprint("c", contract))
		for device := range devicesPerContract {
			graph.addEdge(fmt.Sprint("c", contract), "covers", fmt.Sprint("d", device))
		}
	}
	for device := range devicesPerContract {
		graph.nodes[fmt.Sprint("d", device)] = encodeNode(map[string]any{"model": device % 50})
	}
	graph.sortEdges()
	return graph, Query{StartID: "customer", EdgeTypes: []string{"has", "covers"}, PageSize: limits.DefaultPageSize}
}

func TestFirstPageHasBoundedCost(t *testing.T) {
	for _, shape := range []struct{ contractCount, devicesPerContract, maxRoundCount int }{
		{2, 2, 3}, {1, 900, 3}, {3, 20_000, 5}, {700, 700, 8}, {5000, 1, 6}, {100, 30, 6},
	} {
		graph, query := newAccount(shape.contractCount, shape.devicesPerContract)
		page, err := graph.runWalk(t, &Walker{}, &Pool{}, query)
		require.Nil(t, err)
		t.Logf("%+v: %d rounds, %d rows for %d steps", shape, graph.roundCount, graph.rowCount, len(page.Steps))
		require.LessOrEqual(t, graph.roundCount, shape.maxRoundCount)
		require.LessOrEqual(t, graph.rowCount, 10*len(page.Steps))
	}
}

func TestCollectorReadsWholeLargeWalk(t *testing.T) {
	graph, query := newAccount(2, 20_000)
	query.Collectors = []Collector{{Hop: 2, Property: "model"}}
	var walker Walker
	page, err := graph.runWalk(t, &walker, &Pool{}, query)
	require.Nil(t, err)
	require.Len(t, page.Steps, limits.DefaultPageSize)
	require.Len(t, listValues(walker.GetCollected(0)), 50)
	require.LessOrEqual(t, graph.largestLookupCount, maxLookupsPerRound)
	t.Logf("%d rounds, %d rows", graph.roundCount, graph.rowCount)
}

func TestCollectorFailsAboveStepLimit(t *testing.T) {
	graph, query := newAccount(501, 1000)
	query.Collectors = []Collector{{Hop: 2, Property: "absent"}}
	_, err := graph.runWalk(t, &Walker{}, &Pool{}, query)
	require.Equal(t, apierror.LimitExceeded, err.Reason)
}

func TestEdgesToMissingNodesCountTowardsTheStepLimit(t *testing.T) {
	const parentCount = 100
	graph := newTestGraph()
	graph.nodes["start"], graph.nodes["hub"] = encodeNode(nil), encodeNode(nil)
	for index := range parentCount {
		parent := fmt.Sprint("parent", index)
		graph.nodes[parent] = encodeNode(nil)
		graph.addEdge("start", "to", parent)
		graph.addEdge(parent, "to", "hub")
	}
	for index := range limits.MaxFilterWalkSteps / parentCount {
		graph.addEdge("hub", "to", fmt.Sprint("missing", index))
	}
	graph.sortEdges()
	query := Query{StartID: "start", EdgeTypes: []string{"to", "to", "to"}, Collectors: []Collector{{Hop: 3, Property: "p"}}}
	_, err := graph.runWalk(t, &Walker{}, &Pool{}, query)
	require.NotNil(t, err)
	require.Equal(t, apierror.LimitExceeded, err.Reason)
}

func TestHiddenEdgesEndPageEarly(t *testing.T) {
	graph := newTestGraph()
	graph.nodes["start"], graph.nodes["z"] = encodeNode(nil), encodeNode(nil)
	for i := range limits.MaxHiddenEdgesPerPage + 5 {
		graph.addEdge("start", "to", fmt.Sprint(i))
	}
	graph.addEdge("start", "to", "z")
	graph.sortEdges()
	pages, _ := graph.readPages(t, Query{StartID: "start", EdgeTypes: []string{"to"}, PageSize: 1})
	require.Equal(t, [][]string{nil, {"1 start z"}}, pages)
	require.Less(t, graph.roundCount, limits.MaxHiddenEdgesPerPage/500, "the horizon must grow beyond the page size")
}

func TestCollectorFormatsValues(t *testing.T) {
	collector := Collector{Property: "p"}
	var set ValueSet
	list := []any{"text", "", 12, 0.5, 1e21, true, false, nil, map[string]any{"p": "nested"}, []any{"inner"}}
	require.Nil(t, collector.collectNode(nil, encodeNode(map[string]any{"other": "x", "p": list}), &set, new(math.MaxInt)))
	require.ElementsMatch(t, []string{"text", "", "12", "0.5", "1e+21", "true", "false", "inner"}, listValues(&set))
}

func TestCursorIsBoundToQuery(t *testing.T) {
	graph, query := newAccount(2, 2)
	query.PageSize = 1
	_, cursors := graph.readPages(t, query)
	cursor := []byte(cursors[0])
	_, err := DecodeCursor(cursor, "other", query.EdgeTypes, query.Filters)
	require.ErrorContains(t, err, "another start_node_id")
	_, err = DecodeCursor(cursor, query.StartID, []string{"hasc", "overs"}, query.Filters)
	require.ErrorContains(t, err, "other edge_types")
	for _, malformed := range [][]byte{nil, cursor[:8], cursor[:10], append(slices.Clone(cursor), 1, 'x')} {
		_, err = DecodeCursor(malformed, query.StartID, query.EdgeTypes, query.Filters)
		require.ErrorIs(t, err, errMalformedCursor)
	}
}
