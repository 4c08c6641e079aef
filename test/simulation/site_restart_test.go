package simulation_test

import (
	"testing"
	"time"

	"github.com/bilmora/genpin/test/simulation"
)

// The two remaining sites are 66 ms apart, and neither is a majority, so the restart stops the set.
func TestLeaderRestartsWhileASiteIsLost(t *testing.T) {
	runAtSites(t, simulation.Options{}, simulation.SiteRoundTrips, func(c *simulation.Cluster) {
		c.CutPower("site-0")
		time.Sleep(6 * time.Second) // A member is demoted after 5 s, and polling the status is expensive.
		c.WaitForOutput("status", "", "outbox-0 is unreachable and its demotion is complete")
		leader := waitForGroupLeader(c, "sequencer", "", simulation.RecoveryTimeout).name
		other := map[string]string{"outbox-1": "site-2", "outbox-2": "site-1"}[leader]
		load := recordSiteLoad(c, time.Second, []string{other}, func() {
			time.Sleep(time.Second)
			c.Kill(leader)
			c.Start(leader)
			time.Sleep(3 * time.Second)
		})
		load.requireAvailability(other)
	})
}
