package streams_test

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
)

const (
	rewriteBudget     = cluster.MiB
	rewriteChunkBytes = 64 << 10
)

func useSmallGraphBudget(config *cluster.Config) {
	config.LeaseTTL = time.Hour
	config.Stores.Graph.HistoryBudget = rewriteBudget
}

// rewriteBackfill is a backfill whose chunks each rewrite one node, with a text that begins with their sequence number.
type rewriteBackfill struct {
	*genpinv1.BackfillState
	senders errgroup.Group
	// acknowledgementTimes maps the sequence numbers of the acknowledged chunks to a time.Time.
	acknowledgementTimes sync.Map
}

// startRewrites stages chunkCount chunks, senderCount at a time, until the test ends.
func (c *testCluster) startRewrites(chunkCount, senderCount uint64) *rewriteBackfill {
	state, err := c.client.BeginBackfill(c.ctx, genpinv1.Store_STORE_GRAPH, "rewrites")
	require.NoError(c.t, err)
	backfill := &rewriteBackfill{BackfillState: state}
	for sender := range senderCount {
		backfill.senders.Go(func() error {
			for sequence := sender + 1; sequence <= chunkCount; sequence += senderCount {
				if _, err := c.client.StageBackfillChunk(c.ctx, &genpinv1.BackfillChunk{
					Store: state.Store, BeginGeneration: state.BeginGeneration, Sequence: sequence,
					Events: []*genpinv1.Event{newNode("rewritten", fmt.Sprint(sequence, strings.Repeat("x", rewriteChunkBytes)))},
				}); err != nil {
					return err
				}
				backfill.acknowledgementTimes.Store(sequence, time.Now())
			}
			return nil
		})
	}
	c.t.Cleanup(func() { _ = backfill.senders.Wait() })
	return backfill
}

// getRewriteSequence returns the sequence number of the last chunk of a rewriteBackfill that response holds, or 0.
func getRewriteSequence(response *genpinv1.GetContextResponse) uint64 {
	sequence, _ := strconv.ParseUint(strings.TrimRight(response.Walk.GetStart().GetProperties().GetFields()["text"].GetStringValue(), "x"), 10, 64)
	return sequence
}

// waitForRewriteLimit waits until a rewriteBackfill has used its half of the budget.
func (c *testCluster) waitForRewriteLimit() {
	c.waitUntil("the backfill has used half of the budget", func() bool {
		return getRewriteSequence(c.readNodeWhenPublished("rewritten", "")) >= uint64(rewriteBudget/rewriteChunkBytes/2)
	})
}

// readAfterLiveEvent appends an event, and reads the node of a rewriteBackfill once that is published.
func (c *testCluster) readAfterLiveEvent() *genpinv1.GetContextResponse {
	receipt, err := c.client.Append(c.ctx, newNode("live", ""))
	require.NoError(c.t, err)
	return c.readNodeWhenPublished("rewritten", receipt.SessionToken)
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
	c := startCluster(t, cluster.Shape{}, useSmallGraphBudget)
	const chunkCount = 64
	c.startRewrites(chunkCount, chunkCount)
	c.waitForRewriteLimit()
	// The pacer alone would admit a chunk with each of these generations.
	for range chunkCount {
		c.readAfterLiveEvent()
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
	backfill := c.startRewrites(24, 1)
	require.NoError(t, backfill.senders.Wait())
	state, err := c.client.EndBackfill(c.ctx, &genpinv1.EndBackfillRequest{Store: backfill.Store, BeginGeneration: backfill.BeginGeneration})
	require.NoError(t, err)
	require.EqualValues(t, 24, getRewriteSequence(c.readNodeWhenPublished("rewritten", state.SessionToken)))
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

// startClusterWithDeletedRows returns a cluster that has published a backfill whose deletes supersede 3 * rewriteBudget.
func startClusterWithDeletedRows(t *testing.T) *testCluster {
	c := startCluster(t, cluster.Shape{}, useSmallGraphBudget)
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
	state, err = c.client.EndBackfill(c.ctx, &genpinv1.EndBackfillRequest{Store: state.Store, BeginGeneration: state.BeginGeneration})
	require.NoError(t, err)
	require.Nil(t, c.readNodeWhenPublished("large-0", state.SessionToken).Walk.Start)
	return c
}

func TestBackfillThatDeletesLargeRowsDoesNotStopPublication(t *testing.T) {
	startClusterWithDeletedRows(t).readAfterLiveEvent()
}

func TestShardRestartAfterLargeDeletesDoesNotStopPublication(t *testing.T) {
	c := startClusterWithDeletedRows(t)
	for _, replica := range c.Config.ListReplicas(cluster.StoreGraph, 0) {
		require.NoError(t, c.Restart(replica.Name))
	}
	c.readAfterLiveEvent()
}

func TestBackfillThatWaitsForTheFloorDoesNotBlockOtherStores(t *testing.T) {
	c := startCluster(t, cluster.Shape{}, useSmallGraphBudget)
	c.startRewrites(64, 4)
	c.waitForRewriteLimit()
	// If each of these let the graph's waiting chunks pass, they would exceed the budget.
	for index := range 16 {
		state, err := c.client.BeginBackfill(c.ctx, genpinv1.Store_STORE_FEATURE, fmt.Sprint("empty-", index))
		require.NoError(t, err)
		_, err = c.client.EndBackfill(c.ctx, &genpinv1.EndBackfillRequest{Store: state.Store, BeginGeneration: state.BeginGeneration})
		require.NoError(t, err)
		require.Less(t, getRewriteSequence(c.readAfterLiveEvent()), uint64(rewriteBudget/rewriteChunkBytes))
	}
}

func TestStalenessCoversAcknowledgedBackfillChunks(t *testing.T) {
	c := startCluster(t, cluster.Shape{}, useSmallGraphBudget)
	backfill := c.startRewrites(64, 4)
	c.waitForRewriteLimit()
	limitTime := time.Now()
	c.waitUntil("the staleness is below the time since the backfill reached its limit", func() bool {
		sendTime := time.Now()
		response := c.readNodeWhenPublished("rewritten", "")
		if response.Staleness == nil {
			return false
		}
		freshTime := sendTime.Add(-response.Staleness.AsDuration())
		if acknowledgementTime, isAcknowledged := backfill.acknowledgementTimes.Load(getRewriteSequence(response) + 1); isAcknowledged {
			require.False(t, acknowledgementTime.(time.Time).Before(freshTime), "staleness is %v, but the generation lacks an older chunk", response.Staleness.AsDuration())
		}
		return freshTime.After(limitTime.Add(500 * time.Millisecond))
	})
}
