package rebuild

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
)

// K1405
func TestDrainedHostWithShardsInTheFileIsRefused(t *testing.T) {
	leader := &genpinv1.CoordinatorStatus{Hosts: []*genpinv1.HostStatus{{Node: "drained", IsDrained: true}, {Node: "new"}}}
	shards := cluster.ShardList{0}
	require.NoError(t, checkHostsAreNotDrained([]*cluster.Node{{Name: "new", Shards: shards}, {Name: "drained"}}, leader))
	require.ErrorContains(t, checkHostsAreNotDrained([]*cluster.Node{{Name: "drained", Shards: shards}}, leader), "has been drained")
}
