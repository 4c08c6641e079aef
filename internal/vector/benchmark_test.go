package vector

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bilmora/genpin/internal/vector/kernel"
	"github.com/bilmora/genpin/internal/vector/vectortest"
)

const benchmarkTopicCount = 1000

// loadModel returns a merged index whose label "sN=0" selects one row in N.
func loadModel(b testing.TB, kernels *kernel.Set, rowCount int, draw vectortest.Distribution) *model {
	random := rand.New(rand.NewPCG(1, 1))
	m := newModel(b, Options{Dimension: len(draw(random)), Metric: Cosine, Kernels: kernels})
	m.indexes[0].stopMerging()
	for index := range rowCount {
		m.put(fmt.Sprint(index), draw(random), 1, drawSelectivityLabels(random)...)
	}
	start := time.Now()
	m.merge()
	live := m.indexes[0].view.getLive()
	b.Logf("%d clusters and %d tile steps, built in %v", live.clusterCount, live.tiles.StepCount, time.Since(start))
	return m
}

func drawSelectivityLabels(random *rand.Rand) (labels []string) {
	for _, divisor := range []int{2, 10, 30, 100, 1000} {
		if random.IntN(divisor) == 0 {
			labels = append(labels, fmt.Sprintf("s%d=0", divisor))
		}
	}
	return labels
}

// measureSearch reports the CPU time of one top-20 query on one core, after checking one against brute force.
func measureSearch(b *testing.B, name string, m *model, draw vectortest.Distribution, batchSize int, adjust func(*Query, *rand.Rand)) {
	b.Run(fmt.Sprintf("%s/batch=%d", name, batchSize), func(b *testing.B) {
		random := rand.New(rand.NewPCG(2, 2))
		buffers := make([]HitBuffer, batchSize)
		queries := make([]Query, 4096/batchSize*batchSize)
		for i := range queries {
			if queries[i] = (Query{Generation: 1, Vector: draw(random), K: 20, Buffer: &buffers[i%batchSize]}); adjust != nil {
				adjust(&queries[i], random)
			}
		}
		queries = m.bindQueries(0, queries)
		results := m.indexes[0].Search(queries[:batchSize], nil)
		if err := compareResult(results[0], m.searchByBruteForce(queries[0])); err != nil {
			b.Fatal(err)
		}
		startTime := vectortest.MeasureProcessTime()
		for start := 0; b.Loop(); start = (start + batchSize) % len(queries) {
			m.indexes[0].Search(queries[start:start+batchSize], nil)
		}
		b.ReportMetric((vectortest.MeasureProcessTime()-startTime).Seconds()*1e6/float64(b.N*batchSize), "cpu-us/query")
	})
}

func forEachDistribution(b *testing.B, dimension int, run func(b *testing.B, draw vectortest.Distribution)) {
	b.Run("clustered", func(b *testing.B) { run(b, vectortest.NewClustered(dimension, benchmarkTopicCount, 0.6)) })
	b.Run("uniform", func(b *testing.B) { run(b, vectortest.NewUniform(dimension)) })
}

func BenchmarkSearch(b *testing.B) {
	for _, size := range [][2]int{{50_000, 128}, {100_000, 128}, {1_000_000, 128}, {200_000, 768}} {
		b.Run(fmt.Sprintf("%dx%d", size[0], size[1]), func(b *testing.B) {
			forEachDistribution(b, size[1], func(b *testing.B, draw vectortest.Distribution) {
				measureBatchSizes(b, loadModel(b, nil, size[0], draw), draw)
			})
		})
	}
}

// BenchmarkRealVectors searches the sets whose prefixes GENPIN_VECTOR_SETS lists: PREFIX-base.fvecs with the queries of PREFIX-query.fvecs.
func BenchmarkRealVectors(b *testing.B) {
	for _, prefix := range filepath.SplitList(os.Getenv("GENPIN_VECTOR_SETS")) {
		b.Run(filepath.Base(prefix), func(b *testing.B) {
			rows, queries := readVectorSet(b, prefix)
			measureBatchSizes(b, loadModel(b, nil, len(rows), vectortest.NewCycle(rows)), vectortest.NewCycle(queries))
		})
	}
}

