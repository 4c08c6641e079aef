package simulation_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/test/simulation"
)

// declareSource repeats OpenStream for a new source until it succeeds, for at most timeout.
func declareSource(c *simulation.Cluster, stream string, timeout time.Duration) {
	c.T.Helper()
	c.WaitUntil(timeout, func(context.Context) error {
		producer, err := c.Client.OpenProducer(c.T.Context(), stream, client.FollowSource())
		if err == nil {
			producer.Close()
		}
		return err
	})
}

func TestIsolatedSiteAnswersNoBoundedReadOnceASourceIsDeclared(t *testing.T) {
	const maxStaleness = 90 * time.Second
	runAtSites(t, simulation.Options{}, simulation.SiteRoundTrips, func(c *simulation.Cluster) {
		gateway := c.Config.FindNode("gateway-2")
		_, err := readAtGateway(c, gateway, maxStaleness)
		require.NoError(c.T, err)
		time.Sleep(time.Second)
		c.Isolate("site-2")
		time.Sleep(maxStaleness - 10*time.Second)
		_, err = readAtGateway(c, gateway, maxStaleness)
		require.NoError(c.T, err, "the site serves the bound that its clients use")

		declareSource(c, "source", maxStaleness)
		_, err = readAtGateway(c, gateway, time.Hour)
		require.ErrorContains(c.T, err, "no majority of the coordinators")
	})
}

func TestDeclarationWaitsForAGatewayThatOnlyAnEarlierLeaderKnew(t *testing.T) {
	t.Parallel()
	configure := func(config *cluster.Config) { config.GrantWindow = 20 * time.Second }
	simulation.Run(t, simulation.Options{Configure: configure}, func(c *simulation.Cluster) {
		time.Sleep(time.Second)
		gateway := c.AddNode(cluster.Node{Name: "unlisted", Role: cluster.RoleGateway})
		c.Start(gateway.Name)
		c.WaitUntilServing(gateway.Name)
		time.Sleep(time.Second)
		c.Cut([]string{gateway.Name}, []string{"coordinator"})
		for _, name := range c.ListNodes("coordinator") {
			c.Kill(name)
			c.Start(name)
			c.WaitUntilServing(name)
		}
		_, err := readAtGateway(c, gateway, time.Hour)
		require.NoError(c.T, err)

		declareSource(c, "source", simulation.RecoveryTimeout)
		_, err = readAtGateway(c, gateway, time.Hour)
		require.ErrorContains(c.T, err, "no majority of the coordinators")
	})
}
