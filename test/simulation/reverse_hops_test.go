package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/test/simulation"
)

const (
	// ownersRequest asks for the owners of a device on a lease, which may be empty.
	ownersRequest = `{"walk": {"start_node_id": %q, "edge_types": ["owns"], "reverse_hops": [1]}, "lease_token": %q}`
	graphStore    = genpinv1.Store_STORE_GRAPH
)

func formatEdgeEvent(change, sourceID, targetID string) string {
	return fmt.Sprintf(`{%q: {"source_id": %q, "type": "owns", "target_id": %q}}`, change, sourceID, targetID)
}

func (e entityTest) parseEvents(encoded ...string) (events []*genpinv1.Event) {
	for _, text := range encoded {
		event := &genpinv1.Event{}
		require.NoError(e.T, protojson.Unmarshal([]byte(text), event))
		events = append(events, event)
	}
	return events
}

func (e entityTest) declareReversible() {
	e.WaitForOutput("schema extend -", `{"reversible_edge_types": [{"name": "owns"}]}`, "REVERSIBLE EDGE TYPE")
}

func (e entityTest) waitForReverseEdges() {
	e.WaitUntil(simulation.RecoveryTimeout, func(context.Context) error {
		_, err := e.read(ownersRequest, "ann", "")
		return err
	})
}

func (e entityTest) listOwners(deviceID, leaseToken string) (ids []string) {
	for _, step := range e.requireRead(ownersRequest, deviceID, leaseToken).Walk.Steps {
		require.Equal(e.T, deviceID, step.SourceId)
		ids = append(ids, step.Target.Id)
	}
	return ids
}

func (e entityTest) requireIncomplete(leaseToken string) {
	e.T.Helper()
	_, err := e.read(ownersRequest, "ann-0", leaseToken)
	require.Equal(e.T, apierror.ReverseEdgesIncomplete, apierror.GetReason(err), err)
}

func (e entityTest) getLeaseToken() string {
	return e.requireRead(`{"walk": {"start_node_id": "ann"}}`).LeaseToken
}

func (e entityTest) stageChunk(backfill *genpinv1.BackfillState, events ...string) error {
	_, err := e.Client.StageBackfillChunk(e.T.Context(), &genpinv1.BackfillChunk{
		Store: graphStore, BeginGeneration: backfill.BeginGeneration, Sequence: 1, Events: e.parseEvents(events...),
	})
	return err
}

func (e entityTest) endBackfill(backfill *genpinv1.BackfillState, isCancel bool) error {
	request := &genpinv1.EndBackfillRequest{Store: graphStore, BeginGeneration: backfill.BeginGeneration, Cancel: isCancel}
	_, err := e.Client.EndBackfill(e.T.Context(), request)
	return err
}

