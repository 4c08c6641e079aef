package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// repeatRecovery gives n the incarnation that follows errLogOutdated, after an operator has skipped lost.
func (s *simulation) repeatRecovery(n, lost *simulatedNode) {
	s.crashNode(n, s.step+1)
	for n.member == nil {
		s.runStep()
	}
	n.member.declaredLost = newMemberSet(lost.id)
}

func TestRepeatedRecoveryRepeatsASkip(t *testing.T) {
	runForEachRole(t, func(t *testing.T, s *simulation, a, b, c *simulatedNode) {
		s.isolateNode(c, forever)
		s.repeatRecovery(b, c)
		s.runSteps(demotionSteps)
		s.requireProgress(t, a, b)
	})
}

// The skipped member has returned, and may have the only other copy of an entry.
func TestRepeatedRecoveryWaitsForASkippedMemberThatAnswers(t *testing.T) {
	runForEachRole(t, func(t *testing.T, s *simulation, a, b, c *simulatedNode) {
		s.isolateNode(c, forever)
		s.repeatRecovery(b, c)
		for b.member.tickCount < 2*retryTicks {
			s.runStep()
		}
		require.NotNil(t, b.member.recovery)
		require.Zero(t, b.member.recovery.skipped)
		s.isolateNode(c, 0)
		for b.member.recovery != nil {
			require.Zero(t, b.member.recovery.skipped)
			s.runStep()
		}
		s.runSteps(demotionSteps)
		s.requireProgress(t, a, b, c)
	})
}
