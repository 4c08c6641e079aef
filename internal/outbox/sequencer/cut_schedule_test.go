package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testCutInterval = 10 * time.Millisecond

func TestNoCutComesBetweenTwoRounds(t *testing.T) {
	schedule := CutSchedule{Interval: testCutInterval}
	roundEnd := time.Unix(0, 0)
	for range 100 {
		earliest := schedule.RecordCut(roundEnd, true)
		require.Less(t, earliest.Sub(roundEnd), 2*testCutInterval, "other work would wait too long after the last round")
		roundEnd = roundEnd.Add(testCutInterval + testCutInterval/4)
		require.True(t, earliest.After(roundEnd))
	}
}

func TestCutsWithoutRoundsAverageOneForEachInterval(t *testing.T) {
	schedule := CutSchedule{Interval: testCutInterval}
	startTime := time.Unix(0, 0)
	now := startTime
	for range 100 {
		now = schedule.RecordCut(now, false)
	}
	require.Equal(t, 100*testCutInterval-testCutInterval/2, now.Sub(startTime))

	// An idle time earns no burst.
	now = now.Add(time.Hour)
	require.Equal(t, testCutInterval/2, schedule.RecordCut(now, false).Sub(now))
}
