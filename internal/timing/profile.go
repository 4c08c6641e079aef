package timing

import (
	"sync/atomic"
	"time"
)

// Profile derives the timeouts that depend on the network. Each is a base, which covers scheduling, disks and queues,
// plus the round trips that the operation needs. The zero value is the profile of one site. The copies of a Profile
// share its round trip, and are safe for concurrent use.
type Profile struct{ roundTrip *atomic.Int64 }

// NewProfile returns a profile whose round trip is 0 until SetRoundTrip.
func NewProfile() Profile { return Profile{roundTrip: new(atomic.Int64)} }

// SetRoundTrip sets the longest expected round trip to a member of a Raft group. p must come from NewProfile.
func (p Profile) SetRoundTrip(roundTrip time.Duration) {
	p.roundTrip.Store(int64(roundTrip.Round(time.Millisecond)))
}

// GetRoundTrip returns the value of SetRoundTrip. Within one site the round trip is negligible, and 0.
func (p Profile) GetRoundTrip() time.Duration {
	if p.roundTrip == nil {
		return 0
	}
	return time.Duration(p.roundTrip.Load())
}

// Extend returns the timeout of an operation that may take base within one site, and has roundTripCount round trips.
func (p Profile) Extend(base time.Duration, roundTripCount int) time.Duration {
	return base + time.Duration(roundTripCount)*p.GetRoundTrip()
}

// GetRaftTick returns the unit of Raft's timeouts. A follower of the coordinators campaigns after 7 ticks, and a peer
// counts as silent after 4, so a tick is at least a third of a round trip.
func (p Profile) GetRaftTick() time.Duration { return max(25*time.Millisecond, p.GetRoundTrip()/3) }

// GetElectionTimeout returns how long a group usually takes to replace a silent leader: 16 ticks to notice, and a round
// trip each for the pre-vote, the vote and the first entry.
func (p Profile) GetElectionTimeout() time.Duration { return p.Extend(16*p.GetRaftTick(), 3) }

// GetPeerTimeout returns the silence after which a node tries another member of a group. The call may need a connection,
// and a read barrier at its receiver.
func (p Profile) GetPeerTimeout() time.Duration { return p.Extend(500*time.Millisecond, 4) }

// GetContactTimeout ends a wait on an outbox node that cannot reach the sequencer's quorum. It outlasts an election,
// and within one site leaves a producer time to resume on another node within a second.
func (p Profile) GetContactTimeout() time.Duration {
	return p.GetElectionTimeout() + p.Extend(200*time.Millisecond, 2)
}

// GetLeaderTimeout returns how long a call waits for a reachable leader. It covers several elections.
func (p Profile) GetLeaderTimeout() time.Duration { return 5 * p.GetContactTimeout() }

// GetSlowRoundTrip returns the round trip above which a link counts as slow. Half of it still counts as prompt, and that
// is above the expected round trip.
func (p Profile) GetSlowRoundTrip() time.Duration { return p.Extend(120*time.Millisecond, 2) }
