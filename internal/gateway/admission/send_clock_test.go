package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelayIsMeasuredAgainstTheFastestRequest(t *testing.T) {
	for _, offset := range []time.Duration{-1000 * time.Hour, 0, 1000 * time.Hour} {
		var clock SendClock
		require.Zero(t, clock.ObserveRequest(offset, 30*time.Millisecond, 7))
		require.Zero(t, clock.ObserveRequest(offset+time.Second, time.Second+10*time.Millisecond, 7))
		require.Equal(t, 3*time.Second, clock.ObserveRequest(offset+2*time.Second, 5*time.Second+10*time.Millisecond, 8))
	}
}

func TestStoppedClientClockIsForgottenAfterTwoEpochs(t *testing.T) {
	var clock SendClock
	clock.ObserveRequest(time.Second, time.Second, 0)
	require.Equal(t, time.Minute, clock.ObserveRequest(2*time.Second, 2*time.Second+time.Minute, 1))
	require.Zero(t, clock.ObserveRequest(3*time.Second, 3*time.Second+time.Minute, 2))
	require.Zero(t, clock.ObserveRequest(4*time.Second, time.Hour, 4), "expected an idle stream to start again")
}

func TestEpochAdvancesSlowlyDuringOverload(t *testing.T) {
	var idle, overloaded OverloadDetector
	simulateQueue(&idle, 0, 20, 30)
	require.EqualValues(t, 10, idle.GetEpoch())
	simulateQueue(&overloaded, 0, 90, 30)
	require.Zero(t, overloaded.GetEpoch())
}
