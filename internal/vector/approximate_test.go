package vector

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/bilmora/genpin/internal/predicate"
	"github.com/bilmora/genpin/internal/vector/kernel"
	"github.com/bilmora/genpin/internal/vector/vectortest"
)

func trainDefinition(t testing.TB, options Options, rowCount, sampleSize int, draw func() []float32) []byte {
	trainer, err := NewTrainer(options, rowCount)
	require.NoError(t, err)
	for range min(sampleSize, trainer.GetSampleSize()) {
		require.NoError(t, trainer.AddVector(draw()))
	}
	encoded, err := trainer.TrainDefinition(t.Context())
	require.NoError(t, err)
	return encoded
}

func buildDefinition(t testing.TB, index *Index, encoded []byte) *ApproximateIndex {
	built, err := index.BuildDefinition(t.Context(), encoded)
	require.NoError(t, err)
	return built
}

func compilePredicate(t testing.TB, text string) *predicate.Program {
	source, err := predicate.Parse(text)
	require.NoError(t, err)
	program, refusal := predicate.Compile("", source, predicate.InSearchQuery)
	require.Nil(t, refusal)
	return program
}

// describeHits returns what must not depend on the host.
func describeHits(hits []Hit) (descriptions []string) {
	for _, hit := range hits {
		descriptions = append(descriptions, fmt.Sprint(string(hit.ID), "@", hit.Created, " ", hit.RankScore, " ", hit.Score))
	}
	return descriptions
}

func sortByRank(hits []Hit) {
	slices.SortFunc(hits, func(a, b Hit) int { return cmp.Or(cmp.Compare(b.RankScore, a.RankScore), bytes.Compare(a.ID, b.ID)) })
}

// One index has the definition from the start and is merged, one gets it late, and one has only the portable kernels
// and no merge. The expected result is the ranking of all rows, restricted by the model. Having a filter is part of the
// ranking, so that of a filtered query comes from a filter that every row matches.
func TestApproximateResultsDependOnlyOnTheQualifyingRows(t *testing.T) {
	for _, metric := range []Metric{Cosine, InnerProduct} {
		t.Run(fmt.Sprint("metric ", metric), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(1, uint64(metric)))
			duplicate := vectortest.NewCycle([][]float32{vectortest.NewUniform(40)(random), make([]float32, 40)})
			clustered := vectortest.NewClustered(40, 30, 0.6).ScaleRandomly(-1, 1)
			draw := vectortest.Mix(append(slices.Repeat([]vectortest.Distribution{clustered}, 20), duplicate)...)
			options := Options{Dimension: 40, Metric: metric}
			portable := options
			portable.Kernels = kernel.Supported()[len(kernel.Supported())-1]
			m := newModel(t, options, options, portable)
			m.indexes[2].stopMerging()
			encoded := trainDefinition(t, options, 10_000, 2000, func() []float32 { return draw(random) })
			approximates := []*ApproximateIndex{buildDefinition(t, m.indexes[0], encoded), nil, buildDefinition(t, m.indexes[2], encoded)}
			prices := map[string]int{}
			for generation := uint64(1); generation <= 8; generation++ {
				for range 600 {
					price := random.IntN(1000)
					properties, err := structpb.NewStruct(map[string]any{"price": price})
					require.NoError(t, err)
					m.putWithProperties(fmt.Sprint(random.IntN(1500)), draw(random), generation, properties, drawLabels(random)...)
					prices[string(m.rows[len(m.rows)-1].Payload)] = price
					if random.IntN(5) == 0 {
						m.retract(fmt.Sprint(random.IntN(1500)), generation)
					}
				}
				floor := max(generation, 3) - 2
				m.collect(floor)
				require.NoError(t, m.indexes[0].mergeSegments(t.Context(), mergeKind(generation%2)))
				if generation%3 == 1 {
					require.NoError(t, m.indexes[1].Merge(t.Context()))
					if approximates[1] != nil {
						approximates[1].Close()
					}
					approximates[1] = buildDefinition(t, m.indexes[1], encoded)
				}
				for range 12 {
					query := Query{
						Generation: floor + random.Uint64N(generation-floor+1), Vector: draw(random), K: len(m.rows),
						Effort: random.IntN(MaxEffort + 1), Approximate: approximates[0], Payloads: allPayloads,
					}
					filters := drawFilters(random)
					maxPrice := []int{1000, 1000, 500, 50, 5, 0}[random.IntN(6)]
					if len(filters) > 0 || maxPrice < 1000 {
						query.Predicate = compilePredicate(t, "price < 1000")
					}
					ranking := m.search(query)[0]
					require.NoError(t, ranking.Err)
					query.Predicate = nil
					query.Filters = filters
					exactScores := map[string]float32{}
					for _, hit := range m.searchByBruteForce(query) {
						if prices[string(hit.Payload)] < maxPrice {
							exactScores[string(hit.Payload)] = hit.Score
						}
					}
					expected := slices.DeleteFunc(ranking.Hits, func(hit Hit) bool {
						score, isQualifying := exactScores[string(hit.Payload)]
						return !isQualifying || score != hit.Score
					})
					require.Len(t, expected, len(exactScores))
					if maxPrice < 1000 {
						comparison := []string{"price < ", "not price >= "}[random.IntN(2)]
						query.Predicate = compilePredicate(t, fmt.Sprint(comparison, maxPrice))
					}
					query.K = 1 << random.IntN(6)
					for position := range m.indexes {
						query.Approximate = approximates[position]
						m.checkApproximate(position, query, expected[:min(query.K, len(expected))])
					}
				}
			}
		})
	}
}

