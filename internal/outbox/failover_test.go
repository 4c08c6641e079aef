package outbox

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/fault/faultpb"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/outbox/router"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	transactionsPerRequest = 2
	requestsPerCall        = 8
)

// workload appends to one stream of each partition, with pipelining and retries, and records the receipts.
type workload struct {
	cluster   *testCluster
	group     sync.WaitGroup
	isStopped atomic.Bool
	// requestCounts is indexed by partition.
	requestCounts []atomic.Int64

	mutex         sync.Mutex
	generations   map[string]uint64
	maxGeneration uint64
}

func startWorkload(c *testCluster) *workload {
	w := &workload{cluster: c, generations: map[string]uint64{}, requestCounts: make([]atomic.Int64, c.config.Outbox.PartitionCount)}
	c.t.Cleanup(w.group.Wait)
	for partition := range w.requestCounts {
		stream := c.openStream(c.findStreamName(partition))
		w.group.Go(func() {
			for next := uint64(1); !w.isStopped.Load() && c.ctx.Err() == nil; next += requestsPerCall * transactionsPerRequest {
				w.mutex.Lock()
				acknowledgedGeneration := w.maxGeneration
				w.mutex.Unlock()
				// Every attempt repeats all requests, so a receipt is also compared with its original.
				for w.sendRequests(stream, next, acknowledgedGeneration) != nil && wait.Sleep(c.ctx, 10*time.Millisecond) == nil {
				}
				w.requestCounts[partition].Add(requestsPerCall)
			}
		})
	}
	return w
}

func (w *workload) sendRequests(stream *genpinv1.StreamState, first, acknowledgedGeneration uint64) error {
	c := w.cluster
	ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
	defer cancel()
	call, err := c.clients[rand.IntN(len(c.clients))].StreamAppends(ctx)
	if err != nil {
		return err
	}
	for i := uint64(0); i < requestsPerCall && call.Send(newAppend(stream, first+i*transactionsPerRequest, transactionsPerRequest)) == nil; i++ {
	}
	for i := range uint64(requestsPerCall) {
		response, err := call.Recv()
		if err != nil {
			if !isOutcomeUnknown(err) && c.ctx.Err() == nil {
				c.t.Errorf("append to %s: %v", stream.Stream, err)
			}
			return err
		}
		w.mutex.Lock()
		for j := range uint64(transactionsPerRequest) {
			id := formatTransactionID(stream.Stream, first+i*transactionsPerRequest+j)
			if original := w.generations[id]; response.IsUpperBound || original != 0 && original != response.Generation || response.Generation <= acknowledgedGeneration {
				c.t.Errorf("%s got %v; its original generation is %d, and it was submitted after generation %d", id, response, original, acknowledgedGeneration)
			}
			w.generations[id] = response.Generation
		}
		w.maxGeneration = max(w.maxGeneration, response.Generation)
		w.mutex.Unlock()
	}
	return nil
}

// waitForProgress waits until every stream has had requests acknowledged that were sent after the call.
func (w *workload) waitForProgress() {
	w.cluster.t.Helper()
	for partition := range w.requestCounts {
		target := w.requestCounts[partition].Load() + 3*requestsPerCall
		w.cluster.waitUntil(fmt.Sprint("partition ", partition, " accepts appends"), func() bool { return w.requestCounts[partition].Load() >= target })
	}
}

// stopAndVerify requires that each reader got exactly the acknowledged transactions, in their generations.
func (w *workload) stopAndVerify(readers ...graphReader) {
	w.isStopped.Store(true)
	w.group.Wait()
	for _, reader := range readers {
		require.Equal(w.cluster.t, w.generations, reader.readTransactions(w.cluster))
	}
}

func TestNodeFailuresLoseAndRepeatNothing(t *testing.T) {
	t.Parallel()
	for _, shape := range []cluster.Shape{threeNodes, twoSets} {
		t.Run(fmt.Sprint(max(shape.OutboxSetCount, 1), " sets"), func(t *testing.T) {
			nodetest.Simulate(t, func(t *testing.T) {
				c := startCluster(t, shape, useSmallBuffers)
				reader, w := c.startGraphReader(), startWorkload(c)
				w.waitForProgress()

				c.simulatePowerLoss(c.findLeader("sequencer"))
				w.waitForProgress()
				c.startNodes()

				leader := c.findLeader("partition-3")
				c.isolate(leader)
				w.waitForProgress()
				c.clearFaults(leader)
				c.startNodes()

				leader = c.findLeader("partition-3")
				c.simulatePowerLoss(leader)
				c.disks[leader] = vfs.NewCrashableMem()
				c.startNodes()
				w.waitForProgress()

				var all []int
				for index := range c.nodes {
					all = append(all, index)
				}
				c.simulatePowerLoss(all...)
				c.startNodes()
				w.waitForProgress()
				w.stopAndVerify(reader, c.startGraphReader())
			})
		})
	}
}

