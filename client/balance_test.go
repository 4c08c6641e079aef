package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadsLeaveASlowGatewayUntilItRecovers(t *testing.T) {
	const readsPerGateway = 4000
	c, err := New(Options{Gateways: []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3", "127.0.0.1:4"}})
	require.NoError(t, err)
	defer c.Close()
	slow := c.readStreams[c.gateways.endpoints[0]]
	countReads := func(slowLatency time.Duration) (count int) {
		for range readsPerGateway * len(c.readStreams) {
			if picked := c.pickReadStream(); picked == slow {
				count++
				picked.latency.addSample(slowLatency)
			} else {
				picked.latency.addSample(10 * time.Millisecond)
			}
		}
		return count
	}
	require.Equal(t, readsPerGateway, countReads(12*time.Millisecond))
	require.InDelta(t, readsPerGateway/4, countReads(50*time.Millisecond), readsPerGateway/10)
	require.InDelta(t, readsPerGateway, countReads(10*time.Millisecond), readsPerGateway/10)
}
