package definition

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

func TestRaisedRecallGetsAMeasuredEffortOrNone(t *testing.T) {
	easy := slices.Repeat([]Curve{{0.91, 0.96, 0.985, 0.995, 1}}, 300)
	hard := slices.Repeat([]Curve{{0.5, 0.5, 0.91, 0.96, 0.985}}, 300)
	curves := map[genpinv1.QueryClass][]Curve{stored: easy, unfiltered: easy, narrow: hard}
	calibration := Calibrate(curves, nil, 0.9, testMaxEffort, nil)
	AddHigherTargets(calibration, curves, nil, testMaxEffort)
	for recall, expected := range map[float64][2]int{0.5: {0, 2}, 0.9: {0, 2}, 0.93: {1, 3}, 0.95: {1, 3}, 0.98: {2, 4}, 0.99: {3, testMaxEffort}} {
		target := FindTarget(calibration, recall)
		require.Equal(t, expected, [2]int{GetEffort(target, false), GetEffort(target, true)}, recall)
	}
	require.Nil(t, FindTarget(calibration, 0.991))
	require.Nil(t, FindTarget(calibration, 1))
}
