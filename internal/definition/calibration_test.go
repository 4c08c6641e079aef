package definition

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

const (
	testMaxEffort = 64
	stored        = genpinv1.QueryClass_QUERY_CLASS_STORED
	unfiltered    = genpinv1.QueryClass_QUERY_CLASS_UNFILTERED
	narrow        = genpinv1.QueryClass_QUERY_CLASS_NARROW_FILTER
)

// buildCurves returns count curves that have recall 0.5 below effort, 0.96 from there, and 1 from effort+5.
func buildCurves(count, effort int) []Curve {
	curve := slices.Concat(slices.Repeat(Curve{0.5}, effort), slices.Repeat(Curve{0.96}, 5), Curve{1})
	return slices.Repeat([]Curve{curve}, count)
}

func TestCalibrationGivesEveryClassTheTarget(t *testing.T) {
	type classes = map[genpinv1.QueryClass][]Curve
	for name, test := range map[string]struct {
		curves                 classes
		effort, filteredEffort uint32
	}{
		"nothing is measured":    {classes{}, testMaxEffort, testMaxEffort},
		"no search was sampled":  {classes{stored: buildCurves(100, 10)}, 15, 15},
		"too few were sampled":   {classes{stored: buildCurves(100, 10), unfiltered: buildCurves(5, 1)}, 15, 15},
		"searches are easier":    {classes{stored: buildCurves(100, 10), unfiltered: buildCurves(300, 1)}, 10, 15},
		"searches are harder":    {classes{stored: buildCurves(100, 10), unfiltered: buildCurves(300, 20)}, 20, 25},
		"a filter is far harder": {classes{stored: buildCurves(100, 10), narrow: buildCurves(40, 30)}, 15, 30},
		"filters are no harder": {classes{
			stored: buildCurves(100, 10), unfiltered: buildCurves(300, 11), narrow: buildCurves(300, 9),
		}, 11, 11},
		// The mean is 0.98 at effort 10, but one search in 16 finds too little.
		"the worst searches are harder": {classes{
			stored:     buildCurves(100, 1),
			unfiltered: slices.Concat(slices.Repeat([]Curve{{1}}, 480), slices.Repeat([]Curve{{0.75, 0.75, 0.75, 0.9, 1}}, 32)),
		}, 3, 6},
		"few searches are known": {classes{stored: buildCurves(100, 10), unfiltered: buildCurves(64, 1)}, 15, 15},
		"few filters are known": {classes{
			stored: buildCurves(100, 10), unfiltered: buildCurves(300, 10), narrow: buildCurves(40, 10),
		}, 10, 15},
		"unknown filters get more than unknown searches": {classes{
			stored: slices.Repeat([]Curve{{0.96, 0.985, 0.985, 0.995}}, 100),
		}, 1, 3},
		"the curves end too low": {classes{stored: slices.Repeat([]Curve{{0.5, 0.9}}, 100)}, testMaxEffort, testMaxEffort},
	} {
		calibration := Calibrate(test.curves, nil, 0.95, testMaxEffort, nil)
		require.Equal(t, test.effort, calibration.Effort, name)
		require.Equal(t, test.filteredEffort, calibration.FilteredEffort, name)
		for _, measurement := range calibration.Measurements {
			require.GreaterOrEqual(t, measurement.Recall, 0.95, name)
		}
	}
}

func TestRecalibrationReportsTheRecallThatItHasRepaired(t *testing.T) {
	calibrate := func(effort int, previous *genpinv1.Calibration) *genpinv1.Calibration {
		curves := map[genpinv1.QueryClass][]Curve{stored: buildCurves(100, effort), unfiltered: buildCurves(300, effort)}
		return Calibrate(curves, nil, 0.95, testMaxEffort, previous)
	}
	drifted := calibrate(20, calibrate(10, nil))
	require.EqualValues(t, 10, drifted.FirstStoredEffort)
	require.EqualValues(t, 20, drifted.StoredEffort)
	require.InDelta(t, 0.5, drifted.Measurements[1].PreviousRecall, 1e-9)
	require.InDelta(t, 0.96, drifted.Measurements[1].Recall, 1e-9)
}

func TestHardFilterIsNotHiddenByEasyOnesOfItsSelectivity(t *testing.T) {
	buildQueries := func(count int, label string, selectivity float64) []SampledQuery {
		query := &genpinv1.SearchQuery{Filters: []*genpinv1.LabelSet{{Labels: []string{label}}}}
		return slices.Repeat([]SampledQuery{{query, selectivity}}, count)
	}
	byProperty := &genpinv1.SearchQuery{Predicate: &genpinv1.Predicate{Property: "day"}}
	var sizes []int
	for _, group := range GroupByShape(slices.Concat(
		buildQueries(20, "topic=a", 0.5), buildQueries(400, "language=en", 0.6), buildQueries(20, "topic=b", 0.4),
		buildQueries(50, "language=de", 0.1), buildQueries(3, "rare=a", 0.5),
		[]SampledQuery{{byProperty, 1}, {&genpinv1.SearchQuery{Filters: []*genpinv1.LabelSet{{}}}, 0}},
	)) {
		sizes = append(sizes, len(group))
	}
	require.Equal(t, []int{400, 50, 40, 5}, sizes)

	easy := slices.Repeat([]Curve{{1}}, 400)
	hard := slices.Repeat([]Curve{{0.9, 0.9, 0.9, 0.9, 0.96}}, 40)
	curves := map[genpinv1.QueryClass][]Curve{stored: easy, narrow: slices.Concat(easy, hard)}
	require.EqualValues(t, 0, Calibrate(curves, nil, 0.95, testMaxEffort, nil).FilteredEffort)
	require.EqualValues(t, 4, Calibrate(curves, []FilterGroup{{narrow, easy}, {narrow, hard}}, 0.95, testMaxEffort, nil).FilteredEffort)
}

func TestSmallSampleChangesTheEffortsOnlyIfTheyMissTheTarget(t *testing.T) {
	type classes = map[genpinv1.QueryClass][]Curve
	sufficient := classes{stored: buildCurves(64, 10), unfiltered: buildCurves(64, 10), narrow: buildCurves(64, 12)}
	for name, test := range map[string]struct {
		curves                 classes
		filterGroups           []FilterGroup
		targetRecall           float64
		effort, filteredEffort uint32
	}{
		"they suffice":           {sufficient, nil, 0.95, 10, 12},
		"a class misses":         {classes{stored: buildCurves(64, 10), unfiltered: buildCurves(64, 11)}, nil, 0.95, 15, 15},
		"a filter group misses":  {sufficient, []FilterGroup{{narrow, buildCurves(40, 20)}}, 0.95, 15, 20},
		"the target has changed": {sufficient, nil, 0.955, 15, 15},
		"nothing is measured":    {classes{}, nil, 0.95, testMaxEffort, testMaxEffort},
	} {
		previous := &genpinv1.Calibration{TargetRecall: 0.95, Effort: 10, FilteredEffort: 12}
		calibration := CheckCalibration(test.curves, test.filterGroups, test.targetRecall, testMaxEffort, previous)
		require.Equal(t, test.effort, calibration.Effort, name)
		require.Equal(t, test.filteredEffort, calibration.FilteredEffort, name)
		for _, measurement := range calibration.Measurements {
			effort := GetEffort(calibration, IsFiltered(measurement.QueryClass))
			require.InDelta(t, test.curves[measurement.QueryClass][0].getRecall(effort, testMaxEffort), measurement.Recall, 1e-9, name)
		}
	}
}
