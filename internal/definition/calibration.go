package definition

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/predicate"
)

const (
	// QuerySampleSize is the most queries of one class that a calibration uses.
	QuerySampleSize = 512
	// A search with more than MaxSampledFilterBytes of CountFilterBytes is not sampled, and is therefore exact.
	MaxSampledFilterBytes = 256 << 10
	// MaxSampleBytes bounds the encoded queries of one sample. It has room for over three times minClassQueryCount of any size.
	MaxSampleBytes = 32 << 20
	// A class with fewer than minClassQueryCount queries is not measured.
	minClassQueryCount = 32
	// An effort suffices if the mean recall exceeds the target by this many standard errors.
	standardErrorCount = 2
	// Filtered and unfiltered searches each count as known from this many measured ones on.
	knownQueryCount = QuerySampleSize / 2
	// Searches of a kind that is not known get at least the effort at which the others miss this share of what the
	// target permits. Queries that are unlike the documents miss up to three times as much, and filters six times.
	cautiousMissShare       = 1.0 / 3
	cautiousFilterMissShare = 1.0 / 6
	// The selectivities of the filters of one group differ by at most this factor.
	maxSelectivityRatio = 3
	// At most this share of the sampled searches may be below getTailRecall, so that the 5th percentile of all is not.
	maxTailShare = 0.03
)

// Curve is the recall of one query at each effort from 0. At a higher effort it is at least the last element.
type Curve []float64

// getRecall is a lower bound beyond the end of the curve. At maxEffort a search is exact.
func (c Curve) getRecall(effort, maxEffort int) float64 {
	if effort >= maxEffort {
		return 1
	}
	return c[min(effort, len(c)-1)]
}

// IsMeasuredFarEnough reports whether the means of curves, none of which is empty, have reached every recall that
// Calibrate can ask of them for targetRecall.
func IsMeasuredFarEnough(curves []Curve, targetRecall float64) bool {
	var missSum float64
	for _, curve := range curves {
		missSum += 1 - curve[len(curve)-1]
	}
	return missSum <= float64(len(curves))*(1-targetRecall)*cautiousFilterMissShare/3
}

// ClassifyFilter returns the class of a search whose filters match the share selectivity of the documents.
func ClassifyFilter(selectivity float64) genpinv1.QueryClass {
	switch {
	case selectivity >= 0.1:
		return genpinv1.QueryClass_QUERY_CLASS_BROAD_FILTER
	case selectivity >= 0.01:
		return genpinv1.QueryClass_QUERY_CLASS_MEDIUM_FILTER
	}
	return genpinv1.QueryClass_QUERY_CLASS_NARROW_FILTER
}

// IsFiltered reports whether the searches of class have a filter or a predicate.
func IsFiltered(class genpinv1.QueryClass) bool {
	return class >= genpinv1.QueryClass_QUERY_CLASS_BROAD_FILTER
}

// CountFilterBytes returns the size of the filters and the predicate of query. It is the same in all parts of a search.
func CountFilterBytes(query *genpinv1.SearchQuery) int {
	// labelOverheadBytes is the size of a label's tag and length.
	const labelOverheadBytes = 2
	byteCount := query.Predicate.SizeVT()
	for _, set := range query.Filters {
		for _, label := range set.GetLabels() {
			byteCount += labelOverheadBytes + len(label)
		}
	}
	return byteCount
}

// SampledQuery is a search whose filters match the share Selectivity of the documents.
type SampledQuery struct {
	*genpinv1.SearchQuery
	Selectivity float64
}

// GroupByShape divides the queries of one class by their selectivity, and by the names of the labels and properties
// that they filter. A filter that correlates with the vectors needs more effort than a random one of its selectivity,
// and a common mean would hide that. The shapes with too few queries form one group.
func GroupByShape(queries []SampledQuery) (groups [][]*genpinv1.SearchQuery) {
	queriesByShape := map[string][]*genpinv1.SearchQuery{}
	for _, query := range queries {
		var names []string
		for _, set := range query.Filters {
			// All labels of a set have one name.
			name, _, _ := strings.Cut(cmp.Or(set.GetLabels()...), "=")
			names = append(names, name)
		}
		predicate.VisitComparisons(query.Predicate, func(comparison *genpinv1.Predicate) {
			names = append(names, comparison.Label+comparison.Property)
		})
		slices.Sort(names)
		selectivityLevel := math.Floor(-math.Log(query.Selectivity) / math.Log(maxSelectivityRatio))
		shape := fmt.Sprintf("%q %g", slices.Compact(names), selectivityLevel)
		queriesByShape[shape] = append(queriesByShape[shape], query.SearchQuery)
	}
	var rare []*genpinv1.SearchQuery
	for _, shape := range slices.Sorted(maps.Keys(queriesByShape)) {
		if group := queriesByShape[shape]; len(group) >= minClassQueryCount {
			groups = append(groups, group)
		} else {
			rare = append(rare, group...)
		}
	}
	if len(rare) > 0 {
		groups = append(groups, rare)
	}
	return groups
}

