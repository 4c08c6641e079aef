package definition

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// The model's controller loses its samples at restarts, gets few or no searches of a class, checks with small samples,
// and replaces the definition.
func TestEffortFallsOnlyOnAMeasurementOfItsClass(t *testing.T) {
	classes := []genpinv1.QueryClass{unfiltered, genpinv1.QueryClass_QUERY_CLASS_BROAD_FILTER, narrow}
	fallCount := 0
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		var calibration *genpinv1.Calibration
		sampleSizes := map[genpinv1.QueryClass]int{}
		// requiredEfforts has what each class needs, and measuredEfforts what it needed when it was last measured.
		requiredEfforts := map[genpinv1.QueryClass]int{}
		measuredEfforts := map[genpinv1.QueryClass]int{}
		for step := range 40 {
			if random.IntN(4) == 0 {
				clear(sampleSizes)
			}
			calibrate, queryCount, previous := Calibrate, QuerySampleSize, calibration
			switch choice := random.IntN(5); {
			case choice == 0:
				previous = InheritEfforts(calibration)
			case choice == 1 && calibration != nil:
				calibrate, queryCount = CheckCalibration, 2*minClassQueryCount
			}
			curves := map[genpinv1.QueryClass][]Curve{stored: buildCurves(64, 2+random.IntN(3))}
			for _, class := range classes {
				if step == 0 || random.IntN(8) == 0 {
					requiredEfforts[class] = 5 + random.IntN(40)
				}
				sampleSizes[class] += []int{0, 0, 5, 40, 300}[random.IntN(5)]
				curves[class] = buildCurves(min(sampleSizes[class], queryCount), requiredEfforts[class])
				if len(curves[class]) >= minClassQueryCount {
					measuredEfforts[class] = requiredEfforts[class]
				}
			}
			next := calibrate(curves, nil, 0.95, testMaxEffort, previous)
			for class, effort := range measuredEfforts {
				require.GreaterOrEqual(t, GetEffort(next, IsFiltered(class)), effort, "seed %d, step %d, class %v", seed, step, class)
			}
			if next.FilteredEffort+10 < calibration.GetFilteredEffort() {
				fallCount++
			}
			calibration = next
		}
	}
	require.Greater(t, fallCount, 10, "measurements must still lower the effort")
}

func TestClassKeepsItsEffortUntilAComparableSampleReplacesIt(t *testing.T) {
	type classes = map[genpinv1.QueryClass][]Curve
	measured := Calibrate(classes{stored: buildCurves(100, 10), narrow: buildCurves(500, 40)}, nil, 0.95, testMaxEffort, nil)
	released := proto.CloneOf(measured)
	released.ClassEfforts = nil
	for name, test := range map[string]struct {
		curves   classes
		expected uint32
	}{
		"no sample":              {classes{stored: buildCurves(100, 10)}, 40},
		"another class":          {classes{stored: buildCurves(100, 10), genpinv1.QueryClass_QUERY_CLASS_BROAD_FILTER: buildCurves(500, 10)}, 40},
		"a small, easier sample": {classes{stored: buildCurves(100, 10), narrow: buildCurves(40, 20)}, 40},
		"a small, harder sample": {classes{stored: buildCurves(100, 10), narrow: buildCurves(40, 50)}, 50},
		"a large, easier sample": {classes{stored: buildCurves(100, 10), narrow: buildCurves(300, 20)}, 20},
		"harder documents":       {classes{stored: buildCurves(100, 14)}, 44},
		"far harder documents":   {classes{stored: buildCurves(100, 50)}, testMaxEffort},
	} {
		for _, previous := range []*genpinv1.Calibration{measured, released, InheritEfforts(measured), InheritEfforts(released)} {
			require.Equal(t, test.expected, Calibrate(test.curves, nil, 0.95, testMaxEffort, previous).FilteredEffort, name)
		}
	}
}

func TestPausesDoNotSuspendTheMeasurement(t *testing.T) {
	for name, test := range map[string]struct {
		durations    []time.Duration
		expectedRest time.Duration
	}{
		"the first is paused": {[]time.Duration{time.Hour}, MinCalibrationInterval},
		"two are paused":      {[]time.Duration{time.Second, time.Hour, time.Hour}, MinCalibrationInterval},
		"all are long":        {[]time.Duration{5 * time.Second, 6 * time.Second, time.Hour}, 100 * time.Second},
		"all are paused":      {[]time.Duration{time.Hour, time.Hour, time.Hour}, 5 * time.Minute},
	} {
		var recent RecentDurations
		for _, duration := range test.durations {
			recent.AddDuration(duration)
		}
		index := IndexObservation{FilteredQueryCount: 1, UncalibratedRowShare: 1, LastCalibration: PastStep{test.expectedRest, recent.EstimateWork()}}
		require.True(t, index.isCalibrationDue(&genpinv1.Calibration{}), name)
		require.True(t, index.haveRowsChanged(&genpinv1.Calibration{}), name)
		index.LastCalibration.Age--
		require.False(t, index.isCalibrationDue(&genpinv1.Calibration{}), name)
	}
}

func TestIndexIsNotRemovedForAnEstimatedRowCount(t *testing.T) {
	entry := KeywordsKey.NewEntry()
	entry.Active = &genpinv1.DefinitionReference{Id: 1, RowCount: 20}
	for isEstimated, expected := range map[bool]Action{true: ActionNone, false: ActionRemove} {
		require.Equal(t, expected, Decide(Observation{
			Manifest: &genpinv1.IndexManifest{Entries: []*genpinv1.IndexEntry{entry}},
			Indexes:  []IndexObservation{{Requirement: Requirement{Key: KeywordsKey}, IsRowCountEstimated: isEstimated}},
		}).Action)
	}
}
