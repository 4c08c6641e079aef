package backup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGaplessEndIsTheFirstGapAfterTheTrimGeneration(t *testing.T) {
	segments := Segments{{After: 10, Through: 20}, {After: 20, Through: 30}, {After: 40, Through: 50}}
	for trimGeneration, expected := range map[uint64]uint64{0: 0, 9: 9, 10: 30, 25: 30, 35: 34, 41: 50, 60: 50} {
		require.Equal(t, expected, segments.FindGaplessEnd(trimGeneration), "trim generation %d", trimGeneration)
	}
}

func TestGaplessStartFollowsTheLastGap(t *testing.T) {
	for expected, segments := range map[uint64]Segments{
		0:  nil,
		10: {{After: 10, Through: 20}, {After: 20, Through: 30}},
		40: {{After: 10, Through: 20}, {After: 25, Through: 30}, {After: 40, Through: 50}, {After: 50, Through: 60}},
		5:  {{After: 5, Through: 20}, {After: 25, Through: 30}, {After: 15, Through: 40}, {After: 35, Through: 40}},
	} {
		require.Equal(t, expected, segments.FindGaplessStart(), "%v", segments)
	}
}