func TestReverseHopFollowsEveryChangeOfAnEdge(t *testing.T) {
	runEntityTest(t, func(e entityTest) {
		undeclaredLease := e.getLeaseToken()
		e.declareReversible()
		e.waitForReverseEdges()
		_, err := e.read(ownersRequest, "ann-0", undeclaredLease)
		require.ErrorContains(e.T, err, "reversible_edge_types")
		forward := e.requireRead(`{"walk": {"start_node_id": "ann", "edge_types": ["owns"]}}`)
		reverse := e.requireRead(ownersRequest, "ann-0", "")
		require.Equal(e.T, forward.Walk.Steps[0].EdgeWrittenGeneration, reverse.Walk.Steps[0].EdgeWrittenGeneration)

		e.appendEvents(`{"put_edge": {"source_id": "bob", "type": "owns", "target_id": "ann-0", "properties": {"share": 1}}}`)
		require.Equal(e.T, []string{"ann", "bob"}, e.listOwners("ann-0", ""))
		e.WaitForOutput("read ann-0 --walk owns --reverse-hops 1", "", "owns <- ann")
		filtered := e.requireRead(`{"walk": {"start_node_id": "ann-0", "edge_types": ["owns"], "reverse_hops": [1],
			"filters": [{"hop": 1, "edge": {"property": "share", "operator": "OPERATOR_EXISTS"}}]}}`)
		require.Len(e.T, filtered.Walk.Steps, 1)
		require.Equal(e.T, map[string]any{"share": 1.0}, filtered.Walk.Steps[0].EdgeProperties.AsMap())

		query := &genpinv1.WalkQuery{StartNodeId: "ann-0", EdgeTypes: []string{"owns", "owns"}, ReverseHops: []uint32{1}, PageSize: 1}
		var ids []string
		for step, err := range e.Client.NewSnapshot().Walk(e.T.Context(), query) {
			require.NoError(e.T, err)
			ids = append(ids, step.Target.Id)
		}
		require.Equal(e.T, []string{"ann", "ann-0", "ann-1", "bob", "ann-0"}, ids)
		const pageRequest = `{"walk": {"start_node_id": "ann-0", "edge_types": ["owns"], "reverse_hops": [%s],
			"page_size": 1, "page_token": %q}}`
		_, err = e.read(pageRequest, "", e.requireRead(pageRequest, "1", "").Walk.NextPageToken)
		require.ErrorContains(e.T, err, "walk.page_token")
		for _, hops := range []string{"0", "2", "1, 1"} {
			_, err = e.read(pageRequest, hops, "")
			require.Equal(e.T, "walk.reverse_hops", apierror.FromError(err).Metadata[apierror.KeyField], err)
		}

		e.appendEvents(`{"mark_invalid": {"store": "STORE_GRAPH", "cause": "NaN",
			"item": {"id": "bob", "edge_type": "owns", "target_id": "ann-0"}}}`)
		_, err = e.read(ownersRequest, "ann-0", "")
		require.Equal(e.T, apierror.InvalidItem, apierror.GetReason(err))
		edgeCount := 0
		require.NoError(e.T, e.Client.ListItems(e.T.Context(), graphStore, filtered.Generation, func(item *genpinv1.Item) error {
			if item.EdgeType != "" {
				edgeCount++
			}
			return nil
		}))
		require.Equal(e.T, 3, edgeCount, "a listing has no reverse edges")

		e.appendEvents(formatEdgeEvent("delete_edge", "bob", "ann-0"), `{"delete_node": {"id": "ann"}}`)
		require.Empty(e.T, e.listOwners("ann-0", ""))
		require.Equal(e.T, []string{"ann", "bob"}, e.listOwners("ann-0", filtered.LeaseToken))
	})
}

func TestWritesFromBeforeTheDeclarationGetTheirReverseEdges(t *testing.T) {
	runEntityTest(t, func(e entityTest) {
		ctx := e.T.Context()
		producer, err := e.Client.OpenProducer(ctx, "staged")
		require.NoError(e.T, err)
		defer producer.Close()
		staged := e.parseEvents(formatEdgeEvent("put_edge", "bob", "ann-1"), formatEdgeEvent("delete_edge", "ann", "ann-1"))
		require.NoError(e.T, producer.Stage(ctx, staged))
		require.NoError(e.T, producer.Flush(ctx))
		backfill, err := e.Client.BeginBackfill(ctx, graphStore, "earlier")
		require.NoError(e.T, err)
		// The store skips the chunk's put of this edge, but has no reverse row by which to skip its reverse.
		e.appendEvents(formatEdgeEvent("delete_edge", "ann", "ann-0"))

		e.declareReversible()
		require.NoError(e.T, e.stageChunk(backfill, formatEdgeEvent("put_edge", "ann", "ann-0"), formatEdgeEvent("put_edge", "bob", "ann-0")))
		time.Sleep(time.Second)
		e.requireIncomplete("")
		incompleteLease := e.getLeaseToken()
		require.NoError(e.T, e.endBackfill(backfill, false))
		e.waitForReverseEdges()
		e.requireIncomplete(incompleteLease)
		require.Equal(e.T, []string{"bob"}, e.listOwners("ann-0", ""))
		require.Equal(e.T, []string{"ann"}, e.listOwners("ann-1", ""))

		require.NoError(e.T, producer.Commit(ctx, nil, func(*genpinv1.AppendResponse, error) {}))
		require.NoError(e.T, producer.Flush(ctx))
		backfill, err = e.Client.BeginBackfill(ctx, graphStore, "later")
		require.NoError(e.T, err)
		e.appendEvents(formatEdgeEvent("delete_edge", "bob", "ann-0"))
		require.NoError(e.T, e.stageChunk(backfill, formatEdgeEvent("put_edge", "ann", "ann-0"), formatEdgeEvent("put_edge", "bob", "ann-0")))
		e.appendEvents(formatEntityEvents("barrier")...)
		require.Equal(e.T, []string{"ann"}, e.listOwners("ann-0", ""))
		require.Equal(e.T, []string{"bob"}, e.listOwners("ann-1", ""))
	})
}

