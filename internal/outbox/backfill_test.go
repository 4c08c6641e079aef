package outbox

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/fault/faultpb"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

func (c *testCluster) beginBackfill(name string) *genpinv1.BackfillState {
	c.t.Helper()
	return requireCall(c, testClient.BeginBackfill, &genpinv1.BeginBackfillRequest{Store: graphStore, Name: name})
}

func newUniqueBeginRequest(name string) *genpinv1.BeginBackfillRequest {
	return &genpinv1.BeginBackfillRequest{Store: graphStore, Name: name, RequireUniqueName: true}
}

func newChunk(backfill *genpinv1.BackfillState, sequence uint64) *genpinv1.BackfillChunk {
	return &genpinv1.BackfillChunk{
		Store: graphStore, BeginGeneration: backfill.BeginGeneration, HistoryId: backfill.HistoryId, Sequence: sequence,
		Events: newEdges(formatTransactionID(backfill.Name, sequence), edgeSources...), ResumePosition: fmt.Append(nil, "after-", sequence),
	}
}

func newEndRequest(backfill *genpinv1.BackfillState) *genpinv1.EndBackfillRequest {
	return &genpinv1.EndBackfillRequest{Store: graphStore, BeginGeneration: backfill.BeginGeneration, HistoryId: backfill.HistoryId}
}

func TestBackfillResumesAcrossFailover(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, twoSets, useSmallBuffers, func(c *testCluster) { c.config.InitialLoad = true })
		reader := c.startGraphReader()
		backfill := c.beginBackfill("edges")
		requireRefusal(c, apierror.BackfillConflict, testClient.BeginBackfill, &genpinv1.BeginBackfillRequest{Store: graphStore, Name: "other"})
		var group errgroup.Group
		for sequence := uint64(30); sequence > 0; sequence-- {
			group.Go(func() error {
				for {
					if _, err := callAnyNode(c, testClient.StageBackfillChunk, newChunk(backfill, sequence)); apierror.GetReason(err) != apierror.SequenceGap {
						return err
					}
				}
			})
		}
		require.NoError(t, group.Wait())
		c.simulatePowerLoss(c.findLeader("bulk"))

		resumed := c.beginBackfill("edges")
		require.Equal(t, []any{backfill.BeginGeneration, uint64(31), "after-30"}, []any{resumed.BeginGeneration, resumed.NextSequence, string(resumed.ResumePosition)})
		requireCall(c, testClient.StageBackfillChunk, newChunk(backfill, 30))
		requireCall(c, testClient.StageBackfillChunk, newChunk(backfill, 31))
		requireRefusal(c, apierror.SequenceGap, testClient.StageBackfillChunk, newChunk(backfill, 1000))
		ended := requireCall(c, testClient.EndBackfill, newEndRequest(backfill))
		require.Equal(t, genpinv1.BackfillPhase_BACKFILL_PHASE_FINISHED, ended.Phase)
		require.EqualValues(t, 31*len(edgeSources), ended.AdmittedEventCount)
		require.Equal(t, ended.EndGeneration, requireCall(c, testClient.EndBackfill, newEndRequest(backfill)).EndGeneration)
		requireRefusal(c, apierror.BackfillEnded, testClient.StageBackfillChunk, newChunk(backfill, 32))

		generations := reader.readTransactions(c)
		require.Len(t, generations, 31)
		for id, generation := range generations {
			require.True(t, backfill.BeginGeneration < generation && generation <= ended.EndGeneration, "%s is in generation %d", id, generation)
		}
		require.True(t, reader[0][0].waitForGeneration(c, ended.EndGeneration)[0].isBackfill)
		require.Equal(t, backfill.BeginGeneration, reader[0][0].getControl(backfill.BeginGeneration).BackfillGeneration)
		require.Zero(t, reader[0][0].getControl(ended.EndGeneration).BackfillGeneration)

		next := c.beginBackfill("next")
		require.Greater(t, next.BeginGeneration, ended.EndGeneration)
		require.EqualValues(t, 1, next.NextSequence)
		requireRefusal(c, apierror.BackfillEnded, testClient.StageBackfillChunk, newChunk(backfill, 32))
		require.EqualValues(t, len(edgeSources), requireCall(c, testClient.StageBackfillChunk, newChunk(next, 1)).StagedEventCount)
	})
}

