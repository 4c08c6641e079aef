package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// manualAlarm stands for a poller that the test runs.
type manualAlarm struct{ isSet bool }

func (a *manualAlarm) Set(time.Duration) { a.isSet = true }

func (*manualAlarm) Close() {}

func TestGateAdmitsStreamsInOrderAndOneRoundForEachPoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundCount = 4
		const pollInterval = time.Second
		alarm := new(manualAlarm)
		gate := &receiveGate{alarm: alarm}
		gate.admitStreams()
		type passage struct {
			round int
			delay time.Duration
		}
		passages := make([]passage, roundCount*admissionsPerPoll)
		startTime := time.Now()
		for index := range passages {
			go func() {
				delay := gate.waitForTurn(t.Context(), make(chan struct{}, 1))
				passages[index] = passage{int(time.Since(startTime) / pollInterval), delay}
			}()
			synctest.Wait()
		}
		for alarm.isSet {
			alarm.isSet = false
			time.Sleep(pollInterval)
			gate.admitStreams()
			synctest.Wait()
		}
		for index, actual := range passages {
			expected := passage{round: index / admissionsPerPoll}
			if expected.round > 1 {
				expected.delay = time.Duration(expected.round) * pollInterval
			}
			require.Equal(t, expected, actual, "stream %d", index)
		}
		require.EqualValues(t, admissionsPerPoll, gate.remainingCount.Load())
	})
}

func TestGateReleasesAStreamThatHasEnded(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	gate := &receiveGate{alarm: new(manualAlarm)}
	require.Zero(t, gate.waitForTurn(ctx, make(chan struct{}, 1)))
}
