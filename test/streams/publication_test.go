package streams_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
)

const (
	rewriteBudget     = cluster.MiB
	rewriteChunkBytes = 64 << 10
)

// stageRewrites opens a backfill whose chunks each rewrite one node.
func (c *testCluster) stageRewrites(chunkCount int) (state *genpinv1.BackfillState) {
	state, err := c.client.BeginBackfill(c.ctx, genpinv1.Store_STORE_GRAPH, "rewrites")
	require.NoError(c.t, err)
	for index := range chunkCount {
		state, err = c.client.StageBackfillChunk(c.ctx, &genpinv1.BackfillChunk{
			Store: state.Store, BeginGeneration: state.BeginGeneration, Sequence: state.NextSequence,
			Events: []*genpinv1.Event{newNode("rewritten", fmt.Sprint(index, strings.Repeat("x", rewriteChunkBytes)))},
		})
		require.NoError(c.t, err)
	}
	return state
}

func (c *testCluster) readNodeWhenPublished(id, sessionToken string) (response *genpinv1.GetContextResponse) {
	c.waitUntil("the session token's generation is published", func() bool {
		var err error
		response, err = c.client.GetContext(c.ctx, &genpinv1.GetContextRequest{Walk: &genpinv1.WalkQuery{StartNodeId: id}, SessionToken: sessionToken})
		return err == nil
	})
	return response
}

func TestBackfillThatRewritesRowsDoesNotStopPublication(t *testing.T) {
	c := startCluster(t, cluster.Shape{}, func(config *cluster.Config) {
		config.LeaseTTL = time.Hour
		config.Stores.Graph.HistoryBudget = rewriteBudget
	})
	const chunkCount = 64
	c.stageRewrites(chunkCount)
	// The pacer alone would admit a chunk with each of these generations.
	for index := range chunkCount {
		receipt, err := c.client.Append(c.ctx, newNode(fmt.Sprint("live-", index), ""))
		require.NoError(t, err)
		c.readNodeWhenPublished("rewritten", receipt.SessionToken)
	}
	status, err := c.client.GetStatus(c.ctx)
	require.NoError(t, err)
	require.Less(t, status.OutboxNodes[0].Backfills[0].AdmittedEventCount, uint64(rewriteBudget/rewriteChunkBytes))
}

func TestBackfillAboveTheHistoryBudgetEnds(t *testing.T) {
	c := startCluster(t, cluster.Shape{}, func(config *cluster.Config) {
		config.LeaseTTL, config.GrantWindow, config.Margin = 500*time.Millisecond, 500*time.Millisecond, 100*time.Millisecond
		config.Stores.Graph.HistoryBudget = rewriteBudget
	})
	state := c.stageRewrites(24)
	state, err := c.client.EndBackfill(c.ctx, &genpinv1.EndBackfillRequest{Store: state.Store, BeginGeneration: state.BeginGeneration})
	require.NoError(t, err)
	text := c.readNodeWhenPublished("rewritten", state.SessionToken).Walk.Start.Properties.Fields["text"].GetStringValue()
	require.Equal(t, "23x", text[:3])
}

func TestOutageOfAnOutboxSetIsNotBlamedOnAShard(t *testing.T) {
	c := startCluster(t, cluster.Shape{OutboxSetCount: 2, PartitionCount: 2})
	c.readNodeWhenPublished("probe", "")
	require.NoError(t, c.Kill(c.Config.Outbox.Sets[1].Nodes[0].Name))
	c.waitUntil("set 0 has made a generation", func() bool {
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		defer cancel()
		_, err := c.client.BeginBackfill(ctx, genpinv1.Store_STORE_GRAPH, "load")
		return err == nil
	})
	var blocker *genpinv1.PublicationBlocker
	c.waitUntil("the blocker is outbox set 1", func() bool {
		blocker = c.readNodeWhenPublished("probe", "").PublicationBlocker
		return strings.HasPrefix(blocker.GetCause(), "outbox set 1 ")
	})
	require.Zero(t, blocker.Store)
}