// checkApproximate searches all shards together, and each by itself as if they were on different hosts.
func (m *model) checkApproximate(position int, query Query, expected []Hit) {
	queries := m.bindQueries(position, []Query{query})
	for _, shard := range m.shards[position] {
		query.Shards = []*Shard{shard}
		queries = append(queries, query)
	}
	results := m.indexes[position].Search(queries, nil)
	var merged []Hit
	for _, result := range results[1:] {
		require.NoError(m.t, result.Err)
		merged = append(merged, result.Hits...)
	}
	sortByRank(merged)
	for _, hits := range [][]Hit{results[0].Hits, merged[:min(query.K, len(merged))]} {
		require.Equal(m.t, describeHits(expected), describeHits(hits), "index %d, effort %d", position, query.Effort)
	}
}

// A writer replaces rows, so that merges reuse their records, and definitions come and go.
func TestApproximateResultsAreStableUnderConcurrentChanges(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	draw := vectortest.NewClustered(32, 10, 0.7)
	options := Options{Dimension: 32, Metric: Cosine}
	m := newModel(t, options)
	index := m.indexes[0]
	// Ids that end in 0 belong to the shard that is searched, and those that end in 1 to the one that changes.
	for number := range 1200 {
		m.put(fmt.Sprint(number, "-0"), draw(random), 1, fmt.Sprint("tier=", number%2))
	}
	encoded := trainDefinition(t, options, 3000, 1000, func() []float32 { return draw(random) })
	var current atomic.Pointer[ApproximateIndex]
	current.Store(buildDefinition(t, index, encoded))
	queries := make([]Query, 8)
	var expected [][]string
	for i := range queries {
		queries[i] = Query{
			Generation: 1, Vector: draw(random), K: 10, Shards: m.shards[0][:1], Approximate: current.Load(), Effort: 20,
			Filters: [][]string{{"tier=1"}}[:i%2],
		}
		expected = append(expected, describeHits(m.search(queries[i])[0].Hits))
		require.Len(t, expected[i], 10)
	}

	ctx, cancel := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	workers.Go(func() {
		for i := 0; ctx.Err() == nil; i = (i + 1) % len(queries) {
			query := queries[i]
			query.Approximate = current.Load()
			result := index.Search([]Query{query}, nil)[0]
			wasReplaced := result.Err != nil && query.Approximate != current.Load()
			if !wasReplaced && !slices.Equal(expected[i], describeHits(result.Hits)) {
				t.Errorf("query %d returned %v and error %v, expected %v", i, describeHits(result.Hits), result.Err, expected[i])
				return
			}
		}
	})
	workers.Go(func() {
		for ctx.Err() == nil {
			if built, err := index.BuildDefinition(ctx, encoded); err == nil {
				current.Swap(built).Close()
			}
		}
	})
	for generation := uint64(2); generation < 30; generation++ {
		for number := range 200 {
			m.put(fmt.Sprint(number, "-1"), draw(random), generation, "tier=1")
		}
		m.shards[0][1].Collect(generation)
		require.NoError(t, index.Merge(ctx))
		// A new row is found in its first generation, whether its insert or a build added it.
		row := m.live["7-1"]
		result := m.search(Query{Generation: generation, Vector: row.Vector, K: 1, Approximate: current.Load()})[0]
		if result.Err == nil {
			require.Equal(t, row.ID, result.Hits[0].ID)
		}
	}
	require.Less(t, index.records.usedCount, 2500)
}

