package faults

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/bilmora/genpin/internal/cluster"
)

// resolveSelector returns the nodes of a comma-separated list of terms. A term with a leading ! removes nodes.
func (e *execution) resolveSelector(ctx context.Context, selector string) (nodes []*cluster.Node, err error) {
	for term := range strings.SplitSeq(selector, ",") {
		name, isExcluded := strings.CutPrefix(term, "!")
		matches, err := e.resolveTerm(ctx, name)
		if err != nil {
			return nil, err
		}
		if nodes = excludeNodes(nodes, matches); !isExcluded {
			nodes = append(nodes, matches...)
		}
	}
	if len(nodes) == 0 {
		return nil, fmt.Errorf("selector %q matches no node", selector)
	}
	return nodes, nil
}

func (e *execution) resolveTerm(ctx context.Context, term string) ([]*cluster.Node, error) {
	if nodes, exists := e.variables[term]; exists {
		return nodes, nil
	}
	if term == leadingSiteTerm {
		return e.listLeadingSiteNodes(ctx)
	}
	if term == coordinatorGroup+"-follower" || term == sequencerGroup+"-follower" {
		group := strings.TrimSuffix(term, "-follower")
		return e.resolveSelector(ctx, group+",!"+group+"-leader")
	}
	if group, isLeader := strings.CutSuffix(term, "-leader"); isLeader && (group == coordinatorGroup || group == sequencerGroup) {
		var leader *cluster.Node
		err := waitUntil(ctx, func() (err error) {
			leader, err = e.findLeader(ctx, group)
			return err
		})
		return []*cluster.Node{leader}, err
	}
	nodes := matchNodes(e.scenario.listEligibleNodes(e.Config, e.ListNodes()), term)
	if len(nodes) == 0 || term == "" {
		return nil, fmt.Errorf("selector term is %q: expected a selected name, node, role, store, site, leading-site, Raft group, <group>-leader, <group>-follower or all", term)
	}
	return nodes, nil
}

// matchNodes returns those of nodes that term names by their name, role, store, site or Raft group.
func matchNodes(nodes []*cluster.Node, term string) []*cluster.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(spec *cluster.Node) bool {
		return !slices.Contains([]string{"all", spec.Name, string(spec.Role), string(spec.Store), spec.Site, getGroupName(spec)}, term)
	})
}

func excludeNodes(nodes, excluded []*cluster.Node) []*cluster.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(spec *cluster.Node) bool { return slices.Contains(excluded, spec) })
}

func listNames(nodes []*cluster.Node) []string {
	names := make([]string, len(nodes))
	for i, spec := range nodes {
		names[i] = spec.Name
	}
	return names
}

func (e *execution) bindVariable(name string, nodes ...*cluster.Node) {
	e.variables[name] = nodes
	e.logger.Info("selected", "scenario", e.scenario.name, "name", name, "nodes", listNames(nodes))
}

func (e *execution) selectAll(_ context.Context, a arguments) error {
	e.bindVariable(a.words[0], a.nodes[0]...)
	return nil
}

func (e *execution) selectOne(_ context.Context, a arguments) error {
	e.bindVariable(a.words[0], a.nodes[0][e.random.IntN(len(a.nodes[0]))])
	return nil
}

// selectSome selects a random subset that is not empty.
func (e *execution) selectSome(_ context.Context, a arguments) error {
	nodes := a.nodes[0]
	e.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	e.bindVariable(a.words[0], nodes[:1+e.random.IntN(len(nodes))]...)
	return nil
}

// selectShard selects every host of one random shard of one random node.
func (e *execution) selectShard(_ context.Context, a arguments) error {
	replica, err := e.drawReplica(a.nodes[0])
	if err != nil {
		return err
	}
	e.bindVariable(a.words[0], e.Config.ListReplicas(replica.Store, replica.Shards[0])...)
	return nil
}
