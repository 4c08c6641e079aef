package mvcc_test

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/mvcc"
)

var shapes = []struct {
	name   string
	load   func(*workload)
	update func(*workload, int)
}{
	{"features", (*workload).loadFeatures, (*workload).updateFeature},
	{"graph", (*workload).loadGraph, (*workload).updateNode},
	{"nodes", (*workload).loadNodes, (*workload).updateNode},
	{"documents", (*workload).loadDocuments, (*workload).updateDocument},
}

// BenchmarkLoad loads each shape and copies it through an export and an import.
func BenchmarkLoad(b *testing.B) {
	for _, shape := range shapes {
		b.Run(shape.name, func(b *testing.B) {
			for b.Loop() {
				source, target := newWorkload(b), newWorkload(b)
				start := time.Now()
				shape.load(source)
				statistics := source.GetStatistics()
				b.ReportMetric(float64(time.Since(start))/float64(statistics.VersionCount), "ns/mutation")
				b.ReportMetric(float64(statistics.AllocatedBytes)/float64(statistics.KeyCount), "B/key")
				b.ReportMetric(source.getMemoryRatio(), "allocated/raw")

				exporter, err := source.Export(source.generation, source.generation)
				require.NoError(b, err)
				var chunk []byte
				var importDuration time.Duration
				start = time.Now()
				for done := false; !done; {
					chunk, done, err = exporter.Next(chunk[:0], 1<<20)
					require.NoError(b, err)
					importStart := time.Now()
					require.NoError(b, target.Import(chunk))
					importDuration += time.Since(importStart)
				}
				b.ReportMetric((time.Since(start) - importDuration).Seconds(), "export-s")
				b.ReportMetric(importDuration.Seconds(), "import-s")
				require.Equal(b, statistics.LiveBytes, target.GetStatistics().LiveBytes)
				require.NoError(b, source.Close())
				require.NoError(b, target.Close())
			}
		})
	}
}

// BenchmarkSteadyUpdates applies and collects ten history windows, each with
// half as many updates as there are keys, and reports whether memory is flat.
func BenchmarkSteadyUpdates(b *testing.B) {
	for _, shape := range shapes {
		for _, distribution := range distributions {
			b.Run(shape.name+"/"+distribution.name, func(b *testing.B) {
				w := newWorkload(b)
				shape.load(w)
				windowLength := max(uint64(w.GetStatistics().KeyCount)/2/mutationsPerGeneration, 1)
				firstGeneration := w.generation
				for b.Loop() {
					for window := range 10 {
						for range windowLength {
							w.applyGeneration(shape.update, distribution.chooseKey, windowLength)
						}
						if window == 4 {
							b.ReportMetric(w.getMemoryRatio(), "allocated/raw-halfway")
						}
					}
				}
				b.ReportMetric(w.getMemoryRatio(), "allocated/raw")
				updateCount := float64((w.generation - firstGeneration) * mutationsPerGeneration)
				b.ReportMetric(float64(b.Elapsed()-w.collectDuration)/updateCount, "ns/op")
				b.ReportMetric(float64(w.collectDuration)/updateCount, "ns/collected")
			})
		}
	}
}

// BenchmarkReadsUnderWrites reads feature keys that hold a full history window,
// beside a writer that applies and collects 50,000 mutations a second, or as
// many as it can in the case named saturated.
func BenchmarkReadsUnderWrites(b *testing.B) {
	for _, distribution := range distributions {
		b.Run(distribution.name, func(b *testing.B) {
			w := newWorkload(b)
			w.loadFeatures()
			start := time.Now()
			for range retainedGenerations {
				w.applyGeneration((*workload).updateFeature, distribution.chooseKey, retainedGenerations)
			}
			b.Logf("%v per update", time.Since(start)/(retainedGenerations*mutationsPerGeneration))

			var applied atomic.Uint64
			var stopped, saturated atomic.Bool
			var writer sync.WaitGroup
			applied.Store(w.generation)
			writer.Go(func() {
				for ticks := time.Tick(time.Second / generationsPerSecond); !stopped.Load(); {
					if !saturated.Load() {
						<-ticks
					}
					w.applyGeneration((*workload).updateFeature, distribution.chooseKey, retainedGenerations)
					applied.Store(w.generation)
				}
			})
			defer writer.Wait()
			defer stopped.Store(true)

			for _, read := range []struct {
				name      string
				chooseKey func(*rand.Rand) int
				age       uint64
				isScan    bool
			}{
				{"get", distribution.chooseKey, 0, false},
				{"scan", distribution.chooseKey, 0, true},
				{"scan-30s-back", distribution.chooseKey, 30 * generationsPerSecond, true},
				{"top-10-get-30s-back", func(random *rand.Rand) int { return random.IntN(10) }, 30 * generationsPerSecond, false},
				{"saturated", distribution.chooseKey, 0, true},
			} {
				saturated.Store(read.name == "saturated")
				b.Run(read.name, func(b *testing.B) {
					measureReads(b, w, read.chooseKey, read.isScan, func() uint64 { return applied.Load() - read.age })
				})
			}
		})
	}
}

// measureReads times a scan of all feature groups, or a read of one.
func measureReads(b *testing.B, reader mvcc.Reader, chooseKey func(*rand.Rand) int, isScan bool, getGeneration func() uint64) {
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	var latencies []time.Duration
	var key, value []byte
	var rows mvcc.Rows
	for b.Loop() {
		var err error
		key = appendKey(key[:0], chooseKey(random))
		generation, start := getGeneration(), time.Now()
		if isScan {
			_, err = reader.Scan(key, generation, mvcc.ScanOptions{}, &rows)
		} else {
			value, _, err = reader.Get(key, featureGroups[len(latencies)%len(featureGroups)], generation, value[:0])
		}
		latencies = append(latencies, time.Since(start))
		if err != nil || rows.Len() != len(featureGroups) && len(value) == 0 {
			b.Fatalf("key %s at generation %d: %d rows, error %v", key, generation, rows.Len(), err)
		}
	}
	reportLatencies(b, latencies)
}

// BenchmarkWideKey inserts the edges of one key in random order and scans them.
func BenchmarkWideKey(b *testing.B) {
	const edgeCount = 200_000
	w := newWorkload(b)
	order := w.random.Perm(edgeCount)
	start := time.Now()
	for _, target := range order {
		w.putEdge(0, target)
	}
	insertDuration := time.Since(start)
	var rows mvcc.Rows
	for b.Loop() {
		_, err := w.Scan(w.key, w.generation, mvcc.ScanOptions{Prefix: []byte("owns\x00")}, &rows)
		require.NoError(b, err)
		require.Equal(b, edgeCount, rows.Len())
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*edgeCount), "ns/scanned-edge")
	b.ReportMetric(float64(insertDuration)/edgeCount, "ns/inserted-edge")
	b.ReportMetric(w.getMemoryRatio(), "allocated/raw")
}