func TestNothingIsAcknowledgedOrReportedBeforeItsCut(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, singleNode)
		stream := c.openStream("orders")
		c.nodes[0].SetFaults(&faultpb.SetFaultsRequest{Failpoints: []*faultpb.Failpoint{{Name: "outbox.before_cut", Action: faultpb.FailpointAction_FAILPOINT_ACTION_PAUSE}}})
		results := make(chan error, 4)
		startCall := func(call func() error) { go func() { results <- call() }() }
		appendOnce := func() error {
			_, err := c.clients[0].Append(c.ctx, newAppend(stream, 1, 1))
			return err
		}
		startCall(appendOnce)
		c.waitUntil("the sequencer is about to cut", func() bool { return len(c.nodes[0].SetFaults(&faultpb.SetFaultsRequest{}).PausedFailpoints) > 0 })
		startCall(appendOnce)
		startCall(func() error {
			_, err := c.clients[0].GetStream(c.ctx, &genpinv1.GetStreamRequest{Stream: "orders"})
			return err
		})
		startCall(func() error {
			if _, err := c.clients[0].Append(c.ctx, newAppend(stream, 9, 1)); apierror.GetReason(err) != apierror.SequenceGap {
				return fmt.Errorf("expected SEQUENCE_GAP, got %w", err)
			}
			return nil
		})
		select {
		case err := <-results:
			t.Fatalf("a call returned before the cut, with error %v", err)
		case <-time.After(200 * time.Millisecond):
		}
		c.clearFaults(0)
		for range cap(results) {
			require.NoError(t, <-results)
		}
	})
}

// Empty partitions, and partitions without a quorum, neither stop the cuts nor appear in them.
func TestQuietAndUnavailablePartitionsHoldNobodyBack(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, twoSets)
		active, blocked := c.openStream(c.findStreamName(0)), c.openStream(c.findStreamName(3))
		c.simulatePowerLoss(0, 1, 2, 3, 4, 5)
		c.startNodes()
		reader := c.startGraphReader()
		requireCall(c, testClient.Append, newAppend(active, 1, 1))
		require.Len(t, reader.readTransactions(c), 1)

		survivor := c.findLeader("partition-3")
		for index := 3; index < 6; index++ {
			if index != survivor {
				c.isolate(index)
			}
		}
		_, err := c.clients[survivor].Append(c.ctx, newAppend(blocked, 1, 1))
		require.True(t, isOutcomeUnknown(err), "error: %v", err)
		requireCall(c, testClient.Append, newAppend(active, 2, 1))
		require.Len(t, reader.readTransactions(c), 2)

		for index := 3; index < 6; index++ {
			c.clearFaults(index)
		}
		requireCall(c, testClient.Append, newAppend(blocked, 1, 1))
		require.Len(t, reader.readTransactions(c), 3)
	})
}

// A node that has a cut and lacks its entries delivers nothing at or after that cut.
func TestCutWithoutItsEntriesIsNotDelivered(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, cluster.Shape{OutboxSetCount: 2, GraphShardCount: 3})
		stream := c.openStream(c.findStreamName(3))
		lost := requireCall(c, testClient.Append, newAppend(stream, 1, 1))
		c.simulatePowerLoss(1)
		c.disks[1] = vfs.NewCrashableMem()
		c.startNodesWithoutWaiting()
		requireRefusal(c, apierror.HistoryMismatch, testClient.OpenStream, &genpinv1.OpenStreamRequest{Stream: stream.Stream})
		requireCall(c, testClient.Append, newAppend(c.openStream(c.findStreamName(0)), 1, 1))

		// Each restart adds a leader's empty entry, until the log is as long as the cut claims.
		for range lost.Offset + 1 {
			call, err := c.clients[1].Subscribe(c.ctx, &genpinv1.SubscribeRequest{Store: graphStore})
			for err == nil {
				var response *genpinv1.SubscribeResponse
				response, err = call.Recv()
				require.Less(t, response.GetThroughGeneration(), lost.Generation)
			}
			require.True(t, isOutcomeUnknown(err), "error: %v", err)
			c.simulatePowerLoss(1)
			c.startNodesWithoutWaiting()
			requireRefusal(c, apierror.HistoryMismatch, testClient.GetStream, &genpinv1.GetStreamRequest{Stream: stream.Stream})
		}
	})
}