func TestCallerCannotFinishTheBackfillOfReverseEdges(t *testing.T) {
	runEntityTest(t, func(e entityTest) {
		ctx := e.T.Context()
		e.Stop("graph")
		// The call times out, because the declaration cannot be published.
		_, _ = e.RunCommand("schema extend -", `{"reversible_edge_types": [{"name": "owns"}]}`)
		var backfill *genpinv1.BackfillState
		e.WaitUntil(simulation.RecoveryTimeout, func(ctx context.Context) error {
			status, err := e.Client.GetStatus(ctx)
			for _, outbox := range status.GetOutboxNodes() {
				if len(outbox.Backfills) > 0 {
					backfill = outbox.Backfills[0]
					return nil
				}
			}
			return errors.Join(errors.New("status has no backfill"), err)
		})
		const refusal = "cannot be resumed, finished or cancelled"
		require.ErrorContains(e.T, e.endBackfill(backfill, false), refusal)
		require.ErrorContains(e.T, e.stageChunk(backfill, formatEdgeEvent("put_edge", "bob", "ann-0")), refusal)
		_, err := e.Client.BeginBackfill(ctx, graphStore, backfill.Name)
		require.Equal(e.T, apierror.BackfillConflict, apierror.GetReason(err), err)
		require.ErrorContains(e.T, err, refusal)
		require.ErrorContains(e.T, e.endBackfill(backfill, true), refusal)
		e.Start("graph")
		e.waitForReverseEdges()
		require.Equal(e.T, []string{"ann"}, e.listOwners("ann-0", ""))
	})
}

func TestBackfillOfReverseEdgesSurvivesPowerLossAndConcurrentDeletes(t *testing.T) {
	t.Parallel()
	options := simulation.Options{Configure: func(config *cluster.Config) { config.Outbox.BackfillEventsPerSecond = 500 }}
	simulation.Run(t, options, func(c *simulation.Cluster) {
		const ownerCount = 3000
		e := entityTest{c}
		events := []string{`{"put_node": {"id": "hub", "type": "entity"}}`}
		formatOwnerID := func(index int) string { return fmt.Sprintf("owner-%04d", index) }
		for index := range ownerCount {
			id := formatOwnerID(index)
			events = append(events, fmt.Sprintf(`{"put_node": {"id": %q, "type": "entity"}}`, id), formatEdgeEvent("put_edge", id, "hub"))
		}
		e.appendEvents(events...)
		e.declareReversible()
		time.Sleep(time.Second)
		e.requireIncomplete("")
		c.CutPower("all")
		c.Start("all")
		c.WaitUntilServing("all")
		// The chunks that wait for their cut hold edges that these events delete.
		var expectedIDs []string
		events = nil
		for index := range ownerCount {
			if index%10 == 0 {
				expectedIDs = append(expectedIDs, formatOwnerID(index))
			} else {
				events = append(events, formatEdgeEvent("delete_edge", formatOwnerID(index), "hub"))
			}
		}
		e.appendEvents(events...)
		e.requireIncomplete("")
		e.waitForReverseEdges()
		require.Equal(c.T, expectedIDs, e.listOwners("hub", ""))
	})
}

