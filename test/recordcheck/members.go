package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/wait"
)

// waitForGroups waits until check accepts each member's status of each of its Raft groups, or nil if it is unreachable.
func (s *schedule) waitForGroups(ctx context.Context, check func(*cluster.Node, *genpinv1.GroupStatus) error) error {
	return wait.Poll(ctx, 200*time.Millisecond, recoveryTimeout, func() error {
		ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		status, err := s.clients.goClient.GetStatus(ctx)
		if err != nil {
			return err
		}
		groupsByNode := map[string][]*genpinv1.GroupStatus{}
		for _, coordinator := range status.Coordinators {
			groupsByNode[coordinator.Node] = []*genpinv1.GroupStatus{coordinator.Group}
		}
		for _, outbox := range status.OutboxNodes {
			groupsByNode[outbox.Node] = outbox.Groups
		}
		for _, node := range s.selectNodes(isRaftMember) {
			if len(groupsByNode[node.Name]) == 0 {
				err = errors.Join(err, check(node, nil))
			}
			for _, group := range groupsByNode[node.Name] {
				err = errors.Join(err, check(node, group))
			}
		}
		return err
	})
}

// readSettledVoters returns the voters of the last completed change that node has logged for group, or nil.
func (s *schedule) readSettledVoters(node *cluster.Node, group string) []string {
	logText, _ := os.ReadFile(s.nodes.GetLogPath(node.Name)) // A missing log has no change.
	pattern := regexp.MustCompile(`the voters have changed.* group=` + group + ` voters="\[(.*?)\]`)
	matches := pattern.FindAllSubmatch(logText, -1)
	if len(matches) == 0 {
		return nil
	}
	return strings.Fields(string(matches[len(matches)-1][1]))
}

// waitForDemotion waits until the other members of their groups have completed the demotion of nodes. It reads their
// logs, because non_voters already has a member while its demotion is in progress.
func (s *schedule) waitForDemotion(ctx context.Context, nodes ...*cluster.Node) error {
	return s.waitForGroups(ctx, func(peer *cluster.Node, group *genpinv1.GroupStatus) error {
		for _, node := range nodes {
			if node == peer || !isSameGroup(node, peer) {
				continue
			}
			if voters := s.readSettledVoters(peer, group.GetName()); voters == nil || slices.Contains(voters, node.Name) {
				return fmt.Errorf("%s has not demoted %s: voters are %q, status is {%v}", peer.Name, node.Name, voters, group)
			}
		}
		return nil
	})
}

// waitForPromotion waits until every Raft member serves and votes.
func (s *schedule) waitForPromotion(ctx context.Context) error {
	requireVoters := func(node *cluster.Node, group *genpinv1.GroupStatus) error {
		if group == nil || group.IsRecovering || len(group.NonVoters) > 0 {
			return fmt.Errorf("%s has the status {%v}, expected that every member votes", node.Name, group)
		}
		return nil
	}
	return errors.Join(s.waitUntilServing(ctx), s.waitForGroups(ctx, requireVoters))
}

func isSameGroup(a, b *cluster.Node) bool { return a.Role == b.Role && a.Set == b.Set }

func isRaftMember(node *cluster.Node) bool {
	return node.Role == cluster.RoleOutbox || node.Role == cluster.RoleCoordinator
}

func (s *schedule) selectNodes(isSelected func(*cluster.Node) bool) []*cluster.Node {
	return slices.DeleteFunc(slices.Clone(s.activeNodes), func(node *cluster.Node) bool { return !isSelected(node) })
}

// drawGroup returns the active members of a random Raft group, in random order.
func (s *schedule) drawGroup() []*cluster.Node {
	member := pickElement(s.random, s.selectNodes(isRaftMember)...)
	group := s.selectNodes(func(node *cluster.Node) bool { return isSameGroup(node, member) })
	s.random.Shuffle(len(group), func(a, b int) { group[a], group[b] = group[b], group[a] })
	return group
}

// deactivateNodes excludes nodes from random faults and restarts.
func (s *schedule) deactivateNodes(nodes ...*cluster.Node) {
	s.activeNodes = s.selectNodes(func(node *cluster.Node) bool { return !slices.Contains(nodes, node) })
}

// restartNodes kills nodes, and starts them after a random delay.
func (s *schedule) restartNodes(ctx context.Context, nodes []*cluster.Node) error {
	return errors.Join(
		applyToNodes(nodes, s.faults.Kill),
		wait.Sleep(ctx, drawDuration(s.random, 2*time.Second)),
		applyToNodes(nodes, s.faults.Start))
}

// demoteMember requires service after the other members of a group have restarted without a demoted one.
func (s *schedule) demoteMember(ctx context.Context) error {
	group := s.drawGroup()
	kind := pickElement(s.random, "kill", "empty disk", "pause", "cut")
	s.clients.recordFault("demotion after "+kind, group[0].Name)
	repair, err := s.impairNode(ctx, kind, group[0].Name)
	if err := errors.Join(err, s.waitForDemotion(ctx, group[0])); err != nil {
		return err
	}
	err = errors.Join(s.restartNodes(ctx, group[1:2+s.random.IntN(2)]), s.runHealthy(ctx, time.Second), repair())
	// This restart races the promotion.
	return errors.Join(err, wait.Sleep(ctx, drawDuration(s.random, time.Second)),
		s.restartNodes(ctx, group[1:2]), s.waitForPromotion(ctx))
}

