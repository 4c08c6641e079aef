package outbox

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/node/nodetest"
	backfills "github.com/bilmora/genpin/internal/outbox/backfill"
)

// newSlowChunk returns a chunk of about byteCount bytes, for which the pacer's guaranteed share would need 40 s.
func newSlowChunk(backfill *genpinv1.BackfillState, sequence uint64, byteCount int) *genpinv1.BackfillChunk {
	const eventCount = 10_000
	chunk := newChunk(backfill, sequence)
	event := proto.CloneOf(chunk.Events[0])
	event.GetPutEdge().Properties = &structpb.Struct{Fields: map[string]*structpb.Value{"text": structpb.NewStringValue(strings.Repeat("x", byteCount/eventCount))}}
	for len(chunk.Events) < eventCount {
		chunk.Events = append(chunk.Events, event)
	}
	return chunk
}

// startStaging stages chunk in group. Its call has no timeout, unlike those of requireCall.
func (c *testCluster) startStaging(group *errgroup.Group, chunk *genpinv1.BackfillChunk) {
	group.Go(func() error {
		_, err := c.clients[0].StageBackfillChunk(c.ctx, chunk)
		return err
	})
}

// requireStagingTimeout checks that chunk is neither acknowledged nor refused within timeout.
func (c *testCluster) requireStagingTimeout(chunk *genpinv1.BackfillChunk, timeout time.Duration) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.ctx, timeout)
	defer cancel()
	_, err := c.clients[0].StageBackfillChunk(ctx, chunk)
	require.True(c.t, err != nil && isOutcomeUnknown(err), "expected a timeout, got %v", err)
}

// reportGraphHistory tells the sequencer that the stores have the head, and that historyBytes of the graph's budget of 1 GiB are used.
func (c *testCluster) reportGraphHistory(historyBytes uint64) {
	head := c.syncHead()
	requireCall(c, testClient.SyncHead, &genpinv1.SyncHeadRequest{
		HistoryId: head.HistoryId, Watermark: head.HeadGeneration,
		HistoryUsages: []*genpinv1.HistoryUsage{{Store: graphStore, HistoryBytes: historyBytes, BudgetBytes: 1 << 30}},
	})
}

func (c *testCluster) advanceWatermarkUntilAdmitted(name string, eventCount int) {
	c.waitUntil("the advancing watermark has admitted every chunk", func() bool {
		c.reportGraphHistory(0)
		return c.beginBackfill(name).AdmittedEventCount == uint64(eventCount)
	})
}

func TestChunkIsAcknowledgedOnlyWithItsCut(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, singleNode)
		backfill := c.beginBackfill("edges")
		// The watermark does not advance, so only the first chunk is admitted.
		var group errgroup.Group
		require.EqualValues(t, len(edgeSources), requireCall(c, testClient.StageBackfillChunk, newChunk(backfill, 1)).AdmittedEventCount)
		second := newSlowChunk(backfill, 2, 0)
		c.startStaging(&group, second)
		c.waitUntil("the second chunk is staged", func() bool { return c.beginBackfill("edges").NextSequence == 3 })
		c.requireStagingTimeout(second, 500*time.Millisecond)
		c.advanceWatermarkUntilAdmitted("edges", len(edgeSources)+len(second.Events))
		require.NoError(t, group.Wait())
	})
}

func TestChunkFarAheadOfTheCutsIsStagedOnlyOnceTheyAdvance(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, singleNode)
		backfill := c.beginBackfill("edges")
		requireCall(c, testClient.StageBackfillChunk, newChunk(backfill, 1))
		var group errgroup.Group
		large := newSlowChunk(backfill, 2, backfills.MaxStagedBytes)
		c.startStaging(&group, large)
		c.waitUntil("the large chunk is staged", func() bool { return c.beginBackfill("edges").NextSequence == 3 })
		// The wait for the cuts does not count towards ChunkOrderTimeout.
		c.startStaging(&group, newChunk(backfill, 4))
		c.requireStagingTimeout(newChunk(backfill, 3), backfills.ChunkOrderTimeout+100*time.Millisecond)
		require.EqualValues(t, 3, c.beginBackfill("edges").NextSequence)
		c.startStaging(&group, newChunk(backfill, 3))
		c.advanceWatermarkUntilAdmitted("edges", 3*len(edgeSources)+len(large.Events))
		require.NoError(t, group.Wait())
	})
}

