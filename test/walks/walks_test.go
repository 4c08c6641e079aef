// Package walks_test reads irregular graphs from clusters of real processes, in each layout of the graph store.
package walks_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/limits"
)

const graphShardCount = 4

func TestMain(m *testing.M) { clustertest.Main(m) }

type graphClient struct {
	*client.Client
	t            *testing.T
	sessionToken string
}

func startCluster(t *testing.T, shardsPerHost int) *graphClient {
	directory := t.TempDir()
	config, err := cluster.NewLoopback(cluster.Shape{GraphShardCount: graphShardCount, GraphShardsPerHost: shardsPerHost}, directory)
	require.NoError(t, err)
	clustertest.Start(t, config, supervisor.Options{Directory: directory})
	created, err := client.New(client.Options{Gateways: cluster.ListAddresses(config.Gateways)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, created.Close()) })
	return &graphClient{Client: created, t: t}
}

func newNode(id, text string) *genpinv1.Event {
	properties := &structpb.Struct{Fields: map[string]*structpb.Value{"text": structpb.NewStringValue(text)}}
	return &genpinv1.Event{Change: &genpinv1.Event_PutNode{PutNode: &genpinv1.PutNode{Id: id, Type: "node", Properties: properties}}}
}

func newEdge(source, target string) *genpinv1.Event {
	return &genpinv1.Event{Change: &genpinv1.Event_PutEdge{PutEdge: &genpinv1.PutEdge{SourceId: source, Type: "to", TargetId: target}}}
}

func newEdgeDeletion(source, target string) *genpinv1.Event {
	return &genpinv1.Event{Change: &genpinv1.Event_DeleteEdge{DeleteEdge: &genpinv1.DeleteEdge{SourceId: source, Type: "to", TargetId: target}}}
}

func (c *graphClient) appendEvents(events ...*genpinv1.Event) {
	receipt, err := c.Append(c.t.Context(), events...)
	require.NoError(c.t, err)
	c.sessionToken = receipt.SessionToken
}

// readPage reads at leaseToken or, if that is empty, after the last append.
func (c *graphClient) readPage(walk *genpinv1.WalkQuery, leaseToken string) *genpinv1.GetContextResponse {
	request := &genpinv1.GetContextRequest{Walk: walk, LeaseToken: leaseToken}
	if leaseToken == "" {
		request.SessionToken = c.sessionToken
	}
	ctx, cancel := context.WithTimeout(c.t.Context(), 30*time.Second)
	defer cancel()
	response, err := c.GetContext(ctx, request)
	require.NoError(c.t, err)
	return response
}

func listTargets(walk *genpinv1.Walk) (ids []string) {
	for _, step := range walk.Steps {
		ids = append(ids, step.Target.Id)
	}
	return ids
}

func TestIrregularGraphsInEachLayout(t *testing.T) {
	for name, shardsPerHost := range map[string]int{"one host": graphShardCount, "two hosts": 2, "one process for each shard": 1} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, shardsPerHost)
			checkInvisibleEdges(t, c)
			checkLargeNodes(t, c)
		})
	}
}

// checkInvisibleEdges reaches one node by 500 paths. Nearly all of its edges are newer than the lease, and then deleted.
func checkInvisibleEdges(t *testing.T, c *graphClient) {
	events := []*genpinv1.Event{newNode("start", ""), newNode("hub", ""), newNode("leaf-5", ""), newEdge("hub", "leaf-5")}
	var expected []string
	for index := range 500 {
		id := fmt.Sprintf("path-%03d", index)
		events = append(events, newNode(id, ""), newEdge("start", id), newEdge(id, "hub"))
		expected = append(expected, id, "hub", "leaf-5")
	}
	c.appendEvents(events...)
	walk := &genpinv1.WalkQuery{StartNodeId: "start", EdgeTypes: []string{"to", "to", "to"}, PageSize: limits.MaxPageSize}
	leaseToken := c.readPage(walk, "").LeaseToken

	writeEdges := func(newEvent func(source, target string) *genpinv1.Event) {
		events = events[:0]
		for index := range 50_000 {
			events = append(events, newEvent("hub", fmt.Sprint("leaf-", index, "x")))
		}
		c.appendEvents(events...)
		c.readPage(&genpinv1.WalkQuery{StartNodeId: "start"}, "")
	}
	writeEdges(newEdge)
	require.Equal(t, expected, listTargets(c.readPage(walk, leaseToken).Walk))
	writeEdges(newEdgeDeletion)
	require.Equal(t, expected, listTargets(c.readPage(walk, "").Walk))
}

// checkLargeNodes reads a root whose 100 children together exceed the limit of a response.
func checkLargeNodes(t *testing.T, c *graphClient) {
	text := strings.Repeat("x", 1_000_000)
	var expected []string
	c.appendEvents(newNode("root", ""))
	for index := range 100 {
		id := fmt.Sprintf("large-%03d", index)
		c.appendEvents(newNode(id, text), newEdge("root", id))
		expected = append(expected, id)
	}
	walk := &genpinv1.WalkQuery{StartNodeId: "root", EdgeTypes: []string{"to"}}
	stepsPerPage := limits.MaxPageBytes/len(text) + 1
	for expectedPage := range slices.Chunk(expected, stepsPerPage) {
		page := c.readPage(walk, "").Walk
		require.Equal(t, expectedPage, listTargets(page))
		require.Len(t, page.Steps[0].Target.Properties.Fields["text"].GetStringValue(), len(text))
		walk.PageToken = page.NextPageToken
	}
	require.Empty(t, walk.PageToken)
}
