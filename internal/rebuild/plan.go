package rebuild

import (
	"fmt"
	"slices"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/node"
)

// memberChange is a change, and the index of the view that records it.
type memberChange struct {
	viewIndex int
	membership.Change
}

// planChanges returns the changes that give site the outbox nodes, coordinators and gateways of config. It removes only
// members that config lacks and for which isLost holds. It plans nothing if it returns an error.
func planChanges(config *cluster.Config, site string, members membership.Cluster, isLost func(name string) bool,
) (changes []memberChange, err error) {
	listed := config.ListSiteNodes(site)
	for _, spec := range listed {
		if err := checkName(spec, members); err != nil {
			return nil, err
		}
	}
	isObsolete := func(member membership.Member) bool {
		isUnlisted := member.Site == site && config.FindNode(member.Name) == nil
		return isUnlisted && member.State != membership.StateLeaving && isLost(member.Name)
	}
	for viewIndex, view := range members.ListViews() {
		var addedNodes []*cluster.Node
		for _, spec := range listed {
			isInGroup := spec.Role.HasRaftGroups() && node.GetViewIndex(spec.Role, spec.Set) == viewIndex
			if isInGroup && view.FindByName(spec.Name).Name == "" {
				addedNodes = append(addedNodes, spec)
			}
		}
		var lostNames []string
		for _, member := range view.ListAllMembers() {
			if isObsolete(member) {
				lostNames = append(lostNames, member.Name)
			}
		}
		if len(addedNodes) != len(lostNames) {
			return nil, fmt.Errorf("the cluster file has the new members %q at site %q, but their group has lost %q there: "+
				"expected one for each; `genpin member` changes the size of a group, and replaces a running member",
				listNames(addedNodes), site, lostNames)
		}
		for index, spec := range addedNodes {
			changes = append(changes, memberChange{viewIndex, membership.Change{Add: newMember(spec), Remove: lostNames[index]}})
		}
	}
	for _, spec := range listed {
		if spec.Role == cluster.RoleGateway && members.FindNode(spec.Name) != newMember(spec) {
			changes = append(changes, memberChange{Change: membership.Change{Add: newMember(spec), IsGateway: true}})
		}
	}
	for _, gateway := range members.ListGateways() {
		if isObsolete(gateway) {
			changes = append(changes, memberChange{Change: membership.Change{Remove: gateway.Name, IsGateway: true}})
		}
	}
	return changes, nil
}

// deferGateways moves the additions of gateways to last, unless no other site has a gateway to serve meanwhile.
func deferGateways(changes []memberChange, site string, members membership.Cluster) (first, last []memberChange) {
	isRemote := func(gateway membership.Member) bool { return gateway.Site != site }
	hasRemoteGateway := slices.ContainsFunc(members.ListGateways(), isRemote)
	for _, change := range changes {
		if hasRemoteGateway && change.IsGateway && change.Add.Name != "" {
			last = append(last, change)
		} else {
			first = append(first, change)
		}
	}
	return first, last
}

// checkName refuses a name that the cluster has retired or knows at another address. An outdated file has those.
func checkName(spec *cluster.Node, members membership.Cluster) error {
	known := members.FindNode(spec.Name)
	wasRemoved := slices.ContainsFunc(members.ListViews(), func(view membership.View) bool {
		return view.FindRemoved(spec.Name).Name != ""
	})
	switch {
	case wasRemoved || members.IsRemovedGateway(spec.Name) || known.State == membership.StateLeaving:
		return fmt.Errorf("the cluster file lists %q, which has been removed from the cluster: expected a new name", spec.Name)
	case spec.Role.HasRaftGroups() && known.Name != "" && (known.Address != spec.Address || known.Site != spec.Site):
		return fmt.Errorf("the cluster has %q at %s and site %q: expected a new name for a member at %s and site %q",
			spec.Name, known.Address, known.Site, spec.Address, spec.Site)
	}
	return nil
}

func newMember(spec *cluster.Node) membership.Member {
	return membership.Member{Name: spec.Name, Address: spec.Address, Site: spec.Site}
}

func listNames(nodes []*cluster.Node) (names []string) {
	for _, spec := range nodes {
		names = append(names, spec.Name)
	}
	return names
}