// startSuccessor starts a new node with the role, set and site of model, which the clients then call too.
func (s *schedule) startSuccessor(model *cluster.Node) (*cluster.Node, error) {
	name := fmt.Sprint(model.Role, "-added-", len(s.nodes.ListNodes()))
	added, err := s.nodes.AddNode(cluster.Node{Name: name, Role: model.Role, Set: model.Set, Site: model.Site})
	if err != nil {
		return nil, err
	}
	s.activeNodes = append(s.activeNodes, added)
	return added, errors.Join(s.nodes.Start(name), s.clients.connectNode(added))
}

// changeMembers records the change `genpin member arguments...`, injects faults while it proceeds, and waits for it.
// The clients keep calling removedNode, which may be nil, for a while after its removal.
func (s *schedule) changeMembers(ctx context.Context, group []*cluster.Node, removedNode *cluster.Node,
	arguments ...string,
) error {
	var addresses []string
	for _, node := range s.selectNodes(isRaftMember) {
		addresses = append(addresses, node.Address)
	}
	arguments = slices.Concat([]string{"member"}, arguments,
		[]string{"--timeout", recoveryTimeout.String(), "--contact", strings.Join(addresses, ",")})
	if removedNode != nil {
		s.clients.recordFault(memberRemoval, removedNode.Name)
	}
	if err := s.clients.runCommand(ctx, append(arguments, "--no-wait")...); err != nil {
		return err
	}
	s.deactivateNodes(removedNode)
	group = slices.DeleteFunc(slices.Clone(group), func(node *cluster.Node) bool { return node == removedNode })
	s.random.Shuffle(len(group), func(a, b int) { group[a], group[b] = group[b], group[a] })
	err := wait.Sleep(ctx, drawDuration(s.random, 500*time.Millisecond))
	hasLostMember := removedNode != nil && s.faults.HasExited(removedNode.Name)
	switch choice := s.random.IntN(5); {
	case choice >= 3 && !hasLostMember:
		s.clients.recordFault("empty disk during a member change", group[0].Name)
		repair, injectionError := s.impairNode(ctx, "empty disk", group[0].Name)
		err = errors.Join(err, injectionError, wait.Sleep(ctx, drawDuration(s.random, time.Second)), repair())
	case choice == 0:
		err = errors.Join(err, s.restartCluster(func() error { return nil }))
	case choice == 1:
		s.clients.recordFault("restart during a member change", group[0].Name)
		err = errors.Join(err, s.restartNodes(ctx, group[:1+s.random.IntN(len(group))]))
	default:
		for _, node := range group {
			kind := pickElement(s.random, "kill", "pause", "cut", "one-way cut")
			s.clients.recordFault(kind+" during a member change", node.Name)
			repair, injectionError := s.impairNode(ctx, kind, node.Name)
			err = errors.Join(err, injectionError, wait.Sleep(ctx, drawDuration(s.random, 2*time.Second)), repair())
		}
	}
	var commandError error
	// The command fails at once while the restarted processes have yet to listen. Any other error is final.
	_ = wait.Poll(ctx, 200*time.Millisecond, recoveryTimeout, func() error {
		commandError = s.clients.runCommand(ctx, arguments...)
		if commandError != nil && strings.Contains(commandError.Error(), "genpin: none of the nodes") {
			return commandError
		}
		return nil
	})
	if err := errors.Join(err, commandError); err != nil {
		return err
	}
	if removedNode != nil {
		err = errors.Join(s.runHealthy(ctx, time.Second), s.faults.Kill(removedNode.Name))
		s.clients.disconnectNode(removedNode)
	}
	return errors.Join(err, s.waitForPromotion(ctx))
}

// replaceMember replaces a running member, or one that is lost and demoted.
func (s *schedule) replaceMember(ctx context.Context) error {
	group := s.drawGroup()
	replaced := group[0]
	kind := pickElement(s.random, "running", "lost")
	s.clients.recordFault("replacement of a "+kind+" member", replaced.Name)
	if kind == "lost" {
		if err := errors.Join(s.faults.Kill(replaced.Name), s.waitForDemotion(ctx, replaced)); err != nil {
			return err
		}
	}
	added, err := s.startSuccessor(replaced)
	if err != nil {
		return err
	}
	return s.changeMembers(ctx, append(group, added), replaced,
		"replace", replaced.Name, added.Name, "--address", added.Address)
}

// addAndRemoveMember grows a group to four members, and then removes one of the others.
func (s *schedule) addAndRemoveMember(ctx context.Context) error {
	group := s.drawGroup()
	removed := group[0]
	s.clients.recordFault("addition and removal of a member", removed.Name)
	added, err := s.startSuccessor(removed)
	if err != nil {
		return err
	}
	group = append(group, added)
	arguments := []string{"add", added.Name, "--role", string(added.Role), "--address", added.Address}
	if added.Role == cluster.RoleOutbox {
		arguments = append(arguments, "--set", fmt.Sprint(added.Set))
	}
	if added.Site != "" {
		arguments = append(arguments, "--site", added.Site)
	}
	if err := s.changeMembers(ctx, group, nil, arguments...); err != nil {
		return err
	}
	return s.changeMembers(ctx, group, removed, "remove", removed.Name)
}
