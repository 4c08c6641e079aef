package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/wait"
)

// ErrMembershipChanged ends a Host whose member was removed, or has another id or group than HostConfig.Members says.
var ErrMembershipChanged = errors.New("this node's membership has changed")

func (h *Host) getView() membership.View { return *h.view.Load() }

// SetMembers adopts a committed view, unless the Host has a newer one. It does not block.
func (h *Host) SetMembers(view membership.View) {
	for current := h.view.Load(); !view.IsInitial() && view.GetVersion() > current.GetVersion(); current = h.view.Load() {
		if h.view.CompareAndSwap(current, &view) {
			wait.Notify(h.viewChanged)
		}
	}
}

// checkOwnMember returns ErrMembershipChanged unless view has this member as HostConfig.Members does.
func (h *Host) checkOwnMember(view membership.View) error {
	if view.FindByName(h.config.Name).ID != h.id || !slices.Equal(view.ListFounders(), h.config.Members.ListFounders()) {
		return fmt.Errorf("%w: version %d of its group has the members %q", ErrMembershipChanged, view.GetVersion(), view.ListNames())
	}
	return nil
}

// pollViewConfirmation sets isViewConfirmed. A view that ends this Host must not let a group write its log first.
func (h *Host) pollViewConfirmation() {
	if !h.isViewConfirmed.Load() && (h.config.IsViewConfirmed == nil || h.config.IsViewConfirmed()) {
		h.isViewConfirmed.Store(h.checkOwnMember(h.getView()) == nil)
	}
}

// followView keeps a link running to each peer of the view, until ctx ends or the view no longer has this member.
func (h *Host) followView(ctx context.Context) error {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for ctx.Err() == nil {
		view := h.getView()
		if !view.IsInitial() && h.config.OnMembers != nil {
			h.config.OnMembers(view)
		}
		if err := h.checkOwnMember(view); err != nil {
			return err
		}
		for id := range membership.MaxID + 1 {
			name := view.FindByID(id).Name
			if existing := h.links[id].Load(); existing != nil && existing.peer != name {
				existing.stop()
				h.links[id].Store(nil)
			}
			if name != "" && id != h.id && h.links[id].Load() == nil {
				h.links[id].Store(startLink(ctx, h, name, &running))
			}
		}
		h.linkedVersion.Store(view.GetVersion())
		h.linksChanged.Notify()
		_ = wait.Receive(ctx, h.viewChanged)
	}
	return nil
}

// waitForLinks returns once the links are those of version or a later one.
func (h *Host) waitForLinks(ctx context.Context, version uint64) error {
	for {
		changed := h.linksChanged.Subscribe()
		if h.linkedVersion.Load() >= version {
			return nil
		}
		select {
		case <-changed:
		case <-h.stopped:
			return ErrNotServing
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// ChangeMembers commits the view that change returns for the current one, and returns once HostConfig.OnMembers has had
// it. The groups then follow that view by themselves. It fails with *NotLeaderError unless this member leads the first
// group, whose log orders the views. change must not block.
func (h *Host) ChangeMembers(ctx context.Context, change func(membership.View) (membership.View, error)) error {
	if err := wait.Receive(ctx, h.started); err != nil {
		return err
	}
	first := h.groups[0]
	proposal, changeError, err := first.proposeView(ctx, change)
	if err != nil {
		return err
	}
	if proposal != nil {
		_, err = proposal.Wait(ctx)
	} else {
		// A deposed leader has judged the change by an outdated view.
		err = first.confirmLeadership(ctx)
	}
	if err != nil {
		return err
	}
	return cmp.Or(changeError, h.waitForLinks(ctx, h.getView().GetVersion()))
}

// proposeView waits until a configuration may be appended. It returns no proposal if change fails or has no effect.
func (g *Group) proposeView(ctx context.Context, change func(membership.View) (membership.View, error),
) (_ *Proposal, changeError, _ error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for {
		m := g.getServingMember()
		if m == nil || !m.election.isLeader {
			return nil, nil, &NotLeaderError{Leader: g.leadership.Leader}
		}
		if m.canProposeConfiguration() && m.getSettledConfiguration() != nil {
			next, changeError := change(m.view)
			if changeError != nil || next.GetVersion() == m.view.GetVersion() {
				return nil, changeError, nil
			}
			id, err := m.proposeView(next)
			proposal, err := g.trackProposal(id, entryOverheadBytes, err)
			return proposal, nil, err
		}
		if err := g.waitForSignal(ctx, &g.capacityChanged); err != nil {
			return nil, nil, err
		}
	}
}

// confirmLeadership returns nil if this member has led without interruption since before the call.
func (g *Group) confirmLeadership(ctx context.Context) error {
	state := g.GetTermState()
	if _, err := g.ReadBarrier(ctx); err != nil {
		return err
	}
	if !state.IsLeader || state != g.GetTermState() {
		return &NotLeaderError{}
	}
	return nil
}

// completeChanges proposes the view that ends the changes which all groups have settled, if this member leads the first one.
func (h *Host) completeChanges() {
	view := h.getView()
	if len(h.groups) == 0 || !h.groups[0].GetTermState().IsLeader || !view.IsChanging() {
		return
	}
	settled := make([]*configuration, len(h.groups))
	for index, g := range h.groups {
		g.stepMember(func(m *member) { settled[index] = m.getSettledConfiguration() })
	}
	next := completeChanges(view, settled)
	h.groups[0].stepMember(func(m *member) {
		isDue := next.GetVersion() > view.GetVersion() && m.view.GetVersion() == view.GetVersion()
		if isDue && m.getSettledConfiguration() != nil && m.canProposeConfiguration() {
			_, _ = m.proposeView(next) // The next tick repeats a dropped proposal.
		}
	})
}

// logConfiguration reports a configuration that has settled a change of the voters. It requires g.mutex.
func (g *Group) logConfiguration(current *incarnation) {
	settled := current.member.getSettledConfiguration()
	if settled == nil || settled.id == current.loggedConfiguration {
		return
	}
	current.loggedConfiguration = settled.id
	if settled.voters != settled.previousVoters {
		g.logger.Info("the voters have changed", "voters", g.host.listNames(settled.voters.listIDs()),
			"previous_voters", g.host.listNames(settled.previousVoters.listIDs()))
	}
}
