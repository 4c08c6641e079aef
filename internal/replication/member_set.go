package replication

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/bilmora/genpin/internal/membership"
)

// memberSet is a set of member ids, which are at most membership.MaxID.
type memberSet uint64

func newMemberSet(ids ...uint64) (set memberSet) {
	for _, id := range ids {
		set |= 1 << id
	}
	return set
}

// selectMembers returns the members of view that have one of states.
func selectMembers(view membership.View, states ...membership.State) (set memberSet) {
	for _, member := range view.ListAllMembers() {
		for _, state := range states {
			if member.State == state {
				set = set.addMember(member.ID)
			}
		}
	}
	return set
}

// selectFirstVoters returns the voters of a group that has no usable configuration in any log.
func selectFirstVoters(view membership.View) memberSet {
	return cmp.Or(selectMembers(view, membership.StateActive, membership.StateLeaving), selectMembers(view, membership.StateJoining))
}

// hasFormerMember reports whether one of members has left the group before view.
func hasFormerMember(members memberSet, view membership.View) bool {
	return slices.ContainsFunc(members.listIDs(), view.IsFormerID)
}

func (s memberSet) contains(id uint64) bool          { return s&(1<<id) != 0 }
func (s memberSet) addMember(id uint64) memberSet    { return s | 1<<id }
func (s memberSet) removeMember(id uint64) memberSet { return s &^ (1 << id) }
func (s memberSet) countMembers() int                { return bits.OnesCount64(uint64(s)) }

// getQuorumSize returns the size of a majority of s.
func (s memberSet) getQuorumSize() int { return s.countMembers()/2 + 1 }

// hasQuorum reports whether members includes a majority of s.
func (s memberSet) hasQuorum(members memberSet) bool {
	return (s & members).countMembers() >= s.getQuorumSize()
}

// intersectsEveryQuorum reports whether every majority of s has one of members.
func (s memberSet) intersectsEveryQuorum(members memberSet) bool { return !s.hasQuorum(^members) }

// listIDs returns the ids in ascending order.
func (s memberSet) listIDs() (ids []uint64) {
	for rest := uint64(s); rest != 0; rest &= rest - 1 {
		ids = append(ids, uint64(bits.TrailingZeros64(rest)))
	}
	return ids
}
