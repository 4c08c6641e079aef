package vector

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sort"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/bilmora/genpin/internal/vector/vectortest"
)

// The first calibrationCount queries of a set choose the effort, and the others are measured.
const calibrationCount = 1024

// recallFixture is an approximate index with queries and their exact results.
type recallFixture struct {
	index       *Index
	shard       *Shard
	approximate *ApproximateIndex
	queries     []Query
	expected    []Result
}

// runOnAllProcessors calls run for every batch of at most batchSize of the indexes below count.
func runOnAllProcessors(count, batchSize int, run func(first, end int) error) error {
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for first := 0; first < count; first += batchSize {
		workers.Go(func() error { return run(first, min(first+batchSize, count)) })
	}
	return workers.Wait()
}

// newRecallFixture indexes the rows that getRow returns, which are in random order. Row i is in record records[i].
func newRecallFixture(b *testing.B, rowCount int, getRow func(int) []float32) (f *recallFixture, records []RecordID) {
	options := Options{Dimension: len(getRow(0)), Metric: Cosine}
	store, err := NewRecordStore(options)
	require.NoError(b, err)
	b.Cleanup(store.Close)
	f = &recallFixture{index: NewIndex(store)}
	f.index.ExpectApproximateSearches(true)
	f.shard = store.NewShard()

	start := vectortest.MeasureProcessTime()
	sampledCount := 0
	encoded := trainDefinition(b, options, rowCount, rowCount, func() []float32 {
		sampledCount++
		return getRow(sampledCount - 1)
	})
	trained := vectortest.MeasureProcessTime()
	records = make([]RecordID, rowCount)
	require.NoError(b, runOnAllProcessors(rowCount, 4096, func(first, end int) (err error) {
		random := rand.New(rand.NewPCG(uint64(first), 1))
		for index := first; index < end && err == nil; index++ {
			row := Row{ID: fmt.Append(nil, index), Vector: getRow(index), Created: 1}
			for _, label := range drawSelectivityLabels(random) {
				row.Labels = append(row.Labels, []byte(label))
			}
			records[index], err = f.shard.Insert(row)
		}
		return err
	}))
	f.index.PrepareSearches(b.Context())
	loaded := vectortest.MeasureProcessTime()
	f.approximate = buildDefinition(b, f.index, encoded)
	fmt.Printf("%d x %d: training %.0f CPU s, exact index %.0f CPU s, %.0f CPU us and %d B a row, definition %d B\n",
		rowCount, options.Dimension, (trained - start).Seconds(), (loaded - trained).Seconds(),
		(vectortest.MeasureProcessTime()-loaded).Seconds()*1e6/float64(rowCount),
		f.approximate.rows.CountBytes()/rowCount, len(encoded))
	return f, records
}

func (f *recallFixture) setQueries(vectors [][]float32, filters [][]string) {
	f.queries = nil
	for _, vector := range vectors {
		query := Query{Generation: 1, Vector: vector, K: 20, Shards: []*Shard{f.shard}, Filters: filters}
		f.queries = append(f.queries, query)
	}
	f.expected = f.searchAll(f.queries)
}

func (f *recallFixture) searchAll(queries []Query) []Result {
	results := make([]Result, len(queries))
	_ = runOnAllProcessors(len(queries), 32, func(first, end int) error {
		copy(results[first:], f.index.Search(queries[first:end], nil))
		return nil
	})
	return results
}

func (f *recallFixture) setEffort(effort int) {
	for i := range f.queries {
		f.queries[i].Approximate = f.approximate
		f.queries[i].Effort = effort
	}
}

// measureRecall describes the queries from first to end. missedShare of them lack their best row.
func (f *recallFixture) measureRecall(first, end int) (mean, fifthPercentile, missedShare float64) {
	var recalls []float64
	for i, result := range f.searchAll(f.queries[first:end]) {
		expected := f.expected[first+i].Hits
		foundCount := 0
		for rank, hit := range expected {
			if slices.ContainsFunc(result.Hits, func(found Hit) bool { return bytes.Equal(found.ID, hit.ID) }) {
				foundCount++
			} else if rank == 0 {
				missedShare += 1 / float64(end-first)
			}
		}
		recalls = append(recalls, float64(foundCount)/float64(len(expected)))
		mean += recalls[i] / float64(end-first)
	}
	slices.Sort(recalls)
	return mean, recalls[len(recalls)/20], missedShare
}

func (f *recallFixture) calibrateEffort(targetRecall float64) int {
	return sort.Search(MaxEffort, func(effort int) bool {
		f.setEffort(effort)
		recall, _, _ := f.measureRecall(0, calibrationCount)
		return recall >= targetRecall
	})
}

func (f *recallFixture) reportRecall(b *testing.B) {
	recall, fifthPercentile, missedShare := f.measureRecall(calibrationCount, len(f.queries))
	b.ReportMetric(float64(f.queries[0].Effort), "effort")
	b.ReportMetric(recall, "recall")
	b.ReportMetric(fifthPercentile, "recall-p05")
	b.ReportMetric(100*missedShare, "%missed-best")
}

