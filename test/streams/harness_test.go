// Package streams_test checks source staleness, staged transactions and the stream commands on clusters of processes.
package streams_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/node/nodetest"
	"github.com/bilmora/genpin/internal/wait"
)

const testTimeout = 3 * time.Minute

var replicatedShape = cluster.Shape{OutboxNodeCount: 3, CoordinatorCount: 3, GraphShardCount: 2}

func TestMain(m *testing.M) { clustertest.Main(m) }

type testCluster struct {
	*supervisor.Supervisor
	t      testing.TB
	ctx    context.Context
	client *client.Client
}

func startCluster(t testing.TB, shape cluster.Shape, configure ...func(*cluster.Config)) *testCluster {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	config := nodetest.NewConfig(t, shape)
	for _, change := range configure {
		change(config)
	}
	processes := clustertest.Start(t, config, supervisor.Options{})
	connected, err := client.New(client.Options{Gateways: cluster.ListAddresses(config.Gateways)})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, connected.Close()) })
	return &testCluster{Supervisor: processes, t: t, ctx: ctx, client: connected}
}

func (c *testCluster) openProducer(stream string, options ...client.ProducerOption) *client.Producer {
	c.t.Helper()
	producer, err := c.client.OpenProducer(c.ctx, stream, options...)
	require.NoError(c.t, err)
	c.t.Cleanup(producer.Close)
	return producer
}

func (c *testCluster) waitUntil(description string, isSatisfied func() bool) {
	c.t.Helper()
	for !isSatisfied() {
		require.NoError(c.t, wait.Sleep(c.ctx, 10*time.Millisecond), "waiting until %s", description)
	}
}

// findLeaders returns the names of the leaders of the coordinator group and of the sequencer.
func (c *testCluster) findLeaders() (coordinator, sequencer string) {
	c.t.Helper()
	c.waitUntil("both groups have a leader", func() bool {
		status, _ := c.client.GetStatus(c.ctx)
		for _, member := range status.GetCoordinators() {
			if member.Group.IsLeader {
				coordinator = member.Node
			}
		}
		for _, member := range status.GetOutboxNodes() {
			if member.Groups[0].IsLeader {
				sequencer = member.Node
			}
		}
		return coordinator != "" && sequencer != ""
	})
	return coordinator, sequencer
}

// crashNodes kills nodes together and starts them again.
func (c *testCluster) crashNodes(names ...string) {
	c.t.Helper()
	for _, name := range names {
		require.NoError(c.t, c.Kill(name))
	}
	for _, name := range names {
		require.NoError(c.t, c.Start(name))
	}
	require.NoError(c.t, c.WaitUntilServing(c.ctx, names...))
}

func newNode(id, text string) *genpinv1.Event {
	properties := &structpb.Struct{Fields: map[string]*structpb.Value{"text": structpb.NewStringValue(text)}}
	return &genpinv1.Event{Change: &genpinv1.Event_PutNode{PutNode: &genpinv1.PutNode{Id: id, Type: "item", Properties: properties}}}
}

func newEdge(sourceID, targetID string) *genpinv1.Event {
	return &genpinv1.Event{Change: &genpinv1.Event_PutEdge{PutEdge: &genpinv1.PutEdge{SourceId: sourceID, Type: "has", TargetId: targetID}}}
}