// FilterGroup has the curves of one result of GroupByShape. They are also among those of Class.
type FilterGroup struct {
	Class  genpinv1.QueryClass
	Curves []Curve
}

// Calibrate returns the lowest efforts at which every class of curves reaches targetRecall, with their measurements.
// So does each of filterGroups, which divide the filtered classes. A class that curves lacks keeps its effort.
// previous is the last calibration of the same definition, the result of InheritEfforts, or nil. Without enough stored
// queries the efforts are maxEffort.
func Calibrate(
	curves map[genpinv1.QueryClass][]Curve, filterGroups []FilterGroup, targetRecall float64, maxEffort int,
	previous *genpinv1.Calibration,
) *genpinv1.Calibration {
	curves = selectMeasuredClasses(curves)
	stored := curves[genpinv1.QueryClass_QUERY_CLASS_STORED]
	storedEffort := findEffort(stored, targetRecall, maxEffort)
	effort := storedEffort
	unfiltered := curves[genpinv1.QueryClass_QUERY_CLASS_UNFILTERED]
	cautiousFilterRecall := 1 - (1-targetRecall)*cautiousFilterMissShare
	cautiousFilterEffort := findEffort(stored, cautiousFilterRecall, maxEffort)
	if len(unfiltered) < knownQueryCount {
		effort = max(effort, findEffort(stored, 1-(1-targetRecall)*cautiousMissShare, maxEffort))
	} else {
		cautiousFilterEffort = max(cautiousFilterEffort, findEffort(unfiltered, cautiousFilterRecall, maxEffort))
	}
	var filteredEffort, filteredCount int
	measured := map[genpinv1.QueryClass]*genpinv1.ClassEffort{}
	for class, sample := range curves {
		if class == genpinv1.QueryClass_QUERY_CLASS_STORED {
			continue
		}
		measured[class] = &genpinv1.ClassEffort{
			QueryClass: class, Effort: uint32(findSampledEffort(sample, targetRecall, maxEffort)),
			QueryCount: uint32(len(sample)), StoredEffort: uint32(storedEffort),
		}
		if IsFiltered(class) {
			filteredCount += len(sample)
		}
	}
	if filteredCount < knownQueryCount {
		filteredEffort = cautiousFilterEffort
	}
	for _, group := range filterGroups {
		if len(group.Curves) >= minClassQueryCount {
			class := measured[group.Class]
			class.Effort = max(class.Effort, uint32(findEffort(group.Curves, targetRecall, maxEffort)))
		}
	}
	classEfforts := mergeClassEfforts(measured, listClassEfforts(previous))
	for _, class := range classEfforts {
		if classEffort := min(adjustEffort(class, storedEffort), maxEffort); IsFiltered(class.QueryClass) {
			filteredEffort = max(filteredEffort, classEffort)
		} else {
			effort = max(effort, classEffort)
		}
	}
	calibration := &genpinv1.Calibration{
		TargetRecall: targetRecall, Effort: uint32(effort), FilteredEffort: uint32(max(effort, filteredEffort)),
		FirstStoredEffort: uint32(storedEffort), StoredEffort: uint32(storedEffort), ClassEfforts: classEfforts,
	}
	if previous.GetTargetRecall() == targetRecall {
		calibration.FirstStoredEffort = previous.FirstStoredEffort
	}
	calibration.Measurements = listMeasurements(curves, calibration, previous, maxEffort)
	return calibration
}

