package selection

import (
	"math"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/timing"
)

// EnableSites applies the rules of a cluster with sites to max_staleness reads: they wait for the end of a failover
// instead of failing, and outlast grant_window while the site is cut off.
func (t *Tracker) EnableSites(profile timing.Profile) { t.siteTiming = &profile }

// getHeadWaitTimeout extends headWaitTimeout by the time for which a coordinator takes distance for no blocker.
func (t *Tracker) getHeadWaitTimeout() time.Duration {
	if t.siteTiming == nil {
		return headWaitTimeout
	}
	return t.siteTiming.Extend(headWaitTimeout, 8)
}

// mayBeFailingOver reports whether blocker may be the loss of a site. That needs an election of the sequencer, one of
// the coordinators, and the reconnection of the hosts, which can together exceed a read's bound.
func (t *Tracker) mayBeFailingOver(blocker *genpinv1.PublicationBlocker, now time.Duration) bool {
	if t.siteTiming == nil || blocker == nil || blocker.Stream != "" {
		return false
	}
	since := t.findRecord(math.MaxUint64).freshAt
	if since == Never {
		// The lost site's clients start new loops, and a new leader confirms no staleness before it has read the head.
		since = t.firstConfirmedAt
	}
	return now-since < t.siteTiming.GetLeaderTimeout()
}
