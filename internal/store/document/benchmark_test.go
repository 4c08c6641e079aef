package document

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/vector"
	"github.com/bilmora/genpin/internal/vector/vectortest"
)

// BenchmarkOpenLoop sends calls of four top-20 queries with bodies at a fixed rate for 10 s, beside 1,000 Zipf
// updates a second on top of 75 s of history. CPU time includes updates, merges and the load generator.
func BenchmarkOpenLoop(b *testing.B) {
	for _, load := range []struct{ documentCount, dimension, rate int }{{100_000, 128, 32_000}, {1_000_000, 128, 8_000}, {200_000, 768, 8_000}} {
		for name, draw := range map[string]vectortest.Distribution{
			"clustered": vectortest.NewClustered(load.dimension, 1000, 0.6), "uniform": vectortest.NewUniform(load.dimension),
		} {
			b.Run(fmt.Sprintf("%dx%d/%s", load.documentCount, load.dimension, name), func(b *testing.B) {
				measureOpenLoop(b, load.documentCount, load.rate, draw)
			})
		}
	}
}

func measureOpenLoop(b *testing.B, documentCount, rate int, draw vectortest.Distribution) {
	const retentionMilliseconds, loadMilliseconds, callSize = 75_000, 10_000, 4
	random := rand.New(rand.NewPCG(1, 1))
	store := NewIndex(Options{}).NewStore(mvcc.NewMemoryEngine())
	defer store.Close()
	require.NoError(b, store.SetSchema(&genpinv1.Schema{Documents: &genpinv1.DocumentSchema{Dimension: uint32(len(draw(random))), Metric: genpinv1.Metric_METRIC_COSINE}}))
	drawPut := func(index uint64) mvcc.Mutation {
		return mvcc.Mutation{Key: fmt.Append(nil, index), Value: encodeDocument(&genpinv1.StoredDocument{Text: strings.Repeat("x", 250), Vector: draw(random)})}
	}
	generation := uint64(1)
	apply := func(mutation mvcc.Mutation) {
		if _, err := store.Apply(generation, mutation); err != nil {
			b.Fatal(err)
		}
	}
	for index := range uint64(documentCount) {
		apply(drawPut(index))
	}
	zipf := rand.NewZipf(random, 1.01, 1, uint64(documentCount-1))
	for range retentionMilliseconds {
		generation++
		apply(drawPut(zipf.Uint64()))
	}
	updates, vectors := make([]mvcc.Mutation, loadMilliseconds), make([][]float32, 1<<14)
	for i := range updates {
		updates[i] = drawPut(zipf.Uint64())
	}
	for i := range vectors {
		vectors[i] = draw(random)
	}
	require.NoError(b, store.rows.Load().space.searcher.(*vector.Index).Merge(b.Context()))

	callsPerMillisecond := rate / callSize / 1000
	latencies := make([]time.Duration, loadMilliseconds*callsPerMillisecond)
	var calls sync.WaitGroup
	start, startProcessTime := time.Now(), vectortest.MeasureProcessTime()
	for millisecond, update := range updates {
		scheduled := start.Add(time.Duration(millisecond) * time.Millisecond)
		time.Sleep(time.Until(scheduled))
		for call := millisecond * callsPerMillisecond; call < (millisecond+1)*callsPerMillisecond; call++ {
			queries := make([]*genpinv1.SearchQuery, callSize)
			for i := range queries {
				queries[i] = &genpinv1.SearchQuery{Generation: generation, Vector: vectors[random.IntN(len(vectors))], K: 20, IncludeValues: true}
				if random.IntN(3) == 0 {
					queries[i].Generation -= random.Uint64N(30_000)
				}
			}
			calls.Go(func() {
				for _, result := range searchBatch(store, queries) {
					if len(result.Hits) != 20 {
						b.Errorf("%d hits and error %v, expected 20 hits", len(result.Hits), result.Err)
					}
				}
				latencies[call] = time.Since(scheduled)
			})
		}
		generation++
		apply(update)
		_, err := store.Collect(generation-retentionMilliseconds, 100)
		require.NoError(b, err)
	}
	calls.Wait()
	slices.Sort(latencies)
	statistics := store.GetStatistics()
	b.ReportMetric((vectortest.MeasureProcessTime()-startProcessTime).Seconds()*1e6/float64(len(latencies)*callSize), "cpu-us/query")
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1e3, "p99-ms")
	b.ReportMetric(float64(statistics.AllocatedBytes)/float64(statistics.LiveBytes+statistics.SupersededBytes), "memory/raw")
}
