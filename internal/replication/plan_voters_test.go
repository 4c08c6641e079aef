package replication

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/membership"
)

// plannedGroup is one group's voters under the changes of an operator. Member 1 leads, and never fails or leaves.
type plannedGroup struct {
	view               membership.View
	voters, pastVoters memberSet
	running            memberSet
}

func newPlannedGroup(t *testing.T, memberCount int) *plannedGroup {
	var members []membership.Member
	for id := range membership.ID(memberCount) {
		members = append(members, membership.Member{ID: id + 1, Name: fmt.Sprint("member-", id+1)})
	}
	view, err := membership.NewView(1, members)
	require.NoError(t, err)
	founders := newMemberSet(view.ListIDs()...)
	return &plannedGroup{view: view, voters: founders, pastVoters: founders, running: founders}
}

func (g *plannedGroup) applyChange(added, removed string) {
	// A refused change returns the same view.
	g.view, _ = g.view.Apply(membership.Change{Add: membership.Member{Name: added}, Remove: removed})
}

func (g *plannedGroup) reconfigure() {
	members := newMemberSet(g.view.ListIDs()...)
	g.voters = planVoters(g.voters, g.pastVoters, g.view, groupHealth{leader: 1, caughtUp: g.running & members, silent: members &^ g.running})
	g.pastVoters = g.pastVoters&members | g.voters
	g.view = completeChanges(g.view, []*configuration{{voters: g.voters, view: g.view}})
}

// K1871, K1941 and K2000. Every member that has ever voted and is to stay must count, whatever the view calls it.
func TestQuorumExceedsEveryMinorityUnderRandomChanges(t *testing.T) {
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		g := newPlannedGroup(t, 3+random.IntN(3))
		var steps []string
		// departed have lost their vote as the operator asked. If a cancellation brings one back, it is an addition.
		var departed memberSet
		for index := range 30 {
			members := g.view.ListMembers()
			selected, added := members[random.IntN(len(members))], fmt.Sprint("added-", index)
			action := random.IntN(6)
			switch {
			case action == 0:
				g.applyChange(added, "")
				g.running = g.running.addMember(g.view.FindByName(added).ID)
			case selected.ID == 1:
			case action == 1:
				g.applyChange("", selected.Name)
			// Replacing a removed member would be an addition.
			case action == 2 && (selected.State != membership.StateLeaving || selected.SuccessorID != 0):
				g.applyChange(added, selected.Name)
			case action == 3:
				g.running = g.running.addMember(selected.ID)
			default:
				g.running = g.running.removeMember(selected.ID)
			}
			for range random.IntN(4) {
				g.reconfigure()
			}
			steps = append(steps, fmt.Sprint(action, ":", selected.ID))
			for _, member := range g.view.ListMembers() {
				if member.State == membership.StateLeaving && (member.SuccessorID == 0 || g.pastVoters.contains(member.SuccessorID)) {
					departed = departed.addMember(member.ID)
				}
			}
			departed &^= g.voters
			staying := selectMembers(g.view, membership.StateActive, membership.StateJoining) & g.pastVoters &^ departed
			if g.voters.getQuorumSize() <= (staying.countMembers()-1)/2 {
				t.Fatalf("seed %d: %v vote of %v, after %v", seed, g.voters.listIDs(), staying.listIDs(), steps)
			}
		}
	}
}

// K2000
func TestMemberWhoseReplacementIsCancelledStaysDemoted(t *testing.T) {
	g := newPlannedGroup(t, 3)
	g.running = newMemberSet(1, 2, 5)
	g.reconfigure()
	g.applyChange("successor", "member-3")
	g.applyChange("", "successor")
	g.applyChange("fourth", "")
	g.reconfigure()
	g.running = g.running.removeMember(2)
	g.reconfigure()
	require.Equal(t, []uint64{1, 2, 5}, g.voters.listIDs())
}

// K2001
func TestSuccessorThatNeverVotedPreventsNoDemotion(t *testing.T) {
	g := newPlannedGroup(t, 3)
	g.applyChange("mistyped", "member-3")
	g.applyChange("successor", "mistyped")
	g.running = newMemberSet(1, 3)
	g.reconfigure()
	require.Equal(t, []uint64{1, 3}, g.voters.listIDs())
}

// K1941. Release d64f3d93 may have demoted two members.
func TestRemovalWaitsWhileTwoMembersLackAVote(t *testing.T) {
	g := newPlannedGroup(t, 6)
	g.voters, g.running = newMemberSet(1, 2, 3, 6), newMemberSet(1, 2, 3, 6)
	g.applyChange("", "member-6")
	g.reconfigure()
	require.Equal(t, []uint64{1, 2, 3, 6}, g.voters.listIDs())
	g.running = g.running.addMember(4)
	g.reconfigure()
	g.reconfigure()
	require.Equal(t, []uint64{1, 2, 3, 4}, g.voters.listIDs())
}

func TestAdditionWaitsWhileTwoMembersLackAVote(t *testing.T) {
	g := newPlannedGroup(t, 4)
	g.voters, g.running = newMemberSet(1, 2), newMemberSet(1, 2, 5, 6)
	g.applyChange("added", "")
	g.reconfigure()
	require.Equal(t, []uint64{1, 2}, g.voters.listIDs())
	g.applyChange("successor", "member-3")
	g.reconfigure()
	g.reconfigure()
	require.Equal(t, []uint64{1, 2, 5, 6}, g.voters.listIDs())
}
