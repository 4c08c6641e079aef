package document

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/vector"
	"github.com/bilmora/genpin/internal/vector/vectortest"
)

// BenchmarkReplica imitates one replica of a loaded cluster in real time, with 100 generations a second and 75 s of history.
// Batches have 1 to 7 queries, a third of them up to 30 s old and a tenth filtered to 4% of the rows. The core's
// caches are overwritten before each batch. cpu-us/write is all CPU time outside the batches, merges included.
func BenchmarkReplica(b *testing.B) {
	for _, load := range []struct{ documentCount, dimension, writeRate int }{{100_000, 128, 1000}, {100_000, 128, 10_000}, {100_000, 768, 500}, {1_000_000, 128, 1000}} {
		b.Run(fmt.Sprintf("%dx%d/writes=%d", load.documentCount, load.dimension, load.writeRate), func(b *testing.B) {
			b.Run("clustered", func(b *testing.B) {
				measureReplica(b, load.documentCount, load.writeRate, vectortest.NewClustered(load.dimension, 1000, 0.6))
			})
			b.Run("uniform", func(b *testing.B) {
				measureReplica(b, load.documentCount, load.writeRate, vectortest.NewUniform(load.dimension))
			})
		})
	}
}

func measureReplica(b *testing.B, documentCount, writeRate int, draw vectortest.Distribution) {
	const generationRate, labelCount, batchesPerGeneration = 100, 50, 15
	const retainedCount, maxAge, warmUpCount, measuredCount = 75 * generationRate, 30 * generationRate, 3 * generationRate, 12 * generationRate
	random := rand.New(rand.NewPCG(1, 1))
	store := NewIndex(Options{CoreCount: 1}).NewStore(mvcc.NewMemoryEngine())
	defer store.Close()
	require.NoError(b, store.SetSchema(&genpinv1.Schema{Documents: &genpinv1.DocumentSchema{Dimension: uint32(len(draw(random))), Metric: genpinv1.Metric_METRIC_COSINE}}))
	drawLabel := func() string { return fmt.Sprint("model=", random.IntN(labelCount)) }
	drawPut := func(index int) mvcc.Mutation {
		document := &genpinv1.StoredDocument{Labels: []string{drawLabel()}, Text: strings.Repeat("x", 250), Vector: draw(random)}
		return mvcc.Mutation{Key: fmt.Append(nil, index), Value: encodeDocument(document)}
	}
	drawPuts := func() (puts []mvcc.Mutation) {
		for range writeRate / generationRate {
			puts = append(puts, drawPut(random.IntN(documentCount)))
		}
		return puts
	}
	generation := uint64(0)
	applyGeneration := func(puts ...mvcc.Mutation) {
		generation++
		for _, put := range puts {
			if _, err := store.Apply(generation, put); err != nil {
				b.Fatal(err)
			}
		}
		_, err := store.Collect(generation-min(generation, retainedCount), 4*len(puts))
		require.NoError(b, err)
	}
	for index := range documentCount {
		generation = 0
		applyGeneration(drawPut(index))
	}
	for range retainedCount {
		if applyGeneration(drawPuts()...); generation%(5*generationRate) == 0 && (writeRate*100 >= documentCount || generation == retainedCount) {
			require.NoError(b, store.rows.Load().space.searcher.(*vector.Index).Merge(b.Context()))
		}
	}
	puts, batches := make([][]mvcc.Mutation, warmUpCount+measuredCount), make([][]*genpinv1.SearchQuery, (warmUpCount+measuredCount)*batchesPerGeneration)
	for i := range puts {
		puts[i] = drawPuts()
	}
	for i := range batches {
		for range 1 + random.IntN(7) {
			query := &genpinv1.SearchQuery{Generation: generation + uint64(i/batchesPerGeneration), Vector: draw(random), K: 20}
			if random.IntN(3) == 0 {
				query.Generation -= random.Uint64N(maxAge)
			}
			if random.IntN(10) == 0 {
				query.Filters = []*genpinv1.LabelSet{{Labels: []string{drawLabel(), drawLabel()}}}
			}
			batches[i] = append(batches[i], query)
		}
	}

	// Each batch overwrites a different part of this buffer, which is as large as a last-level cache.
	const evictedBytes = 2 << 20
	evictor := make([]byte, 16*evictedBytes)
	var durations []time.Duration
	var searchTime, foregroundTime, startProcessTime time.Duration
	start, queryCount := time.Now(), 0
	for i := range puts {
		if i == warmUpCount {
			durations, searchTime, foregroundTime, queryCount, startProcessTime = nil, 0, 0, 0, vectortest.MeasureProcessTime()
		}
		time.Sleep(time.Until(start.Add(time.Duration(i) * time.Second / generationRate)))
		applyGeneration(puts[i]...)
		for j := i * batchesPerGeneration; j < (i+1)*batchesPerGeneration; j++ {
			evictionStart := time.Now()
			for offset := 0; offset < evictedBytes; offset += 64 {
				evictor[j%16*evictedBytes+offset]++
			}
			searchStart := time.Now()
			for _, result := range searchBatch(store, batches[j]) {
				if len(result.Hits) != 20 {
					b.Fatalf("%d hits and error %v, expected 20 hits", len(result.Hits), result.Err)
				}
				result.Release()
			}
			durations = append(durations, time.Since(searchStart))
			searchTime, foregroundTime, queryCount = searchTime+time.Since(searchStart), foregroundTime+time.Since(evictionStart), queryCount+len(batches[j])
		}
	}
	slices.Sort(durations)
	statistics := store.GetStatistics()
	b.ReportMetric(searchTime.Seconds()*1e6/float64(queryCount), "us/query")
	b.ReportMetric(durations[len(durations)/2].Seconds()*1e3, "batch-p50-ms")
	b.ReportMetric(durations[len(durations)*99/100].Seconds()*1e3, "batch-p99-ms")
	b.ReportMetric((vectortest.MeasureProcessTime()-startProcessTime-foregroundTime).Seconds()*1e6/float64(measuredCount*writeRate/generationRate), "cpu-us/write")
	b.ReportMetric(float64(statistics.AllocatedBytes)/float64(statistics.LiveBytes+statistics.SupersededBytes), "memory/raw")
}
