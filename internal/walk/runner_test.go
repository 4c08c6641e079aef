package walk

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/wire"
)

// readGeneration is the generation of every walk. Nodes are written at 7 and edges at 9, as testGraph reports.
const readGeneration = 20

// testHost holds a whole graph in an engine, and shows a Runner the keys that isLocal accepts.
type testHost struct {
	t       testing.TB
	engine  mvcc.Engine
	isLocal func(key []byte) bool
	runner  Runner
	pool    Pool
}

func newTestHost(t testing.TB, graph *testGraph) *testHost {
	host := &testHost{t: t, engine: mvcc.NewGraphMemoryEngine()}
	t.Cleanup(func() { require.NoError(t, host.engine.Close()) })
	for id, node := range graph.nodes {
		host.applyMutation(7, mvcc.Mutation{Key: []byte(id), Value: node})
	}
	for source, subkeys := range graph.edges {
		for _, subkey := range subkeys {
			host.applyMutation(9, mvcc.Mutation{Key: []byte(source), Subkey: []byte(subkey)})
		}
	}
	return host
}

func (h *testHost) applyMutation(generation uint64, mutation mvcc.Mutation) {
	if _, err := h.engine.Apply(generation, mutation); err != nil {
		h.t.Fatal(err)
	}
}

// writeEdges puts or deletes count edges, whose subkeys are prefix and a number.
func (h *testHost) writeEdges(generation uint64, source, prefix string, count int, isDelete bool) {
	for index := range count {
		h.applyMutation(generation, mvcc.Mutation{Key: []byte(source), Subkey: fmt.Append(nil, prefix, index), Delete: isDelete})
	}
}

func (*testHost) LoadMissedBlocks() bool { return false }

func (*testHost) HasFormat5(uint64) bool { return true }

func (h *testHost) GetReader(key []byte, _ uint64) mvcc.Reader {
	if h.isLocal != nil && !h.isLocal(key) {
		return nil
	}
	return h.engine
}

// runBatch returns the encoded result of each request.
func (h *testHost) runBatch(requests ...[]byte) (results [][]byte) {
	response := h.runner.AppendResults(nil, requests, h)
	require.NoError(h.t, proto.Unmarshal(response, &genpinv1.StoreReadResponse{}))
	fields := wire.Reader{Rest: response}
	for fields.Next() {
		results = append(results, fields.Bytes)
	}
	require.Len(h.t, results, len(requests))
	return results
}

// outcome is everything that a read takes from a walk.
type outcome struct {
	page, cursor string
	values       [][]string
	failure      *apierror.Error
}

func getOutcome(walker *Walker, failure *apierror.Error) outcome {
	if failure != nil {
		return outcome{failure: failure}
	}
	result := outcome{page: string(walker.Page), cursor: string(walker.NextCursor)}
	for index := range walker.query.Collectors {
		result.values = append(result.values, listValues(walker.GetCollected(index)))
	}
	return result
}

// gatewayCost describes the rounds that followed the host's result.
type gatewayCost struct {
	roundCount, skippedCount                   int
	maxRoundSkips, maxRoundBytes, maxRetention int
}

