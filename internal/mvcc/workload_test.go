package mvcc_test

import (
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/mvcc"
)

var (
	keyCount = flag.Int("keys", 100_000, "benchmark key count")
)

// The write rate and history window of the `local` profile, on one shard.
const (
	generationsPerSecond   = 200
	mutationsPerGeneration = 250
	retainedGenerations    = 75 * generationsPerSecond
)

var featureGroups = [][]byte{[]byte("billing"), []byte("network"), []byte("profile"), []byte("usage")}

// workload drives one engine as its writer.
type workload struct {
	mvcc.Engine
	b                  *testing.B
	random             *rand.Rand
	generation         uint64
	key, subkey, value []byte
	collectDuration    time.Duration
}

func newWorkload(b *testing.B) *workload {
	w := &workload{b: b, random: rand.New(rand.NewPCG(1, 0)), generation: 1 << 24, value: make([]byte, 1<<20)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(w.value)
	w.Engine = mvcc.NewMemoryEngine()
	b.Cleanup(func() { require.NoError(b, w.Close()) })
	return w
}

func appendKey(buffer []byte, index int) []byte {
	return strconv.AppendInt(append(buffer, "id-"...), 1_000_000_000+int64(index), 10)
}

func (w *workload) put(keyIndex int, subkey []byte, valueBytes int) {
	w.key = appendKey(w.key[:0], keyIndex)
	value := w.value[w.random.IntN(len(w.value)-valueBytes):][:valueBytes]
	if _, err := w.Apply(w.generation, mvcc.Mutation{Key: w.key, Subkey: subkey, Value: value}); err != nil {
		panic(err)
	}
}

func (w *workload) putEdge(keyIndex, targetIndex int) {
	w.subkey = appendKey(append(w.subkey[:0], "owns\x00"...), targetIndex)
	w.put(keyIndex, w.subkey, 0)
}

func (w *workload) loadFeatures() {
	for index := range *keyCount {
		for _, group := range featureGroups {
			w.put(index, group, 205)
		}
	}
}

// loadGraph writes all nodes before any edge, so that every record is reallocated.
func (w *workload) loadGraph() {
	for index := range *keyCount {
		w.put(index, nil, 30)
	}
	for index := range *keyCount * 3 / 2 {
		w.putEdge(index%*keyCount, index)
	}
}

func (w *workload) loadNodes() {
	for index := range *keyCount {
		w.put(index, nil, 30)
	}
}

func (w *workload) loadDocuments() {
	for index := range *keyCount / 10 {
		w.updateDocument(index)
	}
}

func (w *workload) updateFeature(index int) {
	w.put(index, featureGroups[w.random.IntN(len(featureGroups))], 195+w.random.IntN(21))
}

func (w *workload) updateNode(index int) { w.put(index, nil, 25+w.random.IntN(11)) }

func (w *workload) updateDocument(index int) {
	w.put(index%(*keyCount/10), nil, 500+w.random.IntN(9500))
}

// applyGeneration updates keys and collects all but retainedCount generations.
func (w *workload) applyGeneration(update func(*workload, int), chooseKey func(*rand.Rand) int, retainedCount uint64) {
	w.generation++
	for range mutationsPerGeneration {
		update(w, chooseKey(w.random))
	}
	start := time.Now()
	if _, err := w.Collect(w.generation-retainedCount, math.MaxInt); err != nil {
		panic(err)
	}
	w.collectDuration += time.Since(start)
}

func (w *workload) getMemoryRatio() float64 {
	statistics := w.GetStatistics()
	return float64(statistics.AllocatedBytes) / float64(statistics.LiveBytes+statistics.SupersededBytes)
}

var distributions = []struct {
	name      string
	chooseKey func(*rand.Rand) int
}{{"uniform", chooseUniform}, {"zipf", chooseZipf}}

func chooseUniform(random *rand.Rand) int { return random.IntN(*keyCount) }

// chooseZipf inverts the continuous approximation of Zipf 0.99.
func chooseZipf(random *rand.Rand) int {
	return int(math.Pow((math.Pow(float64(*keyCount), 0.01)-1)*random.Float64()+1, 100)) - 1
}

// reportLatencies reports the mean and percentiles of per-operation timings.
func reportLatencies(b *testing.B, latencies []time.Duration) {
	slices.Sort(latencies)
	var total time.Duration
	for _, latency := range latencies {
		total += latency
	}
	b.ReportMetric(float64(total)/float64(len(latencies)), "ns/op")
	b.ReportMetric(float64(latencies[len(latencies)*99/100]), "p99-ns")
	b.ReportMetric(float64(latencies[len(latencies)*9999/10000]), "p99.99-ns")
}
