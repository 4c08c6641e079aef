package simulation_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/test/simulation"
)

var allSites = []string{"site-0", "site-1", "site-2"}

// settleTime covers the measurement of the distances, and the move of the leaders.
const settleTime = 6 * time.Second

// runAtSites calls scenario with a cluster at three sites whose leaders have settled.
func runAtSites(t *testing.T, options simulation.Options, roundTrips [3][3]time.Duration, scenario func(*simulation.Cluster)) {
	t.Parallel()
	if options.Shape == (cluster.Shape{}) {
		options.Shape = simulation.SitesShape
	}
	options.IsStopped = true
	simulation.Run(t, options, func(c *simulation.Cluster) {
		c.Platform.SetSiteRoundTrips(c.Config, roundTrips)
		c.Start("all")
		c.WaitUntilServing("all")
		time.Sleep(settleTime)
		scenario(c)
	})
}

// findLeaderSite returns the site of the leaders of all groups, and fails unless that is one.
func findLeaderSite(c *simulation.Cluster) string {
	c.T.Helper()
	var sites []string
	for _, group := range []string{"coordinator", "sequencer", "partition-0"} {
		sites = append(sites, c.Config.FindNode(waitForGroupLeader(c, group, "", time.Second).name).Site)
	}
	require.Len(c.T, slices.Compact(slices.Clone(sites)), 1, "the leaders are at %v", sites)
	return sites[0]
}

// getNearestRoundTrip returns the round trip from one site to the nearest other one.
func getNearestRoundTrip(roundTrips [3][3]time.Duration, index int) time.Duration {
	return slices.Sorted(slices.Values(roundTrips[index][:]))[1]
}

func TestSitesMeetTheirLatencyTargets(t *testing.T) {
	const near, far = 2 * time.Millisecond, 60 * time.Millisecond
	for name, test := range map[string]struct {
		roundTrips    [3][3]time.Duration
		maxStaleness  time.Duration
		maxVisibility time.Duration
	}{
		"triangle":    {simulation.SiteRoundTrips, 500 * time.Millisecond, 400 * time.Millisecond},
		"one distant": {[3][3]time.Duration{{0, near, far}, {near, 0, far}, {far, far, 0}}, 500 * time.Millisecond, 200 * time.Millisecond},
		"equidistant": {[3][3]time.Duration{{0, far, far}, {far, 0, far}, {far, far, 0}}, time.Second, 600 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runAtSites(t, simulation.Options{}, test.roundTrips, func(c *simulation.Cluster) {
				since := time.Now().Add(time.Second)
				load := recordSiteLoad(c, test.maxStaleness, allSites, func() { time.Sleep(8 * time.Second) })
				for index, site := range allSites {
					load.requireReadLatencies(site, since, getNearestRoundTrip(test.roundTrips, index))
				}
				load.requireVisibility(since, test.maxVisibility)
				load.requireLinearizableReads()
				requireOneCopyOfTheLog(c, test.maxStaleness)
			})
		})
	}
}

// requireOneCopyOfTheLog runs the load with and without payloads, which separates the copies of the log that enter each
// site from the constant.
func requireOneCopyOfTheLog(c *simulation.Cluster, maxStaleness time.Duration) {
	const duration, maxConstantBytesPerSecond = 2 * time.Second, 200_000
	measureInboundBytes := func(payloadBytes int) (byteCounts [3]int, logBytes int) {
		countBytes := func(index int) int {
			return c.CountBytes(slices.Delete(slices.Clone(allSites), index, index+1), allSites[index:index+1])
		}
		for index := range allSites {
			byteCounts[index] = -countBytes(index)
		}
		load := recordSiteLoadWithPayload(c, maxStaleness, payloadBytes, allSites, func() { time.Sleep(duration) })
		for index, site := range allSites {
			byteCounts[index] += countBytes(index)
			logBytes += payloadBytes * len(load.listCalls(site, appendCall, time.Time{}))
		}
		return byteCounts, logBytes
	}
	constantBytes, _ := measureInboundBytes(0)
	totalBytes, logBytes := measureInboundBytes(appendPayloadBytes)
	for index, site := range allSites {
		copyCount := float64(totalBytes[index]-constantBytes[index]) / float64(logBytes)
		constantRate := float64(constantBytes[index]) / duration.Seconds()
		c.T.Logf("%.2f copies of the log enter %s, and %.0f other bytes/s", copyCount, site, constantRate)
		require.Less(c.T, copyCount, 1.1)
		require.Less(c.T, constantRate, float64(maxConstantBytesPerSecond))
	}
}

