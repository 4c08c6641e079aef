package replication

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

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
