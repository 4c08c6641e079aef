package timing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSiteLinkSeparatesDistanceFromFaults(t *testing.T) {
	link := SiteLink{ProbeInterval: 100 * time.Millisecond}
	var now time.Duration
	// probeLink sends probes, one at a time, and returns whether the site was reachable just before the last answer.
	probeLink := func(duration, roundTrip time.Duration) (wasReachable bool) {
		for end := now + duration; now < end; {
			sendTime := now + max(link.ProbeInterval-roundTrip, 0)
			now = sendTime + roundTrip
			wasReachable = link.IsReachable(now)
			link.RecordAnswer(sendTime, now)
		}
		return wasReachable
	}
	require.False(t, link.IsReachable(now))
	probeLink(time.Millisecond, 200*time.Millisecond)
	require.True(t, probeLink(time.Second, 66*time.Millisecond))
	require.Equal(t, 66*time.Millisecond, link.GetRoundTrip(), "the first probe includes the connection's setup")
	require.False(t, link.IsStable(now))
	require.True(t, probeLink(time.Minute, 66*time.Millisecond))
	require.True(t, link.IsStable(now))

	require.False(t, probeLink(25*time.Second, 466*time.Millisecond))
	require.False(t, link.IsReachable(now))
	require.Equal(t, 66*time.Millisecond, link.GetRoundTrip())
	require.True(t, probeLink(time.Minute, 466*time.Millisecond), "a lasting delay is distance")
	require.Equal(t, 466*time.Millisecond, link.GetRoundTrip())

	probeLink(time.Second, 66*time.Millisecond)
	require.Equal(t, 66*time.Millisecond, link.GetRoundTrip())
	require.True(t, link.IsNewlyLost(now+time.Second))
	now += time.Hour
	require.False(t, link.IsReachable(now) || link.IsNewlyLost(now))
	probeLink(time.Millisecond, time.Second)
	require.Equal(t, 66*time.Millisecond, link.GetRoundTrip(), "one late answer after a cut is no distance")
}
