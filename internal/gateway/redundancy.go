package gateway

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/membership"
)

// listRedundancy says for the coordinators and for each outbox set how many more of its nodes may fail.
func listRedundancy(members membership.Cluster, status *genpinv1.ClusterStatus) (list []*genpinv1.Redundancy) {
	groupsByNode := indexGroupsByNode(status)
	for name, view := range listViews(members) {
		list = append(list, computeRedundancy(name, view, groupsByNode))
	}
	return list
}

// listViews yields the coordinators and each outbox set, with the names that status gives them.
func listViews(members membership.Cluster) iter.Seq2[string, membership.View] {
	return func(yield func(string, membership.View) bool) {
		if !yield("coordinators", members.Coordinators) {
			return
		}
		for index, set := range members.OutboxSets {
			if !yield(fmt.Sprint("outbox set ", index), set) {
				return
			}
		}
	}
}

func indexGroupsByNode(status *genpinv1.ClusterStatus) map[string][]*genpinv1.GroupStatus {
	groupsByNode := map[string][]*genpinv1.GroupStatus{}
	for _, coordinator := range status.Coordinators {
		if coordinator.Group != nil {
			groupsByNode[coordinator.Node] = []*genpinv1.GroupStatus{coordinator.Group}
		}
	}
	for _, outbox := range status.OutboxNodes {
		groupsByNode[outbox.Node] = outbox.Groups
	}
	return groupsByNode
}

// findGroupDefects counts a node only if it votes in all groups of view and their leaders hear it. A node that is
// missing from groupsByNode did not answer.
//
// absences says why a node does not count; its own report replaces that of a leader. hazards are the sorted conditions
// under which one failure can stop a group, however many nodes vote.
func findGroupDefects(view membership.View, groupsByNode map[string][]*genpinv1.GroupStatus,
) (absences map[string]string, hazards []string) {
	absences = map[string]string{}
	// leaders has nil for a group without one.
	leaders := map[string]*genpinv1.GroupStatus{}
	for _, node := range view.ListNames() {
		if len(groupsByNode[node]) == 0 {
			absences[node] = "is unreachable"
		}
		for _, group := range groupsByNode[node] {
			if group.IsRecovering {
				absences[node] = "is recovering"
			}
			leader := leaders[group.Name]
			if group.IsLeader && group.Term >= leader.GetTerm() {
				leader = group
			}
			leaders[group.Name] = leader
		}
	}
	for group, leader := range leaders {
		if leader == nil {
			hazards = append(hazards, group+" has no leader")
		}
		for _, node := range leader.GetUnheardMembers() {
			if absences[node] == "" {
				absences[node] = "is not heard by its leader"
			}
		}
	}
	for node := range absences {
		absences[node] += describeDemotion(node, view, groupsByNode)
	}
	// A promotion that only the leader knows to be committed would be lost with it.
	var nonVoters []string
	for _, node := range view.ListNames() {
		for _, group := range groupsByNode[node] {
			if absences[node] == "" || group == leaders[group.Name] {
				nonVoters = append(nonVoters, group.NonVoters...)
			}
		}
	}
	for _, node := range nonVoters {
		absences[node] = cmp.Or(absences[node], "is demoted")
	}
	for _, member := range view.ListMembers() {
		if member.State != membership.StateActive {
			absences[member.Name] = "is " + member.State.String()
		}
	}
	slices.Sort(hazards)
	return absences, slices.Compact(hazards)
}

// describeDemotion returns a suffix for the absence of node, or "" if it votes in every group. A demotion is complete
// once every serving peer has settled it in every group. Until then a peer that restarts may wait for node.
func describeDemotion(node string, view membership.View, groupsByNode map[string][]*genpinv1.GroupStatus) string {
	hasBegun := false
	isComplete := true
	for _, peer := range view.ListPeerNames(node) {
		for _, group := range groupsByNode[peer] {
			hasBegun = hasBegun || slices.Contains(group.NonVoters, node)
			isComplete = isComplete && (group.IsRecovering || slices.Contains(group.SettledNonVoters, node))
		}
	}
	switch {
	case !hasBegun:
		return ""
	case isComplete:
		return " and its demotion is complete"
	default:
		return " and its demotion is in progress"
	}
}

func computeRedundancy(name string, view membership.View, groupsByNode map[string][]*genpinv1.GroupStatus) *genpinv1.Redundancy {
	absences, hazards := findGroupDefects(view, groupsByNode)
	memberCount := view.CountMembers()
	redundancy := &genpinv1.Redundancy{Name: name, MemberCount: uint32(memberCount)}
	if len(hazards) == 0 {
		redundancy.ToleratedFailureCount = uint32(max((memberCount-1)/2-len(absences), 0))
	}
	for _, node := range slices.Sorted(maps.Keys(absences)) {
		redundancy.Causes = append(redundancy.Causes, node+" "+absences[node])
	}
	redundancy.Causes = append(redundancy.Causes, hazards...)
	return redundancy
}
