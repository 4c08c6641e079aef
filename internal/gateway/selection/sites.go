package selection

import (
	"cmp"
	"math"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/timing"
)

// A gateway at a site asks for the longest max_staleness of its reads as its grant, within these limits. A new source
// waits that long for a gateway that does not answer. See journal/bugs/bug-k1870-bounded-read-omits-a-new-source.md.
const (
	minSiteGrant = time.Minute
	maxSiteGrant = 10 * time.Minute
)

// EnableSites applies the rules of a cluster with sites to max_staleness reads: they wait for the end of a failover
// instead of failing, and outlast grant_window while the site is cut off.
func (t *Tracker) EnableSites(profile timing.Profile) { t.siteTiming = &profile }

// GetRequestedGrant returns for how long the gateway asks to answer from one confirmation.
func (t *Tracker) GetRequestedGrant() time.Duration {
	if t.siteTiming == nil {
		return t.grantWindow
	}
	return max(t.grantWindow, minSiteGrant, min(t.longestBound, maxSiteGrant))
}

// getGrant returns for how long the latest confirmation shows that no source has been declared.
func (t *Tracker) getGrant() time.Duration {
	grant := cmp.Or(t.leaderGrantWindow, t.grantWindow)
	if t.siteTiming == nil {
		return min(grant, t.grantWindow)
	}
	return grant
}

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
