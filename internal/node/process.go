package node

import (
	"context"
	"slices"
	"sync"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/wait"
)

// RunProcess runs a role on a new Node until ctx ends or the role fails.
//
// An outbox node or coordinator runs its role only while it is a member. If it is removed, or learns that it has another
// id than its cluster file implies or belongs to a second cluster, the role stops, and a new Node takes over.
func RunProcess(ctx context.Context, config *cluster.Config, name string, options Options, record ViewRecord, run RunFunc) error {
	var observedHistoryID uint64
	for {
		n, err := New(config, name, options)
		if err != nil {
			return err
		}
		n.viewRecord = record
		n.ObserveHistory(observedHistoryID)
		isOutdated := false
		err = n.Run(ctx, func(ctx context.Context, n *Node) (err error) {
			isOutdated, err = n.runWhileMember(ctx, options.IsJoining, run)
			return err
		})
		if !isOutdated || ctx.Err() != nil {
			return err
		}
		members := n.GetMembers()
		observedHistoryID = n.observedHistoryID.Load()
		if superseding := n.supersedingMembers.Load(); superseding != nil {
			members, observedHistoryID = *superseding, superseding.GetHistoryID()
		}
		options.Views = members.EncodeNewerViews(nil)
	}
}

// runWhileMember reports whether run has ended because the node's membership has changed.
func (n *Node) runWhileMember(ctx context.Context, isJoining bool, run RunFunc) (isOutdated bool, _ error) {
	if !n.Spec.Role.HasRaftGroups() {
		return false, run(ctx, n)
	}
	n.fetchFirstViews(ctx)
	view, err := n.waitUntilMember(ctx, isJoining)
	if err != nil {
		return false, err
	}
	hasChanged := func() bool {
		current := n.GetOwnView()
		isSameGroup := slices.Equal(current.ListFounders(), view.ListFounders()) && current.GetVersion() >= view.GetVersion()
		return !isSameGroup || current.FindByName(n.Name).ID != view.FindByName(n.Name).ID || n.supersedingMembers.Load() != nil
	}
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer cancel()
	watching.Go(func() { n.confirmViews(ctx) })
	watching.Go(func() {
		defer cancel()
		for _, changed := n.WatchMembers(); !hasChanged() && wait.Receive(ctx, changed) == nil; {
			_, changed = n.WatchMembers()
		}
	})
	err = run(ctx, n)
	return hasChanged(), err
}

// waitUntilMember returns the first view that has this node. The view of a joining node's own cluster file does not count.
func (n *Node) waitUntilMember(ctx context.Context, isJoining bool) (membership.View, error) {
	ctx, cancel := context.WithCancel(ctx)
	var following sync.WaitGroup
	defer following.Wait()
	defer cancel()
	for isFirst := true; ; isFirst = false {
		members, changed := n.WatchMembers()
		view := members.ListViews()[n.getViewIndex()]
		if view.FindByName(n.Name).ID != 0 && (!isJoining || !view.IsInitial()) {
			return view, nil
		}
		if isFirst {
			n.Logger.Warn("this node is not a member of the cluster, and waits for `genpin member add` or `genpin member replace`",
				"was_removed", view.FindRemoved(n.Name).ID != 0)
			following.Go(func() { n.maintainViews(ctx) })
			if n.isInOutboxSetZero() && view.FindRemoved(n.Name).ID != 0 {
				following.Go(func() { n.sendViewsToFileCoordinators(ctx) })
			}
		}
		if err := wait.Receive(ctx, changed); err != nil {
			return view, err
		}
	}
}
