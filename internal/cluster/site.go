package cluster

import (
	"fmt"
	"slices"
)

// ListSites returns the sites of the nodes in ascending order, or nil if the file has none.
func (c *Config) ListSites() []string {
	var sites []string
	for _, node := range c.ListNodes() {
		if node.Site != "" {
			sites = append(sites, node.Site)
		}
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}

// ListSiteNodes returns the nodes of one site, in the order of ListNodes.
func (c *Config) ListSiteNodes(site string) []*Node {
	return slices.DeleteFunc(c.ListNodes(), func(node *Node) bool { return node.Site != site })
}

// validateSites requires a site on every node or on none, because a node without one would be remote to all others.
func (c *Config) validateSites() error {
	sites := c.ListSites()
	for _, node := range c.ListNodes() {
		if node.Site == "" && len(sites) > 0 {
			return fmt.Errorf("node %q has no site; set site on every node or on none (the sites are %q)", node.Name, sites)
		}
		if node.Site != "" && !namePattern.MatchString(node.Site) {
			return fmt.Errorf("node %q: site %q must be %s", node.Name, node.Site, nameRule)
		}
	}
	if c.PreferredSite == "" {
		return nil
	}
	if !slices.Contains(sites, c.PreferredSite) {
		return fmt.Errorf("preferred_site %q is the site of no node; the sites are %q", c.PreferredSite, sites)
	}
	canLead := func(node *Node) bool { return node.Role == RoleOutbox || node.Role == RoleCoordinator }
	if !slices.ContainsFunc(c.ListSiteNodes(c.PreferredSite), canLead) {
		return fmt.Errorf("preferred_site %q has no outbox node and no coordinator, so no leader can be there", c.PreferredSite)
	}
	return nil
}

// GetGeneratedSite returns the name of a generated cluster's site with the given index.
func GetGeneratedSite(index int) string { return fmt.Sprintf("site-%d", index) }

// assignSites distributes each group of like nodes over siteCount sites in turn. The hosts of a store are listed by range
// of shards, so with a multiple of siteCount replicas every site has every shard.
func (c *Config) assignSites(siteCount int) {
	groups := [][]*Node{c.Coordinators, c.Gateways}
	for _, set := range c.Outbox.Sets {
		groups = append(groups, set.Nodes)
	}
	for _, kind := range StoreKinds {
		groups = append(groups, c.GetStore(kind).Replicas)
	}
	for _, group := range groups {
		for index, node := range group {
			node.Site = GetGeneratedSite(index % siteCount)
		}
	}
}