func TestPausedBackfillDelaysNoOtherStoreAndCanBeCancelled(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, singleNode)
		backfill := c.beginBackfill("edges")
		requireCall(c, testClient.StageBackfillChunk, newChunk(backfill, 1))
		var group errgroup.Group
		c.startStaging(&group, newSlowChunk(backfill, 2, 0))
		c.waitUntil("the second chunk is staged", func() bool { return c.beginBackfill("edges").NextSequence == 3 })
		c.reportGraphHistory(1 << 30)

		other := requireCall(c, testClient.BeginBackfill, &genpinv1.BeginBackfillRequest{Store: genpinv1.Store_STORE_FEATURE, Name: "features"})
		requireCall(c, testClient.EndBackfill, &genpinv1.EndBackfillRequest{Store: other.Store, BeginGeneration: other.BeginGeneration})
		require.NoError(t, group.Wait())

		c.startStaging(&group, newChunk(backfill, 3))
		c.requireStagingTimeout(newChunk(backfill, 3), 500*time.Millisecond)
		cancelRequest := newEndRequest(backfill)
		cancelRequest.Cancel = true
		require.EqualValues(t, 3, requireCall(c, testClient.EndBackfill, cancelRequest).NextSequence, "a paused backfill stages nothing")
		require.Equal(t, apierror.BackfillEnded, apierror.GetReason(group.Wait()))
	})
}

func TestPausedBackfillDoesNotExpire(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		const idleTimeout = time.Second
		c := startCluster(t, singleNode, func(c *testCluster) { c.options.backfillIdleTimeout = idleTimeout })
		c.reportGraphHistory(1 << 30)
		backfill := c.beginBackfill("edges")
		c.requireStagingTimeout(newChunk(backfill, 1), 2*idleTimeout)
		var group errgroup.Group
		c.startStaging(&group, newChunk(backfill, 1))
		c.reportGraphHistory(0)
		require.NoError(t, group.Wait())
	})
}

func TestWaitingChunksOverloadNeitherLiveAppendsNorOtherStores(t *testing.T) {
	admission := &admission{}
	service := backfills.NewService(backfills.Config{Admission: bulkAdmission{admission: admission}})
	admission.queuedChunkBytes[graphStore].Store(limits.MaxQueuedAppendBytes)
	_, err := service.StageBackfillChunk(t.Context(), newChunk(&genpinv1.BackfillState{Store: graphStore, BeginGeneration: 2}, 1))
	require.Equal(t, apierror.Overloaded, apierror.GetReason(err))
	_, err = admission.admitAppend(newAppend(&genpinv1.StreamState{Stream: "orders", Epoch: 1}, 1, 1))
	require.NoError(t, err)
	_, err = admission.AdmitChunk(&genpinv1.BackfillChunk{Store: genpinv1.Store_STORE_FEATURE, Sequence: 1})
	require.NoError(t, err)
}

func TestChunkOfAnUncommittedDraftIsAdmittedAfterTheHeadCheck(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, singleNode)
		backfill := c.beginBackfill("edges")
		requireCall(c, testClient.StageBackfillChunk, newChunk(backfill, 1))
		// The watermark does not advance, so the second chunk has no cut at the power loss.
		var group errgroup.Group
		second := newSlowChunk(backfill, 2, 0)
		c.startStaging(&group, second)
		c.waitUntil("the second chunk is staged", func() bool { return c.beginBackfill("edges").NextSequence == 3 })
		head := c.syncHead()
		c.simulatePowerLoss(0)
		require.Error(t, group.Wait())

		c.restartWithoutCoordinator()
		// The sequencer drafts cuts with the chunk while this request waits for the head check.
		c.requireStagingTimeout(second, time.Second)
		requireCall(c, testClient.SyncHead, &genpinv1.SyncHeadRequest{HistoryId: head.HistoryId, Watermark: head.HeadGeneration})
		require.EqualValues(t, len(edgeSources)+len(second.Events), requireCall(c, testClient.StageBackfillChunk, second).AdmittedEventCount)
	})
}
