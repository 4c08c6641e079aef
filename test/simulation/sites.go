package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/client"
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

// NewClientAt returns a client of all sites on a new machine at one of them, which the faults of that site's nodes spare.
func (c *Cluster) NewClientAt(site string) *client.Client {
	c.T.Helper()
	spec := &cluster.Node{Name: fmt.Sprintf("client-%d", c.Platform.countMachines()), Site: site}
	require.NoError(c.T, c.Platform.AddMachine(c.Config, spec))
	options := c.ClientOptions
	options.Dial = c.Platform.getMachine(spec.Name).NewStack().Dial
	opened, err := client.New(options)
	require.NoError(c.T, err)
	return opened
}

func (p *Platform) countMachines() int {
	p.machinesMutex.Lock()
	defer p.machinesMutex.Unlock()
	return len(p.machines)
}
