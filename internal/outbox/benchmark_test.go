package outbox

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/outbox/sequencer"
	"github.com/bilmora/genpin/row"
)

const (
	benchmarkDuration    = 3 * time.Second
	benchmarkColumnCount = 56
	// benchmarkRequestInterval is the Go client's, when it is not backlogged.
	benchmarkRequestInterval = 2 * time.Millisecond
	saturatedRequestEvents   = 1000
	saturatedRequestWindow   = 16
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// BenchmarkCluster runs three outbox processes on the real disk, with the 32 subscribers of the
// default cluster. Run it with -benchtime 1x. The results are in journal/outbox-log.md.
func BenchmarkCluster(b *testing.B) {
	for _, load := range []struct {
		name                         string
		streamCount, eventsPerSecond int // 0 events per second: as fast as possible
	}{{"idle", 0, 0}, {"paced-4-streams", 4, 50_000}, {"paced-16-streams", 16, 50_000}, {"saturated-1-stream", 1, 0}, {"saturated-8-streams", 8, 0}} {
		b.Run(load.name, func(b *testing.B) {
			c := startBenchmarkCluster(b)
			stopSubscribers := c.startSubscribers(b, ^uint64(0))
			var group errgroup.Group
			var producers []*benchmarkProducer
			for index := range load.streamCount {
				producers = append(producers, newBenchmarkProducer(b, c, index, load.eventsPerSecond/load.streamCount))
			}
			startCPU, start := c.readCPUSeconds(b), time.Now()
			for _, producer := range producers {
				group.Go(func() error { return producer.run(c.ctx, start) })
			}
			time.Sleep(benchmarkDuration)
			require.NoError(b, group.Wait())
			elapsed, endCPU := time.Since(start), c.readCPUSeconds(b)
			var latencies []time.Duration
			var eventCount float64
			for _, producer := range producers {
				latencies = append(latencies, producer.latencies...)
				eventCount += float64(len(producer.latencies) * producer.requestEvents)
			}
			leader := c.findLeader("sequencer")
			for role, index := range map[string]int{"leader": leader, "follower": (leader + 1) % len(endCPU)} {
				b.ReportMetric((endCPU[index]-startCPU[index])/elapsed.Seconds(), role+"-cores")
			}
			if eventCount == 0 {
				return
			}
			slices.Sort(latencies)
			b.ReportMetric(eventCount/elapsed.Seconds(), "events/s")
			b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
			require.NoError(b, stopSubscribers(false))
			start = time.Now()
			require.NoError(b, c.startSubscribers(b, c.syncHead().HeadGeneration)(true))
			b.ReportMetric(eventCount/time.Since(start).Seconds(), "replayed-events/s")
		})
	}
}

type benchmarkCluster struct{ *testCluster }

func startBenchmarkCluster(b *testing.B) benchmarkCluster {
	c := benchmarkCluster{testCluster: &testCluster{t: b, ctx: b.Context(), config: nodetest.NewConfig(b, cluster.DefaultShape)}}
	processes := clustertest.NewSupervisor(b, c.config, supervisor.Options{Environment: []string{"GOMAXPROCS=4"}})
	names := listSetMembers(&c.config.Outbox, 0)
	for _, name := range names {
		require.NoError(b, processes.Start(name))
		c.clients = append(c.clients, newTestClient(nodetest.Dial(b, c.config, name)))
	}
	require.NoError(b, processes.WaitUntilServing(c.ctx, names...))
	group := &genpinv1.FeatureGroupSchema{Name: "usage"}
	for i := range benchmarkColumnCount {
		group.Columns = append(group.Columns, &genpinv1.Column{Name: fmt.Sprint(i), Type: genpinv1.ColumnType_COLUMN_TYPE_FLOAT32})
	}
	requireCall(c.testCluster, testClient.ExtendSchema, &genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{group}})
	for partition := range c.config.Outbox.PartitionCount {
		c.waitUntil("the leaders are on one node", func() bool { return c.findLeader(fmt.Sprint("partition-", partition)) == c.findLeader("sequencer") })
	}
	return c
}