// continueWalk does the gateway's part. If random is set, it varies the size of rounds and loses results.
func (h *testHost) continueWalk(walker *Walker, random *rand.Rand) (outcome, gatewayCost) {
	var cost gatewayCost
	var lookup storewire.Lookup
	var rows mvcc.Rows
	var result storewire.LookupResult
	for ; ; cost.roundCount++ {
		if random != nil {
			walker.SetRoundBytes(1 << random.IntN(16))
		}
		lookupCount, failure := walker.Advance()
		if lookupCount == 0 {
			return getOutcome(walker, failure), cost
		}
		byteBound := walker.GetRoundBytes()
		byteCount, skippedCount := 0, 0
		for index := range lookupCount {
			walker.GetLookup(index, &lookup)
			if random != nil {
				lookup.VersionLimit = 1 + random.IntN(8)
				if random.IntN(8) == 0 {
					continue
				}
			}
			if err := readLookup(h.engine, readGeneration, &lookup, &rows, &result); err != nil || !walker.AddResult(index, &result) {
				h.t.Fatalf("lookup %+v has result %+v and error %v", lookup, result, err)
			}
			byteCount += rows.GetByteCount()
			skippedCount += rows.SkippedCount
		}
		require.LessOrEqual(h.t, byteCount, byteBound)
		cost.skippedCount += skippedCount
		cost.maxRoundSkips = max(cost.maxRoundSkips, skippedCount)
		cost.maxRoundBytes = max(cost.maxRoundBytes, byteCount)
		cost.maxRetention = max(cost.maxRetention, walker.GetRetainedBytes()-cap(walker.Page))
	}
}

// runWalk starts query on the host and finishes it at the gateway.
func (h *testHost) runWalk(query Query, random *rand.Rand) (outcome, gatewayCost) {
	var walker Walker
	walker.Start(query, &h.pool)
	results := h.runBatch(walker.AppendHostRequest(nil, readGeneration))
	hostError, isValid := walker.AddHostResult(results[0])
	require.Nil(h.t, hostError)
	require.True(h.t, isValid)
	return h.continueWalk(&walker, random)
}

// getModelOutcome runs query without a host, on lookups that ignore their limits.
func getModelOutcome(t *testing.T, graph *testGraph, query Query) outcome {
	var walker Walker
	_, failure := graph.runWalk(t, &walker, &Pool{}, query)
	return getOutcome(&walker, failure)
}

func TestOutcomeIsIndependentOfTheSplit(t *testing.T) {
	for seed := range uint64(150) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 2))
			graph := newTestGraph()
			nodeCount := 1 + random.IntN(40)
			edgeTypes := []string{"a", "ab"}
			for index := range nodeCount {
				if random.IntN(8) > 0 {
					padding := strings.Repeat("x", random.IntN(1<<random.IntN(14)))
					graph.nodes[fmt.Sprint(index)] = encodeNode(map[string]any{"name": []any{index, index + 40}, "padding": padding})
				}
				for range random.IntN(20) {
					graph.addEdge(fmt.Sprint(index), edgeTypes[random.IntN(2)], fmt.Sprint(random.IntN(nodeCount)))
				}
			}
			graph.sortEdges()
			host := newTestHost(t, graph)
			// Deleted and newer edges lie between the visible ones.
			for index, generation := range []uint64{10, 11, readGeneration + 1} {
				for source := range nodeCount / 2 {
					prefix := fmt.Sprint("a\x00", (source+index/2)%10, "-")
					host.writeEdges(generation, fmt.Sprint(source), prefix, 3*source, generation == 11)
				}
			}
			query := Query{StartID: "0", PageSize: 1 + random.IntN(1<<random.IntN(13))}
			for range random.IntN(5) {
				query.EdgeTypes = append(query.EdgeTypes, edgeTypes[random.IntN(2)])
			}
			for range random.IntN(3) {
				query.Collectors = append(query.Collectors, Collector{Hop: random.IntN(len(query.EdgeTypes) + 1), Property: "name"})
			}
			if len(query.Collectors) > 0 && random.IntN(4) == 0 {
				query.PageSize = 0
			}
			for range 20 {
				expected := getModelOutcome(t, graph, query)
				for _, localPercent := range []uint64{100, 90, 50} {
					salt := random.Uint64N(100)
					host.isLocal = func(key []byte) bool { return (xxhash.Sum64(key)+salt)%100 < localPercent }
					actual, _ := host.runWalk(query, random)
					require.True(t, expected.page == actual.page, "the page differs with %d%% of the keys on the host", localPercent)
					require.Equal(t, expected, actual)
				}
				if expected.cursor == "" {
					return
				}
				var err error
				query.Cursor, err = DecodeCursor([]byte(expected.cursor), query.StartID, query.EdgeTypes, query.Filters)
				require.NoError(t, err)
				query.Collectors = nil
			}
		})
	}
}

