package outbox

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/fault/faultpb"
	"github.com/bilmora/genpin/internal/node/nodetest"
)

// silencingProxy forwards TCP connections. A Raft stream is silent from the next increment of silenceCount on: its bytes are
// acknowledged and discarded.
type silencingProxy struct {
	silenceCount atomic.Int32
	running      sync.WaitGroup
}

// interpose listens at the address of spec, and moves the node to listenAddress.
func (p *silencingProxy) interpose(c *testCluster, spec *cluster.Node, listenAddress string) {
	spec.ListenAddress = listenAddress
	listener, err := net.Listen("tcp", spec.Address)
	require.NoError(c.t, err)
	context.AfterFunc(c.ctx, func() { listener.Close() })
	c.t.Cleanup(p.running.Wait)
	p.running.Go(func() {
		for {
			inbound, err := listener.Accept()
			if err != nil {
				return
			}
			outbound, err := net.Dial("tcp", listenAddress)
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

func (p *silencingProxy) forwardBytes(source, destination net.Conn, isRaft *atomic.Bool, countAtOpen int32) {
	for buffer := make([]byte, 64<<10); ; {
		count, err := source.Read(buffer)
		if bytes.Contains(buffer[:count], []byte("ReplicationService%2FSend")) {
			isRaft.Store(true)
		}
		if isRaft.Load() && p.silenceCount.Load() != countAtOpen {
			_, _ = io.Copy(io.Discard, source)
			return
		}
		if _, writeErr := destination.Write(buffer[:count]); err != nil || writeErr != nil {
			destination.Close()
			return
		}
	}
}

func TestSilentRaftConnectionsAreReplaced(t *testing.T) {
	t.Parallel()
	var proxy silencingProxy
	c := startCluster(t, threeNodes, func(c *testCluster) {
		unusedNodes := nodetest.NewConfig(t, threeNodes).ListOutboxNodes()
		for index, spec := range c.config.ListOutboxNodes() {
			proxy.interpose(c, spec, unusedNodes[index].Address)
		}
	})
	stream := c.openStream("silenced")
	proxy.silenceCount.Add(1)
	requireCall(c, testClient.Append, newAppend(stream, 1, 1))
}

func TestPartitionLeaderThatIsCutFromTheSequencerHandsOver(t *testing.T) {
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
}
