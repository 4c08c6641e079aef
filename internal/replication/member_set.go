package replication

import "math/bits"

// memberSet is a set of member ids, which are at most membership.MaxID.
type memberSet uint64

func newMemberSet(id uint64) memberSet            { return 1 << id }
func (s memberSet) contains(id uint64) bool       { return s&newMemberSet(id) != 0 }
func (s memberSet) addMember(id uint64) memberSet { return s | newMemberSet(id) }
func (s memberSet) countMembers() int             { return bits.OnesCount64(uint64(s)) }
func (s memberSet) removeMember(id uint64) memberSet {
	return s &^ newMemberSet(id)
}