func TestEdgeTypeOfAnEmptyClusterIsReversibleAtOnce(t *testing.T) {
	t.Parallel()
	simulation.Run(t, simulation.Options{}, func(c *simulation.Cluster) {
		e := entityTest{c}
		e.declareReversible()
		require.Empty(c.T, e.listOwners("ann", ""))
	})
}

func TestEdgeTypesBecomeReversibleUnderLoadAndFaults(t *testing.T) {
	t.Parallel()
	shape := simulation.DefaultShape
	shape.PartitionCount = 2
	simulation.Run(t, simulation.Options{Shape: shape}, func(c *simulation.Cluster) {
		workload := simulation.DefaultWorkload
		workload.UsesReverseHops = true
		report := c.RecordAudit(workload, func() {
			for _, nodes := range [][]string{{"outbox-0", "graph-0-0"}, {"outbox-1", "coordinator-0"}, {"all"}} {
				time.Sleep(2 * time.Second)
				c.CutPower(nodes...)
				time.Sleep(time.Second)
				c.Start(nodes...)
				c.WaitUntilServing("all")
			}
			c.Kill("graph-0-1")
			c.EraseDisks("graph-0-1")
			c.Start("graph-0-1")
			c.WaitUntilServing("all")
			time.Sleep(4 * time.Second)
		})
		require.Zero(c.T, report.CountViolations(), "%v", report)
		require.NotZero(c.T, report.Coverage["steps of reverse hops"], "%v", report)
		require.NotZero(c.T, report.Coverage["reads of incomplete reverse edges"], "%v", report)
	})
}

// K1397
func TestBackfillOfReverseEdgesAdvancesBetweenInterruptedScans(t *testing.T) {
	if testing.Short() {
		t.Skip("it stores 32 MiB on each node")
	}
	t.Parallel()
	shape := simulation.DefaultShape
	shape.GraphShardCount, shape.GraphShardsPerHost = 1, 1
	options := simulation.Options{Shape: shape, Configure: func(config *cluster.Config) { config.Outbox.BackfillEventsPerSecond = 50 }}
	simulation.Run(t, options, func(c *simulation.Cluster) {
		// The shard is larger than the buffers of a transfer, and takes 20 s to stage.
		const edgeCount, edgesPerAppend = 1000, 50
		e := entityTest{c}
		note := strings.Repeat("x", 32<<10)
		var expectedIDs, events []string
		for index := range edgeCount {
			id := fmt.Sprintf("owner-%04d", index)
			expectedIDs = append(expectedIDs, id)
			events = append(events, fmt.Sprintf(`{"put_node": {"id": %q, "type": "entity"}}`, id), fmt.Sprintf(`{"put_node": {"id": "%s-0", "type": "entity"}}`, id),
				fmt.Sprintf(`{"put_edge": {"source_id": %q, "type": "owns", "target_id": "%[1]s-0", "properties": {"note": %q}}}`, id, note))
			if (index+1)%edgesPerAppend == 0 {
				e.appendEvents(events...)
				events = nil
			}
		}
		e.declareReversible()
		for interruptionCount := 0; ; interruptionCount++ {
			time.Sleep(2 * time.Second)
			if _, err := e.read(ownersRequest, "ann", ""); err == nil {
				require.NotZero(c.T, interruptionCount)
				break
			}
			require.Less(c.T, interruptionCount, 20, "the backfill does not end")
			c.Kill("graph")
			c.Start("graph")
			c.WaitUntilServing("graph")
		}
		for _, id := range expectedIDs {
			require.Equal(c.T, []string{id}, e.listOwners(id+"-0", ""))
		}
	})
}
