package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// K1760
func TestProbersOfASiteNeverShareOneOfSeveralTargets(t *testing.T) {
	for targetCount := 2; targetCount <= 4; targetCount++ {
		targetIndexes, selected := []int{0, 1}, map[int]bool{}
		for step := range 1000 {
			proberIndex := step % len(targetIndexes)
			targetIndexes[proberIndex] = selectTargetIndex(targetIndexes, proberIndex, targetCount)
			require.NotEqual(t, targetIndexes[0], targetIndexes[1])
			selected[targetIndexes[proberIndex]] = true
		}
		require.Len(t, selected, targetCount)
	}
	for targetCount := range 2 {
		require.Equal(t, 1, selectTargetIndex([]int{0, 1}, 1, targetCount))
	}
}
