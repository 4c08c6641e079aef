package vector

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/vector/kernel"
	"github.com/bilmora/genpin/internal/vector/vectortest"
)

// TestTileBoundsHoldForEveryRow also covers the rows that are too far from the top k to show a wrong bound in a result.
func TestTileBoundsHoldForEveryRow(t *testing.T) {
	for name, draw := range map[string]vectortest.Distribution{
		"embeddings":       vectortest.NewEmbedding(100, 0.5).ScaleRandomly(-1, 1),
		"wide":             vectortest.NewUniform(330),
		"one direction":    vectortest.NewClustered(40, 1, 1-1e-9),
		"few directions":   vectortest.NewClustered(40, 5, 1),
		"sparse and dense": vectortest.Mix(vectortest.NewUniform(33), drawAxis(33)),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(9, 9))
			m := newMergedModel(t, InnerProduct, basisLayout, draw, random)
			for _, index := range m.indexes {
				// A row as the query gives the largest integer sum.
				checkTileBounds(t, index, m.rows[0].Vector)
				for trial := range 12 {
					query := vectortest.Mix(draw, vectortest.NewUniform(index.dimension), drawAxis(index.dimension))(random)
					for i := range query {
						query[i] *= float32(1 - trial%2*2)
					}
					checkTileBounds(t, index, query)
				}
			}
		})
	}
}

func drawAxis(dimension int) vectortest.Distribution {
	return func(random *rand.Rand) []float32 {
		values := make([]float32, dimension)
		values[random.IntN(dimension)] = 1
		return values
	}
}

func checkTileBounds(t *testing.T, index *Index, vector []float32) {
	pinned, err := index.pinView()
	require.NoError(t, err)
	defer pinned.release()
	live := pinned.getLive()
	query, err := index.beginSearch(&Query{Vector: vector, K: 1, Generation: 1})
	require.NoError(t, err)
	p := pass{index: index, view: pinned, searches: []*search{query}}
	p.startSearches()
	p.splitQueries()
	split := query.selections[0].split

	const boundUnit = 8192
	split.head.Gain = float32(boundUnit / split.headGain)
	bounds := make([]int16, kernel.RoundUp(len(live.rows), kernel.TileRows))
	index.kernels.ScoreTiles(live.tiles, 0, len(live.rows), []kernel.TileQuery{split.head}, bounds, 0)
	worker := index.newScanner()
	for row, summary := range live.rows {
		score := query.vector.gain * computeReferenceDot(query.padded, index.records.getVector(summary.record))
		worker.rows[0] = uint32(row)
		worker.scoreRemainders(split, &live.segment, 1, 0)
		tileBound := (float64(bounds[row]) + 0.5) / boundUnit * split.norm
		if score > tileBound || score > float64(worker.rowValues[0]) {
			t.Fatalf("%s, row %d: score %v exceeds the tile bound %v or the remainder's bound %v", index.kernels.Name, row, score, tileBound, worker.rowValues[0])
		}
	}
}

func TestTrainingChoosesLayoutByData(t *testing.T) {
	for name, test := range map[string]struct {
		draw     vectortest.Distribution
		expected layoutKind
	}{
		"tight topics":     {vectortest.NewClustered(128, 100, 0.7), clusterLayout},
		"embeddings":       {vectortest.NewEmbedding(128, 0), basisLayout},
		"common component": {vectortest.NewEmbedding(128, 0.8), basisLayout},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := loadModel(t, nil, 20_000, test.draw)
			m.requireLayout(test.expected)
			m.check(drawQueries(rand.New(rand.NewPCG(1, 2)), test.draw, 3))
		})
	}
}

func drawQueries(random *rand.Rand, draw vectortest.Distribution, count int) []Query {
	queries := make([]Query, count)
	for i := range queries {
		queries[i] = Query{Generation: 1, Vector: draw(random), K: 20}
	}
	return queries
}

// A segment with more rows than one span of bounds is scanned whole and in parts, with and without filters.
func TestTilesAcrossSpans(t *testing.T) {
	t.Parallel()
	random, draw := rand.New(rand.NewPCG(3, 2)), vectortest.NewEmbedding(20, 0.3)
	kernels := *kernel.Supported()[0]
	kernels.PanelCost = 1e3
	kernels.TileCost = 1e-6
	m := newModel(t, Options{Dimension: 20, Metric: Cosine, Kernels: &kernels})
	m.indexes[0].stopMerging()
	m.indexes[0].merger.Wait()
	m.indexes[0].forcedLayout = basisLayout
	for id := range tileSpanRows + 1000 {
		m.put(fmt.Sprint(id), draw(random), 1, fmt.Sprint("third=", id%3))
	}
	m.merge()
	m.requireLayout(basisLayout)
	queries := drawQueries(random, draw, 3)
	queries[0].Vector = m.rows[len(m.rows)-1].Vector
	queries[1].Filters = [][]string{{"third=1"}}
	m.check(queries)
}