func TestFirstReadOfASchemaStaysAtItsSite(t *testing.T) {
	runAtSites(t, simulation.Options{}, simulation.SiteRoundTrips, func(c *simulation.Cluster) {
		for _, gateway := range c.Config.Gateways {
			startTime := time.Now()
			_, err := readAtGateway(c, gateway, time.Second)
			require.NoError(c.T, err)
			require.Less(c.T, time.Since(startTime), 6*time.Millisecond, gateway.Name)
		}
	})
}

func TestLeadersMoveToThePreferredSiteUnderLoad(t *testing.T) {
	options := simulation.Options{Configure: func(config *cluster.Config) { config.PreferredSite = "site-2" }}
	runAtSites(t, options, simulation.SiteRoundTrips, func(c *simulation.Cluster) {
		require.Equal(c.T, "site-2", findLeaderSite(c))
		c.Kill("outbox-2", "coordinator-2")
		time.Sleep(2 * time.Second)
		load := recordSiteLoad(c, time.Second, allSites[:2], func() {
			c.Start("all")
			time.Sleep(settleTime + 2*time.Second)
			require.Equal(c.T, "site-2", findLeaderSite(c))
		})
		load.requireAvailability("site-0")
	})
}

func TestLossOfEachSite(t *testing.T) {
	for index, lost := range allSites {
		t.Run(lost, func(t *testing.T) {
			runAtSites(t, simulation.Options{}, simulation.SiteRoundTrips, func(c *simulation.Cluster) {
				require.Equal(c.T, "site-0", findLeaderSite(c))
				others := slices.Delete(slices.Clone(allSites), index, index+1)
				getTerm := func(group string) uint64 { return waitForGroupLeader(c, group, "", 3*time.Second).term }
				initialTerms := map[string]uint64{"coordinator": getTerm("coordinator"), "sequencer": getTerm("sequencer")}
				var since time.Time
				load := recordSiteLoad(c, time.Second, others, func() {
					time.Sleep(time.Second)
					c.CutPower(lost)
					since = time.Now().Add(2 * time.Second)
					time.Sleep(7 * time.Second)
				})
				for group, term := range initialTerms {
					require.LessOrEqual(c.T, getTerm(group), term+1, "the vote of the %s group was split", group)
				}
				for _, site := range others {
					load.requireAvailability(site)
					load.requireReadLatencies(site, since, simulation.SiteRoundTrips[(index+1)%3][(index+2)%3])
				}
				load.requireLinearizableReads()
			})
		})
	}
}

func TestOneCutLinkLeavesEverySiteAvailable(t *testing.T) {
	for _, link := range [][2]int{{0, 1}, {0, 2}, {2, 0}, {1, 2}} {
		t.Run(fmt.Sprintf("from %d to %d", link[0], link[1]), func(t *testing.T) {
			runAtSites(t, simulation.Options{}, simulation.SiteRoundTrips, func(c *simulation.Cluster) {
				third := 3 - link[0] - link[1]
				var since time.Time
				load := recordSiteLoad(c, time.Second, allSites, func() {
					time.Sleep(time.Second)
					c.DropTraffic([]string{allSites[link[0]]}, []string{allSites[link[1]]})
					since = time.Now().Add(2 * time.Second)
					time.Sleep(8 * time.Second)
				})
				roundTrips := simulation.SiteRoundTrips[third]
				roundTrips[third] = getNearestRoundTrip(simulation.SiteRoundTrips, third)
				for index, site := range allSites {
					load.requireAvailability(site)
					load.requireReadLatencies(site, since, roundTrips[index])
					load.requireLatency(site, appendCall, since, 300*time.Millisecond)
				}
				load.requireLinearizableReads()

				load = recordSiteLoad(c, time.Second, allSites, func() {
					c.Heal()
					time.Sleep(settleTime + time.Second)
				})
				require.Equal(c.T, "site-0", findLeaderSite(c))
				for _, site := range allSites {
					load.requireAvailability(site)
				}
			})
		})
	}
}

