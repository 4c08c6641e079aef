package walk

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/predicate"
	"github.com/bilmora/genpin/internal/predicate/predicatetest"
)

// propertyGraph is a graph whose edges, all of the type "to", have properties.
type propertyGraph struct {
	*testGraph
	nodeProperties map[string]*structpb.Struct
	// edgeProperties is keyed by source id and subkey.
	edgeProperties map[string]*structpb.Struct
}

func drawPropertyGraph(t *testing.T, random *rand.Rand) (*propertyGraph, *testHost) {
	const nodeCount = 15
	graph := &propertyGraph{newTestGraph(), map[string]*structpb.Struct{}, map[string]*structpb.Struct{}}
	for index := range nodeCount {
		id := fmt.Sprint(index)
		if index == 0 || random.IntN(8) > 0 {
			graph.nodeProperties[id] = predicatetest.DrawProperties(random)
			graph.nodeProperties[id].Fields["id"] = structpb.NewStringValue(id)
			addRandomPadding(random, graph.nodeProperties[id])
			graph.nodes[id] = encodeNode(graph.nodeProperties[id].AsMap())
		}
		for range random.IntN(12) {
			graph.addEdge(id, "to", fmt.Sprint(random.IntN(nodeCount)))
		}
	}
	graph.sortEdges()
	host := newTestHost(t, graph.testGraph)
	for index := range nodeCount {
		source := fmt.Sprint(index)
		for _, subkey := range graph.edges[source] {
			graph.edgeProperties[source+subkey] = predicatetest.DrawProperties(random)
			addRandomPadding(random, graph.edgeProperties[source+subkey])
			value, err := proto.Marshal(graph.edgeProperties[source+subkey])
			require.NoError(t, err)
			host.applyMutation(9, mvcc.Mutation{Key: []byte(source), Subkey: []byte(subkey), Value: value})
		}
	}
	return graph, host
}

// addRandomPadding makes some values large enough for the rejectionCache.
func addRandomPadding(random *rand.Rand, properties *structpb.Struct) {
	if random.IntN(4) == 0 {
		properties.Fields["padding"] = structpb.NewStringValue(strings.Repeat("x", minCachedValueBytes))
	}
}

// listFilteredSteps returns the walk below source as "hop source target".
func (g *propertyGraph) listFilteredSteps(source string, hop, hopCount int, filters []*genpinv1.HopFilter) (steps []string) {
	for _, subkey := range g.edges[source] {
		target := strings.TrimPrefix(subkey, "to\x00")
		isStep := hop <= hopCount && g.nodes[target] != nil
		if isStep && predicatetest.MatchStep(filters, hop, g.edgeProperties[source+subkey], g.nodeProperties[target]) {
			steps = append(steps, fmt.Sprint(hop, " ", source, " ", target))
			steps = append(steps, g.listFilteredSteps(target, hop+1, hopCount, filters)...)
		}
	}
	return steps
}

func compileTestFilters(t *testing.T, hopCount int, filters ...*genpinv1.HopFilter) *Filters {
	compiled, err := CompileFilters(filters, hopCount)
	require.Nil(t, err)
	return compiled
}

func TestFilteredPagesAndValuesMatchNaiveWalk(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 4))
		graph, host := drawPropertyGraph(t, random)
		host.isLocal = func(key []byte) bool { return seed%2 == 0 || (uint64(key[0])+seed)%3 != 0 }
		hopCount := 1 + random.IntN(3)
		filters := predicatetest.DrawHopFilters(random, hopCount)
		query := Query{
			StartID: "0", EdgeTypes: slices.Repeat([]string{"to"}, hopCount), Filters: compileTestFilters(t, hopCount, filters...),
			PageSize: 1 + random.IntN(30), Collectors: []Collector{{Hop: hopCount, Property: "id"}},
		}
		expectedSteps := graph.listFilteredSteps("0", 1, hopCount, filters)
		var expectedValues, steps []string
		for _, step := range expectedSteps {
			if fields := strings.Fields(step); fields[0] == fmt.Sprint(hopCount) && !slices.Contains(expectedValues, fields[2]) {
				expectedValues = append(expectedValues, fields[2])
			}
		}
		for {
			actual, _ := host.runWalk(query, random)
			require.Nil(t, actual.failure)
			if query.Collectors != nil {
				require.Equal(t, expectedValues, actual.values[0], "seed %d", seed)
			}
			page := &genpinv1.Walk{}
			require.NoError(t, proto.Unmarshal([]byte(actual.page), page))
			for _, step := range page.Steps {
				steps = append(steps, fmt.Sprint(step.Hop, " ", step.SourceId, " ", step.Target.Id))
			}
			if actual.cursor == "" {
				break
			}
			require.Len(t, page.Steps, query.PageSize)
			var err error
			query.Cursor, err = DecodeCursor([]byte(actual.cursor), query.StartID, query.EdgeTypes, query.Filters)
			require.NoError(t, err)
			query.Collectors = nil
		}
		require.Equal(t, expectedSteps, steps, "seed %d", seed)
	}
}

