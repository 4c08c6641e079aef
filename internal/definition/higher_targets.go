package definition

import (
	"math"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// higherTargetMissShares give the targets that miss these shares of what the calibrated one permits, such as 0.95, 0.98
// and 0.99 for 0.9. IsMeasuredFarEnough covers them.
var higherTargetMissShares = []float64{0.5, 0.2, 0.1}

// AddHigherTargets completes calibration, a result for curves and filterGroups. Without them, a raise of the recall
// would make all searches exact until the next calibration, which can overload the hosts.
func AddHigherTargets(calibration *genpinv1.Calibration, curves map[genpinv1.QueryClass][]Curve, filterGroups []FilterGroup, maxEffort int) {
	// The rounding makes a target equal to the decimal that a schema has.
	const precision = 1e9
	for _, missShare := range higherTargetMissShares {
		targetRecall := math.Round((1-(1-calibration.TargetRecall)*missShare)*precision) / precision
		higher := Calibrate(curves, filterGroups, targetRecall, maxEffort, InheritEfforts(calibration))
		calibration.HigherTargets = append(calibration.HigherTargets, &genpinv1.Calibration{
			TargetRecall: targetRecall,
			Effort:       max(higher.Effort, calibration.Effort), FilteredEffort: max(higher.FilteredEffort, calibration.FilteredEffort),
		})
	}
}

// FindTarget returns calibration, or the first of its higher targets, if that reaches recall. Otherwise it returns nil.
func FindTarget(calibration *genpinv1.Calibration, recall float64) *genpinv1.Calibration {
	if recall <= calibration.GetTargetRecall() {
		return calibration
	}
	for _, higher := range calibration.GetHigherTargets() {
		if recall <= higher.TargetRecall && recall < 1 {
			return higher
		}
	}
	return nil
}
