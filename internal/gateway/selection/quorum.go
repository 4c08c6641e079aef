package selection

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// Confirmation says that no generation above Publication's was published before NewestAt.
type Confirmation struct {
	Publication *genpinv1.Publication
	// NewestAt is when the confirming requests were sent.
	NewestAt time.Duration
	// FreshAt is a time at which the generation held every acknowledged event, or Never.
	FreshAt time.Duration
	// Sources has the lag of each followed stream as of FreshAt. If it is nil, FreshAt covers all sources too.
	Sources *genpinv1.SourceList
	// ReceivedAt is when the last confirming answer arrived. The caller of AddAnswer sets it.
	ReceivedAt time.Duration
	// RetentionWindow is the leader's, or 0. LeaseReduction is by how much the gateway's own exceeds it, which a
	// Confirmer sets.
	RetentionWindow, LeaseReduction time.Duration
	// GrantWindow is the leader's, or 0.
	GrantWindow time.Duration
	// Leader is the index of the leader's answer. A Confirmer replaces it by the id of the member that has sent
	// that answer, which is the leader or relays for it.
	Leader int
}

// Quorum derives confirmations from the coordinators' answers. The id of a ConfirmRequest is a time,
// not later than when it was sent, so no state is kept for a request.
type Quorum struct {
	// answers holds each member's answer to the latest request that it has answered.
	answers []*genpinv1.ConfirmResponse
	// arrivals has the value of answerCount for each of answers.
	arrivals    []uint64
	answerCount uint64
	lastSentAt  time.Duration
	confirmedAt time.Duration
	leader      int
	// confirmedTerm is the leader's term in the latest confirmation, and inFlightAt was lastSentAt when that arrived.
	confirmedTerm uint64
	inFlightAt    time.Duration
	// members is the reused result of listConfirmingMembers.
	members []int
}

// NewQuorum returns the quorum of memberCount coordinators.
func NewQuorum(memberCount int) *Quorum {
	return &Quorum{answers: make([]*genpinv1.ConfirmResponse, memberCount), arrivals: make([]uint64, memberCount), leader: -1}
}

// BeginRound returns the request id for a round that is sent at or after now, which must be positive and increasing.
func (q *Quorum) BeginRound(now time.Duration) uint64 {
	q.lastSentAt = now
	return uint64(now)
}

// GetConfirmedID returns the request id of the latest confirmation, or 0.
func (q *Quorum) GetConfirmedID() uint64 { return uint64(q.confirmedAt) }

// GetConfirmedTerm returns the leader's term in the latest confirmation, or 0.
func (q *Quorum) GetConfirmedTerm() uint64 { return q.confirmedTerm }

// ListMinimalQuorum returns the leader and the followers that answered last, a majority in all, or nil
// if no leader is known. The result is valid until the next call of any method.
func (q *Quorum) ListMinimalQuorum() []int {
	if q.leader < 0 {
		return nil
	}
	return q.listConfirmingMembers(q.leader)
}

// Rearrange follows a change of the members. previousIndexes has the earlier index of each, or -1 for a new one.
func (q *Quorum) Rearrange(previousIndexes []int) {
	answers := make([]*genpinv1.ConfirmResponse, len(previousIndexes))
	arrivals := make([]uint64, len(previousIndexes))
	for index, previous := range previousIndexes {
		if previous >= 0 {
			answers[index] = q.answers[previous]
			arrivals[index] = q.arrivals[previous]
		}
	}
	q.answers = answers
	q.arrivals = arrivals
	if q.leader >= 0 {
		q.leader = slices.Index(previousIndexes, q.leader)
	}
}

// listConfirmingMembers returns the majority whose answers confirm the leader's most recently, the leader first.
//
// That is a majority of the voters that the leader has named in that answer. So a gateway whose members are outdated may
// lack a confirmation, but never has a wrong one. A leader of release 1f8b8a7 names none, and all its members vote.
func (q *Quorum) listConfirmingMembers(leader int) []int {
	leaderAnswer := q.answers[leader]
	if !leaderAnswer.GetIsServing() || leaderAnswer.Publication == nil {
		return nil
	}
	voters := leaderAnswer.Voters
	uncounted := voters &^ (1 << leaderAnswer.MemberId)
	q.members = append(q.members[:0], leader)
	for member, answer := range q.answers {
		isVoter := voters == 0 || uncounted&(1<<answer.GetMemberId()) != 0
		if member != leader && isVoter && answer.GetIsServing() && answer.Term <= leaderAnswer.Term {
			q.members = append(q.members, member)
			uncounted &^= 1 << answer.MemberId
		}
	}
	majority := cmp.Or(bits.OnesCount64(voters), len(q.answers))/2 + 1
	if len(q.members) < majority {
		return nil
	}
	// Of two members that have answered the same round, the nearer one was first.
	slices.SortFunc(q.members[1:], func(a, b int) int {
		return cmp.Or(cmp.Compare(q.answers[b].Id, q.answers[a].Id), cmp.Compare(q.arrivals[a], q.arrivals[b]))
	})
	return q.members[:majority]
}

// AddAnswer records an answer, which it retains, and reports whether that confirms a later time than before.
func (q *Quorum) AddAnswer(member int, answer *genpinv1.ConfirmResponse) (confirmation Confirmation, isNew bool) {
	if answer.Id > uint64(q.lastSentAt) || answer.Id <= q.answers[member].GetId() {
		return Confirmation{}, false
	}
	q.answers[member] = answer
	q.answerCount++
	q.arrivals[member] = q.answerCount
	for leader, leaderAnswer := range q.answers {
		members := q.listConfirmingMembers(leader)
		if members == nil {
			continue
		}
		newestAt := time.Duration(min(leaderAnswer.Id, q.answers[members[len(members)-1]].Id))
		// An earlier leader's delayed answer may lack a source. A later round confirms a lower term only after a rollback.
		if newestAt <= q.confirmedAt || leaderAnswer.Term < q.confirmedTerm && newestAt <= q.inFlightAt {
			continue
		}
		q.confirmedTerm, q.inFlightAt = leaderAnswer.Term, q.lastSentAt
		q.confirmedAt, q.leader, isNew = newestAt, leader, true
		confirmation = Confirmation{Publication: leaderAnswer.Publication, NewestAt: newestAt, FreshAt: Never, Leader: leader}
		confirmation.RetentionWindow = time.Duration(leaderAnswer.RetentionWindowNs)
		confirmation.GrantWindow = time.Duration(leaderAnswer.GrantWindowNs)
		staleness := leaderAnswer.Staleness
		if confirmation.Sources = leaderAnswer.Sources; len(confirmation.Sources.GetSources()) > 0 {
			staleness = leaderAnswer.EventStaleness
		}
		if staleness != nil {
			confirmation.FreshAt = time.Duration(leaderAnswer.Id) - max(staleness.AsDuration(), 0)
		}
	}
	return confirmation, isNew
}