func TestSequencerWithOldDiskHalts(t *testing.T) {
	t.Parallel()
	for _, witness := range []string{"coordinator", "other set"} {
		t.Run(witness, func(t *testing.T) {
			nodetest.Simulate(t, func(t *testing.T) {
				shape := singleNode
				if witness == "other set" {
					shape.OutboxSetCount = 2
				}
				c := startCluster(t, shape)
				stream := c.openStream(c.findStreamName(0))
				oldDisk := c.disks[0].CrashClone(vfs.CrashCloneCfg{})
				requireCall(c, testClient.Append, newAppend(stream, 1, 1))
				head := c.syncHead()
				c.waitUntil("every node has the head", func() bool {
					status, _ := c.clients[len(c.clients)-1].GetOutboxStatus(c.ctx, &genpinv1.GetOutboxStatusRequest{})
					return status.GetHeadGeneration() == head.HeadGeneration
				})
				c.simulatePowerLoss(0)
				c.disks[0] = oldDisk
				c.startNodesWithoutWaiting()
				request := &genpinv1.SyncHeadRequest{}
				if witness == "coordinator" {
					request = &genpinv1.SyncHeadRequest{HistoryId: head.HistoryId, Watermark: head.HeadGeneration}
				}
				c.waitUntil("the sequencer has halted", func() bool {
					_, err := c.clients[0].SyncHead(c.ctx, request)
					return apierror.GetReason(err) == apierror.HistoryMismatch
				})
				requireRefusal(c, apierror.HistoryMismatch, testClient.Append, newAppend(stream, 1, 1))
				requireRefusal(c, apierror.HistoryMismatch, testClient.BeginBackfill, &genpinv1.BeginBackfillRequest{Store: graphStore, Name: "x"})
			})
		})
	}
}

// Appends that came before the coordinator's first call once reused the numbers of generations that the stores had.
func TestRestartedSequencerCutsNothingBeforeACoordinatorHasCheckedItsHead(t *testing.T) {
	t.Parallel()
	for _, isDiskOld := range []bool{false, true} {
		t.Run(fmt.Sprint("old disk ", isDiskOld), func(t *testing.T) {
			nodetest.Simulate(t, func(t *testing.T) {
				c := startCluster(t, singleNode)
				stream := c.openStream("orders")
				oldDisk := c.disks[0].CrashClone(vfs.CrashCloneCfg{})
				requireCall(c, testClient.Append, newAppend(stream, 1, 1))
				head := c.syncHead()
				c.simulatePowerLoss(0)
				if isDiskOld {
					c.disks[0] = oldDisk
				}
				c.startNodesWithoutWaiting()
				c.nodes[0].WaitUntilServing()
				restartedHead := c.syncHead().HeadGeneration

				request := &genpinv1.SyncHeadRequest{HistoryId: head.HistoryId, Watermark: 1, IsAwaitingReports: true}
				requireCall(c, testClient.SyncHead, request)
				oneOff := &genpinv1.AppendRequest{Transactions: newAppend(stream, 2, 1).Transactions}
				_, err := c.clients[0].Append(c.ctx, oneOff)
				require.ErrorContains(t, err, "waits for the coordinators")
				require.ErrorContains(t, err, "backup_url")
				require.Equal(t, restartedHead, c.syncHead().HeadGeneration)

				// One shard has the head, which is not published.
				request.NewestGeneration, request.IsAwaitingReports = head.HeadGeneration, false
				if isDiskOld {
					requireRefusal(c, apierror.HistoryMismatch, testClient.SyncHead, request)
					requireRefusal(c, apierror.HistoryMismatch, testClient.Append, oneOff)
				} else {
					requireCall(c, testClient.SyncHead, request)
					require.Greater(t, requireCall(c, testClient.Append, oneOff).Generation, head.HeadGeneration)
				}
			})
		})
	}
}

// nearlyFullFS reports availableBytes of a 100 GiB disk.
type nearlyFullFS struct {
	vfs.FS
	availableBytes *atomic.Uint64
}

func (f nearlyFullFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.availableBytes.Load(), TotalBytes: 100 << 30}, nil
}

func TestAppendsAreRefusedNearFullDisk(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		var availableBytes atomic.Uint64
		availableBytes.Store(1 << 30)
		c := startCluster(t, singleNode, func(c *testCluster) {
			c.wrapDisk = func(disk vfs.FS) vfs.FS { return nearlyFullFS{disk, &availableBytes} }
		})
		stream := c.openStream("orders")
		requireRefusal(c, apierror.DiskFull, testClient.Append, newAppend(stream, 1, 1))
		availableBytes.Store(50 << 30)
		c.waitUntil("appends are accepted", func() bool {
			_, err := c.clients[0].Append(c.ctx, newAppend(stream, 1, 1))
			return err == nil
		})
	})
}

