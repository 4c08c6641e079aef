package walk

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/mvcc"
	"github.com/bilmora/genpin/internal/schema"
)

var customerCount = flag.Int("customers", 100_000, "customers in the benchmark's graph")

const benchmarkShardCount = 12

// shardedGraph has the shape of the graph of genpin-bench, without its large accounts.
type shardedGraph [benchmarkShardCount]mvcc.Engine

func newShardedGraph(b *testing.B) *shardedGraph {
	var graph shardedGraph
	for shard := range graph {
		graph[shard] = mvcc.NewGraphMemoryEngine()
		b.Cleanup(func() { require.NoError(b, graph[shard].Close()) })
	}
	return &graph
}

func (*shardedGraph) LoadMissedBlocks() bool { return false }

func (*shardedGraph) HasFormat5(uint64) bool { return true }

func (g *shardedGraph) GetReader(key []byte, _ uint64) mvcc.Reader {
	return g[cluster.GetKeyBytesShard(key, len(g))]
}

func (g *shardedGraph) getStatistics() (allocatedBytes, liveBytes int64) {
	for _, engine := range g {
		statistics := engine.GetStatistics()
		allocatedBytes += statistics.AllocatedBytes
		liveBytes += statistics.LiveBytes
	}
	return allocatedBytes, liveBytes
}

func (g *shardedGraph) loadCustomers(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 0))
	var converter schema.Converter
	applyEvent := func(event *genpinv1.Event) {
		_, mutation, failure := converter.Convert(nil, event)
		if failure != nil {
			b.Fatal(failure)
		}
		engine := g[cluster.GetKeyBytesShard(mutation.Key, len(g))]
		if _, err := engine.Apply(1<<20, mvcc.Mutation{Key: mutation.Key, Subkey: mutation.Subkey, Value: mutation.Value}); err != nil {
			b.Fatal(err)
		}
	}
	newProperties := func() *structpb.Struct {
		revision := structpb.NewNumberValue(float64(random.Uint64() >> 16))
		return &structpb.Struct{Fields: map[string]*structpb.Value{"revision": revision}}
	}
	addNode := func(source, id, nodeType, property, value string) {
		node := &genpinv1.PutNode{Id: id, Type: nodeType, Properties: newProperties()}
		node.Properties.Fields[property] = structpb.NewStringValue(value)
		applyEvent(&genpinv1.Event{Change: &genpinv1.Event_PutNode{PutNode: node}})
		if source != "" {
			edge := &genpinv1.PutEdge{SourceId: source, Type: "has_" + nodeType, TargetId: id, Properties: newProperties()}
			applyEvent(&genpinv1.Event{Change: &genpinv1.Event_PutEdge{PutEdge: edge}})
		}
	}
	for customer := range *customerCount {
		customerID := fmt.Sprintf("c%08d", customer)
		addNode("", customerID, "customer", "segment", "consumer")
		for contract := range 1 + random.IntN(2) {
			contractID := fmt.Sprintf("k%08d-%d", customer, contract)
			addNode(customerID, contractID, "contract", "status", []string{"active", "suspended"}[random.IntN(2)])
			for device := range 1 + random.IntN(5)/4 {
				addNode(contractID, fmt.Sprintf("v%08d-%d-%04d", customer, contract, device), "device", "model", fmt.Sprint("m", random.IntN(50)))
			}
		}
	}
}

// BenchmarkGraph reports the memory of a host's graph, the time of a walk from a random customer, and that of an import.
func BenchmarkGraph(b *testing.B) {
	graph := newShardedGraph(b)
	graph.loadCustomers(b)
	allocatedBytes, liveBytes := graph.getStatistics()
	requests := make([][]byte, 1<<18)
	random := rand.New(rand.NewPCG(2, 0))
	var walker Walker
	var pool Pool
	for index := range requests {
		startID := fmt.Sprintf("c%08d", random.IntN(*customerCount))
		walker.Start(Query{StartID: startID, EdgeTypes: []string{"has_contract", "has_device"}, PageSize: 1000}, &pool)
		requests[index] = walker.AppendHostRequest(nil, 1<<20)
	}
	for _, batchSize := range []int{1, 4, 16} {
		b.Run(fmt.Sprint("walk/batch=", batchSize), func(b *testing.B) {
			var runner Runner
			var response []byte
			for first := 0; first < b.N; first += batchSize {
				response = runner.AppendResults(response[:0], requests[first%len(requests):][:batchSize], graph)
			}
			b.ReportMetric(float64(allocatedBytes)/float64(*customerCount), "B/customer")
		})
	}
	b.Run("import", func(b *testing.B) {
		var chunks [benchmarkShardCount][][]byte
		exportStart := time.Now()
		chunkBytes := 0
		for shard, engine := range graph {
			exporter, err := engine.Export(1<<20, 1<<20)
			require.NoError(b, err)
			for isDone := false; !isDone; {
				var chunk []byte
				chunk, isDone, err = exporter.Next(make([]byte, 0, 1<<20+1<<10), 1<<20)
				require.NoError(b, err)
				chunks[shard] = append(chunks[shard], chunk)
				chunkBytes += len(chunk)
			}
			exporter.Close()
		}
		exportDuration := time.Since(exportStart)
		for b.Loop() {
			target := newShardedGraph(b)
			var importers sync.WaitGroup
			for shard, engine := range target {
				importers.Go(func() {
					for _, chunk := range chunks[shard] {
						if err := engine.Import(chunk); err != nil {
							b.Error(err)
						}
					}
				})
			}
			importers.Wait()
			importedBytes, importedLiveBytes := target.getStatistics()
			require.Equal(b, liveBytes, importedLiveBytes)
			b.ReportMetric(float64(importedBytes)/float64(*customerCount), "B/customer")
			for _, engine := range target {
				require.NoError(b, engine.Close())
			}
		}
		b.SetBytes(int64(chunkBytes))
		b.ReportMetric(float64(chunkBytes)/1e6/exportDuration.Seconds(), "export-MB/s")
	})
}
