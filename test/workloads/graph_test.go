package workloads

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/bench/source"
)

const largeAccountDeviceCount = 50_000

// buildLink returns the events for a node and the edge to it.
func buildLink(sourceID, edgeType, targetID string, model int) []*genpinv1.Event {
	properties := &structpb.Struct{Fields: map[string]*structpb.Value{source.ModelName: structpb.NewStringValue(fmt.Sprintf("m%d", model))}}
	return []*genpinv1.Event{
		{Change: &genpinv1.Event_PutNode{PutNode: &genpinv1.PutNode{Id: targetID, Type: "node", Properties: properties}}},
		{Change: &genpinv1.Event_PutEdge{PutEdge: &genpinv1.PutEdge{SourceId: sourceID, Type: edgeType, TargetId: targetID}}},
	}
}

// BenchmarkLargeAccount reads an account with 50,000 devices without pause, beside usual reads.
func BenchmarkLargeAccount(b *testing.B) {
	c := startLoadedCluster(b)
	c.warmDocumentCache(b)
	c.loadEvents(b, largeAccountDeviceCount, func(index int) []*genpinv1.Event {
		events := buildLink("contract", source.DeviceEdgeType, fmt.Sprint("device-", index), 10+index%10)
		if index == 0 {
			events = append(events, buildLink("account", source.ContractEdgeType, "contract", 0)...)
			events = append(events, buildLink("account", "self", "account", 0)...)
		}
		return events
	})
	newWalk := func(pageSize uint32) *genpinv1.WalkQuery {
		return &genpinv1.WalkQuery{StartNodeId: "account", EdgeTypes: []string{source.ContractEdgeType, source.DeviceEdgeType}, PageSize: pageSize}
	}
	readPages := func(pageSize uint32, expectedStepCount int) operation {
		return func(ctx context.Context, _ *source.Random) error {
			walk, stepCount := newWalk(pageSize), 0
			for stepCount < expectedStepCount {
				response, err := c.client.GetContext(ctx, &genpinv1.GetContextRequest{Walk: walk})
				if err != nil {
					return err
				}
				stepCount += len(response.Walk.Steps)
				if walk.PageToken = response.Walk.NextPageToken; walk.PageToken == "" {
					break
				}
			}
			if stepCount != expectedStepCount {
				return fmt.Errorf("the walk has %d steps: expected %d", stepCount, expectedStepCount)
			}
			return nil
		}
	}
	b.Run("control", func(b *testing.B) { c.measureWithOtherReads(b, c.newUsualRead(nil)) })
	b.Run("first_page", func(b *testing.B) { c.measureWithOtherReads(b, readPages(1000, 1000)) })
	b.Run("all_pages/size=1000", func(b *testing.B) { c.measureWithOtherReads(b, readPages(1000, largeAccountDeviceCount+1)) })
	b.Run("all_pages/size=10000", func(b *testing.B) { c.measureWithOtherReads(b, readPages(10_000, largeAccountDeviceCount+1)) })
	b.Run("filter_from_walk", func(b *testing.B) {
		c.measureWithOtherReads(b, func(ctx context.Context, random *source.Random) error {
			query := c.dataset.DrawQuery(random)
			query.HasFilter = true
			request := &genpinv1.GetContextRequest{Walk: newWalk(1000), Documents: c.dataset.BuildRequest(query).Documents}
			response, err := c.client.GetContext(ctx, request)
			if err == nil && len(response.Documents) != source.K {
				return fmt.Errorf("the response has %d documents: expected %d", len(response.Documents), source.K)
			}
			return err
		})
	})
}

// BenchmarkIDPatterns walks graphs that differ only in the form of their ids.
func BenchmarkIDPatterns(b *testing.B) {
	const accountCount, deviceCount = 100_000, 3
	prefix := strings.Repeat("tenant/0001/", 20)
	for _, pattern := range []struct {
		name     string
		formatID func(index int) string
	}{
		{"random", func(index int) string { return fmt.Sprintf("%016x", xxhash.Sum64String(fmt.Sprint(index))) }},
		{"sequential", func(index int) string { return fmt.Sprintf("%016d", index) }},
		{"multiples_of_65536", func(index int) string { return fmt.Sprintf("%016x", index<<16) }},
		{"common_prefix_240", func(index int) string { return fmt.Sprintf("%s%016d", prefix, index) }},
	} {
		b.Run(pattern.name, func(b *testing.B) {
			c := startCluster(b)
			c.loadEvents(b, accountCount, func(account int) []*genpinv1.Event {
				id := pattern.formatID(account)
				events := buildLink(id, "self", id, 0)
				for device := 1; device <= deviceCount; device++ {
					events = append(events, buildLink(id, source.DeviceEdgeType, pattern.formatID(device*accountCount+account), 0)...)
				}
				return events
			})
			c.runClosedLoops(b, "walk", func(ctx context.Context, random *source.Random) error {
				walk := &genpinv1.WalkQuery{StartNodeId: pattern.formatID(random.IntN(accountCount)), EdgeTypes: []string{source.DeviceEdgeType}}
				response, err := c.client.GetContext(ctx, &genpinv1.GetContextRequest{Walk: walk})
				if err == nil && len(response.Walk.Steps) != deviceCount {
					return fmt.Errorf("the walk from %s has %d steps: expected %d", walk.StartNodeId, len(response.Walk.Steps), deviceCount)
				}
				return err
			})
		})
	}
}