// startSubscribers subscribes two replicas of each shard, each on its own connection, from
// generation 0 to lastGeneration. The result ends them, or waits for them to finish.
func (c benchmarkCluster) startSubscribers(b *testing.B, lastGeneration uint64) func(waitsForEnd bool) error {
	ctx, cancel := context.WithCancel(c.ctx)
	var group errgroup.Group
	for i, store := range sequencer.Stores {
		for index, replica := range c.config.GetStore(cluster.StoreKinds[i]).Replicas {
			client := newTestClient(nodetest.Dial(b, c.config, c.getName((i+index)%len(c.clients))))
			group.Go(func() error {
				request := &genpinv1.SubscribeRequest{Store: store, Shard: uint32(replica.Shards[0])}
				for _, shard := range replica.Shards[1:] {
					request.AdditionalShards = append(request.AdditionalShards, uint32(shard))
				}
				call, err := client.Subscribe(ctx, request)
				for response := new(genpinv1.SubscribeResponse); err == nil && response.ThroughGeneration < lastGeneration; {
					err = call.RecvMsg(response)
				}
				if ctx.Err() != nil {
					return nil
				}
				return err
			})
		}
	}
	b.Cleanup(cancel)
	return func(waitsForEnd bool) error {
		if !waitsForEnd {
			cancel()
		}
		return group.Wait()
	}
}

var cpuSecondsPattern = regexp.MustCompile(`(?m)^process_cpu_seconds_total (.+)$`)

func (c benchmarkCluster) readCPUSeconds(b *testing.B) (seconds []float64) {
	for _, spec := range c.config.ListOutboxNodes() {
		response, err := http.Get("http://" + spec.HTTPAddress + "/metrics")
		require.NoError(b, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(b, err)
		require.NoError(b, response.Body.Close())
		value, err := strconv.ParseFloat(string(cpuSecondsPattern.FindSubmatch(body)[1]), 64)
		require.NoError(b, err)
		seconds = append(seconds, value)
	}
	return seconds
}

// benchmarkProducer repeats one encoded list of transactions: 80% feature rows of 240 bytes, 20% edges.
type benchmarkProducer struct {
	client                             testClient
	stream                             *genpinv1.StreamState
	transactions                       []byte
	requestEvents, requestTransactions int
	interval                           time.Duration
	latencies                          []time.Duration
}

func newBenchmarkProducer(b *testing.B, c benchmarkCluster, index, eventsPerSecond int) *benchmarkProducer {
	p := &benchmarkProducer{stream: c.openStream(fmt.Sprint("stream-", index)), requestEvents: saturatedRequestEvents, client: c.clients[c.findLeader("sequencer")]}
	if eventsPerSecond > 0 {
		p.requestEvents = int(float64(eventsPerSecond) * benchmarkRequestInterval.Seconds())
		p.interval = time.Duration(p.requestEvents) * time.Second / time.Duration(eventsPerSecond)
	}
	var request genpinv1.AppendRequest
	for i := range p.requestEvents {
		if i%5 == 0 {
			request.Transactions = append(request.Transactions, &genpinv1.Transaction{})
		}
		id := fmt.Sprint("customer-", rand.IntN(4_000_000))
		event := newEdges("contract-1234567", id)[0]
		if i%5 != 4 {
			event.Change = &genpinv1.Event_PutFeatures{PutFeatures: &genpinv1.PutFeatures{
				EntityId: id, Group: "usage", PackedRow: row.AppendFloat32s(nil, make([]float32, benchmarkColumnCount)),
			}}
		}
		request.Transactions[i/5].Events = append(request.Transactions[i/5].Events, event)
	}
	var err error
	p.requestTransactions = len(request.Transactions)
	p.transactions, err = request.MarshalVT()
	require.NoError(b, err)
	return p
}

// run sends for benchmarkDuration. Latency counts from the scheduled time of a paced request.
func (p *benchmarkProducer) run(ctx context.Context, start time.Time) (receiveErr error) {
	call, err := p.client.StreamAppends(ctx)
	if err != nil {
		return err
	}
	sendTimes := make(chan time.Time, saturatedRequestWindow)
	if p.interval > 0 {
		sendTimes = make(chan time.Time, maxPipelinedRequests)
	}
	var receiver sync.WaitGroup
	receiver.Go(func() {
		for sendTime := range sendTimes {
			if receiveErr == nil {
				_, receiveErr = call.Recv()
				p.latencies = append(p.latencies, time.Since(sendTime))
			}
		}
	})
	sendTime := start.Add(rand.N(p.interval + 1))
	for sequence := uint64(1); err == nil && time.Since(start) < benchmarkDuration; sequence += uint64(p.requestTransactions) {
		if sendTime = sendTime.Add(p.interval); p.interval == 0 {
			sendTime = time.Now()
		}
		time.Sleep(time.Until(sendTime))
		header, _ := (&genpinv1.AppendRequest{Stream: p.stream.Stream, Epoch: p.stream.Epoch, FirstSequence: sequence}).MarshalVT()
		err = call.SendMsg(node.RawMessage(append(header, p.transactions...)))
		sendTimes <- sendTime
	}
	close(sendTimes)
	receiver.Wait()
	return receiveErr
}
