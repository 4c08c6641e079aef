package membership

import (
	"cmp"
	"slices"
)

// Cluster has the views of all groups.
type Cluster struct {
	// Coordinators also records the gateways that were added or removed.
	Coordinators View
	// OutboxSets is indexed by set. The Raft groups of one set share a view. Set 0 has the sequencer.
	OutboxSets []View
	// ConfiguredGateways are those of this node's cluster file.
	ConfiguredGateways []Member
}

// ListViews returns the view of the coordinators, and then that of each outbox set.
func (c Cluster) ListViews() []View { return append([]View{c.Coordinators}, c.OutboxSets...) }

// GetHistoryID returns the history of the committed views, or 0 if all views are initial.
func (c Cluster) GetHistoryID() uint64 {
	historyID := c.Coordinators.historyID
	for _, set := range c.OutboxSets {
		historyID = cmp.Or(historyID, set.historyID)
	}
	return historyID
}

// WithView returns c with view at that index of ListViews.
func (c Cluster) WithView(index int, view View) Cluster {
	if index == 0 {
		c.Coordinators = view
		return c
	}
	c.OutboxSets = slices.Clone(c.OutboxSets)
	c.OutboxSets[index-1] = view
	return c
}

// ListOutboxMembers returns the members and observers of every outbox set, in set order.
func (c Cluster) ListOutboxMembers() (members []Member) {
	for _, set := range c.OutboxSets {
		members = append(members, set.members...)
	}
	return members
}

// ListGateways returns the configured gateways that no Change has named, and then the added ones.
func (c Cluster) ListGateways() []Member {
	changed := c.Coordinators.gateways
	gateways := slices.DeleteFunc(slices.Clone(c.ConfiguredGateways), func(configured Member) bool {
		return slices.ContainsFunc(changed, func(gateway Member) bool { return gateway.Name == configured.Name })
	})
	for _, gateway := range changed {
		if gateway.State == StateActive {
			gateways = append(gateways, gateway)
		}
	}
	return gateways
}

// IsRemovedGateway reports whether a Change has removed the gateway with that name.
func (c Cluster) IsRemovedGateway(name string) bool {
	return slices.Contains(c.Coordinators.gateways, Member{Name: name, State: StateLeaving})
}

// IsRemovedMember reports whether name is that of a former outbox node or coordinator, and of no present node.
func (c Cluster) IsRemovedMember(name string) bool {
	return slices.ContainsFunc(c.ListViews(), func(view View) bool { return view.FindRemoved(name).ID != 0 }) && c.FindNode(name).Name == ""
}

// ListNodes returns the outbox nodes, the coordinators and the gateways. The placement has the store hosts.
func (c Cluster) ListNodes() []Member {
	return slices.Concat(c.ListOutboxMembers(), c.Coordinators.members, c.ListGateways())
}

// FindNode returns the element of ListNodes with that name, or the zero Member.
func (c Cluster) FindNode(name string) Member {
	return findMember(c.ListNodes(), func(member Member) bool { return member.Name == name })
}
