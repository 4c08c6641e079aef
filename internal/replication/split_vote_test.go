package replication

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestOnlyOneOfTwoCrossingPreVotesIsGranted(t *testing.T) {
	const term, lastIndex, endTick = 7, 20, 100
	for name, test := range map[string]struct {
		from, term, lastIndex, tickCount uint64
		isIgnored                        bool
	}{
		"higher id":              {3, term + 1, lastIndex, endTick - 1, true},
		"lower id":               {1, term + 1, lastIndex, endTick - 1, false},
		"longer log":             {3, term + 1, lastIndex + 1, endTick - 1, false},
		"later term":             {3, term + 2, lastIndex, endTick - 1, false},
		"own pre-vote timed out": {3, term + 1, lastIndex, endTick, false},
	} {
		m := &member{memberConfig: memberConfig{id: 2}, log: &memoryLog{}, election: electionState{preVoteEndTick: endTick}}
		m.tickCount = test.tickCount
		m.log.hardState.term = term
		m.log.terms = termIndex{{term, lastIndex}}
		request := &raftpb.Message{
			Type: raftpb.MsgPreVote.Enum(), From: &test.from, Term: &test.term, LogTerm: new(uint64(term)), Index: &test.lastIndex,
		}
		require.Equal(t, test.isIgnored, m.outranksPreVote(request), name)
	}
}

// Two candidates of one rank split the vote again unless their campaigns are a round trip apart.
func TestTimeoutsAfterFailedElectionsDifferByRoundTrips(t *testing.T) {
	const lastLeaderTerm = 10
	for _, failsOverQuickly := range []bool{false, true} {
		for _, failedCount := range []uint64{electionsWithoutBackoff + 1, electionsWithoutBackoff + maxBackoffShift} {
			m := &member{
				memberConfig: memberConfig{id: 1, failsOverQuickly: failsOverQuickly, tickInterval: 25 * time.Millisecond},
				log:          &memoryLog{}, peers: make([]peerState, 2), random: rand.New(rand.NewPCG(1, 2)),
				election: electionState{lastLeaderTerm: lastLeaderTerm, roundTrip: 75 * time.Millisecond},
			}
			m.log.hardState.term = lastLeaderTerm + failedCount
			var campaignTicks []uint64
			for range 100 {
				m.resetElectionTimer()
				campaignTicks = append(campaignTicks, m.election.campaignTick)
			}
			rangeTicks := slices.Max(campaignTicks) - slices.Min(campaignTicks)
			require.GreaterOrEqual(t, rangeTicks, uint64(9), "failsOverQuickly %v, failedCount %d", failsOverQuickly, failedCount)
		}
	}
}