func TestAppendsAreRefusedOnceEveryDiskIsNearlyFull(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		var availableBytes atomic.Uint64
		availableBytes.Store(50 << 30)
		c := startCluster(t, threeNodes, func(c *testCluster) {
			c.wrapDisk = func(disk vfs.FS) vfs.FS { return nearlyFullFS{disk, &availableBytes} }
		})
		stream := c.openStream("orders")
		availableBytes.Store(1 << 30)
		c.waitUntil("the leader reports its disk", func() bool {
			_, err := c.clients[0].Append(c.ctx, newAppend(stream, 1, 1))
			return apierror.GetReason(err) == apierror.DiskFull
		})
	})
}

func TestLeaderWithNearlyFullDiskHandsOverAndSaysWhy(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		availableBytes := make([]atomic.Uint64, 3)
		c := startCluster(t, threeNodes, func(c *testCluster) {
			c.wrapDisk = func(disk vfs.FS) vfs.FS {
				index := slices.Index(c.disks, disk.(*vfs.MemFS))
				availableBytes[index].Store(50 << 30)
				return nearlyFullFS{disk, &availableBytes[index]}
			}
		})
		stream := c.openStream("orders")
		leader := c.findLeader("sequencer")
		getHealth := func() (int, string) {
			response, err := http.Get("http://" + c.config.ListOutboxNodes()[leader].HTTPAddress + "/healthz")
			require.NoError(t, err)
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			return response.StatusCode, string(body)
		}

		availableBytes[leader].Store(1 << 30)
		start := time.Now()
		var status *genpinv1.OutboxStatus
		c.waitUntil("the node leads no group", func() bool {
			status, _ = c.clients[leader].GetOutboxStatus(c.ctx, &genpinv1.GetOutboxStatusRequest{})
			return status != nil && !slices.ContainsFunc(status.Groups, (*genpinv1.GroupStatus).GetIsLeader)
		})
		requireCall(c, testClient.Append, newAppend(stream, 1, 1))
		t.Log("appends resumed after", time.Since(start))
		expectedCause := "the disk of " + c.getName(leader) + " has 1073741824 free bytes"
		require.Contains(t, status.DiskError, expectedCause)
		c.waitUntil("the health check names the cause", func() bool {
			code, body := getHealth()
			return code == http.StatusServiceUnavailable && strings.Contains(body, expectedCause)
		})

		availableBytes[leader].Store(50 << 30)
		c.waitUntil("the node is healthy", func() bool {
			code, _ := getHealth()
			return code == http.StatusOK
		})
	})
}

// A node of another set must not forward to a member that has fallen silent since its last call.
func TestForwardingSkipsASilentMemberOfAnotherSet(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, twoSets)
		stream, next := c.openStream(c.findStreamName(0)), uint64(1)
		appendThroughOtherSet := func() {
			for _, client := range c.clients[3:] {
				_, err := client.Append(c.ctx, newAppend(stream, next, 1))
				require.NoError(t, err)
				next++
			}
		}
		requireCall(c, testClient.Append, newAppend(stream, next, 1))
		appendThroughOtherSet()
		// Member 0 is every node's first guess for partition 0.
		c.isolate(0)
		require.NoError(t, wait.Sleep(c.ctx, router.ProbeInterval))
		c.waitUntil("the other members of set 0 have one leader", func() bool {
			leader := c.findLeader("sequencer")
			return leader != 0 && c.findLeader("partition-0") == leader
		})
		appendThroughOtherSet()
	})
}

func TestMetricShowsARecoveringMember(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		const series = metricPrefix + `is_recovering{group="sequencer"} `
		c := startCluster(t, threeNodes)
		c.waitUntil("the member serves", func() bool { return strings.Contains(c.getHTTPBody(0, "/metrics"), series+"0") })
		c.openStream("orders")
		c.simulatePowerLoss(0, 1, 2)
		// A set waits for an operator if a majority of its disks is empty.
		c.disks[1], c.disks[2] = vfs.NewCrashableMem(), vfs.NewCrashableMem()
		c.startNodesWithoutWaiting()
		c.waitUntil("the set waits", func() bool {
			status, err := c.clients[0].GetOutboxStatus(c.ctx, &genpinv1.GetOutboxStatusRequest{})
			return err == nil && status.Groups[0].RecoveryBlocker != ""
		})
		require.Contains(t, c.getHTTPBody(0, "/metrics"), series+"1")
	})
}
