package outbox

import (
	"bytes"
	"context"
	"encoding/hex"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/fault/faultpb"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

// faultyProxy forwards TCP connections. A Raft stream is silent from the next increment of silenceCount on: its bytes are
// acknowledged and discarded.
type faultyProxy struct {
	silenceCount atomic.Int32
	// isSlow limits each Raft stream to 2 MB/s.
	isSlow  atomic.Bool
	running sync.WaitGroup
}

// interpose listens at the address of spec, and moves the node to listenAddress.
func (p *faultyProxy) interpose(c *testCluster, spec *cluster.Node, listenAddress string) {
	spec.ListenAddress = listenAddress
	listener, err := nodetest.GetNetwork().Listen(spec.Address)
	require.NoError(c.t, err)
	context.AfterFunc(c.ctx, func() { listener.Close() })
	c.t.Cleanup(p.running.Wait)
	p.running.Go(func() {
		for {
			inbound, err := listener.Accept()
			if err != nil {
				return
			}
			outbound, err := nodetest.GetNetwork().Dial(c.ctx, listenAddress)
			if err != nil {
				inbound.Close()
				continue
			}
			context.AfterFunc(c.ctx, func() { inbound.Close(); outbound.Close() })
			isRaft, countAtOpen := &atomic.Bool{}, p.silenceCount.Load()
			p.running.Go(func() { p.forwardBytes(inbound, outbound, isRaft, countAtOpen) })
			p.running.Go(func() { p.forwardBytes(outbound, inbound, isRaft, countAtOpen) })
		}
	})
}

func (p *faultyProxy) forwardBytes(source, destination net.Conn, isRaft *atomic.Bool, countAtOpen int32) {
	for buffer := make([]byte, 64<<10); ; {
		count, err := source.Read(buffer)
		if bytes.Contains(buffer[:count], []byte("ReplicationService%2FSend")) {
			isRaft.Store(true)
		}
		if isRaft.Load() && p.silenceCount.Load() != countAtOpen {
			_, _ = io.Copy(io.Discard, source)
			return
		}
		if isRaft.Load() && p.isSlow.Load() {
			time.Sleep(time.Duration(count) * time.Second / 2e6)
		}
		if _, writeErr := destination.Write(buffer[:count]); err != nil || writeErr != nil {
			destination.Close()
			return
		}
	}
}

func startProxiedCluster(t *testing.T) (*testCluster, *faultyProxy) {
	proxy := &faultyProxy{}
	c := startCluster(t, threeNodes, func(c *testCluster) {
		unusedNodes := nodetest.NewConfig(t, threeNodes).ListOutboxNodes()
		for index, spec := range c.config.ListOutboxNodes() {
			proxy.interpose(c, spec, unusedNodes[index].Address)
		}
	})
	return c, proxy
}

func TestLargeEntryCrossesSlowRaftConnections(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c, proxy := startProxiedCluster(t)
		request := newAppend(c.openStream("large"), 1, 1)
		random, padding := rand.NewChaCha8([32]byte{}), make([]byte, 450<<10)
		for _, event := range request.Transactions[0].Events {
			_, _ = random.Read(padding)
			event.GetPutEdge().Properties = &structpb.Struct{Fields: map[string]*structpb.Value{"padding": structpb.NewStringValue(hex.EncodeToString(padding))}}
		}
		proxy.isSlow.Store(true)
		c.waitUntil("the entry is committed", func() bool {
			_, err := c.clients[0].Append(c.ctx, request)
			require.True(t, err == nil || isOutcomeUnknown(err), "error: %v", err)
			return err == nil
		})
	})
}

func TestSilentRaftConnectionsAreReplaced(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c, proxy := startProxiedCluster(t)
		stream := c.openStream("silenced")
		proxy.silenceCount.Add(1)
		requireCall(c, testClient.Append, newAppend(stream, 1, 1))
	})
}

