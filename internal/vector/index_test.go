package vector

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/offheap"
	"github.com/bilmora/genpin/internal/vector/kernel"
	"github.com/bilmora/genpin/internal/vector/vectortest"
)

func newModelOnAllKernels(t *testing.T, dimension int, metric Metric, kind layoutKind) *model {
	sets := kernel.Supported()
	// The portable kernels are very slow under the race detector, and share no memory in these tests.
	if offheap.IsRaceEnabled {
		sets = sets[:1]
	}
	if kind == basisLayout {
		// These costs make batches of every size use tiles, and use panels.
		for i, set := range sets {
			sets[i] = new(*set)
			sets[i].PanelCost = 1e3
			sets[i].TileCost = 1e-6
		}
		panels := *kernel.Supported()[0]
		panels.TileCost = 1e6
		sets = append(sets, &panels)
	}
	var allOptions []Options
	for _, kernels := range sets {
		allOptions = append(allOptions, Options{Dimension: dimension, Metric: metric, Kernels: kernels})
	}
	m := newModel(t, allOptions...)
	for _, index := range m.indexes {
		index.mergeMutex.Lock()
		index.forcedLayout = kind
		index.mergeMutex.Unlock()
	}
	return m
}

// newMergedModel returns a model of merged rows from draw, whose indexes all have a layout of the given kind.
func newMergedModel(t *testing.T, metric Metric, kind layoutKind, draw vectortest.Distribution, random *rand.Rand) *model {
	m := newModelOnAllKernels(t, len(draw(random)), metric, kind)
	for index := range 2200 {
		m.put(fmt.Sprint(index), draw(random), 1)
	}
	m.merge()
	m.requireLayout(kind)
	return m
}

func (m *model) requireLayout(kind layoutKind) {
	for _, index := range m.indexes {
		pinned, err := index.pinView()
		require.NoError(m.t, err)
		live := pinned.getLive()
		hasClusters, hasBasis := live.clusterCount > 0, live.basis != nil
		pinned.release()
		require.Equal(m.t, kind == clusterLayout, hasClusters, "the live segment has clusters")
		require.Equal(m.t, kind == basisLayout, hasBasis, "the live segment has a basis")
	}
}

func TestPrepareSearchesLeavesATrainedLayout(t *testing.T) {
	const rowCount = 3000
	random := rand.New(rand.NewPCG(1, 1))
	draw := vectortest.NewClustered(32, 20, 0.8)
	m := newModel(t, Options{Dimension: 32, Metric: Cosine})
	index := m.indexes[0]
	for row := range rowCount {
		m.put(fmt.Sprint(row), draw(random), 1)
	}
	index.PrepareSearches(t.Context())
	pinned, err := index.pinView()
	require.NoError(t, err)
	live := pinned.getLive()
	isTrained := live.clusterCount > 0 || live.basis != nil
	unmergedCount := rowCount - len(live.rows)
	pinned.release()
	require.True(t, isTrained)
	require.Less(t, unmergedCount, minMergeChanges+rowCount/rowsPerAwaitedChange)
	m.check([]Query{{Generation: 1, Vector: draw(random), K: 20}})

	index.records.Close()
	index.PrepareSearches(t.Context())
}

func drawLabels(random *rand.Rand) []string {
	return []string{fmt.Sprint("half=", random.IntN(2)), fmt.Sprint("rare=", random.IntN(300)), fmt.Sprint("rare=", random.IntN(300))}
}

func drawFilters(random *rand.Rand) [][]string {
	var many []string
	for range random.IntN(40) {
		many = append(many, fmt.Sprint("rare=", random.IntN(400)))
	}
	choices := [][][]string{{{"half=0"}}, {many}, {{"half=1"}, many}, {{"half=0", "half=1"}}, {{"half=0"}, {}}}
	if choice := random.IntN(3 * len(choices)); choice < len(choices) {
		return choices[choice]
	}
	return nil
}

