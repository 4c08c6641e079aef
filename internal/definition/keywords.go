package definition

import (
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// StatisticsInterval is the age at which the keyword statistics of a corpus that changes are replaced.
const StatisticsInterval = 10 * time.Minute

// decideStatistics is decide for the keyword index. Its search is exact at any size, so it needs no calibration.
func (o IndexObservation) decideStatistics(entry *genpinv1.IndexEntry, canActivate bool) Action {
	active := entry.GetActive()
	growth := float64(o.RowCount) / float64(active.GetRowCount())
	isOld := o.isExpired(active, StatisticsInterval) || o.isExpired(active, o.MaxAge)
	switch {
	case canActivate:
		return ActionActivate
	case entry.GetStaged() != nil || o.RowCount == 0 || !o.LastTraining.hasRested():
		return ActionNone
	case active == nil || max(growth, 1/growth) >= 1+urgentChangeShare || isOld:
		return ActionTrain
	}
	return ActionNone
}
