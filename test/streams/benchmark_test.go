package streams_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/bench/stats"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/row"
)

var (
	rowCount        = flag.Int("rows", 2_000_000, "rows of 200 floats in the transaction of BenchmarkStagedTransaction")
	readsPerSecond  = flag.Int("reads-per-second", 30_000, "default reads beside BenchmarkStagedTransaction, a multiple of 1,000")
	outboxNodeCount = flag.Int("outbox-nodes", 3, "outbox nodes of BenchmarkStagedTransaction")
)

const (
	columnCount       = 200
	rowsPerPart       = 1200
	preloadedRowCount = 10 * rowsPerPart
	appendInterval    = 5 * time.Millisecond
	baselineDuration  = 3 * time.Second
)

var peakMemoryPattern = regexp.MustCompile(`VmHWM:\s+(\d+) kB`)

// latencyLog collects latencies, counted from the scheduled time. A failure counts as infinite.
type latencyLog struct {
	mutex     sync.Mutex
	latencies []time.Duration
}

func (l *latencyLog) add(scheduledTime time.Time, err error) {
	latency := time.Since(scheduledTime)
	if err != nil {
		latency = stats.Infinite
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.latencies = append(l.latencies, latency)
}

// takeQuantiles empties the log, and returns its p99 and maximum in milliseconds.
func (l *latencyLog) takeQuantiles() (p99, slowest float64) {
	l.mutex.Lock()
	latencies := l.latencies
	l.latencies = nil
	l.mutex.Unlock()
	slices.Sort(latencies)
	return stats.ToMilliseconds(latencies[len(latencies)*99/100]), stats.ToMilliseconds(latencies[len(latencies)-1])
}

// runOpenLoop calls start for every multiple of interval until ctx ends.
func runOpenLoop(ctx context.Context, interval time.Duration, start func(scheduledTime time.Time)) {
	for due := time.Now(); wait.Sleep(ctx, time.Until(due)) == nil; due = due.Add(interval) {
		start(due)
	}
}

func newRows(first, count int) (events []*genpinv1.Event) {
	packed := row.AppendFloat32s(nil, make([]float32, columnCount))
	for index := first; index < first+count; index++ {
		put := &genpinv1.PutFeatures{EntityId: fmt.Sprint("customer-", index), Group: "scores", PackedRow: packed}
		events = append(events, &genpinv1.Event{Change: &genpinv1.Event_PutFeatures{PutFeatures: put}})
	}
	return events
}

func (c *testCluster) readPeakMemoryMiB(name string) float64 {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", c.GetPID(name)))
	require.NoError(c.t, err)
	kibibytes, err := strconv.ParseFloat(string(peakMemoryPattern.FindSubmatch(status)[1]), 64)
	require.NoError(c.t, err)
	return kibibytes / 1024
}

// BenchmarkStagedTransaction stages and commits one transaction beside default reads of feature rows and another
// stream's appends. Run it on Linux with -benchtime 1x. The results are in journal/staged-transactions.md.
func BenchmarkStagedTransaction(b *testing.B) {
	c := startCluster(b, cluster.Shape{OutboxNodeCount: *outboxNodeCount, PartitionCount: 1, CoordinatorCount: 3, FeatureShardCount: 2, FeatureShardsPerHost: 2})
	group := &genpinv1.FeatureGroupSchema{Name: "scores"}
	for index := range columnCount {
		group.Columns = append(group.Columns, &genpinv1.Column{Name: fmt.Sprint(index), Type: genpinv1.ColumnType_COLUMN_TYPE_FLOAT32})
	}
	_, err := c.client.ExtendSchema(c.ctx, &genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{group}})
	require.NoError(b, err)
	producer, other := c.openProducer("scores"), c.openProducer("other")
	_, err = producer.Append(c.ctx, newRows(0, preloadedRowCount), nil)
	require.NoError(b, err)
	time.Sleep(time.Second)

	var reads, appends latencyLog
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	go runOpenLoop(ctx, time.Millisecond, func(scheduledTime time.Time) {
		for range *readsPerSecond / 1000 {
			query := &genpinv1.FeatureQuery{EntityId: fmt.Sprint("customer-", rand.IntN(preloadedRowCount)), Packed: true}
			c.client.GetContextAsync(&genpinv1.GetContextRequest{Features: query}, limits.DefaultReadTimeout, func(_ *genpinv1.GetContextResponse, err error) {
				reads.add(scheduledTime, err)
			})
		}
	})
	go runOpenLoop(ctx, appendInterval, func(scheduledTime time.Time) {
		_ = other.Submit(ctx, []*genpinv1.Event{newNode("n", "")}, nil, func(_ *genpinv1.AppendResponse, err error) { appends.add(scheduledTime, err) })
	})
	measurePhase := func(name string, run func()) {
		start := time.Now()
		run()
		b.ReportMetric(time.Since(start).Seconds(), name+"-s")
		readP99, slowestRead := reads.takeQuantiles()
		_, slowestAppend := appends.takeQuantiles()
		b.ReportMetric(readP99, name+"-read-p99-ms")
		b.ReportMetric(slowestRead, name+"-read-max-ms")
		b.ReportMetric(slowestAppend, name+"-append-max-ms")
	}
	time.Sleep(time.Second)
	reads.takeQuantiles()
	measurePhase("baseline", func() { time.Sleep(baselineDuration) })
	measurePhase("staging", func() {
		for first := 0; first < *rowCount; first += rowsPerPart {
			require.NoError(b, producer.Stage(c.ctx, newRows(first, min(rowsPerPart, *rowCount-first))))
		}
		require.NoError(b, producer.Flush(c.ctx))
	})
	measurePhase("commit", func() {
		require.NoError(b, producer.Commit(c.ctx, nil, nil))
		require.NoError(b, producer.Flush(c.ctx))
		receipt, err := other.Append(c.ctx, []*genpinv1.Event{newNode("n", "")}, nil)
		require.NoError(b, err)
		query := &genpinv1.FeatureQuery{EntityId: fmt.Sprint("customer-", *rowCount-1)}
		response, err := c.client.GetContext(c.ctx, &genpinv1.GetContextRequest{Features: query, SessionToken: receipt.SessionToken})
		require.NoError(b, err)
		require.Len(b, response.Features, 1)
	})
	_, sequencer := c.findLeaders()
	b.ReportMetric(c.readPeakMemoryMiB(sequencer), "outbox-peak-MiB")
}
