package simulation_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/test/simulation"
)

func runWithThreeGateways(t *testing.T, scenario func(*simulation.Cluster)) {
	t.Parallel()
	shape := simulation.DefaultShape
	shape.GatewayCount = 3
	simulation.Run(t, simulation.Options{Shape: shape, UsesTLS: true}, scenario)
}

// cutEachCoordinatorFromOneGateway leaves no member that every gateway reaches.
func cutEachCoordinatorFromOneGateway(c *simulation.Cluster) {
	for index := range 3 {
		c.Cut([]string{fmt.Sprint("coordinator-", index)}, []string{fmt.Sprint("gateway-", index)})
	}
}

func requireDefaultReadsAtEveryGateway(c *simulation.Cluster) {
	c.T.Helper()
	for range 30 {
		for _, gateway := range c.Config.Gateways {
			_, err := readAtGateway(c, gateway, 0)
			require.NoError(c.T, err, gateway.Name)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// K1395
func TestGatewayThatIsCutFromTheLeaderServesDefaultReads(t *testing.T) {
	runWithThreeGateways(t, func(c *simulation.Cluster) {
		time.Sleep(time.Second)
		cutEachCoordinatorFromOneGateway(c)
		requireDefaultReadsAtEveryGateway(c)

		// A gateway that starts needs the leader's routes too.
		c.Kill("gateway")
		c.Start("gateway")
		c.WaitUntilServing("gateway")
		requireDefaultReadsAtEveryGateway(c)

		leader := waitForGroupLeader(c, "coordinator", "", simulation.RecoveryTimeout).name
		c.Kill(leader)
		time.Sleep(time.Second)
		c.Start(leader)
		c.WaitUntilServing("all")
		requireDefaultReadsAtEveryGateway(c)

		declareSource(c, "source", 5*time.Second)
		for _, gateway := range c.Config.Gateways {
			_, err := readAtGateway(c, gateway, time.Hour)
			require.ErrorContains(c.T, err, "is unknown", gateway.Name)
		}
	})
}

// K1930. The first slow answer ends the relay, whose confirmations the requests in transit still name.
func TestDeclarationWaitsForAGatewayWhoseRelayHasEnded(t *testing.T) {
	runWithThreeGateways(t, func(c *simulation.Cluster) {
		time.Sleep(time.Second)
		leader := waitForGroupLeader(c, "coordinator", "", simulation.RecoveryTimeout).name
		c.SetRoundTrip([]string{leader}, []string{"gateway-2"}, 1800*time.Millisecond)
		time.Sleep(2100 * time.Millisecond)
		declareSource(c, "source", simulation.RecoveryTimeout)
		_, err := readAtGateway(c, c.Config.FindNode("gateway-2"), time.Hour)
		require.Error(c.T, err)
	})
}

func TestAuditWithRelayedConfirmations(t *testing.T) {
	runWithThreeGateways(t, func(c *simulation.Cluster) {
		c.Audit(func() {
			time.Sleep(time.Second)
			cutEachCoordinatorFromOneGateway(c)
			for _, name := range c.ListNodes("coordinator") {
				time.Sleep(2 * time.Second)
				c.Pause(name)
				time.Sleep(time.Second)
				c.Resume(name)
			}
			time.Sleep(2 * time.Second)
			c.Heal()
			c.WaitUntilServing("all")
		})
	})
}