func TestHostFinishesUsualWalksWithoutAllocation(t *testing.T) {
	graph, query := newAccount(2, 2)
	for device := range 2 {
		graph.nodes[fmt.Sprint("d", device)] = encodeNode(map[string]any{"model": fmt.Sprint("m", device)})
	}
	query.Collectors = []Collector{{Hop: 2, Property: "model"}}
	host := newTestHost(t, graph)
	var walker Walker
	var response []byte
	requests := make([][]byte, 1)
	runWalk := func() {
		walker.Start(query, &host.pool)
		requests[0] = walker.AppendHostRequest(requests[0][:0], readGeneration)
		response = host.runner.AppendResults(response[:0], requests, host)
		_, isValid := walker.AddHostResult(findField(response, storewire.ResponseWalks))
		lookupCount, failure := walker.Advance()
		valueCount := 0
		for range walker.GetCollected(0).All() {
			valueCount++
		}
		if !isValid || lookupCount != 0 || failure != nil || valueCount != 2 {
			t.Fatalf("isValid %t, %d lookups, failure %v, %d values", isValid, lookupCount, failure, valueCount)
		}
	}
	// Each pooled vertex grows its buffers once.
	for range 100 {
		runWalk()
	}
	require.Zero(t, testing.AllocsPerRun(100, runWalk))
	require.Equal(t, getModelOutcome(t, graph, query), getOutcome(&walker, nil))
}

func TestLargeWalksShareOneBudget(t *testing.T) {
	graph, largeQuery := newAccount(30, 30)
	smallQuery := Query{StartID: "d0", EdgeTypes: largeQuery.EdgeTypes, PageSize: 10}
	host := newTestHost(t, graph)
	_, cost := host.runWalk(largeQuery, nil)
	require.Zero(t, cost.roundCount, "a default page alone in its batch takes one round")

	walkers := make([]Walker, 101)
	var requests [][]byte
	for index := range walkers {
		query := largeQuery
		if index == 100 {
			query = smallQuery
		}
		walkers[index].Start(query, &host.pool)
		requests = append(requests, walkers[index].AppendHostRequest(nil, readGeneration))
	}
	totalBytes := 0
	for index, result := range host.runBatch(requests...) {
		totalBytes += len(result)
		_, isValid := walkers[index].AddHostResult(result)
		require.True(t, isValid)
		actual, cost := host.continueWalk(&walkers[index], nil)
		require.Equal(t, getModelOutcome(t, graph, walkers[index].query), actual)
		if index == 100 {
			require.Zero(t, cost.roundCount, "a small walk finishes behind large ones")
		}
	}
	require.Less(t, totalBytes, sharedBudget+len(walkers)*ownBudget)
}

func TestLimitErrorIsIndependentOfTheSplit(t *testing.T) {
	graph := newTestGraph()
	var list []any
	for index := range limits.MaxFilterValues + 1 {
		list = append(list, fmt.Sprintf("%x", index))
	}
	graph.nodes["start"] = encodeNode(map[string]any{"p": list})
	query := Query{StartID: "start", PageSize: 1, Collectors: []Collector{{Property: "p", FilterIndex: 3}}}
	actual, _ := newTestHost(t, graph).runWalk(query, nil)
	require.ErrorContains(t, actual.failure, "documents.filters[3].from_walk")
	require.Equal(t, getModelOutcome(t, graph, query), actual)
}

