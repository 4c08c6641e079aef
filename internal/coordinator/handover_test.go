package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/coordinatorpb"
)

func TestShardSuccessorIsNotWorseForTheGateways(t *testing.T) {
	callers := &coordinatorpb.ListRecentCallersResponse{Nodes: []string{"graph-0"}}
	require.True(t, isShardSuccessor(callers, nil, false), "a member of an earlier release omits can_serve_gateway")
	require.False(t, isShardSuccessor(callers, callers.Nodes, false))
	require.False(t, isShardSuccessor(nil, nil, false))
	callers.CanServeGateway = new(false)
	require.False(t, isShardSuccessor(callers, nil, false))
	require.True(t, isShardSuccessor(callers, nil, true))
}

func TestShardBackoffDoublesOnceForEachTerm(t *testing.T) {
	var backoff shardBackoff
	for index, expectedMilliseconds := range []time.Duration{0, 500, 1000, 2000, 4000, 8000, 8000} {
		term := uint64(index + 1)
		require.Equal(t, expectedMilliseconds*time.Millisecond, backoff.getDelay(term))
		backoff.recordHandover(term)
		backoff.recordHandover(term)
		require.Zero(t, backoff.getDelay(term))
	}
}
