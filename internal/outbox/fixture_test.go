package outbox

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/fault/faultpb"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/outboxpb"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	testTimeout = 40 * time.Second
	// attemptTimeout ends a call to a node that is paused or cut off.
	attemptTimeout = 2 * time.Second
	graphStore     = genpinv1.Store_STORE_GRAPH
)

var (
	singleNode = cluster.Shape{GraphShardCount: 3}
	threeNodes = cluster.Shape{OutboxNodeCount: 3, GraphShardCount: 3}
	twoSets    = cluster.Shape{OutboxSetCount: 2, OutboxNodeCount: 3, GraphShardCount: 3}
)

type testClient struct {
	genpinv1.AppendServiceClient
	genpinv1.OutboxServiceClient
	genpinv1.SubscriptionServiceClient
}

func newTestClient(connection *grpc.ClientConn) testClient {
	return testClient{genpinv1.NewAppendServiceClient(connection), genpinv1.NewOutboxServiceClient(connection), genpinv1.NewSubscriptionServiceClient(connection)}
}

// testCluster runs outbox nodes in this process, on loopback sockets and in-memory disks. Nodes are
// identified by their index in Config.ListOutboxNodes.
type testCluster struct {
	t        testing.TB
	ctx      context.Context
	config   *cluster.Config
	options  options
	clients  []testClient
	disks    []*vfs.MemFS
	nodes    []*nodetest.Instance
	wrapDisk func(vfs.FS) vfs.FS
	// backupURLs replaces config.BackupURL for the nodes with these indexes.
	backupURLs       map[int]string
	startCount       int
	coordinatorStart sync.Once
	historyID        uint64
	// newestGeneration is the highest head that a node has had at a power loss.
	newestGeneration atomic.Uint64
}

// startCluster starts every node. configure may change the cluster before that.
func startCluster(t testing.TB, shape cluster.Shape, configure ...func(*testCluster)) *testCluster {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	c := &testCluster{t: t, ctx: ctx, config: nodetest.NewConfig(t, shape), options: defaultOptions}
	c.config.FaultInjection, c.options.segmentBytes = true, 1<<20
	c.wrapDisk = func(disk vfs.FS) vfs.FS { return disk }
	for _, change := range configure {
		change(c)
	}
	for _, spec := range c.config.ListOutboxNodes() {
		c.clients = append(c.clients, newTestClient(nodetest.Dial(t, c.config, spec.Name)))
		c.disks, c.nodes = append(c.disks, vfs.NewCrashableMem()), append(c.nodes, nil)
	}
	c.startNodes()
	return c
}

// useSmallBuffers makes short tests reach snapshots, eviction and reads of old cuts.
func useSmallBuffers(c *testCluster) {
	c.options.snapshotEntries, c.options.tailCutCount, c.options.sliceCacheBytes = 16, 8, 4096
}

func (c *testCluster) getName(index int) string { return c.config.ListOutboxNodes()[index].Name }

// startNodes starts the stopped nodes and waits until every node serves.
func (c *testCluster) startNodes() {
	c.startNodesWithoutWaiting()
	for _, instance := range c.nodes {
		instance.WaitUntilServing()
	}
	if c.startCount++; c.startCount == 1 {
		c.historyID = c.syncHead().HistoryId
		c.waitForEpochMarkers()
	} else {
		c.startCoordinator()
	}
}

// startCoordinator runs checkHeadsAsCoordinator, unless that is running.
func (c *testCluster) startCoordinator() {
	c.coordinatorStart.Do(func() {
		var coordinator sync.WaitGroup
		coordinator.Go(c.checkHeadsAsCoordinator)
		c.t.Cleanup(coordinator.Wait)
	})
}

// waitForEpochMarkers waits until the head of a new cluster covers an entry of each partition outside set 0. It then stays until a request comes.
func (c *testCluster) waitForEpochMarkers() {
	peer := outboxpb.NewOutboxPeerServiceClient(nodetest.Dial(c.t, c.config, c.getName(0)))
	for partition := range c.config.Outbox.PartitionCount {
		c.waitUntil(fmt.Sprint("a cut covers the epoch marker of partition ", partition), func() bool {
			if c.config.Outbox.GetPartitionSet(partition) == 0 {
				return true
			}
			list, err := peer.ReadCuts(c.ctx, &outboxpb.ReadCutsRequest{FirstGeneration: c.syncHead().HeadGeneration})
			return err == nil && list.Cuts[0].ByteCounts[partition] > 0
		})
	}
}

