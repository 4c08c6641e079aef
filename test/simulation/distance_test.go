package simulation_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/test/simulation"
)

// With the profile of one site, the gateways never pass their health check at this distance.
func TestDistantSitesServeAndKeepTheirLeadersWithMeasuredTimeouts(t *testing.T) {
	t.Parallel()
	const roundTrip = 180 * time.Millisecond
	// No two outbox nodes or coordinators share a site. All other nodes are at one more.
	assignSites := func(config *cluster.Config) {
		for _, spec := range config.ListNodes() {
			spec.Site = spec.Name
			if spec.Role == cluster.RoleStore || spec.Role == cluster.RoleGateway {
				spec.Site = "readers"
			}
		}
	}
	simulation.Run(t, simulation.Options{IsStopped: true, Configure: assignSites}, func(c *simulation.Cluster) {
		members := c.ListNodes("outbox", "coordinator")
		for index, member := range members {
			c.SetRoundTrip([]string{member}, append([]string{"store", "gateway"}, members[:index]...), roundTrip)
		}
		c.Start("all")
		c.WaitUntilServing("all")
		sequencerLeader := waitForGroupLeader(c, "sequencer", "", simulation.RecoveryTimeout)
		coordinatorLeader := waitForGroupLeader(c, "coordinator", "", simulation.RecoveryTimeout)
		for index := range 5 {
			c.WaitForOutput("append -", fmt.Sprintf(`{"put_node": {"id": "a", "type": "type-%d"}}`, index), "")
			c.WaitUntil(3*time.Second, func(context.Context) error {
				output, err := c.RunCommand("read a --omit-features", "")
				if err == nil && !strings.Contains(output, fmt.Sprint("type-", index)) {
					err = fmt.Errorf("the read returned %s", output)
				}
				return err
			})
		}
		require.Equal(c.T, sequencerLeader, waitForGroupLeader(c, "sequencer", "", time.Second))
		require.Equal(c.T, coordinatorLeader, waitForGroupLeader(c, "coordinator", "", time.Second))
	})
}