// measureLoneQueries reports the CPU time and the recall of one query at a time.
func (f *recallFixture) measureLoneQueries(b *testing.B, name string, effort int) {
	b.Run(name, func(b *testing.B) {
		f.setEffort(effort)
		measured := f.queries[calibrationCount:]
		var buffer HitBuffer
		start := vectortest.MeasureProcessTime()
		for i := 0; b.Loop(); i++ {
			query := measured[i%len(measured)]
			query.Buffer = &buffer
			f.index.Search([]Query{query}, nil)
		}
		b.ReportMetric((vectortest.MeasureProcessTime()-start).Seconds()*1e6/float64(b.N), "cpu-us/query")
		f.reportRecall(b)
	})
}

func readVectorSet(b *testing.B, prefix string) (rows, queries [][]float32) {
	rows, err := vectortest.ReadVectors(prefix + "-base.fvecs")
	require.NoError(b, err)
	queries, err = vectortest.ReadVectors(prefix + "-query.fvecs")
	require.NoError(b, err)
	return rows, queries
}

// BenchmarkApproximateSearch searches the sets of GENPIN_VECTOR_SETS, as BenchmarkRealVectors does. The filtered
// queries are calibrated to a recall of 0.95. The results of "curve" are in journal/recall-against-cost.csv.
func BenchmarkApproximateSearch(b *testing.B) {
	for _, prefix := range filepath.SplitList(os.Getenv("GENPIN_VECTOR_SETS")) {
		b.Run(filepath.Base(prefix), func(b *testing.B) {
			rows, queries := readVectorSet(b, prefix)
			f, _ := newRecallFixture(b, len(rows), func(index int) []float32 { return rows[index] })
			f.index.stopMerging()
			f.setQueries(queries, nil)
			f.measureLoneQueries(b, "recall=0.95", f.calibrateEffort(0.95))
			f.measureLoneQueries(b, "recall=0.99", f.calibrateEffort(0.99))
			b.Run("curve", func(b *testing.B) {
				for _, effort := range []int{16, 20, 24, 28, 32, 36, 40, 48, 56, MaxEffort} {
					f.measureLoneQueries(b, fmt.Sprint("effort=", effort), effort)
				}
			})
			b.Run("filter", func(b *testing.B) {
				for _, divisor := range []int{2, 10, 30, 100, 1000} {
					f.setQueries(queries[:2*calibrationCount], [][]string{{fmt.Sprintf("s%d=0", divisor)}})
					f.measureLoneQueries(b, fmt.Sprint("1-in-", divisor), f.calibrateEffort(0.95))
				}
			})
		})
	}
}

// BenchmarkSyntheticScale searches GENPIN_SYNTHETIC_ROWS rows (by default 10 million) on four goroutines, beside 1,000
// updates a second. The rows are synthetic: see deriveVector. It needs about 8 KB of memory a row at 768 dimensions.
func BenchmarkSyntheticScale(b *testing.B) {
	const searcherCount, updateInterval = 4, time.Millisecond
	rowCount, err := strconv.Atoi(cmp.Or(os.Getenv("GENPIN_SYNTHETIC_ROWS"), "10000000"))
	require.NoError(b, err)
	for _, prefix := range filepath.SplitList(os.Getenv("GENPIN_VECTOR_SETS")) {
		realRows, queries := readVectorSet(b, prefix)
		getRow := func(index int) []float32 { return deriveVector(realRows, index) }
		f, records := newRecallFixture(b, rowCount, getRow)
		f.setQueries(queries[:2*calibrationCount], nil)
		f.setEffort(f.calibrateEffort(0.95))
		updateCount := 0
		b.Run(filepath.Base(prefix), func(b *testing.B) {
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(searcherCount))
			ctx, stopUpdates := context.WithCancel(b.Context())
			var writer, searchers sync.WaitGroup
			start := time.Now()
			startTime := vectortest.MeasureProcessTime()
			earlierCount := updateCount
			// An update rewrites a row with the same vector, so the expected results stay valid.
			writer.Go(func() {
				for ; ctx.Err() == nil; updateCount++ {
					time.Sleep(time.Duration(updateCount-earlierCount)*updateInterval - time.Since(start))
					index := updateCount % rowCount
					generation := uint64(2 + updateCount)
					f.shard.Delete(records[index], generation)
					records[index], err = f.shard.Insert(Row{ID: fmt.Append(nil, index), Vector: getRow(index), Created: generation})
				}
			})
			for searcher := range searcherCount {
				searchers.Go(func() {
					for i := searcher; i < b.N; i += searcherCount {
						f.index.Search(f.queries[calibrationCount+i%calibrationCount:][:1], nil)
						runtime.Gosched()
					}
				})
			}
			searchers.Wait()
			stopUpdates()
			writer.Wait()
			b.StopTimer()
			require.NoError(b, err)
			b.ReportMetric(float64(b.N)/(vectortest.MeasureProcessTime()-startTime).Seconds(), "searches/cpu-s")
			b.ReportMetric(float64(updateCount-earlierCount)/time.Since(start).Seconds(), "updates/s")
			f.reportRecall(b)
		})
	}
}

// deriveVector returns a synthetic row: the sum of a real row and of 0.6 times the difference of two others. Its cosine
// with that row is about 0.78, and the noise has the spectrum of the real set.
func deriveVector(realRows [][]float32, index int) []float32 {
	random := rand.New(rand.NewPCG(uint64(index), 2))
	derived := slices.Clone(realRows[random.IntN(len(realRows))])
	added := realRows[random.IntN(len(realRows))]
	subtracted := realRows[random.IntN(len(realRows))]
	for i := range derived {
		derived[i] += 0.6 * (added[i] - subtracted[i])
	}
	return derived
}