func TestPartitionLeaderThatIsCutFromTheSequencerHandsOver(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, twoSets)
		stream := c.openStream(c.findStreamName(3))
		// The preferred leader of partition 3 is the first member of set 1.
		const leader = 3
		c.waitUntil("the preferred member leads", func() bool { return c.findLeader("partition-3") == leader })
		sequencerSet := listSetMembers(&c.config.Outbox, 0)
		c.nodes[leader].SetFaults(&faultpb.SetFaultsRequest{Partition: &faultpb.NetworkPartition{BlockedSenders: sequencerSet, BlockedReceivers: sequencerSet}})
		requireCall(c, testClient.Append, newAppend(stream, 1, 1))
		c.clearFaults(leader)
		c.waitUntil("the preferred member leads again", func() bool { return c.findLeader("partition-3") == leader })
	})
}

func TestSequencerLeaderThatIsCutFromItsCallersHandsOver(t *testing.T) {
	t.Parallel()
	for _, callers := range []string{"coordinators", "set 1"} {
		t.Run(callers, func(t *testing.T) {
			nodetest.Simulate(t, func(t *testing.T) {
				c := startCluster(t, twoSets)
				names := listSetMembers(&c.config.Outbox, 1)
				if callers == "coordinators" {
					names = []string{c.config.Coordinators[0].Name}
					nodetest.Start(t, c.config, names[0], func(ctx context.Context, n *node.Node) error { return n.Serve(ctx) }, vfs.NewMem())
				}
				stream := c.openStream(c.findStreamName(3))
				leader := c.findLeader("sequencer")
				c.nodes[leader].SetFaults(&faultpb.SetFaultsRequest{Partition: &faultpb.NetworkPartition{BlockedSenders: names, BlockedReceivers: names}})
				c.waitUntil("another member leads", func() bool { return c.findLeader("sequencer") != leader })
				requireCall(c, testClient.Append, newAppend(stream, 1, 1))
			})
		})
	}
}

func TestSequencerLeaderWithASlowLinkHandsOver(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, twoSets)
		stream := c.openStream(c.findStreamName(3))
		leader := c.findLeader("sequencer")
		c.nodes[leader].SetFaults(&faultpb.SetFaultsRequest{SendDelay: durationpb.New(170 * time.Millisecond)})
		c.waitUntil("another member leads", func() bool { return c.findLeader("sequencer") != leader })
		requireCall(c, testClient.Append, newAppend(stream, 1, 1))
	})
}

// No coordinator runs here, so probes of the coordinators show no difference, as beside a coordinator on the leader's machine.
func TestSequencerLeaderWithASlowLinkToItsPeersHandsOver(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, threeNodes)
		stream := c.openStream("delayed")
		leader := c.findLeader("sequencer")
		// A sudden delay is a gap in the heartbeats, which may cause an election.
		for delay := 10 * time.Millisecond; delay <= 200*time.Millisecond; delay += 10 * time.Millisecond {
			c.nodes[leader].SetFaults(&faultpb.SetFaultsRequest{SendDelay: durationpb.New(delay)})
			time.Sleep(50 * time.Millisecond)
		}
		c.waitUntil("another member leads", func() bool { return c.findLeader("sequencer") != leader })
		requireCall(c, testClient.Append, newAppend(stream, 1, 1))
	})
}

func TestOneOffAppendsAvoidAPartitionWithoutAReachableLeader(t *testing.T) {
	nodetest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, twoSets, func(c *testCluster) { c.config.Outbox.PartitionCount = 4 })
		const cutLeader, follower, otherLeader = 3, 4, 5
		c.waitUntil("the preferred members lead", func() bool {
			return c.findLeader("partition-3") == cutLeader && c.findLeader("partition-2") == otherLeader
		})
		names := []string{c.config.ListOutboxNodes()[cutLeader].Name}
		c.nodes[follower].SetFaults(&faultpb.SetFaultsRequest{Partition: &faultpb.NetworkPartition{BlockedSenders: names, BlockedReceivers: names}})
		request := &genpinv1.AppendRequest{Transactions: []*genpinv1.Transaction{{Events: newEdges("one-off", edgeSources...)}}}
		successCount := 0
		c.waitUntil("six appends in a row succeed", func() bool {
			successCount++
			if _, err := c.clients[follower].Append(c.ctx, request); err != nil {
				successCount = 0
			}
			return successCount == 6
		})
	})
}