// A definition for very many rows ranks by estimates, and so does not read the vectors, which are in files here.
func TestLargeStoreSpillsAndSkipsItsVectors(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	draw := vectortest.NewClustered(256, 10, 0.7)
	options := Options{Dimension: 256, Metric: Cosine}
	spilling := options
	spilling.SpillDirectory = t.TempDir()
	m := newModel(t, spilling, options)
	m.indexes[0].records.spillCount = 0
	for number := range 1000 {
		m.put(fmt.Sprint(number), draw(random), 1)
	}
	m.merge()
	query := Query{Generation: 1, Vector: draw(random), K: 10}
	m.check([]Query{query})
	require.Zero(t, m.indexes[0].records.vectors.CountBytes()+m.indexes[0].view.getLive().arena.Size())

	encoded := trainDefinition(t, options, 1e8, 200, func() []float32 { return draw(random) })
	query.Approximate = buildDefinition(t, m.indexes[0], encoded)
	query.Effort = MaxEffort - 1
	m.indexes[0].stopMerging()
	m.indexes[0].merger.Wait()
	for _, row := range m.rows {
		clear(m.indexes[0].records.getVector(row.records[0]))
	}
	hits := m.search(query)[0].Hits
	require.Len(t, hits, query.K)
	for rank, expected := range m.searchByBruteForce(query) {
		require.InDelta(t, expected.Score, hits[rank].Score, 0.002)
	}
}

func TestLargeIndexIsNotTrainedBesideApproximateSearches(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 4))
	draw := vectortest.NewClustered(32, 10, 0.9)
	m := newModel(t, Options{Dimension: 32, Metric: Cosine})
	index := m.indexes[0]
	index.forcedLayout = clusterLayout
	index.maxTrainedRows.Store(minTrainingRowCount - 1)
	for number := range 2 * minTrainingRowCount {
		m.put(fmt.Sprint(number), draw(random), 1)
	}
	m.merge()
	m.check([]Query{{Generation: 1, Vector: draw(random), K: 10}})
	countClusters := func() int {
		pinned, err := index.pinView()
		require.NoError(t, err)
		defer pinned.release()
		return pinned.getLive().clusterCount
	}
	require.Zero(t, countClusters())
	index.ExpectApproximateSearches(false)
	m.merge()
	require.Positive(t, countClusters())
}

func TestApproximateIndexRefusesBadCalls(t *testing.T) {
	options := Options{Dimension: 2, Metric: Cosine}
	m := newModel(t, options, options)
	m.put("0", []float32{1, 0}, 1)
	encoded := trainDefinition(t, options, 1, 1, func() []float32 { return []float32{0, 1} })
	query := Query{Generation: 1, Vector: []float32{1, 1}, K: 1, Approximate: buildDefinition(t, m.indexes[1], encoded)}
	require.ErrorIs(t, m.search(query)[0].Err, ErrInvalidArgument)
	query.Approximate = buildDefinition(t, m.indexes[0], encoded)
	for _, query.Effort = range []int{-1, MaxEffort + 1} {
		require.ErrorIs(t, m.search(query)[0].Err, ErrInvalidArgument)
	}
	query.Effort = 0
	require.Len(t, m.search(query)[0].Hits, 1)
	query.Approximate.Close()
	require.ErrorIs(t, m.search(query)[0].Err, ErrClosed)

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := m.indexes[0].BuildDefinition(ctx, encoded)
	require.ErrorIs(t, err, context.Canceled)
	m.indexes[0].records.Close()
	_, err = m.indexes[0].BuildDefinition(t.Context(), encoded)
	require.ErrorIs(t, err, ErrClosed)
}
