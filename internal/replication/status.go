package replication

import (
	"fmt"
	"slices"
	"strings"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// quorumState is a TermState with the voters of that moment.
type quorumState struct {
	TermState
	voters memberSet
}

// GetTermState returns the current TermState from one atomic load.
func (g *Group) GetTermState() TermState { return g.quorumState.Load().TermState }

// GetQuorumState is GetTermState, and also returns the voters: bit n stands for the member with id n. If this member
// leads, and a majority of them are not in a later term after this call began, it knows every commit from before that.
func (g *Group) GetQuorumState() (_ TermState, voters uint64) {
	state := g.quorumState.Load()
	return state.TermState, uint64(state.voters)
}

// GetMemberID returns the id of this member.
func (g *Group) GetMemberID() uint64 { return g.host.id }

// WatchLeadership returns the current Leadership and a channel that is closed when it changes.
func (g *Group) WatchLeadership() (Leadership, <-chan struct{}) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.leadership, g.leadershipChanged.Subscribe()
}

// publishLeadership requires g.mutex.
func (g *Group) publishLeadership() {
	var leadership Leadership
	var voters memberSet
	if m := g.getServingMember(); m != nil {
		term := m.log.hardState.term
		leadership = Leadership{TermState{term, true, m.election.isLeader && g.appliedTerm == term}, m.view.FindByID(m.election.leader).Name}
		voters = m.configuration.voters
	}
	if state := (quorumState{leadership.TermState, voters}); state != *g.quorumState.Load() {
		g.quorumState.Store(new(state))
	}
	if leadership == g.leadership {
		return
	}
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

// describeVerdict says what is wrong with the group's disks, and what an operator can do about it.
func (h *Host) describeVerdict(v verdict) string {
	if len(v.conflicting) > 0 {
		return fmt.Sprintf("committed entries differ between %s on one side and %s on the other: a disk is from another cluster, or the group has resumed without it. "+
			"Stop the node with the wrong disk, put its own disk back or move its data directory away, and start it",
			h.getName(v.conflicting[0]), strings.Join(h.listNames(v.conflicting[1:]), ", "))
	}
	lost := h.listNames(v.lost)
	var commands []string
	for _, name := range lost[:len(lost)-v.toleratedLossCount] {
		commands = append(commands, fmt.Sprintf("genpin skip-member %s --config CLUSTER_FILE", name))
	}
	return fmt.Sprintf("a majority of the members have empty, corrupt or foreign disks: %s. Put their own disks back and restart them. "+
		"If those are lost for good, accept the loss of the events that only they had: %s", strings.Join(lost, ", "), strings.Join(commands, "; "))
}

// GetStatus returns the member's Status.
func (g *Group) GetStatus() Status {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	status := Status{Leadership: g.leadership, AppliedIndex: g.appliedIndex.Load()}
	if g.current == nil {
		status.Recovery = "opening the log"
		if failure := g.storageFailure.Load(); failure != nil {
			status.Blocker = fmt.Sprintf("%s cannot use its disk, and retries: %v", g.host.config.Name, *failure)
			status.Recovery = status.Blocker
		}
		if g.isStopped {
			status.Recovery = "stopped"
		}
		return status
	}
	m := g.current.member
	status.FirstIndex, status.LastIndex = m.log.terms.getBase().index+1, m.log.terms.getLast().index
	status.CommitIndex, status.LogBytes = m.commitIndex, g.current.disk.getLogBytes()
	status.WaitingFor = g.host.listNames(m.listAwaitedPeers())
	nonVoters := m.omitObservers(m.configuration.learners)
	if m.isServing() {
		status.NonVoters = g.host.listNames(nonVoters.listIDs())
	}
	if settled := m.getSettledConfiguration(); settled != nil && settled.id.index <= m.writes.durableCommitIndex {
		status.SettledNonVoters = g.host.listNames((nonVoters &^ settled.voters).listIDs())
	}
	if m.election.isLeader {
		status.Unheard = g.host.listNames(slices.DeleteFunc(m.omitObservers(newMemberSet(m.peerIDs...)).listIDs(), m.canAcknowledge))
	}
	if m.getStalledTicks() >= defaultSilenceTicks {
		status.Blocker = fmt.Sprintf("%s has a write that does not return; repair its disk, or replace the node", g.host.config.Name)
	}
	if damage := g.current.damage.Load(); damage != nil {
		status.Blocker = fmt.Sprintf("%s has a damaged log, and replaces it once it has other members that all serve: %v", g.host.config.Name, damage)
	}
	if v := m.getVerdict(); v.isBlocked() {
		status.Blocker = strings.TrimSuffix(g.host.describeVerdict(v)+"; "+status.Blocker, "; ")
	}
	r := m.recovery
	if r == nil {
		return status
	}
	switch {
	case r.verdict.isBlocked():
		status.Recovery = status.Blocker
	case r.phase == phaseCollecting && r.isViewUnconfirmed:
		status.Recovery = fmt.Sprintf("waiting for members %q, or for backup_url or another role to confirm the group's members", status.WaitingFor)
	case r.phase == phaseCollecting:
		status.Recovery = fmt.Sprintf("waiting for members %q", status.WaitingFor)
	case r.phase == phaseCopying && m.isOutOfSpace():
		status.Recovery = fmt.Sprintf("waiting for disk space to copy the log from %s", g.host.getName(r.source))
	case r.phase == phaseCopying:
		status.Recovery = fmt.Sprintf("copying the log from %s, at index %d of %d", g.host.getName(r.source), status.LastIndex, r.target.index)
	default:
		status.Recovery = "syncing the recovered log"
	}
	return status
}

// NewGroupStatus returns the public form of status, for the group with the given name.
func NewGroupStatus(name string, status Status) *genpinv1.GroupStatus {
	return &genpinv1.GroupStatus{
		Name: name, IsLeader: status.IsLeader, Term: status.Term, AppliedIndex: status.AppliedIndex,
		IsRecovering: !status.Serving, AwaitedMembers: status.WaitingFor, RecoveryBlocker: status.Blocker,
		NonVoters: status.NonVoters, SettledNonVoters: status.SettledNonVoters, UnheardMembers: status.Unheard,
	}
}
