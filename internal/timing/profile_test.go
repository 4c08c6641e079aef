package timing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProfileOfOneSite(t *testing.T) {
	var profile Profile
	require.Equal(t, 25*time.Millisecond, profile.GetRaftTick())
	require.Equal(t, 500*time.Millisecond, profile.GetPeerTimeout())
	require.Equal(t, 600*time.Millisecond, profile.GetContactTimeout())
	require.Equal(t, 3*time.Second, profile.GetLeaderTimeout())
	require.Equal(t, 120*time.Millisecond, profile.GetSlowRoundTrip())
}

func TestTimeoutsKeepTheirOrderAtEveryRoundTrip(t *testing.T) {
	for roundTrip := time.Duration(0); roundTrip <= time.Second; roundTrip += time.Millisecond {
		profile := NewProfile()
		profile.SetRoundTrip(roundTrip)
		require.Greater(t, profile.GetSlowRoundTrip()/2, roundTrip, "an ordinary link must be prompt")
		require.Greater(t, profile.GetPeerTimeout(), profile.GetSlowRoundTrip(), "a slow link must not be cut")
		require.Greater(t, 4*profile.GetRaftTick(), roundTrip, "a peer must not be silent")
		require.Greater(t, profile.GetContactTimeout(), profile.GetElectionTimeout(), "an election must fail no wait")
	}
}
