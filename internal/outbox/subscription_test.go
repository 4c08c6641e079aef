package outbox

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/fault/faultpb"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

// receiveFirstResponse subscribes until the node gives a response or a definite error.
func (c *testCluster) receiveFirstResponse(index int, request *genpinv1.SubscribeRequest) (response *genpinv1.SubscribeResponse, err error) {
	c.waitUntil("the node answers a subscription", func() bool {
		call, callErr := c.clients[index].Subscribe(c.ctx, request)
		if err = callErr; err == nil {
			response, err = call.Recv()
		}
		return err == nil || !isOutcomeUnknown(err)
	})
	return response, err
}

func (c *testCluster) getLogBytes(index int, group string) float64 {
	families, err := c.nodes[index].Metrics.Gather()
	require.NoError(c.t, err)
	for _, family := range families {
		for _, metric := range family.Metric {
			if family.GetName() == metricPrefix+"log_bytes" && metric.Label[0].GetValue() == group {
				return metric.Gauge.GetValue()
			}
		}
	}
	c.t.Fatalf("node %d has no log_bytes metric for %s", index, group)
	return 0
}

func TestSubscriptionRefusals(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, singleNode)
		head := c.syncHead()
		for request, reason := range map[*genpinv1.SubscribeRequest]apierror.Reason{
			{}:                            apierror.InvalidArgument,
			{Store: graphStore, Shard: 3}: apierror.InvalidArgument,
			{Store: graphStore, HistoryId: head.HistoryId + 1}:                                       apierror.HistoryMismatch,
			{Store: graphStore, HistoryId: head.HistoryId, AfterGeneration: head.HeadGeneration + 1}: apierror.HistoryMismatch,
		} {
			_, err := c.receiveFirstResponse(0, request)
			require.Equal(t, reason, apierror.GetReason(err), "request %v: %v", request, err)
		}
		requireCall(c, testClient.Append, newAppend(c.openStream("orders"), 1, 1))
	})
}

func TestSchemaIsSentOnceToASubscriberOfSeveralShards(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, singleNode)
		before := c.syncHead().HeadGeneration
		columns := []*genpinv1.Column{{Name: "minutes", Type: genpinv1.ColumnType_COLUMN_TYPE_FLOAT32}}
		requireCall(c, testClient.ExtendSchema, &genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{{Name: "usage", Columns: columns}}})
		c.startSubscriber(0, 0).waitForGeneration(c, c.syncHead().HeadGeneration)
		for _, acceptsRepeatsControl := range []bool{true, false} {
			request := &genpinv1.SubscribeRequest{
				Store: graphStore, AdditionalShards: []uint32{1, 2}, HistoryId: c.historyID, AcceptsRepeatsControl: acceptsRepeatsControl,
			}
			response := &genpinv1.SubscribeResponse{ThroughGeneration: before}
			for len(response.Slices) == 0 {
				var err error
				request.AfterGeneration = response.ThroughGeneration
				response, err = c.receiveFirstResponse(0, request)
				require.NoError(t, err)
			}
			require.Len(t, response.Slices, 3)
			for offset, slice := range response.Slices {
				isRepeated := acceptsRepeatsControl && offset > 0
				require.Equal(t, isRepeated, slice.RepeatsControl)
				require.Equal(t, isRepeated, slice.Control.GetSchema() == nil)
			}
		}
	})
}

func TestIsolatedNodeEndsItsSubscriptions(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, threeNodes)
		head := c.syncHead()
		index := c.findLeader("sequencer")
		call, err := c.clients[index].Subscribe(c.ctx, &genpinv1.SubscribeRequest{Store: graphStore, HistoryId: head.HistoryId, AfterGeneration: head.HeadGeneration})
		require.NoError(t, err)
		c.isolate(index)
		for err == nil {
			var heartbeat *genpinv1.SubscribeResponse
			if heartbeat, err = call.Recv(); err == nil {
				require.Equal(t, head.HeadGeneration, heartbeat.ThroughGeneration)
			}
		}
		require.Equal(t, apierror.OutboxUnavailable, apierror.GetReason(err))

		// A subscriber that is ahead of this node does not have a different history.
		later := requireCall(c, testClient.Append, newAppend(c.openStream("orders"), 1, 1))
		call, err = c.clients[index].Subscribe(c.ctx, &genpinv1.SubscribeRequest{Store: graphStore, HistoryId: head.HistoryId, AfterGeneration: later.Generation})
		require.NoError(t, err)
		_, err = call.Recv()
		require.Equal(t, apierror.OutboxUnavailable, apierror.GetReason(err))
	})
}