func TestEngineErrorIsNotAMissingNode(t *testing.T) {
	graph, query := newAccount(2, 2)
	host := newTestHost(t, graph)
	_, err := host.engine.Collect(readGeneration+1, 1)
	require.NoError(t, err)
	var walker Walker
	walker.Start(query, &host.pool)
	_, isValid := walker.AddHostResult(host.runBatch(walker.AppendHostRequest(nil, readGeneration))[0])
	require.True(t, isValid)
	lookupCount, failure := walker.Advance()
	require.Nil(t, failure)
	require.Equal(t, 1, lookupCount)
}

func TestInvisibleEdgesAreScannedOnceInBoundedSteps(t *testing.T) {
	const edgeCount, pathCount = 250_000, 500
	graph := newTestGraph()
	for _, id := range []string{"start", "hub", "z"} {
		graph.nodes[id] = encodeNode(nil)
	}
	for index := range pathCount {
		id := fmt.Sprint("path", index)
		graph.nodes[id] = encodeNode(nil)
		graph.addEdge("start", "to", id)
		graph.addEdge(id, "to", "hub")
	}
	graph.addEdge("hub", "to", "z")
	graph.sortEdges()
	query := Query{StartID: "start", EdgeTypes: []string{"to", "to", "to"}, PageSize: limits.MaxPageSize}
	expected := getModelOutcome(t, graph, query)
	for name, writeEdges := range map[string]func(*testHost){
		"deleted before the visible edge": func(host *testHost) {
			host.writeEdges(10, "hub", "to\x00", edgeCount, false)
			host.writeEdges(11, "hub", "to\x00", edgeCount, true)
		},
		"newer after the visible edge": func(host *testHost) { host.writeEdges(readGeneration+1, "hub", "to\x00z", edgeCount, false) },
	} {
		t.Run(name, func(t *testing.T) {
			host := newTestHost(t, graph)
			writeEdges(host)
			actual, cost := host.runWalk(query, nil)
			t.Logf("%+v", cost)
			require.Equal(t, expected, actual)
			require.LessOrEqual(t, cost.maxRoundSkips, 3*roundVersions)
			require.Less(t, cost.skippedCount, 2*edgeCount)
			require.Less(t, cost.roundCount, 100)
		})
	}
}

func TestLargeNodesEndThePageEarlyInSmallRounds(t *testing.T) {
	graph := newTestGraph()
	graph.nodes["root"] = encodeNode(nil)
	largeNode := encodeNode(map[string]any{"text": strings.Repeat("x", 1_000_000)})
	for index := range 100 {
		graph.nodes[fmt.Sprint(index)] = largeNode
		graph.addEdge("root", "to", fmt.Sprint(index))
	}
	graph.sortEdges()
	query := Query{StartID: "root", EdgeTypes: []string{"to"}, PageSize: limits.DefaultPageSize}
	actual, cost := newTestHost(t, graph).runWalk(query, nil)
	t.Logf("%+v", cost)
	var page genpinv1.Walk
	require.NoError(t, proto.Unmarshal([]byte(actual.page), &page))
	require.Len(t, page.Steps, 17)
	require.NotEmpty(t, actual.cursor)
	require.True(t, getModelOutcome(t, graph, query).page == actual.page)
	require.Less(t, cost.maxRoundBytes, 2*defaultRoundBytes)
	require.Less(t, cost.maxRetention, 3*defaultRoundBytes)
}