func TestChunkIsRefusedUnlessValidAndBehindItsLiveStream(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, twoSets)
		backfill, stream := c.beginBackfill("edges"), c.openStream(c.findStreamName(3))
		chunk := newChunk(backfill, 1)
		chunk.BeginGeneration += 100
		require.Equal(t, "begin_generation", requireRefusal(c, apierror.InvalidArgument, testClient.StageBackfillChunk, chunk))
		chunk = newChunk(backfill, 1)
		chunk.Events[1].Change = &genpinv1.Event_RetractDocument{RetractDocument: &genpinv1.RetractDocument{Id: "d"}}
		require.Equal(t, "events[1].change", requireRefusal(c, apierror.InvalidArgument, testClient.StageBackfillChunk, chunk))

		chunk = newChunk(backfill, 1)
		chunk.LiveStream, chunk.SourceCheckpoint = stream.Stream, []byte("2")
		var live *genpinv1.AppendResponse
		for sequence := uint64(1); sequence <= 2; sequence++ {
			requireRefusal(c, apierror.StreamBehind, testClient.StageBackfillChunk, chunk)
			request := newAppend(stream, sequence, 1)
			request.SourceCheckpoint = fmt.Append(nil, sequence)
			live = requireCall(c, testClient.Append, request)
		}
		requireCall(c, testClient.StageBackfillChunk, chunk)
		cancelRequest := newEndRequest(backfill)
		cancelRequest.Cancel = true
		require.Equal(t, genpinv1.BackfillPhase_BACKFILL_PHASE_CANCELLED, requireCall(c, testClient.EndBackfill, cancelRequest).Phase)
		requireRefusal(c, apierror.BackfillEnded, testClient.EndBackfill, newEndRequest(backfill))
		require.Greater(t, c.startGraphReader().readTransactions(c)["edges/1"], live.Generation)
	})
}

func TestWatermarkPacesBackfillButNotLiveAppends(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, singleNode)
		backfill := c.beginBackfill("edges")
		const chunkCount, eventsPerChunk = 4, 10_000
		var group errgroup.Group
		for sequence := range uint64(chunkCount) {
			c.startStaging(&group, newSlowChunk(backfill, sequence+1, 0))
			c.waitUntil("the chunk is staged", func() bool { return c.beginBackfill("edges").NextSequence == sequence+2 })
		}
		requireCall(c, testClient.Append, newAppend(c.openStream("orders"), 1, 1))
		require.EqualValues(t, eventsPerChunk, c.beginBackfill("edges").AdmittedEventCount)
		c.advanceWatermarkUntilAdmitted("edges", chunkCount*eventsPerChunk)
		require.NoError(t, group.Wait())
		requireCall(c, testClient.EndBackfill, newEndRequest(backfill))
	})
}

func TestRequestsOfAnEarlierClusterAreRefused(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		earlier := startCluster(t, singleNode).beginBackfill("earlier")
		c := startCluster(t, singleNode)
		backfill := c.beginBackfill("edges")
		requireCall(c, testClient.StageBackfillChunk, newChunk(backfill, 1))
		earlier.BeginGeneration = backfill.BeginGeneration
		requireRefusal(c, apierror.HistoryMismatch, testClient.StageBackfillChunk, newChunk(earlier, 1))
		requireRefusal(c, apierror.HistoryMismatch, testClient.StageBackfillChunk, newChunk(earlier, 2))
		requireRefusal(c, apierror.HistoryMismatch, testClient.EndBackfill, newEndRequest(earlier))
		require.EqualValues(t, 2, requireCall(c, testClient.EndBackfill, newEndRequest(backfill)).NextSequence)
		requireRefusal(c, apierror.HistoryMismatch, testClient.StageBackfillChunk, newChunk(earlier, 1))
	})
}

func TestIdleBackfillExpires(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, singleNode, func(c *testCluster) { c.options.backfillIdleTimeout = 100 * time.Millisecond })
		backfill := c.beginBackfill("edges")
		c.waitUntil("the backfill has expired", func() bool {
			return requireCall(c, testClient.GetOutboxStatus, &genpinv1.GetOutboxStatusRequest{}).Backfills[0].Phase == genpinv1.BackfillPhase_BACKFILL_PHASE_EXPIRED
		})
		requireRefusal(c, apierror.BackfillEnded, testClient.StageBackfillChunk, newChunk(backfill, 1))
		requireRefusal(c, apierror.BackfillEnded, testClient.EndBackfill, newEndRequest(backfill))
		requireRefusal(c, apierror.BackfillEnded, testClient.BeginBackfill, newUniqueBeginRequest("edges"))
		c.beginBackfill("other")
	})
}

