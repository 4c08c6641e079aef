package cluster

import (
	"fmt"

	"github.com/bilmora/genpin/internal/membership"
)

// NewMembership returns the members with which the cluster file creates the Raft groups.
func (c *Config) NewMembership() (members membership.Cluster, err error) {
	if members.Coordinators, err = newInitialView(c.Coordinators); err != nil {
		return members, fmt.Errorf("coordinators: %w", err)
	}
	for index, set := range c.Outbox.Sets {
		view, err := newInitialView(set.Nodes)
		if err != nil {
			return members, fmt.Errorf("outbox set %d: %w", index, err)
		}
		members.OutboxSets = append(members.OutboxSets, view)
	}
	members.ConfiguredGateways = listMembers(c.Gateways)
	return members, nil
}

func newInitialView(nodes []*Node) (membership.View, error) {
	return membership.NewInitialView(listMembers(nodes))
}

func listMembers(nodes []*Node) (members []membership.Member) {
	for _, node := range nodes {
		members = append(members, membership.Member{Name: node.Name, Address: node.Address, Site: node.Site})
	}
	return members
}

// HasRaftGroups reports whether the nodes of r are members of a membership.View.
func (r Role) HasRaftGroups() bool { return r == RoleOutbox || r == RoleCoordinator }
