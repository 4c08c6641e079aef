package definition

import (
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

const (
	// MinRowCount is the size from which an index gets a definition. It keeps that down to half as many rows.
	MinRowCount = 1000

	// A periodic calibration follows the last one after at least MinCalibrationInterval. It and a repeated training also
	// wait for restFactor times the duration of their predecessor, which bounds their share of the CPU, but for at most maxRest.
	MinCalibrationInterval = 30 * time.Second
	restFactor             = 20
	maxRest                = 5 * time.Minute
	// A quick calibration is due at once if this share of the rows was added, replaced or removed since the last one.
	urgentChangeShare = 0.2

	// A definition is replaced once this share of the rows is newer than it, or of its rows is gone.
	maxChangedRowShare = 0.5
	// It is also replaced once stored vectors need this much more effort than at first, which doubles their work.
	maxEffortRise = 7
)

// Action is what a Step does.
type Action int

// The actions. The package comment describes them.
const (
	ActionNone Action = iota
	ActionTrain
	// ActionCalibrateStaged changes no row. Its result is IndexObservation.StagedCalibration.
	ActionCalibrateStaged
	ActionActivate
	ActionRecalibrate
	// ActionRecalibrateQuickly uses few queries. If they miss the target, it chooses cautious efforts until the next calibration.
	ActionRecalibrateQuickly
	ActionRemove
	// ActionDelete is for the first unused definition.
	ActionDelete
)

// Step is the next thing that the controller does.
type Step struct {
	Action Action
	Key    Key
}

// Observation is all that Decide depends on.
type Observation struct {
	// Manifest is the newest one. It may be nil.
	Manifest *genpinv1.IndexManifest
	// Indexes has one element for each requirement of the schema.
	Indexes []IndexObservation
	// IsMoving is set while document shards move. A host that is receiving one may not have built a staged definition
	// when the previous holder is released.
	IsMoving bool
}

// IndexObservation is the state of the cluster, and the controller's memory, for one requirement.
type IndexObservation struct {
	Requirement
	RowCount uint64
	// IsRowCountEstimated is set if some shard has not reported, so that RowCount is extrapolated from the others.
	IsRowCountEstimated bool
	// LastWriteGeneration is the newest generation that has changed a document.
	LastWriteGeneration uint64
	// UncalibratedRowShare is the share of the rows that was written after the active definition's calibration began.
	UncalibratedRowShare float64
	// UnfilteredQueryCount and FilteredQueryCount are the sampled searches that no calibration has taken yet.
	UnfilteredQueryCount, FilteredQueryCount int
	// IsStagedBuilt is set if every shard has an in-sync replica, and each of those has built the staged definition.
	IsStagedBuilt bool
	// StagedCalibration is nil unless this controller has calibrated the staged definition.
	StagedCalibration *genpinv1.Calibration
	// LastCalibration and LastTraining are those of this controller. Before the first, Age counts from its start.
	LastCalibration, LastTraining PastStep
	// MaxAge, unless 0, is the age at which a definition is replaced if a document has changed since its training. It may
	// have been trained on one that is deleted.
	MaxAge time.Duration
}

// PastStep describes a step that has ended.
type PastStep struct{ Age, Duration time.Duration }

func (p PastStep) hasRested() bool { return p.Age >= min(restFactor*p.Duration, maxRest) }

// hasYielded reports whether the other steps have had as much time as this one.
func (p PastStep) hasYielded() bool { return p.Age >= min(p.Duration, maxRest) }

// RecentDurations has the elapsed times of the last repetitions of a step, newest first, and 0 for those before the first.
type RecentDurations [3]time.Duration

// AddDuration records one repetition.
func (r *RecentDurations) AddDuration(elapsed time.Duration) {
	copy(r[1:], r[:])
	r[0] = elapsed
}

// EstimateWork returns the PastStep.Duration. An elapsed time includes the pauses and timeouts of every host, which
// only ever add to it, so the least one is closest to the work.
func (r *RecentDurations) EstimateWork() time.Duration { return slices.Min(r[:]) }

// Decide returns the next step. An index whose recall may be too low precedes every training.
func Decide(observation Observation) Step {
	for _, entry := range observation.Manifest.GetEntries() {
		isKept := func(index IndexObservation) bool {
			hasRows := index.RowCount >= MinRowCount/2 || (index.Key == KeywordsKey && index.RowCount > 0)
			return index.Key == GetKey(entry) && (hasRows || index.IsRowCountEstimated)
		}
		if !slices.ContainsFunc(observation.Indexes, isKept) {
			return Step{ActionRemove, GetKey(entry)}
		}
	}
	if len(observation.Manifest.GetUnused()) > 0 {
		return Step{Action: ActionDelete}
	}
	var training Step
	for _, index := range observation.Indexes {
		switch action := index.decide(FindEntry(observation.Manifest, index.Key), observation.IsMoving); action {
		case ActionNone:
		case ActionTrain:
			training = Step{action, index.Key}
		default:
			return Step{action, index.Key}
		}
	}
	return training
}

// decide returns the action for one index. entry is nil if the manifest lacks it.
func (o IndexObservation) decide(entry *genpinv1.IndexEntry, isMoving bool) Action {
	canActivate := entry.GetStaged() != nil && o.IsStagedBuilt && !isMoving
	if o.Key == KeywordsKey {
		return o.decideStatistics(entry, canActivate)
	}
	switch {
	case canActivate && (o.StagedCalibration == nil || o.StagedCalibration.TargetRecall != o.TargetRecall):
		return ActionCalibrateStaged
	case canActivate:
		return ActionActivate
	case entry.GetActive() != nil && o.haveRowsChanged(entry.Calibration):
		return ActionRecalibrateQuickly
	case entry.GetActive() != nil && o.isCalibrationUrgent(entry.Calibration):
		return ActionRecalibrate
	case entry == nil && o.RowCount >= MinRowCount:
		return ActionTrain
	case entry.GetActive() == nil:
		return ActionNone
	case entry.Staged == nil && (isOutdated(entry) || o.isExpired(entry.Active, o.MaxAge)) && o.LastTraining.hasRested():
		return ActionTrain
	case o.isCalibrationDue(entry.Calibration):
		return ActionRecalibrate
	}
	return ActionNone
}

// isExpired reports whether a document has changed since the training of active, and that is maxAge old, unless that is 0.
func (o IndexObservation) isExpired(active *genpinv1.DefinitionReference, maxAge time.Duration) bool {
	return maxAge > 0 && o.LastWriteGeneration > active.GetTrainedGeneration() && o.LastTraining.Age >= maxAge
}

// haveRowsChanged reports whether calibration was made for other rows. It leaves half of the time to the other steps,
// so that a long bulk load does not prevent training.
func (o IndexObservation) haveRowsChanged(calibration *genpinv1.Calibration) bool {
	hasShrunk := float64(o.RowCount) <= (1-urgentChangeShare)*float64(calibration.RowCount)
	hasChanged := hasShrunk || o.UncalibratedRowShare >= urgentChangeShare
	return hasChanged && o.LastCalibration.hasYielded()
}

// isCalibrationUrgent reports whether calibration was made for another target or kind of searches.
func (o IndexObservation) isCalibrationUrgent(calibration *genpinv1.Calibration) bool {
	var unfilteredCount, filteredCount uint32
	for _, measurement := range calibration.Measurements {
		if IsFiltered(measurement.QueryClass) {
			filteredCount += measurement.QueryCount
		} else if measurement.QueryClass == genpinv1.QueryClass_QUERY_CLASS_UNFILTERED {
			unfilteredCount += measurement.QueryCount
		}
	}
	hasFirstUnfiltered := unfilteredCount < knownQueryCount && o.UnfilteredQueryCount >= QuerySampleSize
	hasFirstFiltered := filteredCount < knownQueryCount && o.FilteredQueryCount >= QuerySampleSize
	// Searches that match no document give no measurement, so they must not make this true again at once.
	hasFirstQueries := (hasFirstUnfiltered || hasFirstFiltered) && o.LastCalibration.hasYielded() &&
		o.LastCalibration.Age >= MinCalibrationInterval/10
	return calibration.TargetRecall != o.TargetRecall || hasFirstQueries
}

// isCalibrationDue is false for an idle cluster, which so writes nothing.
func (o IndexObservation) isCalibrationDue(calibration *genpinv1.Calibration) bool {
	hasChanged := o.LastWriteGeneration > calibration.Generation || o.UnfilteredQueryCount+o.FilteredQueryCount > 0
	return hasChanged && o.LastCalibration.Age >= MinCalibrationInterval && o.LastCalibration.hasRested()
}

// isOutdated reports whether the last calibration has found that the active definition no longer fits the rows.
func isOutdated(entry *genpinv1.IndexEntry) bool {
	calibration := entry.Calibration
	hasShrunk := float64(calibration.RowCount) <= (1-maxChangedRowShare)*float64(entry.Active.RowCount)
	hasDrifted := calibration.StoredEffort >= calibration.FirstStoredEffort+maxEffortRise
	return calibration.NewRowShare >= maxChangedRowShare || hasShrunk || hasDrifted
}
