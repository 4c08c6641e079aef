package outbox

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/fault/faultpb"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/outboxpb"
)

// waitForCutAfter waits until a cut covers an entry that follows the one of receipt in its partition.
func (c *testCluster) waitForCutAfter(receipt *genpinv1.AppendResponse) {
	peer := outboxpb.NewOutboxPeerServiceClient(nodetest.Dial(c.t, c.config, c.getName(0)))
	c.waitUntil("a cut covers a later entry", func() bool {
		list, err := peer.ReadCuts(c.ctx, &outboxpb.ReadCutsRequest{FirstGeneration: c.syncHead().HeadGeneration})
		return err == nil && list.Cuts[0].Offsets[receipt.Partition] > receipt.Offset
	})
}

// Only a cut shows that old disks lack an entry.
func TestCutCoversEachExpiry(t *testing.T) {
	t.Parallel()
	const idleTimeout = 200 * time.Millisecond
	for name, configure := range map[string]func(*testCluster){
		"staged transaction": func(c *testCluster) { c.options.stagingIdleTimeout = idleTimeout },
		"stream":             func(c *testCluster) { c.options.streamIdleTimeout = idleTimeout },
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.Simulate(t, func(t *testing.T) {
				c := startCluster(t, singleNode, configure)
				var receipt *genpinv1.AppendResponse
				c.waitUntil("a part is acknowledged before its expiry", func() bool {
					var err error
					receipt, err = callAnyNode(c, testClient.Append, newPart(c.openStream("orders"), 1, 100))
					return err == nil && !receipt.Duplicate
				})
				c.waitForCutAfter(receipt)
			})
		})
	}
}

func TestStreamNotFoundWaitsForTheCutOfTheRemoval(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, singleNode)
		stream, client := c.openStream("orders"), c.clients[0]
		c.nodes[0].SetFaults(&faultpb.SetFaultsRequest{Failpoints: []*faultpb.Failpoint{{Name: "outbox.before_cut", Action: faultpb.FailpointAction_FAILPOINT_ACTION_PAUSE}}})
		deleteStream := func(ctx context.Context) (any, error) {
			return client.DeleteStream(ctx, &genpinv1.DeleteStreamRequest{Stream: stream.Stream})
		}
		calls := map[string]func(context.Context) (any, error){
			"DeleteStream": deleteStream,
			"Append":       func(ctx context.Context) (any, error) { return client.Append(ctx, newAppend(stream, 1, 1)) },
			"GetStream": func(ctx context.Context) (any, error) {
				return client.GetStream(ctx, &genpinv1.GetStreamRequest{Stream: stream.Stream})
			},
		}
		// A deletion has the same entry as an expiry.
		deleted := make(chan error, 1)
		go func() {
			_, err := deleteStream(c.ctx)
			deleted <- err
		}()
		c.waitUntil("the sequencer is about to cut", func() bool { return len(c.nodes[0].SetFaults(&faultpb.SetFaultsRequest{}).PausedFailpoints) > 0 })
		for name, call := range calls {
			ctx, cancel := context.WithTimeout(c.ctx, 200*time.Millisecond)
			_, err := call(ctx)
			cancel()
			assert.True(t, isOutcomeUnknown(err), "%s before the cut: %v", name, err)
		}
		c.clearFaults(0)
		require.NoError(t, <-deleted)
		for name, call := range calls {
			_, err := call(c.ctx)
			assert.Equal(t, apierror.StreamNotFound, apierror.GetReason(err), name)
		}
	})
}

func TestOutageIsNoIdleTime(t *testing.T) {
	t.Parallel()
	const idleTimeout = 2 * time.Second
	// Each function repeats the requests of one client.
	stageParts := func(partition int) func(*testCluster) func(context.Context) error {
		return func(c *testCluster) func(context.Context) error {
			stream, number := c.openStream(c.findStreamName(partition)), uint64(1)
			return func(ctx context.Context) error {
				_, err := c.clients[c.config.Outbox.GetPartitionSet(partition)].Append(ctx, newPart(stream, number, 100))
				if err == nil {
					number++
				}
				return err
			}
		}
	}
	resumeBackfill := func(c *testCluster) func(context.Context) error {
		return func(ctx context.Context) error {
			_, err := c.clients[0].BeginBackfill(ctx, &genpinv1.BeginBackfillRequest{Store: graphStore, Name: "edges"})
			return err
		}
	}
	for name, test := range map[string]struct {
		lostSet   int
		newClient func(*testCluster) func(context.Context) error
		// With awaitsHeadCheck, the lost set restarts at once, and the outage is that of the coordinators.
		awaitsHeadCheck bool
	}{
		"transaction in set 0": {1, stageParts(0), false},
		"transaction in set 1": {0, stageParts(3), false},
		"backfill":             {1, resumeBackfill, false},
		"transaction in set 0 before the head check": {0, stageParts(0), true},
		"transaction in set 1 before the head check": {0, stageParts(3), true},
		"backfill before the head check":             {0, resumeBackfill, true},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.Simulate(t, func(t *testing.T) {
				c := startCluster(t, cluster.Shape{OutboxSetCount: 2, OutboxNodeCount: 1, GraphShardCount: 3}, func(c *testCluster) {
					c.options.stagingIdleTimeout = idleTimeout
					c.options.backfillIdleTimeout = idleTimeout
				})
				sendRequest := test.newClient(c)
				isAcknowledged := func() bool {
					ctx, cancel := context.WithTimeout(c.ctx, idleTimeout/4)
					defer cancel()
					err := sendRequest(ctx)
					require.True(t, err == nil || isOutcomeUnknown(err), "error: %v", err)
					return err == nil
				}
				c.waitUntil("a request is acknowledged", isAcknowledged)
				c.simulatePowerLoss(test.lostSet)
				if test.awaitsHeadCheck {
					c.restartWithoutCoordinator()
				}
				outageStart := time.Now()
				c.waitUntil("the outage has outlasted the timeout", func() bool {
					return !isAcknowledged() && time.Since(outageStart) > idleTimeout*5/4
				})
				c.startNodes()
				c.waitUntil("the client continues", isAcknowledged)
			})
		})
	}
}

func TestEntryWithoutACutIsAnOutage(t *testing.T) {
	detector := outageDetector{maxSampleInterval: time.Minute}
	now := time.Now()
	detector.observe(partitionStatus{acceptsAppends: true, endOffset: 5, coveredOffset: 4}, now)
	detector.observe(partitionStatus{acceptsAppends: true, endOffset: 9, coveredOffset: 5}, now)
	require.Zero(t, detector.lastOutageTime)
	detector.observe(partitionStatus{acceptsAppends: true, endOffset: 9, coveredOffset: 8}, now)
	require.Equal(t, now, detector.lastOutageTime)
	detector.observe(partitionStatus{acceptsAppends: true, endOffset: 9, coveredOffset: 9}, now.Add(time.Second))
	require.Equal(t, now, detector.lastOutageTime)
}

func TestPauseOfTheProcessIsAnOutage(t *testing.T) {
	detector := outageDetector{maxSampleInterval: time.Minute}
	status := partitionStatus{acceptsAppends: true}
	now := time.Now()
	for range 20 {
		now = now.Add(time.Minute)
		detector.observe(status, now)
	}
	require.Zero(t, detector.lastOutageTime)
	resumeTime := now.Add(620 * time.Second)
	detector.observe(status, resumeTime)
	detector.observe(status, resumeTime.Add(time.Minute))
	require.Equal(t, resumeTime, detector.lastOutageTime)
}