func TestSearchMatchesBruteForce(t *testing.T) {
	drawZero := func(*rand.Rand) []float32 { return make([]float32, 17) }
	drawDuplicate := vectortest.Mix(vectortest.NewClustered(24, 6, 1), vectortest.NewClustered(24, 6, 1-1e-9), vectortest.NewClustered(24, 6, 0.9999))
	drawExtreme := vectortest.Mix(vectortest.NewClustered(17, 8, 0.9).ScaleRandomly(-150, 126), vectortest.NewUniform(17).ScaleRandomly(90, 126), drawZero)
	for name, scenario := range map[string]struct {
		rowCount int
		draw     vectortest.Distribution
		kind     layoutKind
	}{
		"uniform":                       {2500, vectortest.NewUniform(64), cheapestLayout},
		"clustered":                     {2500, vectortest.NewClustered(64, 30, 0.6), clusterLayout},
		"unequal norms":                 {2500, vectortest.NewClustered(40, 20, 0.9).ScaleRandomly(-0.5, 0.5), clusterLayout},
		"partly clustered":              {2500, vectortest.Mix(vectortest.NewClustered(64, 10, 0.8), vectortest.NewUniform(64)), clusterLayout},
		"duplicates":                    {2500, drawDuplicate, clusterLayout},
		"extreme norms":                 {2500, drawExtreme, cheapestLayout},
		"tiny norms":                    {2500, vectortest.NewClustered(17, 8, 0.95).ScaleRandomly(-100, -98), cheapestLayout},
		"dimension 1":                   {2500, vectortest.NewUniform(1).ScaleRandomly(-1, 1), cheapestLayout},
		"dimension 3":                   {2500, vectortest.NewUniform(3), clusterLayout},
		"tiles":                         {2500, vectortest.NewEmbedding(75, 0), basisLayout},
		"tiles with a common component": {2500, vectortest.NewEmbedding(64, 0.9).ScaleRandomly(-3, 3), basisLayout},
		"tiles of duplicates":           {2500, drawDuplicate, basisLayout},
		"tiles of extreme norms":        {2500, drawExtreme, basisLayout},
		"dimension 129":                 {400, vectortest.NewUniform(129), cheapestLayout},
		"dimension 4096":                {40, vectortest.NewUniform(4096), cheapestLayout},
	} {
		for _, metric := range []Metric{Cosine, InnerProduct} {
			t.Run(fmt.Sprint(name, "/metric ", metric), func(t *testing.T) {
				t.Parallel()
				random := rand.New(rand.NewPCG(uint64(len(name)), uint64(metric)))
				m := newModelOnAllKernels(t, len(scenario.draw(random)), metric, scenario.kind)
				formatID := func(index int) string { return fmt.Sprintf("%0*d", 1+index%45, index) }
				generation, floor := uint64(1), uint64(1)
				for index := range scenario.rowCount {
					m.put(formatID(index), scenario.draw(random), generation, drawLabels(random)...)
				}
				for round := range 3 {
					for range 10 {
						generation++
						for range scenario.rowCount / 40 {
							if id := formatID(random.IntN(1 + random.IntN(scenario.rowCount))); random.IntN(4) == 0 {
								m.retract(id, generation)
							} else {
								m.put(id, scenario.draw(random), generation, drawLabels(random)...)
							}
						}
						if generation%10 == 8 {
							m.merge()
						}
					}
					queries := make([]Query, 5+14*round)
					for i := range queries {
						queries[i] = Query{
							Generation: floor + random.Uint64N(generation-floor+1), Vector: scenario.draw(random),
							K: []int{1, 5, 20, 20, 20, 20, 100, 1000}[random.IntN(8)], Filters: drawFilters(random),
						}
						if i%4 == 3 {
							queries[i].Shards = m.shards[0][random.IntN(3):]
						}
					}
					m.check(queries)
					floor = generation - 5
					m.collect(floor)
				}
				if scenario.kind != cheapestLayout {
					m.requireLayout(scenario.kind)
				}
			})
		}
	}
}

