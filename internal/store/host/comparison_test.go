package host

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUncomparedShardSubscribesFromItsOwnGeneration(t *testing.T) {
	require.Len(t, groupCandidates([]candidate{{generation: 21, canMerge: true}, {generation: 25, canMerge: true, needsComparison: true}}), 2)
	require.Len(t, groupCandidates([]candidate{{generation: 21, canMerge: true, needsComparison: true}, {generation: 25, canMerge: true}}), 1)
	require.Len(t, groupCandidates([]candidate{{generation: 21, canMerge: true}, {generation: 21, canMerge: true, needsComparison: true}}), 1)
}
