package replication

import (
	"fmt"
	"slices"
)

// Group.termState packs a TermState as term<<termShift | flags.
const (
	servingFlag = 1 << iota
	leaderFlag
	termShift = iota
)

// GetTermState returns the current TermState from one atomic load.
func (g *Group) GetTermState() TermState {
	packed := g.termState.Load()
	return TermState{Term: packed >> termShift, Serving: packed&servingFlag != 0, IsLeader: packed&leaderFlag != 0}
}

// WatchLeadership returns the current Leadership and a channel that is closed when it changes.
func (g *Group) WatchLeadership() (Leadership, <-chan struct{}) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.leadership, g.leadershipChanged.Subscribe()
}

// publishLeadership requires g.mutex.
func (g *Group) publishLeadership() {
	var leadership Leadership
	var packed uint64
	if m := g.getServingMember(); m != nil {
		term := m.log.hardState.term
		leadership = Leadership{TermState{term, true, m.election.isLeader && g.appliedTerm == term}, g.host.getName(m.election.leader)}
		packed = term<<termShift | servingFlag
		if leadership.IsLeader {
			packed |= leaderFlag
		}
	}
	if leadership == g.leadership {
		return
	}
	g.termState.Store(packed)
	if leadership.Serving && !g.leadership.Serving {
		g.logger.Debug("recovery is complete", "term", leadership.Term)
		g.readsChanged.Notify()
	}
	if leadership.IsLeader {
		g.logger.Info("elected leader", "term", leadership.Term)
	}
	g.leadership = leadership
	g.leadershipChanged.Notify()
}

// SetPreferredLeader makes this member, while it leads, transfer leadership to member once that is
// caught up. Call it with the same name on every member; "" clears it.
func (g *Group) SetPreferredLeader(member string) error {
	index := slices.Index(g.host.config.Members, member)
	if index < 0 && member != "" {
		return fmt.Errorf("preferred leader %q is not one of the members %q", member, g.host.config.Members)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.preferredLeader = uint64(index + 1)
	return nil
}

// HasSuccessor reports whether this member hears a peer that is not impaired, to which an impaired leader hands over.
func (g *Group) HasSuccessor() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	m := g.getServingMember()
	return m != nil && m.hasSuccessor()
}

// GetStatus returns the member's Status.
func (g *Group) GetStatus() Status {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	status := Status{Leadership: g.leadership, AppliedIndex: g.appliedIndex.Load()}
	if g.current == nil {
		status.Recovery = "opening the log"
		if g.isStopped {
			status.Recovery = "stopped"
		}
		return status
	}
	m := g.current.member
	status.FirstIndex, status.LastIndex = m.log.terms.getBase().index+1, m.log.terms.getLast().index
	status.CommitIndex, status.LogBytes = m.commitIndex, g.current.disk.getLogBytes()
	for _, peer := range m.listAwaitedPeers() {
		status.WaitingFor = append(status.WaitingFor, g.host.getName(peer))
	}
	r := m.recovery
	if r == nil {
		return status
	}
	switch {
	case r.damagedMajority:
		status.Recovery = fmt.Sprintf("a majority of the members found their logs corrupt; to continue and lose the entries that only they had, "+
			"remove %s and restart", g.current.disk.directory+quarantineSuffix)
	case r.phase == phaseCollecting:
		status.Recovery = fmt.Sprintf("waiting for members %q", status.WaitingFor)
	case r.phase == phaseCopying:
		status.Recovery = fmt.Sprintf("copying the log from %s, at index %d of %d", g.host.getName(r.source), status.LastIndex, r.target.index)
	default:
		status.Recovery = "syncing the recovered log"
	}
	return status
}