func parseTestPredicate(t *testing.T, text string) *genpinv1.Predicate {
	parsed, err := predicate.Parse(text)
	require.NoError(t, err)
	return parsed
}

// The test changes the value between the paths, which no store does, to observe which of them is evaluated.
func TestLargeNodeIsEvaluatedOnceInAWalk(t *testing.T) {
	filters := compileTestFilters(t, 2, &genpinv1.HopFilter{Hop: 2, Node: parseTestPredicate(t, "a exists")})
	padding := strings.Repeat("x", minCachedValueBytes)
	matching := encodeNode(map[string]any{"a": padding})
	other := encodeNode(map[string]any{"b": padding})
	target := &vertex{hop: 2, id: []byte("shared")}
	var walker Walker
	query := Query{StartID: "start", EdgeTypes: []string{"to", "to"}, PageSize: 1, Filters: filters}
	walker.Start(query, &Pool{})
	require.False(t, walker.rejectsValue(nil, target, matching))
	require.False(t, walker.rejectsValue(nil, target, other))
	walker.Start(query, &Pool{})
	require.True(t, walker.rejectsValue(nil, target, other))
}

func TestCursorIsBoundToFilters(t *testing.T) {
	graph, query := newAccount(2, 2)
	query.PageSize = 1
	query.Filters = compileTestFilters(t, 2, &genpinv1.HopFilter{Hop: 2, Node: parseTestPredicate(t, "model < 1")})
	_, cursors := graph.readPages(t, query)
	for _, other := range []*Filters{nil, compileTestFilters(t, 2, &genpinv1.HopFilter{Hop: 2, Node: parseTestPredicate(t, "model < 2")})} {
		_, err := DecodeCursor([]byte(cursors[0]), query.StartID, query.EdgeTypes, other)
		require.ErrorContains(t, err, "or filters")
	}
}

func TestUnfilteredResultOfAHostIsDiscarded(t *testing.T) {
	graph, query := newAccount(1, 3)
	host := newTestHost(t, graph)
	var walker Walker
	walker.Start(query, &host.pool)
	unfilteredResult := host.runBatch(walker.AppendHostRequest(nil, readGeneration))[0]
	query.Filters = compileTestFilters(t, 2, &genpinv1.HopFilter{Hop: 2, Node: parseTestPredicate(t, "model = 1")})
	walker.Start(query, &host.pool)
	_, isValid := walker.AddHostResult(unfilteredResult)
	require.True(t, isValid)
	actual, _ := host.continueWalk(&walker, nil)
	require.Equal(t, getModelOutcome(t, graph, query), actual)
}

// A predicate cannot be evaluated on an invalid item, but the target of a rejected edge is not read.
func TestFilterCannotHideAMark(t *testing.T) {
	graph := newTestGraph()
	graph.nodes["start"] = encodeNode(nil)
	graph.nodes["invalid"] = encodeMark("invalid")
	graph.addEdge("start", "to", "invalid")
	host := newTestHost(t, graph)
	runWalk := func(filter *genpinv1.HopFilter) *apierror.Error {
		actual, _ := host.runWalk(Query{StartID: "start", EdgeTypes: []string{"to"}, PageSize: 5, Filters: compileTestFilters(t, 1, filter)}, nil)
		return actual.failure
	}
	rejecting := parseTestPredicate(t, "absent exists")
	require.NotNil(t, runWalk(&genpinv1.HopFilter{Hop: 1, Node: rejecting}))
	require.Nil(t, runWalk(&genpinv1.HopFilter{Hop: 1, Edge: rejecting}))
	host.applyMutation(9, mvcc.Mutation{Key: []byte("start"), Subkey: []byte("to\x00invalid"), Value: encodeMark("edge")})
	require.NotNil(t, runWalk(&genpinv1.HopFilter{Hop: 1, Edge: rejecting}))
}
