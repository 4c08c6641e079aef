package capture_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/postgrestest"
	"github.com/bilmora/genpin/row"
)

var (
	wideRowCountFlag  = flag.Int("wide-rows", 200_000, "the number of rows in BenchmarkWideRows")
	largeRowCountFlag = flag.Int("large-rows", 4_000_000, "the number of rows in BenchmarkReadsBesideLargeChanges")
	floatCountFlag    = flag.Int("floats", 200, "the number of floats in a row")
)

// fillScores creates the table scores, with an id, a version of 1 and random floats. It returns the columns of its features.
func (f *fixture) fillScores(rowCount int) []*genpinv1.Column {
	const connectionCount = 16
	columns := []*genpinv1.Column{{Type: genpinv1.ColumnType_COLUMN_TYPE_INT64}, {Type: genpinv1.ColumnType_COLUMN_TYPE_INT64}}
	definitions := "id int, version int DEFAULT 1"
	for index := range *floatCountFlag {
		columns = append(columns, &genpinv1.Column{Type: genpinv1.ColumnType_COLUMN_TYPE_FLOAT32})
		definitions += fmt.Sprintf(", f%d real DEFAULT random()", index)
	}
	f.executeSQL("CREATE TABLE scores (" + definitions + ")")
	var writers sync.WaitGroup
	for index := range connectionCount {
		writers.Go(func() {
			f.executeSQL(fmt.Sprintf("INSERT INTO scores (id) SELECT generate_series(%d, %d)", index*rowCount/connectionCount+1, (index+1)*rowCount/connectionCount))
		})
	}
	writers.Wait()
	f.executeSQL("ALTER TABLE scores ADD PRIMARY KEY (id)", "VACUUM scores", "CHECKPOINT")
	return columns
}

func newBenchmarkFixture(b *testing.B, isClosed bool, setupSQL string) *fixture {
	return newFixture(b, fixtureOptions{
		shape:    cluster.Shape{OutboxNodeCount: 3, GatewayCount: 2, FeatureShardCount: 2},
		settings: []string{"synchronous_commit=off", "max_wal_size=4GB"},
		isClosed: isClosed, binary: *releasedFlag,
	}, setupSQL)
}

// reportMetric also logs the value, so that -v shows it before a long benchmark ends.
func reportMetric(b *testing.B, value float64, unit string) {
	b.ReportMetric(value, unit)
	b.Logf("metric %s=%.2f", unit, value)
}

// timeUntilFeature returns the seconds until a feature has the expected value.
func (f *fixture) timeUntilFeature(id, column string, expected float64) float64 {
	request := &genpinv1.GetContextRequest{Features: &genpinv1.FeatureQuery{EntityId: id}}
	for startTime := time.Now(); ; time.Sleep(pollInterval) {
		response, _ := f.client.GetContext(f.t.Context(), request)
		if len(response.GetFeatures()) > 0 && response.Features[0].Values.AsMap()[column] == expected {
			return time.Since(startTime).Seconds()
		}
		require.Less(f.t, time.Since(startTime), 10*time.Minute, "%s is not readable", id)
	}
}

// BenchmarkWideRows copies rows of 200 floats, and then captures an update of each, 10 in a commit. Each rate counts
// from the start of the command until the last row is readable. pg_recvlogical reads the same changes alone.
func BenchmarkWideRows(b *testing.B) {
	rowCount := *wideRowCountFlag
	f := newBenchmarkFixture(b, true, "SELECT")
	f.fillScores(rowCount)
	const mappingText = `tables: [{table: scores, features: [{group: risk, id: "row-{id}", columns: all}]}]`
	lastID := fmt.Sprint("row-", rowCount)
	process := f.startCaptureProcess(f.server.URL, mappingText, "--open")
	reportMetric(b, float64(rowCount)/f.timeUntilFeature(lastID, "version", 1), "copied_rows/s")
	process.kill()
	cpuTime := process.ProcessState.UserTime() + process.ProcessState.SystemTime()
	reportMetric(b, float64(cpuTime.Microseconds())/float64(rowCount), "copy_cpu_us/row")

	f.executeSQL("SELECT pg_copy_logical_replication_slot($slot, 'baseline')",
		fmt.Sprintf("DO $$ BEGIN FOR i IN 1..%d BY 10 LOOP UPDATE scores SET version = 2 WHERE id BETWEEN i AND i + 9; COMMIT; END LOOP; END $$", rowCount), "CHECKPOINT")
	receiver := exec.Command(filepath.Join(postgrestest.FindBinaryDirectory(b), "pg_recvlogical"), "--dbname", f.server.URL, "--slot=baseline", "--start",
		"--endpos", f.queryText("pg_current_wal_flush_lsn()"), "--file", os.DevNull, "--fsync-interval=0", "--option=proto_version=1", "--option=publication_names=genpin")
	startTime := time.Now()
	output, err := receiver.CombinedOutput()
	require.NoError(b, err, "%s", output)
	reportMetric(b, float64(rowCount)/time.Since(startTime).Seconds(), "pg_recvlogical_rows/s")
	f.startCaptureProcess(f.server.URL, mappingText)
	reportMetric(b, float64(rowCount)/f.timeUntilFeature(lastID, "version", 2), "updated_rows/s")
}