// TestBoundsHoldForEveryRow also covers the rows that are too far from the top k to show a wrong bound in a result.
func TestBoundsHoldForEveryRow(t *testing.T) {
	for _, dimension := range []int{2, 8, 64} {
		random := rand.New(rand.NewPCG(uint64(dimension), 3))
		draw := vectortest.Mix(vectortest.NewClustered(dimension, 12, 0.7), vectortest.NewClustered(dimension, 2, 0.9), vectortest.NewClustered(dimension, 20, 1)).ScaleRandomly(0, 0.01)
		for _, index := range newMergedModel(t, InnerProduct, clusterLayout, draw, random).indexes {
			pinned, err := index.pinView()
			require.NoError(t, err)
			t.Cleanup(pinned.release)
			live, query, masks := pinned.getLive(), index.newSearch(), new([maxAnchorCount / 8]byte)
			var bounds probe
			var groups groupList
			for trial := range 16 {
				copy(query.padded, draw(random))
				query.vector.prepare(index.kernels, query.padded, index.kernels.QueryLimit)
				bounds.reset(live.anchors, &query.vector)
				bounds.splitQuery((bounds.nearest + trial%2) % live.clusterCount)
				for row, member := range live.assignments {
					score := query.vector.gain * computeReferenceDot(query.padded, index.records.getVector(live.rows[row].record))
					dot := query.vector.Offset
					for j, code := range query.vector.Codes[:dimension] {
						dot += int32(code) * int32(live.codes[row*index.stride+j])
					}
					if limit := float32(dot)*live.scales[row].Scale + live.scales[row].Radius*query.vector.Factor; score > float64(limit) {
						t.Errorf("%s dimension %d: score %v exceeds the row bound %v", index.kernels.Name, dimension, score, limit)
					}
					if int(member.cluster) < live.clusterCount {
						isSelected := slices.ContainsFunc(bounds.screenClusters(live, []uint32{member.cluster}, float32(score), &groups), func(survivor kernel.Survivor) bool {
							return survivor.Rows>>(uint32(row)-survivor.Group)&1 == 1
						})
						if !isSelected || !slices.Contains(bounds.listClusters(live, float32(score), nil, masks), member.cluster) {
							t.Errorf("%s dimension %d: score %v exceeds the bound of its cluster, group or sketch", index.kernels.Name, dimension, score)
						}
					}
				}
			}
		}
	}
}

// TestSupersededSegmentsMatchBruteForce replaces every row several times, with full and minor merges. The topics change halfway, so that
// segments with different layouts coexist. The second step makes the generations of the row summaries saturate.
func TestSupersededSegmentsMatchBruteForce(t *testing.T) {
	for _, test := range []struct {
		step uint64
		kind layoutKind
	}{{1, clusterLayout}, {1 << 31, clusterLayout}, {1, basisLayout}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			step := test.step
			t.Parallel()
			const rowCount, roundCount, retainedRounds = 2400, 24, 9
			random := rand.New(rand.NewPCG(8, step))
			draws := []vectortest.Distribution{vectortest.NewClustered(48, 15, 0.7), vectortest.NewClustered(48, 40, 0.8)}
			m := newModelOnAllKernels(t, 48, Cosine, test.kind)
			for _, index := range m.indexes {
				index.stopMerging()
			}
			for id := range rowCount {
				m.put(fmt.Sprint(id), draws[0](random), step, drawLabels(random)...)
			}
			maxSegmentCount, hasMixedAnchors := 0, false
			for round := uint64(2); round <= roundCount; round++ {
				draw := vectortest.Mix(append(slices.Repeat(draws[2*round/(roundCount+1):][:1], 199), vectortest.NewUniform(48))...)
				for range []int{10, 700, 500}[round%3] {
					m.put(fmt.Sprint(random.IntN(rowCount)), draw(random), round*step, drawLabels(random)...)
				}
				for _, index := range m.indexes {
					require.NoError(t, index.mergeSegments(t.Context(), []mergeKind{fullMerge, minorMerge, fullMerge, minorMerge, minorMerge}[round%5]))
				}
				floorRound := max(round, retainedRounds+1) - retainedRounds
				queries := make([]Query, 8)
				for i := range queries {
					generation := floorRound*step + random.Uint64N((round-floorRound)*step+1)
					queries[i] = Query{Generation: generation, Vector: draw(random), K: 10, Filters: drawFilters(random), Payloads: allPayloads}
				}
				m.check(queries)
				m.collect(floorRound * step)
				sorted := m.indexes[0].view.sorted
				maxSegmentCount, hasMixedAnchors = max(maxSegmentCount, len(sorted)), hasMixedAnchors || sorted[0].anchors != sorted[len(sorted)-1].anchors
			}
			require.GreaterOrEqual(t, maxSegmentCount, 4)
			require.True(t, hasMixedAnchors)
			m.collect(roundCount * step)
			m.merge()
			require.Len(t, m.indexes[0].view.sorted, 1)
			require.Equal(t, rowCount, m.indexes[0].records.usedCount-len(m.indexes[0].records.freeRecords))
		})
	}
}