// checkHeadsAsCoordinator runs the head check of each restarted sequencer until the test ends. It reports that the stores
// have newestGeneration, so a sequencer that has lost a committed cut is refused.
func (c *testCluster) checkHeadsAsCoordinator() {
	for wait.Sleep(c.ctx, 5*time.Millisecond) == nil {
		for _, client := range c.clients {
			ctx, cancel := context.WithTimeout(c.ctx, time.Second)
			head, err := client.SyncHead(ctx, &genpinv1.SyncHeadRequest{})
			// A coordinator leader that knows its history names it in every request, also if the archive has refused the head first.
			isRefusedByArchive := err != nil && strings.Contains(err.Error(), "but the archive has generation")
			if head.GetIsAwaitingHeadCheck() || isRefusedByArchive {
				_, _ = client.SyncHead(ctx, &genpinv1.SyncHeadRequest{HistoryId: c.historyID, NewestGeneration: max(c.newestGeneration.Load(), 1)})
			}
			cancel()
		}
	}
}

// recordNewestGeneration raises newestGeneration to the head of a running node.
func (c *testCluster) recordNewestGeneration(index int) {
	status, _ := c.clients[index].GetOutboxStatus(c.ctx, &genpinv1.GetOutboxStatusRequest{})
	c.newestGeneration.Store(max(c.newestGeneration.Load(), status.GetHeadGeneration()))
}

func (c *testCluster) startNodesWithoutWaiting() {
	for index, instance := range c.nodes {
		if instance == nil {
			config := c.config
			if backupURL, exists := c.backupURLs[index]; exists {
				config = new(*c.config)
				config.BackupURL = backupURL
			}
			c.nodes[index] = nodetest.Start(c.t, config, c.getName(index), func(ctx context.Context, n *node.Node) error {
				return runWithOptions(ctx, n, c.options)
			}, c.wrapDisk(c.disks[index]))
		}
	}
}

// simulatePowerLoss stops nodes and discards their unsynced writes.
func (c *testCluster) simulatePowerLoss(indexes ...int) {
	for _, index := range indexes {
		c.isolate(index)
		c.recordNewestGeneration(index)
	}
	for _, index := range indexes {
		c.disks[index] = c.disks[index].CrashClone(vfs.CrashCloneCfg{})
	}
	for _, index := range indexes {
		c.nodes[index].Stop()
		c.nodes[index] = nil
	}
}

func (c *testCluster) isolate(index int) {
	var others []string
	for other := range c.nodes {
		if other != index {
			others = append(others, c.getName(other))
		}
	}
	c.nodes[index].SetFaults(&faultpb.SetFaultsRequest{Partition: &faultpb.NetworkPartition{BlockedSenders: others, BlockedReceivers: others}})
}

func (c *testCluster) clearFaults(index int) {
	c.nodes[index].SetFaults(&faultpb.SetFaultsRequest{ClearAll: true})
}

func (c *testCluster) waitUntil(description string, isSatisfied func() bool) {
	c.t.Helper()
	for !isSatisfied() {
		require.NoError(c.t, wait.Sleep(c.ctx, 5*time.Millisecond), "waiting until %s", description)
	}
}

// findLeader returns the node that leads group in the highest term.
func (c *testCluster) findLeader(group string) (leader int) {
	c.waitUntil(group+" has a leader", func() bool {
		var term uint64
		for index, client := range c.clients {
			status, _ := client.GetOutboxStatus(c.ctx, &genpinv1.GetOutboxStatusRequest{})
			for _, member := range status.GetGroups() {
				if member.Name == group && member.IsLeader && member.Term > term {
					leader, term = index, member.Term
				}
			}
		}
		return term > 0
	})
	return leader
}

// callAnyNode repeats call on random nodes while its outcome is unknown.
func callAnyNode[Request, Response any](c *testCluster, method func(testClient, context.Context, Request, ...grpc.CallOption) (Response, error), request Request) (Response, error) {
	return callAnyNodeWithTimeout(c, attemptTimeout, method, request)
}