// BenchmarkReadsBesideLargeChanges makes an initial copy of 4 million rows, and then reads at 30,000 a second beside another
// producer: alone, while capture saves a transaction of 2 million rows, and while it copies all rows again, each with a
// new value. A row's version must equal that of a node.
func BenchmarkReadsBesideLargeChanges(b *testing.B) {
	rowCount := *largeRowCountFlag
	f := newBenchmarkFixture(b, true, "CREATE TABLE release (id int PRIMARY KEY, version int); INSERT INTO release VALUES (1, 1)")
	columns := f.fillScores(rowCount)
	const mappingText = `tables:
- {table: release, nodes: [{type: release, id: "release-{id}", properties: [version]}]}
- {table: scores, features: [{group: risk, id: "row-{id}", columns: all}]}`
	process := f.startCaptureProcess(f.server.URL, mappingText, "--open")
	reportMetric(b, float64(rowCount)/f.timeUntilFeature("row-1", "version", 1), "copied_rows/s")
	f.measureReads("warm_up", rowCount/2, columns, func() { time.Sleep(2 * time.Second) })
	stopAppends := f.measureAppends("alone")
	f.measureReads("alone", rowCount/2, columns, func() { time.Sleep(8 * time.Second) })
	stopAppends()
	for index, change := range []struct{ name, statement string }{
		{"transaction", fmt.Sprint("UPDATE scores SET version = 2 WHERE id <= ", rowCount/2)},
		{"copy", "ALTER TABLE scores ALTER version TYPE int USING 3"},
	} {
		// The statement's own work is not part of the measurement.
		process.kill()
		f.executeSQL(change.statement+"; UPDATE release SET version = version + 1", "CHECKPOINT")
		stopAppends := f.measureAppends(change.name)
		f.measureReads(change.name, rowCount/2, columns, func() {
			process = f.startCaptureProcess(f.server.URL, mappingText)
			reportMetric(b, f.timeUntilFeature("row-1", "version", float64(index+2)), change.name+"_s")
		})
		stopAppends()
	}
}

// measureAppends appends one event at a time to another stream until stop is called. It reports the longest wait, which
// is that for the commit, and the 99th percentile, which is that beside the staging.
func (f *fixture) measureAppends(name string) (stop func()) {
	producer, err := f.client.OpenProducer(f.t.Context(), "other")
	require.NoError(f.t, err)
	events := []*genpinv1.Event{{Change: &genpinv1.Event_PutNode{PutNode: &genpinv1.PutNode{Id: "other", Type: "other"}}}}
	var isFinished atomic.Bool
	var appender sync.WaitGroup
	var latencies []time.Duration
	appender.Go(func() {
		for ; !isFinished.Load(); time.Sleep(10 * time.Millisecond) {
			startTime := time.Now()
			_, err := producer.Append(f.t.Context(), events, nil)
			assert.NoError(f.t, err)
			latencies = append(latencies, time.Since(startTime))
		}
	})
	return func() {
		isFinished.Store(true)
		appender.Wait()
		producer.Close()
		slices.Sort(latencies)
		b := f.t.(*testing.B)
		reportMetric(b, latencies[len(latencies)*99/100].Seconds()*1000, name+"_append_p99_ms")
		reportMetric(b, latencies[len(latencies)-1].Seconds(), name+"_append_max_s")
	}
}

