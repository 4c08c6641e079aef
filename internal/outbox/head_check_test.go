package outbox

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/outbox/router"
	"github.com/bilmora/genpin/internal/wait"
)

// restartWithoutCoordinator restarts the stopped nodes, and leaves the head check to the test.
func (c *testCluster) restartWithoutCoordinator() {
	c.startNodesWithoutWaiting()
	for _, instance := range c.nodes {
		instance.WaitUntilServing()
	}
}

func TestHeadCheckNeedsNoWatermark(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, singleNode)
		stream := c.openStream("orders")
		head := c.syncHead()
		c.simulatePowerLoss(0)
		c.restartWithoutCoordinator()
		requireCall(c, testClient.SyncHead, &genpinv1.SyncHeadRequest{HistoryId: head.HistoryId, NewestGeneration: head.HeadGeneration})
		requireCall(c, testClient.Append, newAppend(stream, 1, 1))
	})
}

// Both sets start with old disks, and set 1 gets one append that is larger than all that it lacks. Then set 0 gets its right disk back.
func TestOldPartitionAcknowledgesNoCoveredOffset(t *testing.T) {
	t.Parallel()
	// After one lost append the old partition would reach a higher offset too. After ten it does not.
	for isOldHeadAccepted, lostAppendCount := range map[bool]uint64{false: 1, true: 10} {
		t.Run(fmt.Sprint("old head accepted ", isOldHeadAccepted), func(t *testing.T) {
			nodetest.Simulate(t, func(t *testing.T) {
				c := startCluster(t, cluster.Shape{OutboxSetCount: 2, OutboxNodeCount: 1, GraphShardCount: 3})
				stream := c.openStream(c.findStreamName(c.config.Outbox.PartitionCount - 1))
				require.Equal(t, c.config.ListOutboxNodes()[1].Address, stream.LeaderAddress)
				oldDisks := []*vfs.MemFS{c.disks[0].CrashClone(vfs.CrashCloneCfg{}), c.disks[1].CrashClone(vfs.CrashCloneCfg{})}
				for sequence := range lostAppendCount {
					requireCall(c, testClient.Append, newAppend(stream, sequence+1, 1))
				}
				check := &genpinv1.SyncHeadRequest{HistoryId: c.syncHead().HistoryId, Watermark: 1}
				c.simulatePowerLoss(0, 1)
				rightDisk := c.disks[0]
				// An archive that already has a lost append would be refused.
				c.disks = oldDisks
				c.replaceLocation()
				c.restartWithoutCoordinator()
				largeAppend := newAppend(stream, 1, 100)
				if isOldHeadAccepted {
					requireCall(c, testClient.SyncHead, check)
					requireCall(c, testClient.Append, largeAppend)
				} else {
					_, err := c.clients[1].Append(c.ctx, largeAppend)
					require.Equal(t, apierror.OutboxUnavailable, apierror.GetReason(err), "error: %v", err)
				}

				c.simulatePowerLoss(0, 1)
				c.disks[0] = rightDisk
				c.replaceLocation()
				// Node 1 may never report health, because it lacks entries.
				c.startNodesWithoutWaiting()
				requireCall(c, testClient.SyncHead, check)
				requireRefusal(c, apierror.HistoryMismatch, testClient.OpenStream, &genpinv1.OpenStreamRequest{Stream: stream.Stream})
			})
		})
	}
}

// The tests that restart a cluster with startNodes rely on this.
func TestFixtureRefusesASequencerThatHasLostACut(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, singleNode)
		stream := c.openStream("orders")
		oldDisk := c.disks[0].CrashClone(vfs.CrashCloneCfg{})
		requireCall(c, testClient.Append, newAppend(stream, 1, 1))
		c.simulatePowerLoss(0)
		c.disks[0] = oldDisk
		c.replaceLocation()
		c.startNodes()
		requireRefusal(c, apierror.HistoryMismatch, testClient.Append, newAppend(stream, 1, 1))
	})
}

