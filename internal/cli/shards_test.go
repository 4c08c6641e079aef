package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

func TestRepeatedDrainWaitsWhileItsHostIsDisconnected(t *testing.T) {
	const store = genpinv1.Store_STORE_GRAPH
	arrival := &genpinv1.ShardMove{Store: store, Node: "new", Phase: genpinv1.ShardMovePhase_SHARD_MOVE_PHASE_COPYING}
	leader := &genpinv1.CoordinatorStatus{Moves: []*genpinv1.ShardMove{arrival, {Store: genpinv1.Store_STORE_FEATURE, Node: "feature"}}}
	request, unchanged := &genpinv1.MoveShardsRequest{From: []string{"old"}}, &genpinv1.MoveShardsResponse{Store: store}
	require.Equal(t, []*genpinv1.ShardMove{arrival}, listConcernedMoves(leader, request, unchanged))

	// A connected host that has no move has given all its shards up.
	leader.Hosts = []*genpinv1.HostStatus{{Node: "old", Store: store}}
	require.Empty(t, listConcernedMoves(leader, request, unchanged))
}
