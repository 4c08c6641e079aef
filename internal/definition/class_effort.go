package definition

import (
	"maps"
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// The sampled searches are only in memory, so a restart or a failover loses them. The manifest therefore has the effort
// that each class has needed. Invariant: that falls only on a measurement of the class with a comparable sample.

// InheritEfforts returns what the first calibration of a definition takes from active, the last one of its predecessor,
// which may be nil.
func InheritEfforts(active *genpinv1.Calibration) *genpinv1.Calibration {
	return &genpinv1.Calibration{ClassEfforts: listClassEfforts(active)}
}

// listClassEfforts derives them from the measurements if calibration, which may be nil, is of release d64f3d93.
func listClassEfforts(calibration *genpinv1.Calibration) (efforts []*genpinv1.ClassEffort) {
	if len(calibration.GetClassEfforts()) > 0 {
		return calibration.ClassEfforts
	}
	for _, measurement := range calibration.GetMeasurements() {
		if class := measurement.QueryClass; class != genpinv1.QueryClass_QUERY_CLASS_STORED {
			efforts = append(efforts, &genpinv1.ClassEffort{
				QueryClass: class, Effort: uint32(GetEffort(calibration, IsFiltered(class))),
				QueryCount: measurement.QueryCount, StoredEffort: calibration.StoredEffort,
			})
		}
	}
	return efforts
}

// mergeClassEfforts returns the successor of previous, ascending by class. It modifies measured.
// A smaller sample may lack the searches that made a class hard, so it can only raise the effort.
func mergeClassEfforts(
	measured map[genpinv1.QueryClass]*genpinv1.ClassEffort, previous []*genpinv1.ClassEffort,
) (merged []*genpinv1.ClassEffort) {
	for _, old := range previous {
		switch current := measured[old.QueryClass]; {
		case current.GetQueryCount() >= min(old.QueryCount, knownQueryCount):
		case current.GetEffort() > old.Effort:
			current.QueryCount = old.QueryCount
		default:
			measured[old.QueryClass] = old
		}
	}
	for _, class := range slices.Sorted(maps.Keys(measured)) {
		merged = append(merged, measured[class])
	}
	return merged
}

// adjustEffort returns the effort of class now that stored vectors need storedEffort. That follows the documents, the
// definition and the target.
func adjustEffort(class *genpinv1.ClassEffort, storedEffort int) int {
	return int(class.Effort) + max(storedEffort-int(class.StoredEffort), 0)
}
