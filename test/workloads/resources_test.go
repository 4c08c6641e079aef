package workloads

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/bench/source"
	"github.com/bilmora/genpin/internal/cluster"
)

// BenchmarkRestart kills the only replica of a shard, and times its restart until a read is answered. The feature
// and the graph shard have 3 million keys, and the document shard 1 million documents.
func BenchmarkRestart(b *testing.B) {
	c := startLoadedCluster(b, "customer_count=380000", "feature_group_count=8", "document_count=1000000", "shape={}")
	read := c.newUsualRead(nil)
	for _, name := range []string{"feature-0-0", "graph-0-0", "document-0-0"} {
		b.Run(name, func(b *testing.B) {
			var recorder latencyRecorder
			for random := source.Random(1); b.Loop(); {
				startTime := time.Now()
				require.NoError(b, c.Restart(name))
				require.NoError(b, c.WaitUntilServing(b.Context(), name))
				require.Eventually(b, func() bool { return read(b.Context(), &random) == nil }, time.Minute, 10*time.Millisecond)
				recorder.recordOutcome(startTime, nil)
			}
			recorder.reportQuantiles(b, "")
		})
	}
}

// rawSizes sums, by store, the bytes of the ids, names and values of puts, without any framing or index.
type rawSizes struct {
	mutex   sync.Mutex
	byStore map[string]int
}

func (s *rawSizes) addEvents(events []*genpinv1.Event) []*genpinv1.Event {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, event := range events {
		features, node, edge, document := event.GetPutFeatures(), event.GetPutNode(), event.GetPutEdge(), event.GetPutDocument()
		s.byStore["feature"] += len(features.GetEntityId()) + len(features.GetGroup()) + len(features.GetPackedRow())
		s.byStore["graph"] += len(node.GetId()) + len(node.GetType()) + proto.Size(node.GetProperties()) +
			len(edge.GetSourceId()) + len(edge.GetType()) + len(edge.GetTargetId()) + proto.Size(edge.GetProperties())
		s.byStore["document"] += len(document.GetId()) + len(document.GetText()) + len(strings.Join(document.GetLabels(), "")) + 4*len(document.GetVector())
	}
	return events
}

// BenchmarkMemory compares each replica's resident memory with the raw size of its data: after the load, and at its
// peak while 50,000 events a second keep a full retention window of history.
func BenchmarkMemory(b *testing.B) {
	const eventsPerSecond, transactionSize = 50_000, 500
	c := startCluster(b, "customer_count=2000000", "document_count=500000", "shape={}",
		fmt.Sprint("min_transaction_events=", transactionSize), fmt.Sprint("max_transaction_events=", transactionSize), "write_skew=0")
	live, written := &rawSizes{byStore: map[string]int{}}, &rawSizes{byStore: map[string]int{}}
	c.loadEvents(b, c.dataset.Profile.CustomerCount, func(index int) []*genpinv1.Event { return live.addEvents(c.buildCustomer(index)) })
	c.loadEvents(b, c.dataset.Profile.DocumentCount, func(index int) []*genpinv1.Event { return live.addEvents(c.buildDocument(index)) })
	getResidentBytes := func(store string) float64 {
		return getMetric(b, c.Config.FindNode(store+"-0-0"), "process_resident_memory_bytes")
	}
	for store, size := range live.byStore {
		b.ReportMetric(float64(size)/1e6, store+"-live-MB")
		b.ReportMetric(getResidentBytes(store)/float64(size), store+"-loaded-ratio")
	}
	producer, err := c.client.OpenProducer(b.Context(), "memory")
	require.NoError(b, err)
	defer producer.Close()
	const windowCount = 2
	peaks := map[string]float64{}
	startTime, duration := time.Now(), windowCount*c.Config.GetRetentionWindow()
	for sequence := uint64(1); time.Since(startTime) < duration; sequence++ {
		time.Sleep(time.Until(startTime.Add(time.Duration(sequence) * transactionSize * time.Second / eventsPerSecond)))
		events := written.addEvents(c.dataset.BuildEvents(c.dataset.GenerateTransaction(nil, 0, sequence)))
		require.NoError(b, producer.Submit(b.Context(), events, nil, nil))
		if sequence%(eventsPerSecond/transactionSize) == 0 {
			for store := range live.byStore {
				peaks[store] = max(peaks[store], getResidentBytes(store))
			}
		}
	}
	require.NoError(b, producer.Flush(b.Context()))
	for store, peak := range peaks {
		history := written.byStore[store] / windowCount
		b.ReportMetric(float64(history)/1e6, store+"-history-MB")
		b.ReportMetric(peak/float64(live.byStore[store]+history), store+"-peak-ratio")
	}
}

// BenchmarkIdleCluster measures the CPU use of "genpin up" and all its nodes, without reads. It needs Linux.
func BenchmarkIdleCluster(b *testing.B) {
	const settleDuration, measuredDuration = 5 * time.Second, 10 * time.Second
	for _, hasDemo := range []bool{false, true} {
		b.Run(fmt.Sprint("demo=", hasDemo), func(b *testing.B) {
			ctx, cancel := context.WithCancel(b.Context())
			command := exec.CommandContext(ctx, findBinary(b), "up", "--json", "--port", "0", "--directory", b.TempDir(), fmt.Sprint("--demo=", hasDemo))
			command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
			output, err := command.StdoutPipe()
			require.NoError(b, err)
			require.NoError(b, command.Start())
			defer func() {
				cancel()
				require.ErrorIs(b, command.Wait(), context.Canceled)
			}()
			var ready struct {
				ConfigPath string `json:"config_path"`
			}
			require.NoError(b, json.NewDecoder(output).Decode(&ready))
			config, err := cluster.Load(ready.ConfigPath)
			require.NoError(b, err)
			process, err := procfs.NewProc(command.Process.Pid)
			require.NoError(b, err)
			getTotalSeconds := func() float64 {
				status, err := process.Stat()
				require.NoError(b, err)
				return status.CPUTime() + getCPUSeconds(b, config.ListNodes())
			}
			time.Sleep(settleDuration)
			startSeconds := getTotalSeconds()
			time.Sleep(measuredDuration)
			b.ReportMetric((getTotalSeconds()-startSeconds)/measuredDuration.Seconds(), "cores")
		})
	}
}