// callAnyNodeWithTimeout is callAnyNode with timeout for each attempt.
func callAnyNodeWithTimeout[Request, Response any](
	c *testCluster, timeout time.Duration, method func(testClient, context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (Response, error) {
	for {
		ctx, cancel := context.WithTimeout(c.ctx, timeout)
		response, err := method(c.clients[rand.IntN(len(c.clients))], ctx, request)
		cancel()
		if err == nil || !isOutcomeUnknown(err) || wait.Sleep(c.ctx, 5*time.Millisecond) != nil {
			return response, err
		}
	}
}

func isOutcomeUnknown(err error) bool {
	code := apierror.FromError(err).Code
	return code == codes.Unavailable || code == codes.DeadlineExceeded
}

func requireCall[Request, Response any](c *testCluster, method func(testClient, context.Context, Request, ...grpc.CallOption) (Response, error), request Request) Response {
	c.t.Helper()
	response, err := callAnyNode(c, method, request)
	require.NoError(c.t, err)
	return response
}

func requireRefusal[Request, Response any](c *testCluster, reason apierror.Reason, method func(testClient, context.Context, Request, ...grpc.CallOption) (Response, error), request Request) (field string) {
	c.t.Helper()
	_, err := callAnyNode(c, method, request)
	require.Equal(c.t, reason, apierror.GetReason(err), "error: %v", err)
	return apierror.FromError(err).Metadata[apierror.KeyField]
}

func (c *testCluster) openStream(name string) *genpinv1.StreamState {
	c.t.Helper()
	return requireCall(c, testClient.OpenStream, &genpinv1.OpenStreamRequest{Stream: name})
}

func (c *testCluster) syncHead() *genpinv1.SyncHeadResponse {
	c.t.Helper()
	return requireCall(c, testClient.SyncHead, &genpinv1.SyncHeadRequest{})
}

// findStreamName returns a stream name that hashes to partition.
func (c *testCluster) findStreamName(partition int) string {
	for i := 0; ; i++ {
		if name := fmt.Sprint("stream-", i); cluster.GetStreamPartition(name, c.config.Outbox.PartitionCount) == partition {
			return name
		}
	}
}

// newEdges returns one event for each source node, all with the same target.
func newEdges(target string, sources ...string) (events []*genpinv1.Event) {
	for _, source := range sources {
		events = append(events, &genpinv1.Event{Change: &genpinv1.Event_PutEdge{PutEdge: &genpinv1.PutEdge{SourceId: source, Type: "e", TargetId: target}}})
	}
	return events
}

// edgeSources are spread over all three graph shards.
var edgeSources = []string{"a", "b", "c", "d", "e", "f", "g", "h"}

func formatTransactionID(stream string, sequence uint64) string {
	return fmt.Sprintf("%s/%d", stream, sequence)
}

// newAppend returns count transactions, each with one edge from every source to its transaction id.
func newAppend(stream *genpinv1.StreamState, firstSequence uint64, count int) *genpinv1.AppendRequest {
	request := &genpinv1.AppendRequest{Stream: stream.Stream, Epoch: stream.Epoch, FirstSequence: firstSequence}
	for i := range uint64(count) {
		request.Transactions = append(request.Transactions, &genpinv1.Transaction{Events: newEdges(formatTransactionID(stream.Stream, firstSequence+i), edgeSources...)})
	}
	return request
}

// delivery is one edge as a subscriber received it.
type delivery struct {
	generation     uint64
	source, target string
	isBackfill     bool
}

// subscriber follows one graph shard in one set, and changes node after an error, as a replica does.
type subscriber struct {
	mutex      sync.Mutex
	through    uint64
	historyID  uint64
	deliveries []delivery
	controls   map[uint64]*genpinv1.StoreControl
}

// startSubscriber subscribes to the given nodes in turn.
func (c *testCluster) startSubscriber(shard int, nodes ...int) *subscriber {
	s := &subscriber{controls: map[uint64]*genpinv1.StoreControl{}}
	ctx, cancel := context.WithCancel(c.ctx)
	var group sync.WaitGroup
	c.t.Cleanup(func() { cancel(); group.Wait() })
	group.Go(func() {
		for attempt := shard; wait.Sleep(ctx, 5*time.Millisecond) == nil; attempt++ {
			call, err := c.clients[nodes[attempt%len(nodes)]].Subscribe(ctx, &genpinv1.SubscribeRequest{
				Store: graphStore, Shard: uint32(shard), AfterGeneration: s.through, HistoryId: s.historyID,
			})
			for err == nil {
				var response *genpinv1.SubscribeResponse
				if response, err = call.Recv(); err == nil {
					err = s.addResponse(response)
				}
			}
			if ctx.Err() == nil && !isOutcomeUnknown(err) {
				c.t.Errorf("subscription of shard %d: %v", shard, err)
				return
			}
		}
	})
	return s
}

func (s *subscriber) addResponse(response *genpinv1.SubscribeResponse) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if response.AfterGeneration != s.through || response.ThroughGeneration < s.through {
		return fmt.Errorf("response covers (%d, %d] after generation %d", response.AfterGeneration, response.ThroughGeneration, s.through)
	}
	for _, slice := range response.Slices {
		if slice.Generation <= s.through || slice.Generation > response.ThroughGeneration {
			return fmt.Errorf("slice %d is outside (%d, %d]", slice.Generation, s.through, response.ThroughGeneration)
		}
		s.through = slice.Generation
		if slice.Control != nil {
			s.controls[slice.Generation] = slice.Control
		}
		for i, encoded := range [][]byte{slice.LiveMutations, slice.BackfillMutations} {
			var list genpinv1.MutationList
			if err := list.UnmarshalVT(encoded); err != nil {
				return err
			}
			for _, mutation := range list.Mutations {
				s.deliveries = append(s.deliveries, delivery{slice.Generation, string(mutation.Key), string(mutation.Subkey[len("e\x00"):]), i == 1})
			}
		}
	}
	s.through, s.historyID = response.ThroughGeneration, response.HistoryId
	return nil
}

// waitForGeneration returns the deliveries up to generation.
func (s *subscriber) waitForGeneration(c *testCluster, generation uint64) (deliveries []delivery) {
	c.t.Helper()
	c.waitUntil(fmt.Sprint("the subscriber has generation ", generation), func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		deliveries = s.deliveries
		return s.through >= generation
	})
	for len(deliveries) > 0 && deliveries[len(deliveries)-1].generation > generation {
		deliveries = deliveries[:len(deliveries)-1]
	}
	return deliveries
}

