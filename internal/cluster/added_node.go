package cluster

import (
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
)

var hostPattern = regexp.MustCompile(`^[A-Za-z0-9._:%-]{1,253}$`)

// WithNode returns a valid copy of c that has added, in place of any node with its name or one of its addresses.
// The Role, Store and Set of added say which list it joins.
func (c *Config) WithNode(added Node) (*Config, error) {
	content, err := c.Marshal()
	if err != nil {
		return nil, err
	}
	extended, err := Parse("the cluster's configuration", content)
	if err != nil {
		return nil, err
	}
	isReplaced := func(other *Node) bool {
		addresses := []string{added.Address, added.HTTPAddress}
		return other.Name == added.Name || slices.Contains(addresses, other.Address) || slices.Contains(addresses, other.HTTPAddress)
	}
	var nodes *[]*Node
	switch {
	case added.Role == RoleCoordinator:
		nodes = &extended.Coordinators
	case added.Role == RoleGateway:
		nodes = &extended.Gateways
	case added.Role == RoleOutbox && added.Set >= 0 && added.Set < len(c.Outbox.Sets):
		nodes = &extended.Outbox.Sets[added.Set].Nodes
	case added.Role == RoleOutbox:
		return nil, fmt.Errorf("the outbox set is %d, expected 0 to %d", added.Set, len(c.Outbox.Sets)-1)
	case slices.Contains(StoreKinds, added.Store):
		nodes = &extended.GetStore(added.Store).Replicas
	default:
		return nil, fmt.Errorf("the store is %q, expected one of %q", added.Store, StoreKinds)
	}
	*nodes = append(slices.DeleteFunc(*nodes, isReplaced), &added)
	return extended, extended.complete(".")
}

// CheckNode returns an error unless a node may have that name and address.
func CheckNode(name, address string) error {
	host, port, splitErr := net.SplitHostPort(address)
	portNumber, portErr := strconv.ParseUint(port, 10, 16)
	switch {
	case !namePattern.MatchString(name):
		return fmt.Errorf("the name %.80q must be %s", name, nameRule)
	case splitErr != nil || portErr != nil || portNumber == 0 || !hostPattern.MatchString(host):
		return fmt.Errorf("the address %.80q must be host:port", address)
	case net.ParseIP(host).IsUnspecified():
		return fmt.Errorf("the address %q must name a host that others can reach", address)
	}
	return nil
}

// CheckAddedNode returns an error unless an outbox node, coordinator or gateway may have that name, address and site.
func (c *Config) CheckAddedNode(name, address, site string) error {
	existing := c.FindNode(name)
	hasSites := len(c.ListSites()) > 0
	switch {
	case existing != nil && existing.Role == RoleStore:
		return fmt.Errorf("the name %q belongs to a store host", name)
	case hasSites && !namePattern.MatchString(site):
		return fmt.Errorf("the cluster has the sites %q, so the site %.80q must be %s", c.ListSites(), site, nameRule)
	case !hasSites && site != "":
		return errors.New("the cluster has no sites, so a new node cannot have one")
	}
	return CheckNode(name, address)
}

// RemoveNodes deletes the named nodes from c, which no node may be using. It does not validate the result.
func (c *Config) RemoveNodes(names []string) {
	lists := []*[]*Node{&c.Coordinators, &c.Gateways}
	for index := range c.Outbox.Sets {
		lists = append(lists, &c.Outbox.Sets[index].Nodes)
	}
	for _, kind := range StoreKinds {
		lists = append(lists, &c.GetStore(kind).Replicas)
	}
	for _, list := range lists {
		*list = slices.DeleteFunc(*list, func(node *Node) bool { return slices.Contains(names, node.Name) })
	}
}
