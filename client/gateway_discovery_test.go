package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

func TestOnlyAClientThatHadEveryGatewayFollowsTheList(t *testing.T) {
	for _, configured := range [][]string{{"a"}, {"proxy"}, {"a", "proxy"}} {
		directory := gatewayDirectory{configured: configured}
		for _, listed := range [][]string{nil, {"a", "b"}, {"b", "c"}} {
			require.Equal(t, configured, directory.selectAddresses(listed))
		}
	}
	directory := gatewayDirectory{configured: []string{"a", "b"}}
	require.Equal(t, []string{"a", "b"}, directory.selectAddresses([]string{"b", "a"}))
	require.Equal(t, []string{"a", "b", "c"}, directory.selectAddresses([]string{"b", "c"}))
	require.Equal(t, []string{"a", "b", "d"}, directory.selectAddresses([]string{"d"}))
}

func TestClientOutlivesEveryGatewayThatItWasGiven(t *testing.T) {
	t.Parallel()
	current := startSiteServer(t, "", 0)
	current.listed.Store(&[]string{current.address})
	c, err := New(Options{Gateways: []string{current.address}})
	require.NoError(t, err)
	defer c.Close()
	c.gateways.startDiscovery = nil // the test refreshes instead
	directory := &gatewayDirectory{configured: c.options.Gateways}
	for range 4 {
		c.refreshGateways(directory)
		next := startSiteServer(t, "", 0)
		current.listed.Store(&[]string{current.address, next.address})
		next.listed.Store(&[]string{next.address})
		c.refreshGateways(directory)
		current.stop()
		current = next
		_, err := c.GetContext(t.Context(), &genpinv1.GetContextRequest{})
		require.NoError(t, err)
		_, err = c.GetSchema(t.Context())
		require.NoError(t, err)
	}
	c.reads.mutex.Lock()
	defer c.reads.mutex.Unlock()
	require.LessOrEqual(t, len(c.reads.gateways), 3, "the indexes of removed gateways are reused")
}