// TestRetractionDuringMerge makes changes between the build of a segment and its installation.
func TestRetractionDuringMerge(t *testing.T) {
	random, draw := rand.New(rand.NewPCG(4, 4)), vectortest.NewClustered(32, 20, 0.8)
	m := newModel(t, Options{Dimension: 32, Metric: Cosine})
	for index := range 3000 {
		m.put(fmt.Sprint(index), draw(random), 1)
	}
	var queries []Query
	for index := range 30 {
		queries = append(queries, Query{Generation: uint64(1 + index%3), Vector: m.rows[index].Vector, K: 10})
	}
	index := m.indexes[0]
	index.mergeMutex.Lock()
	defer index.mergeMutex.Unlock()
	sources, floor, err := index.beginMerge(fullMerge)
	require.NoError(t, err)
	result, err := index.buildSegments(t.Context(), sources, floor, fullMerge)
	require.NoError(t, err)
	for id := range 30 {
		m.retract(fmt.Sprint(id), 2)
		m.put(fmt.Sprint("new", id), m.rows[id].Vector, 3)
	}
	m.check(queries)
	require.NoError(t, index.finishMerge(t.Context(), sources, result, fullMerge))
	m.check(queries)
}

func TestMassRetractionReclaimsRecords(t *testing.T) {
	random, draw := rand.New(rand.NewPCG(5, 5)), vectortest.NewClustered(32, 20, 0.8)
	m := newModel(t, Options{Dimension: 32, Metric: Cosine})
	index := m.indexes[0]
	for generation := uint64(1); generation < 9; generation += 2 {
		for id := range 2500 {
			m.put(fmt.Sprint(id), draw(random), generation)
		}
		m.merge()
		for id := 5; id < 2500; id++ {
			m.retract(fmt.Sprint(id), generation+1)
		}
		queries := []Query{{Generation: generation + 1, Vector: draw(random), K: 20}, {Generation: generation, Vector: draw(random), K: 20}}
		m.check(queries)
		m.merge()
		m.check(queries)
		m.collect(generation + 1)
		m.merge()
		m.check(queries[:1])
		require.ErrorIs(t, m.search(queries[1])[0].Err, ErrBelowFloor)
	}
	require.LessOrEqual(t, index.records.usedCount, 2505)
	liveRowCount := 0
	for _, shard := range m.shards[0] {
		liveRowCount += shard.GetStatistics().LiveRowCount
		require.Zero(t, shard.GetStatistics().SupersededRowCount)
	}
	require.Equal(t, 5, liveRowCount)
}

// TestResultsAreStableWhileRecordsAreReused repeats searches beside a writer that merges and collects.
func TestResultsAreStableWhileRecordsAreReused(t *testing.T) {
	type expectation struct {
		query Query
		hits  []Hit
	}
	random, draw := rand.New(rand.NewPCG(6, 6)), vectortest.NewClustered(32, 20, 0.8)
	m := newModel(t, Options{Dimension: 32, Metric: Cosine})
	index := m.indexes[0]
	var recent [6]atomic.Pointer[expectation]
	var readers sync.WaitGroup
	for reader := range 3 {
		readers.Go(func() {
			for i := reader; ; i++ {
				expected := recent[i%len(recent)].Load()
				if expected == nil {
					continue
				}
				results := m.search(slices.Repeat([]Query{expected.query}, 1+reader*2)...)
				switch err := compareResult(results[0], expected.hits); results[0].Err {
				case ErrClosed: //nolint:errorlint // The index does not wrap it.
					return
				case ErrBelowFloor: //nolint:errorlint // The index does not wrap it.
				default:
					if err != nil {
						t.Errorf("generation %d: %v", expected.query.Generation, err)
						return
					}
				}
			}
		})
	}
	defer readers.Wait()
	defer index.records.Close()
	for generation := uint64(1); generation <= 60; generation++ {
		for range 300 {
			m.put(fmt.Sprint(random.IntN(2500)), draw(random), generation, drawLabels(random)...)
		}
		query := Query{Generation: generation, Vector: draw(random), K: 20, Filters: drawFilters(random), Payloads: allPayloads}
		recent[generation%uint64(len(recent))].Store(&expectation{query, m.searchByBruteForce(query)})
		if m.collect(generation - min(generation, 4)); generation%3 == 0 {
			m.merge()
		} else if generation%6 == 2 {
			require.NoError(t, index.mergeSegments(t.Context(), minorMerge))
		}
	}
}