func TestUniqueNameIsRefusedAfterItsBackfillEnds(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, singleNode, useSmallBuffers)
		request := newUniqueBeginRequest("edges")
		defaultRequest := &genpinv1.BeginBackfillRequest{Store: request.Store, Name: request.Name}
		backfill := requireCall(c, testClient.BeginBackfill, request)
		require.EqualExportedValues(t, backfill, requireCall(c, testClient.BeginBackfill, request))
		requireCall(c, testClient.EndBackfill, newEndRequest(backfill))
		requireRefusal(c, apierror.BackfillEnded, testClient.BeginBackfill, request)
		requireRefusal(c, apierror.BackfillEnded, testClient.BeginBackfill, defaultRequest)

		// The name outlasts the final state of its backfill, and these cuts cause a snapshot.
		for index := range 2 * limits.RetainedBackfills {
			requireCall(c, testClient.EndBackfill, newEndRequest(c.beginBackfill(fmt.Sprint("other-", index))))
		}
		c.simulatePowerLoss(0)
		c.startNodes()
		requireRefusal(c, apierror.BackfillEnded, testClient.BeginBackfill, request)
		requireRefusal(c, apierror.BackfillEnded, testClient.BeginBackfill, defaultRequest)

		request.Store = genpinv1.Store_STORE_FEATURE
		requireCall(c, testClient.BeginBackfill, request)
	})
}

func TestStagedChunkIsAcknowledgedAfterTheNextBackfillBegins(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, singleNode)
		backfill := c.beginBackfill("edges")
		c.nodes[0].SetFaults(&faultpb.SetFaultsRequest{Failpoints: []*faultpb.Failpoint{
			{Name: "outbox.before_chunk_acknowledgement", Action: faultpb.FailpointAction_FAILPOINT_ACTION_PAUSE},
		}})
		var group errgroup.Group
		var staged *genpinv1.BackfillState
		group.Go(func() (err error) {
			staged, err = c.clients[0].StageBackfillChunk(c.ctx, newChunk(backfill, 1))
			return err
		})
		c.waitUntil("the chunk is committed", func() bool { return c.beginBackfill("edges").NextSequence == 2 })
		require.EqualValues(t, len(edgeSources), requireCall(c, testClient.EndBackfill, newEndRequest(backfill)).AdmittedEventCount)
		c.beginBackfill("other")
		c.clearFaults(0)
		require.NoError(t, group.Wait())
		require.Equal(t, []any{backfill.BeginGeneration, uint64(2), "after-1"}, []any{staged.BeginGeneration, staged.NextSequence, string(staged.ResumePosition)})
	})
}

func TestRetriesGetTheOriginalResultAfterLaterBackfills(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, singleNode, useSmallBuffers)
		finished := c.beginBackfill("edges")
		requireCall(c, testClient.StageBackfillChunk, newChunk(finished, 1))
		expected := requireCall(c, testClient.EndBackfill, newEndRequest(finished))
		cancelled := c.beginBackfill("cancelled")
		cancelRequest := newEndRequest(cancelled)
		cancelRequest.Cancel = true
		expectedCancellation := requireCall(c, testClient.EndBackfill, cancelRequest)
		requireCall(c, testClient.StageBackfillChunk, newChunk(c.beginBackfill("third"), 1))

		requireOriginalResults := func() {
			require.EqualExportedValues(t, expected, requireCall(c, testClient.EndBackfill, newEndRequest(finished)))
			require.EqualExportedValues(t, expected, requireCall(c, testClient.StageBackfillChunk, newChunk(finished, 1)))
			require.EqualExportedValues(t, expectedCancellation, requireCall(c, testClient.EndBackfill, cancelRequest))
			requireRefusal(c, apierror.BackfillEnded, testClient.StageBackfillChunk, newChunk(finished, 2))
			requireRefusal(c, apierror.BackfillEnded, testClient.EndBackfill, newEndRequest(cancelled))
		}
		requireOriginalResults()
		// These cuts cause a snapshot, from which the node restarts.
		stream := c.openStream("orders")
		for sequence := range uint64(200) {
			requireCall(c, testClient.Append, newAppend(stream, sequence+1, 1))
		}
		c.simulatePowerLoss(0)
		c.startNodes()
		requireOriginalResults()
	})
}

func TestResumedBackfillIsNotIdle(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		const idleTimeout = 2 * time.Second
		c := startCluster(t, threeNodes, func(c *testCluster) { c.options.backfillIdleTimeout = idleTimeout })
		// The second backfill stays idle, so its expiry shows that the first has outlived the timeout.
		resumed := c.beginBackfill("edges")
		for round := range 2 {
			idle := requireCall(c, testClient.BeginBackfill, &genpinv1.BeginBackfillRequest{Store: genpinv1.Store_STORE_FEATURE, Name: fmt.Sprint("idle-", round)})
			c.waitUntil("the idle backfill has expired", func() bool {
				require.Equal(t, resumed.BeginGeneration, c.beginBackfill("edges").BeginGeneration)
				status := requireCall(c, testClient.GetOutboxStatus, &genpinv1.GetOutboxStatusRequest{})
				return slices.ContainsFunc(status.Backfills, func(state *genpinv1.BackfillState) bool {
					return state.BeginGeneration == idle.BeginGeneration && state.Phase == genpinv1.BackfillPhase_BACKFILL_PHASE_EXPIRED
				})
			})
		}
		requireCall(c, testClient.StageBackfillChunk, newChunk(resumed, 1))
	})
}