// measureReads sends reads in an open loop while run runs. Latency counts from the scheduled time, and a failed read
// as infinite. A mixed answer fails the benchmark.
func (f *fixture) measureReads(name string, keyCount int, columns []*genpinv1.Column, run func()) {
	const readInterval = time.Second / 30_000
	const timelineInterval = 500 * time.Millisecond
	var (
		isFinished              atomic.Bool
		pending                 sync.WaitGroup
		mutex                   sync.Mutex
		latencies               []float64
		failedCount, mixedCount int
	)
	record := func(scheduledTime time.Time, response *genpinv1.GetContextResponse, err error) {
		latency := time.Since(scheduledTime).Seconds() * 1000
		isMixed := err == nil && !hasOneVersion(response, columns)
		mutex.Lock()
		defer mutex.Unlock()
		if err != nil {
			failedCount++
			if failedCount == 1 {
				f.t.Logf("%s: the first failed read: %v", name, err)
			}
			latency = math.Inf(1)
		} else if isMixed {
			mixedCount++
		}
		latencies = append(latencies, latency)
	}
	pending.Go(func() {
		random := rand.New(rand.NewPCG(1, 1))
		for nextTime := time.Now(); !isFinished.Load(); nextTime = nextTime.Add(readInterval) {
			time.Sleep(time.Until(nextTime))
			scheduledTime := nextTime
			key := 1 + int(float64(keyCount)*math.Pow(random.Float64(), 3))
			request := &genpinv1.GetContextRequest{
				Features: &genpinv1.FeatureQuery{EntityId: fmt.Sprint("row-", key), Packed: true}, Walk: &genpinv1.WalkQuery{StartNodeId: "release-1"},
			}
			pending.Add(1)
			f.client.GetContextAsync(request, 5*time.Second, func(response *genpinv1.GetContextResponse, err error) {
				record(scheduledTime, response, err)
				pending.Done()
			})
		}
	})
	run()
	isFinished.Store(true)
	pending.Wait()
	require.Zero(f.t, mixedCount, name)
	var timeline []string
	for interval := range slices.Chunk(latencies, int(timelineInterval/readInterval)) {
		slices.Sort(interval)
		timeline = append(timeline, fmt.Sprintf("%.0f", interval[len(interval)*99/100]))
	}
	f.t.Logf("%s: p99 in ms for each %v: %v", name, timelineInterval, timeline)
	slices.Sort(latencies)
	b := f.t.(*testing.B)
	reportMetric(b, latencies[len(latencies)*99/100], name+"_p99_ms")
	reportMetric(b, float64(failedCount), name+"_failed_reads")
}

// BenchmarkCommitToRead measures the median time from a commit's acknowledgement until a read returns it.
func BenchmarkCommitToRead(b *testing.B) {
	f := newBenchmarkFixture(b, false, scoresSQL)
	f.startCaptureProcess(f.server.URL, scoresMapping)
	f.timeUntilFeature("c-1", "score", 1)
	connection := f.connect()
	_, err := connection.Exec(b.Context(), "SET synchronous_commit = on")
	require.NoError(b, err)
	request := &genpinv1.GetContextRequest{Features: &genpinv1.FeatureQuery{EntityId: "c-1"}}
	var latencies []time.Duration
	for score := 2.0; score < 300; score++ {
		_, err := connection.Exec(b.Context(), "UPDATE scores SET score = $1", score)
		require.NoError(b, err)
		commitTime := time.Now()
		for isVisible := false; !isVisible; {
			response, err := f.client.GetContext(b.Context(), request)
			require.NoError(b, err)
			isVisible = response.Features[0].Values.AsMap()["score"] == score
		}
		latencies = append(latencies, time.Since(commitTime))
		time.Sleep(10 * time.Millisecond)
	}
	slices.Sort(latencies)
	reportMetric(b, latencies[len(latencies)/2].Seconds()*1000, "median_ms")
}

// hasOneVersion compares the node's version with the second feature of the packed row.
func hasOneVersion(response *genpinv1.GetContextResponse, columns []*genpinv1.Column) bool {
	if len(response.Features) == 0 {
		return false
	}
	cells, err := row.Decode(make([]row.Cell, 0, 256), columns, response.Features[0].PackedRow)
	return err == nil && float64(cells[1].Int) == response.Walk.Start.Properties.Fields["version"].GetNumberValue()
}
