package node_test

import (
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

func TestCallsFromAnotherLayoutAreRefused(t *testing.T) {
	config := nodetest.NewConfig(t, cluster.Shape{OutboxSetCount: 2, OutboxNodeCount: 3, CoordinatorCount: 3})
	_, echo := startServices(t, config, "graph-0-0")
	for expected, change := range map[string]func(*cluster.Config){
		`graph_shard_count is "2", expected "1"`: func(c *cluster.Config) { c.Stores.Graph.ShardCount++ },
		`partition_count is "99"`:                func(c *cluster.Config) { c.Outbox.PartitionCount = 99 },
		`outbox_set_count is "1", expected "2"`:  func(c *cluster.Config) { c.Outbox.Sets = c.Outbox.Sets[:1] },
		`coordinators is "coordinator-0"`:        func(c *cluster.Config) { c.Coordinators = c.Coordinators[:1] },
		`coordinators is "60 names with checksum`: func(c *cluster.Config) {
			c.Coordinators = nil
			for index := range 60 {
				c.Coordinators = append(c.Coordinators, &cluster.Node{Name: fmt.Sprint(strings.Repeat("c", 60), index)})
			}
		},
		`outbox_members is`: func(c *cluster.Config) { c.Outbox.Sets = []cluster.OutboxSet{c.Outbox.Sets[1], c.Outbox.Sets[0]} },
	} {
		changed := *config
		change(&changed)
		connection := nodetest.Dial(t, &changed, "graph-0-0")
		err := callEcho(connection, testTimeout)
		assert.Equal(t, apierror.IdentityMismatch, apierror.GetReason(err))
		assert.ErrorContains(t, err, expected)

		stream, err := genpinv1.NewStoreServiceClient(connection).Read(t.Context())
		require.NoError(t, err)
		_, err = stream.Recv()
		assert.ErrorContains(t, err, expected, "a direct stream")
	}
	assert.Zero(t, echo.callCount.Load())
}

func TestPermittedChangesKeepTheLayout(t *testing.T) {
	config := nodetest.NewConfig(t, cluster.Shape{CoordinatorCount: 3})
	startServices(t, config, "graph-0-0")
	changed := *config
	changed.Gateways = append(slices.Clone(config.Gateways), &cluster.Node{Name: "added-gateway"})
	changed.Stores.Feature.Replicas = []*cluster.Node{{Name: "added-host", Shards: cluster.ShardList{0}}}
	changed.Coordinators = []*cluster.Node{config.Coordinators[2], config.Coordinators[1], {Name: config.Coordinators[0].Name, Address: "moved.example:1"}}
	changed.LeaseTTL *= 2
	require.NoError(t, callEcho(nodetest.Dial(t, &changed, "graph-0-0"), testTimeout))
}

// startForwarder returns an address that leads each new connection to target, as a host name does.
func startForwarder(t *testing.T, target *atomic.Pointer[string]) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	forward := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		destination.Close()
	}
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			server, err := net.Dial("tcp", *target.Load())
			if err != nil {
				caller.Close()
				continue
			}
			go forward(caller, server)
			go forward(server, caller)
		}
	}()
	return listener.Addr().String()
}

func TestConnectionToWrongNodeIsReplaced(t *testing.T) {
	config := nodetest.NewConfig(t, cluster.Shape{})
	wrong, _ := startServices(t, config, "feature-0-0")
	right, _ := startServices(t, config, "graph-0-0")
	var target atomic.Pointer[string]
	target.Store(&wrong.Spec.Address)
	connection, err := wrong.DialNode("graph-0-0", startForwarder(t, &target))
	require.NoError(t, err)
	require.Equal(t, apierror.IdentityMismatch, apierror.GetReason(callEcho(connection, testTimeout)))

	target.Store(&right.Spec.Address)
	require.Eventually(t, func() bool { return callEcho(connection, testTimeout) == nil }, testTimeout, 5*time.Millisecond)
}