func TestSlowSiteHoldsNoOtherBack(t *testing.T) {
	for _, index := range []int{0, 2} {
		t.Run(allSites[index], func(t *testing.T) {
			runAtSites(t, simulation.Options{}, simulation.SiteRoundTrips, func(c *simulation.Cluster) {
				others := slices.Delete(slices.Clone(allSites), index, index+1)
				slowed := simulation.SiteRoundTrips
				for _, other := range []int{(index + 1) % 3, (index + 2) % 3} {
					slowed[index][other] += 400 * time.Millisecond
					slowed[other][index] += 400 * time.Millisecond
				}
				var since time.Time
				load := recordSiteLoad(c, time.Second, others, func() {
					time.Sleep(time.Second)
					c.Platform.SetSiteRoundTrips(c.Config, slowed)
					since = time.Now().Add(3 * time.Second)
					time.Sleep(8 * time.Second)
				})
				roundTrip := simulation.SiteRoundTrips[(index+1)%3][(index+2)%3]
				for _, site := range others {
					load.requireAvailability(site)
					load.requireReadLatencies(site, since, roundTrip)
				}
				load.requireVisibility(since, 10*roundTrip)
			})
		})
	}
}

func TestIsolatedSiteServesBoundedReadsWithoutALease(t *testing.T) {
	runAtSites(t, simulation.Options{}, simulation.SiteRoundTrips, func(c *simulation.Cluster) {
		gateway := c.Config.FindNode("gateway-2")
		c.Isolate("site-2")
		response, err := readAtGateway(c, gateway, time.Minute)
		require.NoError(c.T, err)
		require.Equal(c.T, c.Config.LeaseTTL, response.LeaseDuration.AsDuration())

		isolationTime := c.Config.GetRetentionWindow() + time.Second
		time.Sleep(isolationTime)
		response, err = readAtGateway(c, gateway, time.Minute)
		require.NoError(c.T, err)
		require.Nil(c.T, response.LeaseDuration)
		require.Greater(c.T, response.Staleness.AsDuration(), isolationTime)
		_, err = readAtGateway(c, gateway, isolationTime)
		require.ErrorContains(c.T, err, "no majority of the coordinators")

		c.Heal()
		c.WaitUntilServing("all")
		response, err = readAtGateway(c, gateway, time.Minute)
		require.NoError(c.T, err)
		require.NotNil(c.T, response.LeaseDuration)
	})
}

// site-0 has only members, and is nearest to both others. site-2 has none.
func TestWitnessAndReadOnlySites(t *testing.T) {
	shape := simulation.SitesShape
	shape.GatewayCount = 2
	shape.ReplicaCount = 2
	assignSites := func(config *cluster.Config) {
		for _, spec := range config.ListNodes() {
			isMember := spec.Role == cluster.RoleOutbox || spec.Role == cluster.RoleCoordinator
			isFirst := strings.HasSuffix(spec.Name, "-0")
			switch {
			case isMember && isFirst:
				spec.Site = "site-0"
			case isMember || isFirst:
				spec.Site = "site-1"
			default:
				spec.Site = "site-2"
			}
		}
	}
	options := simulation.Options{Shape: shape, Configure: assignSites}
	runAtSites(t, options, simulation.SiteRoundTrips, func(c *simulation.Cluster) {
		time.Sleep(settleTime)
		since := time.Now().Add(time.Second)
		countBytes := func() int { return c.CountBytes([]string{"outbox-1", "outbox-2"}, []string{"graph-0-1"}) }
		initialBytes := countBytes()
		load := recordSiteLoad(c, 500*time.Millisecond, allSites, func() { time.Sleep(5 * time.Second) })
		load.requireReadLatencies("site-1", since, 0)
		load.requireReadLatencies("site-2", since, simulation.SiteRoundTrips[1][2])
		load.requireVisibility(since, 400*time.Millisecond)
		require.Less(c.T, countBytes()-initialBytes, 10*appendPayloadBytes, "only probes may come from the farther site")
	})
}

func TestReadsUseAnotherSiteOnlyWhileTheLocalReplicaCannotServe(t *testing.T) {
	runAtSites(t, simulation.Options{}, simulation.SiteRoundTrips, func(c *simulation.Cluster) {
		site := allSites[2:]
		c.Pause("graph-0-2")
		load := recordSiteLoad(c, time.Second, site, func() { time.Sleep(4 * time.Second) })
		load.requireAvailability("site-2")
		load.requireLatency("site-2", leasedRead, time.Now().Add(-4*time.Second), 55*time.Millisecond)

		c.Resume("graph-0-2")
		since := time.Now().Add(time.Second)
		load = recordSiteLoad(c, time.Second, site, func() { time.Sleep(4 * time.Second) })
		load.requireReadLatencies("site-2", since, simulation.SiteRoundTrips[0][2])
	})
}

