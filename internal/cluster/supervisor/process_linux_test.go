package supervisor

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bilmora/genpin/internal/cluster"
)

func TestChildRunsOnItsCPUs(t *testing.T) {
	var allowed unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	cpu := 0
	for !allowed.IsSet(cpu) {
		cpu++
	}
	ctx, supervisor, _ := newSupervisor(t, Options{GetCPUs: func(*cluster.Node) []int { return []int{cpu} }})
	startNode(ctx, t, supervisor)
	assert.Contains(t, supervisor.ReadLogTail(nodeName), "cpu_count=1\n")
}
