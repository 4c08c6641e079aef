package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWindowIsCommittedWhileItsLeasesLast(t *testing.T) {
	var policy windowPolicy
	for _, step := range []struct{ now, committed, required, expectedAnnounced, expectedProposal time.Duration }{
		// An earlier leader may have announced the committed window.
		{100, 60, 5, 5, 60},
		{160, 60, 5, 5, 60},
		{161, 60, 5, 5, 5},
		// A longer window is announced only once it is committed.
		{170, 5, 30, 5, 30},
		{171, 30, 30, 30, 30},
		{500, 30, 10, 10, 30},
		// Each announcement of it starts the wait again.
		{520, 30, 30, 30, 30},
		{521, 30, 10, 10, 30},
		{551, 30, 10, 10, 30},
		{552, 30, 10, 10, 10},
	} {
		require.Equal(t, step.expectedProposal, policy.advance(step.committed, step.required, step.now), "%+v", step)
		require.Equal(t, step.expectedAnnounced, policy.announced, "%+v", step)
	}
}

func TestWindowSurvivesASnapshot(t *testing.T) {
	var now time.Duration
	original, restored := newClockedCoordinator(nil, &now), newClockedCoordinator(nil, &now)
	original.applyPublication(5)
	require.Nil(t, original.stateMachine.Apply(0, encodeWindows(windows{time.Minute, time.Second}, nil)))
	snapshot, err := original.stateMachine.Snapshot()
	require.NoError(t, err)
	require.NoError(t, restored.stateMachine.Restore(1, snapshot))
	require.Equal(t, windows{time.Minute, time.Second}, restored.stateMachine.getWindows())
	require.EqualValues(t, 5, restored.stateMachine.getState().published)
}
