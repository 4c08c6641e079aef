package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/coordinatorpb"
)

func TestShardSuccessorHasAnUnheardCaller(t *testing.T) {
	callers := &coordinatorpb.ListRecentCallersResponse{Nodes: []string{"graph-0"}}
	require.True(t, hasUnheardCaller(callers, nil))
	require.False(t, hasUnheardCaller(callers, callers.Nodes))
	require.False(t, hasUnheardCaller(nil, nil))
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