func TestInvalidRequestsFailByThemselves(t *testing.T) {
	graph, _ := newAccount(1, 1)
	host := newTestHost(t, graph)
	encodeRequest := func(change func(*genpinv1.HostWalk)) []byte {
		request := &genpinv1.HostWalk{Generation: readGeneration, StartNodeId: "customer", EdgeTypes: []string{"has"}, PageSize: 5}
		change(request)
		encoded, err := request.MarshalVT()
		require.NoError(t, err)
		return encoded
	}
	valid := encodeRequest(func(*genpinv1.HostWalk) {})
	for expectedText, request := range map[string][]byte{
		"malformed":      valid[:len(valid)-1],
		"generation":     encodeRequest(func(r *genpinv1.HostWalk) { r.Generation = 0 }),
		"start_node_id":  encodeRequest(func(r *genpinv1.HostWalk) { r.StartNodeId = "" }),
		"U+0000":         encodeRequest(func(r *genpinv1.HostWalk) { r.EdgeTypes[0] = "a\x00" }),
		"edge_types has": encodeRequest(func(r *genpinv1.HostWalk) { r.EdgeTypes = make([]string, 100) }),
		"page_size":      encodeRequest(func(r *genpinv1.HostWalk) { r.PageSize = limits.MaxPageSize + 1 }),
		"cursor has 2":   encodeRequest(func(r *genpinv1.HostWalk) { r.Cursor = [][]byte{{1}, {2}} }),
		"collectors.hop": encodeRequest(func(r *genpinv1.HostWalk) { r.Collectors = []*genpinv1.HostWalkCollector{{Hop: 2}} }),
	} {
		results := host.runBatch(request, valid)
		var walker Walker
		walker.Start(Query{StartID: "customer", EdgeTypes: []string{"has"}, PageSize: 5}, &host.pool)
		hostError, isValid := walker.AddHostResult(results[0])
		require.True(t, isValid)
		require.ErrorContains(t, hostError, expectedText)
		hostError, isValid = walker.AddHostResult(results[1])
		require.True(t, isValid)
		require.Nil(t, hostError)
		require.NotEmpty(t, walker.Page)
	}
}

// No request or result may cause a panic or a walk without end.
func FuzzHostMessages(f *testing.F) {
	graph, query := newAccount(3, 3)
	query.Collectors = []Collector{{Hop: 1, Property: "model"}}
	host := newTestHost(f, graph)
	host.isLocal = func(key []byte) bool { return string(key) != "d1" }
	var walker Walker
	walker.Start(query, &host.pool)
	request := walker.AppendHostRequest(nil, readGeneration)
	f.Add(request)
	f.Add(host.runBatch(request)[0])
	f.Fuzz(func(t *testing.T, encoded []byte) {
		host.t = t
		host.runner.AppendResults(nil, [][]byte{encoded}, host)
		walker.Start(query, &host.pool)
		_, _ = walker.AddHostResult(encoded)
		host.continueWalk(&walker, nil)
	})
}

// uncachedGraph is a Source whose keys return mvcc.ErrNotCached until LoadMissedBlocks has followed such a read.
type uncachedGraph struct {
	mvcc.Reader
	isLoaded   map[string]bool
	missedKeys []string
	waitCount  int
}

func (*uncachedGraph) HasFormat5(uint64) bool { return true }

func (g *uncachedGraph) GetReader([]byte, uint64) mvcc.Reader { return g }

func (g *uncachedGraph) Scan(key []byte, generation uint64, options mvcc.ScanOptions, rows *mvcc.Rows) (bool, error) {
	if !g.isLoaded[string(key)] {
		g.missedKeys = append(g.missedKeys, string(key))
		return false, mvcc.ErrNotCached
	}
	return g.Reader.Scan(key, generation, options, rows)
}

func (g *uncachedGraph) LoadMissedBlocks() bool {
	for _, key := range g.missedKeys {
		g.isLoaded[key] = true
	}
	g.waitCount++
	return true
}

func TestWalksWaitOnceForEachHop(t *testing.T) {
	graph, query := newAccount(10, 8)
	host := newTestHost(t, graph)
	var walker Walker
	walker.Start(query, &host.pool)
	requests := slices.Repeat([][]byte{walker.AppendHostRequest(nil, readGeneration)}, 3)
	expected := host.runner.AppendResults(nil, requests, host)

	source := &uncachedGraph{Reader: host.engine, isLoaded: map[string]bool{}}
	require.Equal(t, expected, host.runner.AppendResults(nil, requests, source))
	require.Equal(t, len(query.EdgeTypes)+1, source.waitCount)
}
