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

func TestGrantIsCommittedWhileAGatewayMayUseIt(t *testing.T) {
	type grants = map[string]time.Duration
	long := grants{"gateway": time.Minute}
	policy := grantPolicy{}
	for _, step := range []struct {
		now                 time.Duration
		committed, required grants
		expectedAnnounced   time.Duration
		expectedProposal    grants
	}{
		{0, nil, long, minGrantWindow, long},
		{time.Second, long, long, time.Minute, long},
		// The gateway's calls have ended.
		{time.Hour, long, nil, minGrantWindow, long},
		{time.Hour + time.Minute, long, nil, minGrantWindow, long},
		{time.Hour + time.Minute + 1, long, nil, 0, grants{}},
		{2 * time.Hour, nil, nil, 0, grants{}},
	} {
		announced, proposed := policy.advance(step.committed, step.required, step.now)
		require.Equal(t, step.expectedProposal, proposed, "%+v", step)
		require.Equal(t, step.expectedAnnounced, announced["gateway"], "%+v", step)
	}
	require.Empty(t, policy)
}

func TestWindowSurvivesASnapshot(t *testing.T) {
	var now time.Duration
	original, restored := newClockedCoordinator(nil, &now), newClockedCoordinator(nil, &now)
	original.applyPublication(5)
	committed := windows{time.Minute, map[string]time.Duration{"east": time.Second, "west": time.Hour}}
	require.Nil(t, original.stateMachine.Apply(0, encodeWindows(committed, nil)))
	snapshot, err := original.stateMachine.Snapshot()
	require.NoError(t, err)
	require.NoError(t, restored.stateMachine.Restore(1, snapshot))
	require.Equal(t, committed, restored.stateMachine.getWindows())
	require.EqualValues(t, 5, restored.stateMachine.getState().published)
}