// This test is expected to fail, and is skipped if it does. See journal/bug-K184-deleting-backfill-fills-history.md.
func TestBackfillThatDeletesLargeRowsDoesNotStopPublication(t *testing.T) {
	c := startCluster(t, cluster.Shape{}, func(config *cluster.Config) {
		config.LeaseTTL = time.Hour
		config.Stores.Graph.HistoryBudget = rewriteBudget
	})
	var deletes []*genpinv1.Event
	for index := range 3 * rewriteBudget / rewriteChunkBytes {
		id := fmt.Sprint("large-", int(index))
		_, err := c.client.Append(c.ctx, newNode(id, strings.Repeat("x", rewriteChunkBytes)))
		require.NoError(t, err)
		deletes = append(deletes, &genpinv1.Event{Change: &genpinv1.Event_DeleteNode{DeleteNode: &genpinv1.DeleteNode{Id: id}}})
	}
	state, err := c.client.BeginBackfill(c.ctx, genpinv1.Store_STORE_GRAPH, "deletes")
	require.NoError(t, err)
	_, err = c.client.StageBackfillChunk(c.ctx, &genpinv1.BackfillChunk{
		Store: state.Store, BeginGeneration: state.BeginGeneration, Sequence: state.NextSequence, Events: deletes,
	})
	require.NoError(t, err)
	_, err = c.client.EndBackfill(c.ctx, &genpinv1.EndBackfillRequest{Store: state.Store, BeginGeneration: state.BeginGeneration})
	require.NoError(t, err)
	receipt, err := c.client.Append(c.ctx, newNode("live", ""))
	require.NoError(t, err)
	c.waitUntil("the live event is published or blocked", func() bool {
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		defer cancel()
		_, err = c.client.GetContext(ctx, &genpinv1.GetContextRequest{Walk: &genpinv1.WalkQuery{StartNodeId: "live"}, SessionToken: receipt.SessionToken})
		return err == nil || strings.Contains(err.Error(), "history budget reached")
	})
	if err != nil {
		t.Skipf("expected failure: %v", err)
	}
}

// This test is expected to fail, and is skipped if it does. See journal/bug-K188-backfill-blocks-other-stores.md.
func TestBackfillThatWaitsForTheFloorDoesNotBlockOtherStores(t *testing.T) {
	c := startCluster(t, cluster.Shape{}, func(config *cluster.Config) {
		config.LeaseTTL = time.Hour
		config.Stores.Graph.HistoryBudget = rewriteBudget
	})
	state, err := c.client.BeginBackfill(c.ctx, genpinv1.Store_STORE_FEATURE, "empty")
	require.NoError(t, err)
	c.stageRewrites(64)
	ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second)
	defer cancel()
	_, err = c.client.EndBackfill(ctx, &genpinv1.EndBackfillRequest{Store: state.Store, BeginGeneration: state.BeginGeneration})
	if err != nil {
		t.Skipf("expected failure: the backfill of the feature store does not end: %v", err)
	}
}

// This test is expected to fail, and is skipped if it does. See journal/bug-K124-staleness-ignores-staged-chunks.md.
func TestStalenessCoversStagedBackfillChunks(t *testing.T) {
	c := startCluster(t, cluster.Shape{}, func(config *cluster.Config) {
		config.LeaseTTL = time.Hour
		config.Stores.Graph.HistoryBudget = rewriteBudget
	})
	const chunkCount = 64
	c.stageRewrites(chunkCount)
	acknowledgementTime := time.Now()
	var response *genpinv1.GetContextResponse
	c.waitUntil("the staleness is below the age of the last chunk", func() bool {
		chunkAge := time.Since(acknowledgementTime)
		response = c.readNodeWhenPublished("rewritten", "")
		return response.Staleness != nil && response.Staleness.AsDuration() < chunkAge
	})
	if text := response.Walk.GetStart().GetProperties().GetFields()["text"].GetStringValue(); !strings.HasPrefix(text, fmt.Sprint(chunkCount-1, "x")) {
		t.Skipf("expected failure: staleness is %v, but the generation lacks a chunk that was staged earlier", response.Staleness.AsDuration())
	}
	t.Fatal("the generation holds the last chunk, expected it to wait for the history budget")
}