func TestAuditThroughTheFaultsOfSites(t *testing.T) {
	runAtSites(t, simulation.Options{}, simulation.SiteRoundTrips, func(c *simulation.Cluster) {
		c.Audit(func() {
			time.Sleep(2 * time.Second)
			c.Cut([]string{"site-0"}, []string{"site-2"})
			time.Sleep(3 * time.Second)
			c.Isolate("site-1")
			time.Sleep(2 * time.Second)
			c.Heal()
			time.Sleep(settleTime)
			c.CutPower("site-0")
			time.Sleep(3 * time.Second)
			c.EraseDisks("site-0")
			c.Start("site-0")
			c.WaitUntilServing("all")
		})
	})
}

func TestReportsLeaveASiteThroughItsCoordinator(t *testing.T) {
	runAtSites(t, simulation.Options{}, simulation.SiteRoundTrips, func(c *simulation.Cluster) {
		hosts := []string{"feature-0-2", "graph-0-2", "document-0-2"}
		// measureDirectBytes returns what the hosts of site-2 send to the leader in 3 s, during which reads stay local.
		measureDirectBytes := func() int {
			initialBytes := c.CountBytes(hosts, []string{"coordinator-0"})
			since := time.Now()
			load := recordSiteLoad(c, time.Second, allSites[2:], func() { time.Sleep(2 * time.Second) })
			load.requireLatency("site-2", leasedRead, since.Add(time.Second), 6*time.Millisecond)
			load.requireAvailability("site-2")
			status, err := c.Client.GetStatus(c.T.Context())
			require.NoError(c.T, err)
			for _, coordinator := range status.Coordinators {
				for _, replica := range coordinator.Replicas {
					require.True(c.T, replica.IsInSync, "%v", replica)
				}
			}
			return c.CountBytes(hosts, []string{"coordinator-0"}) - initialBytes
		}
		// Each host may probe coordinator-0 once, to measure its distance.
		const maxProbeBytes = 3 * 1000
		require.Less(c.T, measureDirectBytes(), maxProbeBytes)
		c.Pause("coordinator-2")
		require.Greater(c.T, measureDirectBytes(), maxProbeBytes, "without a relay the hosts report by themselves")
		c.Resume("coordinator-2")
		time.Sleep(9 * time.Second)
		require.Less(c.T, measureDirectBytes(), maxProbeBytes)
	})
}

// A saturated link delivers the leader's heartbeats without a gap, but ever later, and so does it a handover.
func TestFollowersReplaceALeaderBehindASaturatedLink(t *testing.T) {
	runAtSites(t, simulation.Options{}, simulation.SiteRoundTrips, func(c *simulation.Cluster) {
		const step = 50 * time.Millisecond
		load := recordSiteLoad(c, time.Second, allSites[1:], func() {
			time.Sleep(time.Second)
			for queueDelay := step; queueDelay <= 3*time.Second; queueDelay += step {
				for _, site := range allSites[1:] {
					c.SetRoundTrip([]string{"site-0"}, []string{site}, 40*time.Millisecond+2*queueDelay)
				}
				time.Sleep(step)
			}
			time.Sleep(2 * time.Second)
		})
		for _, site := range allSites[1:] {
			load.requireAvailability(site)
		}
		load.requireLinearizableReads()
	})
}

func TestSiteWithOnlyStoreHostsIsAllowedItsDistance(t *testing.T) {
	assignSites := func(config *cluster.Config) {
		for _, spec := range config.ListNodes() {
			if spec.Site == "site-2" && spec.Role != cluster.RoleStore {
				spec.Site = "site-1"
			}
		}
	}
	runAtSites(t, simulation.Options{Configure: assignSites}, simulation.SiteRoundTrips, func(c *simulation.Cluster) {
		require.Equal(c.T, "site-1", findLeaderSite(c))
		status, err := c.Client.GetStatus(c.T.Context())
		require.NoError(c.T, err)
		progress := status.Sites[2].Progress
		require.InDelta(c.T, simulation.SiteRoundTrips[1][2], progress.RoundTrip.AsDuration(), float64(2*time.Millisecond))
		require.True(c.T, progress.IsAwaited)
	})
}