func TestTrimmingKeepsEverythingAfterTheTrimGeneration(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, twoSets, useSmallBuffers, useFrequentListings, func(c *testCluster) { c.options.extraRetainedCuts = 10 })
		streams := []*genpinv1.StreamState{c.openStream(c.findStreamName(0)), c.openStream(c.findStreamName(3))}
		var generations []uint64
		for sequence := range uint64(80) {
			for _, stream := range streams {
				generations = append(generations, requireCall(c, testClient.Append, newAppend(stream, sequence+1, 1)).Generation)
			}
		}
		trimGeneration, historyID := generations[129], c.syncHead().HistoryId
		c.writeBackups(historyID, trimGeneration)
		groups := map[string]int{"sequencer": 0, "partition-0": 1, "partition-3": 4}
		initialBytes := map[string]float64{}
		for group, index := range groups {
			initialBytes[group] = c.getLogBytes(index, group)
		}
		for group, index := range groups {
			c.waitUntil(group+" is trimmed", func() bool {
				requireCall(c, testClient.SyncHead, &genpinv1.SyncHeadRequest{HistoryId: historyID, Watermark: trimGeneration, TrimGeneration: trimGeneration})
				return c.getLogBytes(index, group) < initialBytes[group]/2
			})
		}
		c.simulatePowerLoss(2, 5)
		c.disks[2], c.disks[5] = vfs.NewCrashableMem(), vfs.NewCrashableMem()
		c.startNodes()
		c.waitForTrimGeneration(trimGeneration)

		for index := range c.nodes {
			_, err := c.receiveFirstResponse(index, &genpinv1.SubscribeRequest{Store: graphStore, HistoryId: historyID, AfterGeneration: trimGeneration - 1})
			require.Equal(t, apierror.HistoryTrimmed, apierror.GetReason(err), "node %d: %v", index, err)
			s := &subscriber{through: trimGeneration}
			for s.through < generations[len(generations)-1] {
				response, err := c.receiveFirstResponse(index, &genpinv1.SubscribeRequest{Store: graphStore, HistoryId: historyID, AfterGeneration: s.through})
				require.NoError(t, err)
				require.NoError(t, s.addResponse(response))
			}
			require.Equal(t, formatTransactionID(streams[index/3].Stream, 66), s.deliveries[0].target)
			require.Equal(t, formatTransactionID(streams[index/3].Stream, 80), s.deliveries[len(s.deliveries)-1].target)
		}
		for i, stream := range streams {
			old := requireCall(c, testClient.Append, newAppend(stream, 1, 1))
			require.True(t, old.Duplicate && old.IsUpperBound && old.Generation >= generations[i], "receipt: %v", old)
			recent := requireCall(c, testClient.Append, newAppend(stream, 64, 1))
			require.True(t, recent.Duplicate && !recent.IsUpperBound && recent.Generation == generations[126+i], "receipt: %v", recent)
		}
	})
}

func TestBacklogIsSplitIntoCappedCuts(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, singleNode)
		stream := c.openStream("orders")
		c.nodes[0].SetFaults(&faultpb.SetFaultsRequest{Failpoints: []*faultpb.Failpoint{{Name: "outbox.before_cut", Action: faultpb.FailpointAction_FAILPOINT_ACTION_PAUSE}}})
		call, err := c.clients[0].StreamAppends(c.ctx)
		require.NoError(t, err)
		const requestCount, eventsPerRequest = 24, 1024 // 1 MiB each
		for sequence := range uint64(requestCount) {
			request := newAppend(stream, sequence+1, 1)
			request.Transactions[0].Events = nil
			for i := range eventsPerRequest {
				request.Transactions[0].Events = append(request.Transactions[0].Events, newEdges(strings.Repeat("x", 1010), fmt.Sprint(i))...)
			}
			require.NoError(t, call.Send(request))
		}
		c.waitUntil("every request is committed", func() bool {
			status := requireCall(c, testClient.GetOutboxStatus, &genpinv1.GetOutboxStatusRequest{})
			return status.Streams[0].NextSequence == requestCount+1
		})
		c.clearFaults(0)
		requestCounts := map[uint64]int{}
		for range requestCount {
			response, err := call.Recv()
			require.NoError(t, err)
			requestCounts[response.Generation]++
			require.LessOrEqual(t, requestCounts[response.Generation], 9)
		}
		require.LessOrEqual(t, len(requestCounts), 4)
	})
}
