package simulation

import (
	"slices"
	"time"

	"github.com/bilmora/genpin/internal/cluster"
)

// SitesShape has 18 nodes: one of each role, and one replica of each shard, at each of site-0 to site-2.
var SitesShape = cluster.Shape{
	SiteCount: 3, OutboxNodeCount: 3, PartitionCount: 1, CoordinatorCount: 3, GatewayCount: 3, ReplicaCount: 3,
	GraphShardCount: 4, GraphShardsPerHost: 4, DocumentShardCount: 2, DocumentShardsPerHost: 2,
}

// SiteRoundTrips has the round trip between each two of three sites.
var SiteRoundTrips = [3][3]time.Duration{
	{0, 30 * time.Millisecond, 40 * time.Millisecond},
	{30 * time.Millisecond, 0, 66 * time.Millisecond},
	{40 * time.Millisecond, 66 * time.Millisecond, 0},
}

// SetSiteRoundTrips delays the traffic between the sites of config, in the order of their names.
func (p *Platform) SetSiteRoundTrips(config *cluster.Config, roundTrips [3][3]time.Duration) {
	sites := config.ListSites()
	for _, spec := range config.ListNodes() {
		for _, other := range config.ListNodes() {
			p.SetRoundTrip(spec.Name, other.Name, roundTrips[slices.Index(sites, spec.Site)][slices.Index(sites, other.Site)])
		}
	}
}

// CountBytes returns how many bytes senders have sent to receivers so far.
func (c *Cluster) CountBytes(senders, receivers []string) (byteCount int) {
	c.T.Helper()
	for _, sender := range c.ListNodes(senders...) {
		for _, receiver := range c.ListNodes(receivers...) {
			from := c.Platform.getMachine(sender)
			to := c.Platform.getMachine(receiver)
			byteCount += c.Platform.network.CountBytes(from.Machine, to.Machine)
		}
	}
	return byteCount
}
