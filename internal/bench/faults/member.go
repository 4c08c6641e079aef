package faults

import (
	"context"
	"errors"
	"fmt"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/node"
)

// addMember starts a new node like the selected one, and records its addition. It does not wait for the groups.
func (e *execution) addMember(ctx context.Context, a arguments) error {
	return e.changeMember(ctx, a.nodes[0], a.words[0], false)
}

// replaceMember is addMember, and also records the removal of the selected node.
func (e *execution) replaceMember(ctx context.Context, a arguments) error {
	return e.changeMember(ctx, a.nodes[0], a.words[0], true)
}

func (e *execution) removeMember(ctx context.Context, a arguments) error {
	return e.changeMember(ctx, a.nodes[0], "", true)
}

// changeMember binds the added node to addedVariable. It adds none if that is "".
func (e *execution) changeMember(ctx context.Context, selected []*cluster.Node, addedVariable string, removesSelected bool) error {
	model := selected[0]
	if len(selected) > 1 || model.Role == cluster.RoleStore {
		return fmt.Errorf("the nodes are %q: expected one outbox node, coordinator or gateway", listNames(selected))
	}
	change := membership.Change{IsGateway: model.Role == cluster.RoleGateway}
	if removesSelected {
		change.Remove = model.Name
	}
	if addedVariable != "" {
		name := fmt.Sprint(model.Role, "-added-", len(e.Supervisor.ListNodes()))
		added, err := e.addNode(cluster.Node{Name: name, Role: model.Role, Set: model.Set, Site: model.Site})
		if err != nil {
			return err
		}
		if err := e.startNodes(ctx, arguments{nodes: [][]*cluster.Node{{added}}}); err != nil {
			return err
		}
		e.bindVariable(addedVariable, added)
		change.Add = membership.Member{Name: added.Name, Address: added.Address, Site: added.Site}
	}
	ctx, cancel := context.WithTimeout(ctx, livenessTimeout)
	defer cancel()
	return e.Supervisor.Dialer.ChangeMembers(ctx, node.GetViewIndex(model.Role, model.Set), change)
}

// awaitMembers waits until no member joins or leaves. It then kills the removed nodes, for good.
func (e *execution) awaitMembers(ctx context.Context, _ arguments) error {
	ctx, cancel := context.WithTimeout(ctx, livenessTimeout)
	defer cancel()
	dialer := e.Supervisor.Dialer
	if err := errors.Join(dialer.RefreshMembers(ctx), dialer.WaitForMembers(ctx, listNames(e.ListNodes())...)); err != nil {
		return err
	}
	var removed []*cluster.Node
	for _, spec := range e.ListNodes() {
		if spec.Role != cluster.RoleStore && dialer.GetMembers().FindNode(spec.Name).Name == "" {
			removed = append(removed, spec)
			e.RetireNode(spec.Name)
		}
	}
	return e.killNodes(ctx, arguments{nodes: [][]*cluster.Node{removed}})
}
