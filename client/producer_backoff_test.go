package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDiskFullDelayGrowsUntilTheRefusalsEnd(t *testing.T) {
	var backoff diskFullBackoff
	now := time.Now()
	require.Equal(t, retryDelay, backoff.getNextDelay(now))
	require.Equal(t, 2*retryDelay, backoff.getNextDelay(now))
	for range 10 {
		now = now.Add(backoff.getNextDelay(now))
	}
	require.Equal(t, maxDiskFullDelay, backoff.getNextDelay(now))
	require.Equal(t, retryDelay, backoff.getNextDelay(now.Add(time.Minute)))
}