// BenchmarkEmbeddings searches synthetic vectors with the spectrum and the common component of text embeddings.
func BenchmarkEmbeddings(b *testing.B) {
	for _, dimension := range []int{384, 768, 1536} {
		b.Run(fmt.Sprint(dimension), func(b *testing.B) {
			draw := vectortest.NewEmbedding(dimension, 0.7)
			measureBatchSizes(b, loadModel(b, nil, 50_000, draw), draw)
		})
	}
}

func measureBatchSizes(b *testing.B, m *model, draw vectortest.Distribution) {
	for _, batchSize := range []int{1, 4, 16, 64} {
		measureSearch(b, "all", m, draw, batchSize, nil)
	}
}

func BenchmarkKernelSets(b *testing.B) {
	for _, kernels := range kernel.Supported() {
		b.Run(kernels.Name, func(b *testing.B) {
			forEachDistribution(b, 128, func(b *testing.B, draw vectortest.Distribution) {
				measureSearch(b, "all", loadModel(b, kernels, 100_000, draw), draw, 16, nil)
			})
		})
	}
}

// BenchmarkClusterShapes checks that data which prunes badly is no slower than uniform data.
func BenchmarkClusterShapes(b *testing.B) {
	for _, shape := range []struct {
		topicCount int
		cosine     float64
	}{{1000, 0.4}, {1000, 0.5}, {1000, 0.8}, {20, 0.6}, {10_000, 0.6}, {1, 0.7}} {
		b.Run(fmt.Sprintf("topics=%d/cosine=%v", shape.topicCount, shape.cosine), func(b *testing.B) {
			draw := vectortest.NewClustered(128, shape.topicCount, shape.cosine)
			measureSearch(b, "all", loadModel(b, nil, 100_000, draw), draw, 16, nil)
		})
	}
}

func BenchmarkFilters(b *testing.B) {
	forEachDistribution(b, 128, func(b *testing.B, draw vectortest.Distribution) {
		m := loadModel(b, nil, 100_000, draw)
		for _, divisor := range []int{2, 10, 100, 1000} {
			for _, batchSize := range []int{1, 16} {
				measureSearch(b, fmt.Sprint("one-in-", divisor), m, draw, batchSize, func(query *Query, _ *rand.Rand) {
					query.Filters = [][]string{{fmt.Sprintf("s%d=0", divisor)}}
				})
			}
		}
		repeated := [][]string{slices.Repeat([]string{"s100=0"}, 65_536)}
		measureSearch(b, "one-label-65536-times", m, draw, 1, func(query *Query, _ *rand.Rand) { query.Filters = repeated })
		measureSearch(b, "k=1000", m, draw, 16, func(query *Query, _ *rand.Rand) { query.K = 1000 })
	})
}

// BenchmarkSupersededRows has 75 s of 1,000 Zipf updates a second, one generation a second, the
// last of them unmerged as on average. A third of the queries are up to 30 s old.
func BenchmarkSupersededRows(b *testing.B) {
	const rowCount, lastGeneration = 100_000, 76
	forEachDistribution(b, 128, func(b *testing.B, draw vectortest.Distribution) {
		m, random := loadModel(b, nil, rowCount, draw), rand.New(rand.NewPCG(3, 3))
		zipf := rand.NewZipf(random, 1.01, 1, rowCount-1)
		const unmergedGenerations = 2
		var mergeDuration time.Duration
		for update := range 75_000 {
			m.put(fmt.Sprint(zipf.Uint64()), draw(random), uint64(2+update))
			if update == 60_000 || update == 75_000-1000*max(unmergedGenerations, 1) {
				start := time.Now()
				m.merge()
				mergeDuration = time.Since(start)
			}
		}
		b.Logf("a merge takes %v", mergeDuration)
		for _, batchSize := range []int{1, 8, 16, 64} {
			measureSearch(b, "all", m, draw, batchSize, func(query *Query, random *rand.Rand) {
				if query.Generation = 1 + 1000*(lastGeneration-1); random.IntN(3) == 0 {
					query.Generation -= random.Uint64N(30_000)
				}
			})
		}
	})
}

