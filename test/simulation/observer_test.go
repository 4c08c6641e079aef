package simulation_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/test/simulation"
)

// The read-only site-2 has two replicas of every shard.
func TestObserverLetsOneCopyOfTheLogEnterAReadOnlySite(t *testing.T) {
	assignSites := func(config *cluster.Config) {
		for _, spec := range config.ListNodes() {
			if spec.Role == cluster.RoleStore && spec.Site == "site-1" {
				spec.Site = "site-2"
			} else if spec.Role.HasRaftGroups() && spec.Site == "site-2" {
				spec.Site = "site-1"
			}
		}
	}
	runAtSites(t, simulation.Options{Configure: assignSites}, simulation.SiteRoundTrips, func(c *simulation.Cluster) {
		receivers := c.ListNodes("site-2")
		countCopies := func() float64 {
			byteCount := -c.CountBytes([]string{"outbox-0", "outbox-1", "outbox-2"}, receivers)
			since := time.Now().Add(time.Second)
			load := recordSiteLoad(c, 500*time.Millisecond, allSites, func() { time.Sleep(3 * time.Second) })
			load.requireLatency("site-2", boundedRead, since, 6*time.Millisecond)
			load.requireVisibility(since, 400*time.Millisecond)
			byteCount += c.CountBytes([]string{"outbox-0", "outbox-1", "outbox-2"}, receivers)
			appendCount := 0
			for _, site := range allSites[:2] {
				appendCount += len(load.listCalls(site, appendCall, time.Time{}))
			}
			copyCount := float64(byteCount) / float64(appendCount*appendPayloadBytes)
			c.T.Logf("%.2f copies of the log enter site-2", copyCount)
			return copyCount
		}
		require.Greater(c.T, countCopies(), 2.0)

		c.AddMember(cluster.Node{Name: "observer", Role: cluster.RoleOutbox, Site: "site-2"}, "--observer")
		for _, spec := range c.Config.ListNodes() {
			c.Platform.SetRoundTrip("observer", spec.Name, simulation.SiteRoundTrips[2][spec.Site[len("site-")]-'0'])
		}
		receivers = append(receivers, "observer")
		time.Sleep(12 * time.Second) // A host looks for a nearer member every 4 to 8 s.
		require.Less(c.T, countCopies(), 1.3)

		load := recordSiteLoad(c, time.Second, allSites, func() {
			c.CutPower("observer")
			time.Sleep(4 * time.Second)
		})
		load.requireAvailability("site-1")
		load.requireLatency("site-2", boundedRead, time.Time{}, time.Second)
	})
}

func TestObserverChangesNoQuorumAndNoRecovery(t *testing.T) {
	runLostMemberScenario(t, 3, func(c *lostMemberCluster) {
		c.requireService()
		c.AddMember(cluster.Node{Name: "observer", Role: cluster.RoleOutbox}, "--observer")
		c.WaitUntilServing("observer")
		require.Regexp(c.T, `observer +outbox set 0 .* observing`, c.RunMemberCommand("list"))
		c.Audit(func() {
			c.CutPower("observer")
			waitForRedundancy(c.Cluster, 3, 1)
			c.CutPower("outbox-0", "outbox-1", "outbox-2")
			c.Start("outbox-0", "outbox-1", "outbox-2")
			c.WaitUntilServing("outbox-0", "outbox-1", "outbox-2")

			c.EraseDisks("observer")
			c.Start("observer")
			c.WaitUntilServing("observer")
			c.ReplaceMember("observer", "successor", "")
			c.Kill("observer")
			c.WaitUntilServing("successor")
			time.Sleep(2 * time.Second)
		})
		require.Equal(c.T, 1, strings.Count(c.RunMemberCommand("list"), "observing"))
		require.NotContains(c.T, c.ReadLog("outbox-0"), "the voters have changed")
		c.RunMemberCommand("remove successor")
		c.requireService()
	})
}
