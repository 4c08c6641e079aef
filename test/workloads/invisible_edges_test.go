package workloads

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/bench/source"
	"github.com/bilmora/genpin/internal/limits"
)

// BenchmarkInvisibleEdges repeats, beside usual reads, a walk that reaches one node by 500 paths. That node has 250,000
// deleted edges, or 1,000,000 that are newer than the walk's lease.
func BenchmarkInvisibleEdges(b *testing.B) {
	const pathCount = 500
	c := startLoadedCluster(b, "shape={graph_shard_count: 12, graph_shards_per_host: 12}")
	c.warmDocumentCache(b)
	// newWalk creates the paths from start to a node "hub of start", and returns a request and its lease.
	newWalk := func(start string) (request *genpinv1.GetContextRequest, leaseToken string) {
		c.loadEvents(b, pathCount, func(index int) []*genpinv1.Event {
			id := fmt.Sprint(start, "-path-", index)
			events := append(buildLink(start, "to", id, 0), buildLink(id, "to", "hub of "+start, 0)...)
			return append(events, buildLink(start, "self", start, 0)...)
		})
		walk := &genpinv1.WalkQuery{StartNodeId: start, EdgeTypes: []string{"to", "to", "to"}, PageSize: limits.MaxPageSize}
		request = &genpinv1.GetContextRequest{Walk: walk}
		response, err := c.client.GetContext(b.Context(), request)
		require.NoError(b, err)
		return request, response.LeaseToken
	}
	writeEdges := func(start string, edgeCount int, isDelete bool) {
		const edgesPerItem = 100
		c.loadEvents(b, edgeCount/edgesPerItem, func(index int) (events []*genpinv1.Event) {
			for offset := range edgesPerItem {
				hub, target := "hub of "+start, fmt.Sprint("leaf-", index*edgesPerItem+offset)
				event := &genpinv1.Event{Change: &genpinv1.Event_PutEdge{PutEdge: &genpinv1.PutEdge{SourceId: hub, Type: "to", TargetId: target}}}
				if isDelete {
					event.Change = &genpinv1.Event_DeleteEdge{DeleteEdge: &genpinv1.DeleteEdge{SourceId: hub, Type: "to", TargetId: target}}
				}
				events = append(events, event)
			}
			return events
		})
	}
	measureWalk := func(b *testing.B, request *genpinv1.GetContextRequest) {
		c.measureWithOtherReads(b, func(ctx context.Context, _ *source.Random) error {
			response, err := c.client.GetContext(ctx, request)
			if err == nil && len(response.Walk.Steps) != 2*pathCount {
				return fmt.Errorf("the walk has %d steps: expected %d", len(response.Walk.Steps), 2*pathCount)
			}
			return err
		})
	}
	b.Run("control", func(b *testing.B) { c.measureWithOtherReads(b, c.newUsualRead(nil)) })
	request, _ := newWalk("deleted")
	writeEdges("deleted", 250_000, false)
	writeEdges("deleted", 250_000, true)
	b.Run("deleted", func(b *testing.B) { measureWalk(b, request) })

	request, leaseToken := newWalk("newer")
	request.LeaseToken = leaseToken
	writeEdges("newer", 1_000_000, false)
	b.Run("newer", func(b *testing.B) { measureWalk(b, request) })
}
