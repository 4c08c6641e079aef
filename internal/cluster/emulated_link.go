package cluster

import (
	"fmt"
	"slices"
	"time"
)

const maxEmulatedDelay = 10 * time.Second

// EmulatedLink is the network between two sites of a cluster that runs on one machine. Package fault applies it.
type EmulatedLink struct {
	Sites     []string      `yaml:"sites,flow"`
	RoundTrip time.Duration `yaml:"round_trip"`
	// Jitter is the most that a round trip takes longer, at random.
	Jitter time.Duration `yaml:"jitter,omitempty"`
	// MegabitsPerSecond limits each direction of the connections that one process opens over the link. 0 is unlimited.
	MegabitsPerSecond float64 `yaml:"megabits_per_second,omitempty"`
}

// validateEmulatedLinks requires each link to join two different sites of the nodes, which no other link joins.
func (c *Config) validateEmulatedLinks() error {
	sites := c.ListSites()
	joinedPairs := map[[2]string]bool{}
	for index, link := range c.EmulatedLinks {
		isUnknown := func(site string) bool { return !slices.Contains(sites, site) }
		if len(link.Sites) != 2 || link.Sites[0] == link.Sites[1] || slices.ContainsFunc(link.Sites, isUnknown) {
			return fmt.Errorf("emulated_links[%d].sites is %q: expected two of the sites %q", index, link.Sites, sites)
		}
		pair := [2]string{slices.Min(link.Sites), slices.Max(link.Sites)}
		if joinedPairs[pair] {
			return fmt.Errorf("emulated_links[%d].sites is %q: an earlier link joins these sites", index, link.Sites)
		}
		joinedPairs[pair] = true
		if min(link.RoundTrip, link.Jitter) < 0 || max(link.RoundTrip, link.Jitter) > maxEmulatedDelay {
			return fmt.Errorf("emulated_links[%d] has round_trip %v and jitter %v: expected 0s to %v",
				index, link.RoundTrip, link.Jitter, maxEmulatedDelay)
		}
		if link.MegabitsPerSecond != 0 && !(link.MegabitsPerSecond >= 0.001) {
			return fmt.Errorf("emulated_links[%d].megabits_per_second is %v: expected 0, or at least 0.001",
				index, link.MegabitsPerSecond)
		}
	}
	return nil
}