// CheckCalibration is Calibrate for a small sample, whose uncertainty alone would raise the efforts until searches took
// several times as long. It keeps those of previous, unless a class or a filter group misses targetRecall with them.
func CheckCalibration(
	curves map[genpinv1.QueryClass][]Curve, filterGroups []FilterGroup, targetRecall float64, maxEffort int,
	previous *genpinv1.Calibration,
) *genpinv1.Calibration {
	calibration := Calibrate(curves, filterGroups, targetRecall, maxEffort, previous)
	isClassMissed := func(measurement *genpinv1.RecallMeasurement) bool { return measurement.PreviousRecall < targetRecall }
	isGroupMissed := func(group FilterGroup) bool {
		recalls := listRecalls(group.Curves, GetEffort(previous, true), maxEffort)
		return len(recalls) >= minClassQueryCount && computeMean(recalls) < targetRecall
	}
	isComparable := previous.GetTargetRecall() == targetRecall && len(calibration.Measurements) > 0
	if isComparable && !slices.ContainsFunc(calibration.Measurements, isClassMissed) && !slices.ContainsFunc(filterGroups, isGroupMissed) {
		calibration.Effort, calibration.FilteredEffort = previous.Effort, previous.FilteredEffort
		calibration.ClassEfforts = listClassEfforts(previous)
		calibration.Measurements = listMeasurements(selectMeasuredClasses(curves), calibration, previous, maxEffort)
	}
	return calibration
}

func selectMeasuredClasses(curves map[genpinv1.QueryClass][]Curve) map[genpinv1.QueryClass][]Curve {
	curves = maps.Clone(curves)
	maps.DeleteFunc(curves, func(_ genpinv1.QueryClass, class []Curve) bool { return len(class) < minClassQueryCount })
	return curves
}

// listMeasurements returns the recall of each class at the efforts of calibration and of previous, which may be nil.
func listMeasurements(
	curves map[genpinv1.QueryClass][]Curve, calibration, previous *genpinv1.Calibration, maxEffort int,
) (measurements []*genpinv1.RecallMeasurement) {
	for _, class := range slices.Sorted(maps.Keys(curves)) {
		recalls := listRecalls(curves[class], GetEffort(calibration, IsFiltered(class)), maxEffort)
		slices.Sort(recalls)
		measurement := &genpinv1.RecallMeasurement{
			QueryClass: class, QueryCount: uint32(len(recalls)), Recall: computeMean(recalls), RecallP05: recalls[len(recalls)/20],
		}
		if previous.GetTargetRecall() != 0 {
			measurement.PreviousRecall = computeMean(listRecalls(curves[class], GetEffort(previous, IsFiltered(class)), maxEffort))
		}
		measurements = append(measurements, measurement)
	}
	return measurements
}

// GetEffort returns the effort of a search.
func GetEffort(calibration *genpinv1.Calibration, hasFilter bool) int {
	if hasFilter {
		return int(calibration.GetFilteredEffort())
	}
	return int(calibration.GetEffort())
}

// findEffort returns the lowest effort at which the mean of curves is reliably at least targetRecall.
func findEffort(curves []Curve, targetRecall float64, maxEffort int) int {
	for effort := 0; effort < maxEffort && len(curves) > 0; effort++ {
		recalls := listRecalls(curves, effort, maxEffort)
		mean := computeMean(recalls)
		var squareSum float64
		for _, recall := range recalls {
			squareSum += (recall - mean) * (recall - mean)
		}
		if standardError := math.Sqrt(squareSum) / float64(len(recalls)); mean-standardErrorCount*standardError >= targetRecall {
			return effort
		}
	}
	return maxEffort
}

// findSampledEffort is findEffort that also bounds the share of the worst queries.
func findSampledEffort(curves []Curve, targetRecall float64, maxEffort int) int {
	effort := findEffort(curves, targetRecall, maxEffort)
	for ; effort < maxEffort; effort++ {
		recalls := listRecalls(curves, effort, maxEffort)
		slices.Sort(recalls)
		if recalls[int(maxTailShare*float64(len(recalls)))] >= getTailRecall(targetRecall) {
			break
		}
	}
	return effort
}

// getTailRecall is 0.85 for a target of 0.95. It permits a query to miss two of 20 hits at any target.
func getTailRecall(targetRecall float64) float64 {
	const roundingError = 1e-9
	return min(1-3*(1-targetRecall), 0.9) - roundingError
}

func listRecalls(curves []Curve, effort, maxEffort int) []float64 {
	recalls := make([]float64, len(curves))
	for index, curve := range curves {
		recalls[index] = curve.getRecall(effort, maxEffort)
	}
	return recalls
}

func computeMean(values []float64) float64 {
	var sum float64
	for _, value := range values {
		sum += value
	}
	return sum / float64(len(values))
}
