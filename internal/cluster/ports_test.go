package cluster

import (
	"net"
	"os/exec"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPortBlocksOutsideTheEphemeralRangeComeFirst(t *testing.T) {
	const lowest, highest = 16390, 30000
	blocks := listPortBlocks(lowest, highest)
	isEphemeral := func(firstPort int) bool { return firstPort+portBlockSize > lowest && firstPort <= highest }
	index := slices.IndexFunc(blocks, isEphemeral)
	if len(blocks) != portBlockCount || index <= 0 || slices.ContainsFunc(blocks[index:], func(firstPort int) bool { return !isEphemeral(firstPort) }) {
		t.Errorf("the first ephemeral block of %d is at index %d: expected every other block before it", len(blocks), index)
	}
}

func TestProbedAddressIsFreeWhileChildProcessesStart(t *testing.T) {
	nodes, config := []*Node{{}}, &Config{}
	require.NoError(t, config.AssignPorts(nodes))
	defer config.ReleasePorts()
	var group sync.WaitGroup
	defer group.Wait()
	finished := make(chan struct{})
	group.Go(func() {
		defer close(finished)
		for range 200 {
			assert.NoError(t, exec.Command("true").Run())
		}
	})
	for {
		select {
		case <-finished:
			listener, err := net.Listen("tcp", nodes[0].Address)
			require.NoError(t, err)
			defer listener.Close()
			require.False(t, IsAddressFree(nodes[0].Address))
			return
		default:
			require.True(t, IsAddressFree(nodes[0].Address), "an earlier probe keeps the address in use")
		}
	}
}