func (s *subscriber) getControl(generation uint64) *genpinv1.StoreControl {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.controls[generation]
}

// graphReader has one subscriber for each set and graph shard.
type graphReader [][]*subscriber

func (c *testCluster) startGraphReader() (reader graphReader) {
	first := 0
	for _, set := range c.config.Outbox.Sets {
		var nodes []int
		for range set.Nodes {
			nodes, first = append(nodes, first), first+1
		}
		var subscribers []*subscriber
		for shard := range c.config.Stores.Graph.ShardCount {
			subscribers = append(subscribers, c.startSubscriber(shard, nodes...))
		}
		reader = append(reader, subscribers)
	}
	return reader
}

// readTransactions returns the generation of each transaction id up to the head. It requires that
// each transaction arrived once, whole, in one generation, and at the right shards.
func (r graphReader) readTransactions(c *testCluster) map[string]uint64 {
	c.t.Helper()
	head := c.syncHead().HeadGeneration
	generations, sources := map[string]uint64{}, map[string][]string{}
	for _, subscribers := range r {
		for shard, s := range subscribers {
			for _, d := range s.waitForGeneration(c, head) {
				if generations[d.target] == 0 {
					generations[d.target] = d.generation
				}
				if generations[d.target] != d.generation || cluster.GetKeyShard(d.source, len(subscribers)) != shard {
					c.t.Fatalf("shard %d got %+v; the transaction is in generation %d", shard, d, generations[d.target])
				}
				sources[d.target] = append(sources[d.target], d.source)
			}
		}
	}
	for id, received := range sources {
		require.ElementsMatch(c.t, edgeSources, received, "transaction %s", id)
	}
	return generations
}

func listSetMembers(outbox *cluster.Outbox, set int) (names []string) {
	for _, member := range outbox.Sets[set].Nodes {
		names = append(names, member.Name)
	}
	return names
}