// BenchmarkDuplicates queries the 10,000 of 100,000 rows that are equal, or closer than int8 can tell.
func BenchmarkDuplicates(b *testing.B) {
	for name, cosine := range map[string]float64{"equal": 1, "near": 0.9999} {
		b.Run(name, func(b *testing.B) {
			duplicates, others := vectortest.NewClustered(128, 1, cosine), vectortest.NewUniform(128)
			draw := func(random *rand.Rand) []float32 {
				if random.IntN(10) == 0 {
					return duplicates(random)
				}
				return others(random)
			}
			measureSearch(b, "all", loadModel(b, nil, 100_000, draw), vectortest.NewClustered(128, 1, 0.8), 16, nil)
		})
	}
}

// BenchmarkMassRetraction searches after 99% of the rows were retracted, before and after the next merge.
func BenchmarkMassRetraction(b *testing.B) {
	draw := vectortest.NewClustered(128, benchmarkTopicCount, 0.6)
	m := loadModel(b, nil, 100_000, draw)
	for index := 1000; index < 100_000; index++ {
		m.retract(fmt.Sprint(index), 2)
	}
	readNewest := func(query *Query, _ *rand.Rand) { query.Generation = 2 }
	measureSearch(b, "unmerged", m, draw, 16, readNewest)
	m.merge()
	measureSearch(b, "merged", m, draw, 16, readNewest)
}

// BenchmarkBackfill replaces every row as fast as the index allows, beside a batch of 5 queries every millisecond.
func BenchmarkBackfill(b *testing.B) {
	const rowCount = 100_000
	for _, dimension := range []int{128, 768} {
		b.Run(fmt.Sprint(dimension), func(b *testing.B) {
			random := rand.New(rand.NewPCG(1, 1))
			draw := vectortest.NewClustered(dimension, benchmarkTopicCount, 0.6)
			m := newModel(b, Options{Dimension: dimension, Metric: Cosine})
			replacements := make([][]float32, rowCount)
			for row := range replacements {
				m.put(fmt.Sprint(row), draw(random), 1)
				replacements[row] = draw(random)
			}
			m.indexes[0].PrepareSearches(b.Context())
			var appliedCount atomic.Uint64
			go func() {
				for row, values := range replacements {
					m.indexes[0].PaceBulkInsert()
					m.put(fmt.Sprint(row), values, uint64(2+row))
					appliedCount.Add(1)
				}
			}()
			var latencies []*time.Duration
			var calls sync.WaitGroup
			for scheduled := time.Now(); appliedCount.Load() < rowCount; scheduled = scheduled.Add(time.Millisecond) {
				time.Sleep(time.Until(scheduled))
				queries := make([]Query, 5)
				for i := range queries {
					queries[i] = Query{Generation: 1 + appliedCount.Load(), Vector: replacements[random.IntN(rowCount)], K: 20}
				}
				latency := new(time.Duration)
				latencies = append(latencies, latency)
				calls.Go(func() {
					m.search(queries...)
					*latency = time.Since(scheduled)
				})
			}
			calls.Wait()
			slices.SortFunc(latencies, func(a, b *time.Duration) int { return cmp.Compare(*a, *b) })
			b.ReportMetric(rowCount/float64(len(latencies))*1e3, "rows/s")
			b.ReportMetric(latencies[len(latencies)/2].Seconds()*1e3, "p50-ms")
			b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1e3, "p99-ms")
		})
	}
}
