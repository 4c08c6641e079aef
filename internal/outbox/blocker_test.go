package outbox

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/fault/faultpb"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

// pauseCuts keeps node 0 from proposing cuts, and returns a function that waits until one is due.
func (c *testCluster) pauseCuts() (waitForPause func()) {
	failpoint := &faultpb.Failpoint{Name: "outbox.before_cut", Action: faultpb.FailpointAction_FAILPOINT_ACTION_PAUSE}
	c.nodes[0].SetFaults(&faultpb.SetFaultsRequest{Failpoints: []*faultpb.Failpoint{failpoint}})
	return func() {
		c.waitUntil("a cut is paused", func() bool { return len(c.nodes[0].SetFaults(&faultpb.SetFaultsRequest{}).PausedFailpoints) > 0 })
	}
}

func TestBlockerLeavesTheOutcomeOfACommittedRequestUnknown(t *testing.T) {
	t.Parallel()
	type sendFunc func(*testCluster, *genpinv1.StreamState, *genpinv1.BackfillState) (any, error)
	for name, sendRequest := range map[string]sendFunc{
		"Append": func(c *testCluster, stream *genpinv1.StreamState, _ *genpinv1.BackfillState) (any, error) {
			return c.clients[0].Append(c.ctx, newAppend(stream, 1, 1))
		},
		"StreamAppends": func(c *testCluster, stream *genpinv1.StreamState, _ *genpinv1.BackfillState) (any, error) {
			call, err := c.clients[0].StreamAppends(c.ctx)
			if err != nil {
				return nil, err
			}
			_ = call.Send(newAppend(stream, 1, 1)) // Recv returns the cause of a failure.
			return call.Recv()
		},
		"OpenStream": func(c *testCluster, stream *genpinv1.StreamState, _ *genpinv1.BackfillState) (any, error) {
			return c.clients[0].OpenStream(c.ctx, &genpinv1.OpenStreamRequest{Stream: stream.Stream, FollowsSource: true})
		},
		"DeleteStream": func(c *testCluster, stream *genpinv1.StreamState, _ *genpinv1.BackfillState) (any, error) {
			return c.clients[0].DeleteStream(c.ctx, &genpinv1.DeleteStreamRequest{Stream: stream.Stream})
		},
		"EndBackfill": func(c *testCluster, _ *genpinv1.StreamState, backfill *genpinv1.BackfillState) (any, error) {
			return c.clients[0].EndBackfill(c.ctx, &genpinv1.EndBackfillRequest{Store: graphStore, BeginGeneration: backfill.BeginGeneration})
		},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.Simulate(t, func(t *testing.T) {
				c := startCluster(t, singleNode)
				stream := c.openStream("orders")
				backfill := requireCall(c, testClient.BeginBackfill, &genpinv1.BeginBackfillRequest{Store: graphStore, Name: "export"})
				head := c.syncHead()
				waitForPause := c.pauseCuts()
				defer c.clearFaults(0)
				result := make(chan error, 1)
				go func() {
					_, err := sendRequest(c, stream, backfill)
					result <- err
				}()
				waitForPause()
				requireRefusal(c, apierror.HistoryMismatch, testClient.SyncHead, &genpinv1.SyncHeadRequest{HistoryId: head.HistoryId, Watermark: head.HeadGeneration + 10})

				err := <-result
				require.Equal(t, apierror.OutboxUnavailable, apierror.GetReason(err), "error: %v", err)
				require.ErrorContains(t, err, "the coordinators or the replicas have")
				_, err = sendRequest(c, stream, backfill)
				require.Equal(t, apierror.HistoryMismatch, apierror.GetReason(err), "error: %v", err)
			})
		})
	}
}

// startWithSeparateLinks returns a cluster in which each node has its own link to the backup location.
func startWithSeparateLinks(t *testing.T, shape cluster.Shape) *archiveTest {
	a := &archiveTest{directory: t.TempDir()}
	a.testCluster = startCluster(t, shape, func(c *testCluster) {
		c.config.Checkpoint.Interval = 500 * time.Millisecond
		c.backupURLs = map[int]string{}
		for index := range c.config.ListOutboxNodes() {
			link := filepath.Join(t.TempDir(), "backups")
			require.NoError(t, os.Symlink(a.directory, link))
			c.backupURLs[index] = "file://" + link
		}
	})
	a.historyID = a.testCluster.historyID
	return a
}

// Each node's mount point has a segment above the head, and no marker.
func TestStraySegmentsStopNoNode(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		a := startWithSeparateLinks(t, twoSets)
		a.waitUntil("node 3 leads", func() bool { return a.findLeader("partition-3") == 3 })
		for _, index := range []int{a.findLeader("sequencer"), 3} {
			mountPoint := t.TempDir()
			history, err := backup.OpenHistory(a.ctx, "file://"+mountPoint, a.config.ClusterID, a.historyID)
			require.NoError(t, err)
			defer history.Close()
			const strayGeneration = 1 << 20
			segments := history.IgnoreMarker().GetArchive(a.config.ListOutboxNodes()[index].Set)
			require.NoError(t, segments.WriteSegment(a.ctx, backup.Segment{Through: strayGeneration, Complete: strayGeneration}, nil))
			a.link = strings.TrimPrefix(a.backupURLs[index], "file://")
			a.replaceLink(mountPoint)
		}
		requireOpenStreams := func() {
			for partition := range a.config.Outbox.PartitionCount {
				a.openStream(a.findStreamName(partition))
			}
		}
		requireOpenStreams()
		a.stopAllNodes()
		a.startNodes()
		requireOpenStreams()
	})
}
