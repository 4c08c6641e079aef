package host

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type tickSource func(tick uint64) (progress subscriptionProgress, clusterHead uint64)

// runCall returns the tick of a new call at which the watchdog expires, or 0 if it does not within 1000 ticks.
func runCall(w *watchdog, source tickSource) (tick uint64, cause string) {
	w.restartCall()
	for tick := uint64(1); tick <= 1000; tick++ {
		if cause := w.observeTick(source(tick)); cause != "" {
			return tick, cause
		}
	}
	return 0, ""
}

func sendNothing(uint64) (subscriptionProgress, uint64) { return subscriptionProgress{}, 0 }

func sendSteadily(tick uint64) (subscriptionProgress, uint64) {
	return subscriptionProgress{responseCount: tick, through: 20 * tick, nodeHead: 20 * tick}, 20*tick + 1
}

func sendPartialResponse(tick uint64) (subscriptionProgress, uint64) {
	return subscriptionProgress{byteCount: tick, through: 5}, 6
}

func TestWatchdogKeepsASlowTransferOnceEachNodeHasBeenTried(t *testing.T) {
	w := &watchdog{hasAlternative: true}
	for _, expectedCause := range []string{"behind", "behind", ""} {
		_, cause := runCall(w, sendPartialResponse)
		require.Equal(t, expectedCause, cause)
	}
	_, cause := runCall(w, func(tick uint64) (subscriptionProgress, uint64) { return sendPartialResponse(min(tick, 100)) })
	require.Equal(t, "silent", cause)
}

func TestWatchdogKeepsASlowTransferOnlyOnAFastLink(t *testing.T) {
	// Each call but the last must be abandoned. The rates are in bytes per tick.
	for name, rates := range map[string][]uint64{
		"one degraded link":        {1_200_000, 1_200_000, 10_000, 1_200_000},
		"two degraded links":       {1_200_000, 10_000, 10_000, 1_200_000},
		"similar links":            {12_000, 11_000, 10_000},
		"all links have slowed":    {80_000, 80_000, 10_000, 10_000, 10_000},
		"degraded link used first": {10_000, 1_200_000, 1_200_000},
	} {
		w := &watchdog{hasAlternative: true}
		for index, rate := range rates {
			_, cause := runCall(w, func(tick uint64) (subscriptionProgress, uint64) { return sendPartialResponse(tick * rate) })
			require.Equal(t, index == len(rates)-1, cause == "", "%s: call %d ended with cause %q", name, index, cause)
		}
	}
}

func TestWatchdogExpiry(t *testing.T) {
	for name, test := range map[string]struct {
		source        tickSource
		isOnlyNode    bool
		expectedTick  uint64
		expectedCause string
	}{
		"healthy":          {source: sendSteadily},
		"silent":           {source: sendNothing, expectedTick: 3, expectedCause: "silent"},
		"silent only node": {source: sendNothing, isOnlyNode: true, expectedTick: 11, expectedCause: "silent"},
		"idle": {source: func(tick uint64) (subscriptionProgress, uint64) {
			return subscriptionProgress{responseCount: tick, through: 5, nodeHead: 5}, 5
		}},
		"stale": {expectedTick: 3, expectedCause: "behind", source: func(tick uint64) (subscriptionProgress, uint64) {
			return subscriptionProgress{responseCount: tick, through: 5, nodeHead: 5}, 6
		}},
		"slow node": {expectedTick: 3, expectedCause: "behind", source: func(tick uint64) (subscriptionProgress, uint64) {
			return subscriptionProgress{responseCount: tick, through: tick, nodeHead: tick}, 20 * tick
		}},
		"catching up": {source: func(tick uint64) (subscriptionProgress, uint64) {
			return subscriptionProgress{responseCount: tick / 5, through: tick / 5, nodeHead: 5000}, 5000
		}},
		"large response from the only node": {source: sendPartialResponse, isOnlyNode: true},
		"slow applier": {source: func(uint64) (subscriptionProgress, uint64) {
			return subscriptionProgress{responseCount: 1, wasBlocked: true}, 5000
		}},
	} {
		tick, cause := runCall(&watchdog{hasAlternative: !test.isOnlyNode}, test.source)
		require.Equal(t, test.expectedTick, tick, name)
		require.Equal(t, test.expectedCause, cause, name)
	}
}

func TestWatchdogTimeoutGrowsAndRecovers(t *testing.T) {
	w := &watchdog{hasAlternative: true}
	for _, expected := range []uint64{3, 5, 9, 17, 33, 65, 65} {
		tick, _ := runCall(w, sendNothing)
		require.Equal(t, expected, tick)
	}
	runCall(w, sendSteadily)
	tick, _ := runCall(w, sendNothing)
	require.EqualValues(t, 3, tick)
}

func TestProbesCannotRestartATransferForEver(t *testing.T) {
	w := &watchdog{hasAlternative: true}
	require.False(t, w.acceptProbe(200_000, 100_000), "a similar rate")
	require.True(t, w.acceptProbe(1_000_000, 100_000))
	require.False(t, w.acceptProbe(1_000_000, 100_000), "the same initial burst")
	require.True(t, w.acceptProbe(10_000_000, 100_000))
	w.observeTick(subscriptionProgress{responseCount: 1, through: 1}, 1)
	require.True(t, w.acceptProbe(1_000_000, 100_000), "the next generation")
}