// None of these calls needs a new cut, so each must wait for the head check by itself.
func TestOldDisksAnswerNoRequestBeforeTheHeadCheckOrAfterItsRefusal(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, threeNodes)
		backfill := requireCall(c, testClient.BeginBackfill, &genpinv1.BeginBackfillRequest{Store: graphStore, Name: "export"})
		chunk := &genpinv1.BackfillChunk{Store: graphStore, BeginGeneration: backfill.BeginGeneration, Sequence: 1, Events: newEdges("x", "a")}
		firstAppend := newAppend(c.openStream("orders"), 1, 1)
		requireCall(c, testClient.Append, firstAppend)
		var oldDisks []*vfs.MemFS
		for _, disk := range c.disks {
			oldDisks = append(oldDisks, disk.CrashClone(vfs.CrashCloneCfg{}))
		}
		newestGeneration := requireCall(c, testClient.Append, newAppend(c.openStream("orders"), 2, 1)).Generation
		c.simulatePowerLoss(0, 1, 2)
		rightDisks := c.disks
		// An empty archive leaves the refusal to the coordinators.
		c.disks = oldDisks
		c.replaceLocation()
		c.restartWithoutCoordinator()

		laterAppend := newAppend(&genpinv1.StreamState{Stream: "orders", Epoch: 2}, 3, 1)
		laterAppend.SourceMarker = newestGeneration
		calls := map[string]func(testClient) error{
			"GetStream":            bindRequest(c, testClient.GetStream, &genpinv1.GetStreamRequest{Stream: "orders"}),
			"OpenStream":           bindRequest(c, testClient.OpenStream, &genpinv1.OpenStreamRequest{Stream: "orders"}),
			"GetSchema":            bindRequest(c, testClient.GetSchema, &genpinv1.GetSchemaRequest{}),
			"StageBackfillChunk":   bindRequest(c, testClient.StageBackfillChunk, chunk),
			"duplicate append":     bindRequest(c, testClient.Append, firstAppend),
			"later source marker":  bindRequest(c, testClient.Append, laterAppend),
			"later stream":         bindRequest(c, testClient.DeleteStream, &genpinv1.DeleteStreamRequest{Stream: "later"}),
			"later backfill's end": bindRequest(c, testClient.EndBackfill, &genpinv1.EndBackfillRequest{Store: graphStore, BeginGeneration: newestGeneration}),
		}
		requireCode := func(expected codes.Code) {
			var callers sync.WaitGroup
			for name, call := range calls {
				for index, client := range c.clients {
					callers.Go(func() {
						err := call(client)
						for expected != codes.Unavailable && status.Code(err) == codes.Unavailable && wait.Sleep(c.ctx, router.RetryInterval) == nil {
							err = call(client)
						}
						assert.Equal(t, expected, status.Code(err), "%s on node %d: %v", name, index, err)
					})
				}
			}
			callers.Wait()
		}
		requireCode(codes.Unavailable)
		// Each new leader must refuse too.
		c.startCoordinator()
		requireCode(codes.DataLoss)

		c.simulatePowerLoss(0, 1, 2)
		c.disks = rightDisks
		c.startNodesWithoutWaiting()
		stream := c.openStream("orders")
		require.EqualValues(t, 3, stream.NextSequence)
		require.Greater(t, stream.Epoch, laterAppend.Epoch)
	})
}

func TestOldDisksThatLackOnlyAnEpochAreRefused(t *testing.T) {
	t.Parallel()
	for set := range 2 {
		t.Run(fmt.Sprint("set ", set), func(t *testing.T) {
			nodetest.Simulate(t, func(t *testing.T) { checkDiskWithoutEpochIsRefused(t, set, 0) })
		})
		// The sequencer then reads the archive before a coordinator calls it.
		t.Run(fmt.Sprint("late coordinator of set ", set), func(t *testing.T) {
			nodetest.Simulate(t, func(t *testing.T) { checkDiskWithoutEpochIsRefused(t, set, 2*time.Second) })
		})
	}
}

func checkDiskWithoutEpochIsRefused(t *testing.T, set int, coordinatorDelay time.Duration) {
	c := startCluster(t, twoSingleNodeSets)
	name := c.findStreamName(set * c.config.Outbox.PartitionCount / 2)
	oldDisk := c.disks[set].CrashClone(vfs.CrashCloneCfg{})
	c.openStream(name)
	// The archiver writes the generation of the epoch meanwhile.
	time.Sleep(coordinatorDelay)
	c.simulatePowerLoss(0, 1)
	c.disks[set] = oldDisk
	c.startNodesWithoutWaiting()
	time.Sleep(coordinatorDelay)
	c.startCoordinator()
	requireRefusal(c, apierror.HistoryMismatch, testClient.OpenStream, &genpinv1.OpenStreamRequest{Stream: name})
}

// bindRequest returns a function that sends request once.
func bindRequest[Request, Response any](c *testCluster, method func(testClient, context.Context, Request, ...grpc.CallOption) (Response, error), request Request) func(testClient) error {
	return func(client testClient) error {
		_, err := method(client, c.ctx, request)
		return err
	}
}
