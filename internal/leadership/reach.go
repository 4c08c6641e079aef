package leadership

import (
	"slices"
	"time"

	"github.com/bilmora/genpin/internal/membership"
)

// minDistanceGain, plus 3% of the distance, is the least improvement for which the leadership moves.
const minDistanceGain = 2 * time.Millisecond

// Reach is a member's position among the sites. It is the zero value in a cluster without sites.
//
// A leader sends the log to every site, and confirms the reads of all. So it should reach every site, and after one link
// between three sites is cut, only the third does.
//
// Invariant: StableSiteCount <= SiteCount.
type Reach struct {
	// SiteCount sites are reachable, including the member's own. StableSiteCount of them have been for
	// timing.StabilityPeriod.
	SiteCount       int
	StableSiteCount int
	// HasLostSite is set for timing.StabilityPeriod after a site has become unreachable. UnreachableMembers has bit n
	// set if the member with id n is at an unreachable site. Neither is sent to other members.
	HasLostSite        bool
	UnreachableMembers uint64
	// IsPreferred is set at the cluster's preferred_site.
	IsPreferred bool
	// Distance is twice the round trip to the nearest majority, because an append and a publication each take two
	// commits, plus that to the farthest reachable site. A role adds the round trip to another group's leader
	// if its own leader calls that for every commit.
	Distance time.Duration
}

// ComputeDistance returns Reach.Distance for a member of view, given its round trip to each reachable site.
func ComputeDistance(view membership.View, roundTripBySite map[string]time.Duration) time.Duration {
	var farthest time.Duration
	for _, roundTrip := range roundTripBySite {
		farthest = max(farthest, roundTrip)
	}
	var roundTrips []time.Duration
	for _, member := range view.ListMembers() {
		roundTrip, isReachable := roundTripBySite[member.Site]
		if !isReachable {
			roundTrip = farthest
		}
		roundTrips = append(roundTrips, roundTrip)
	}
	if len(roundTrips) == 0 {
		return farthest
	}
	slices.Sort(roundTrips)
	return 2*roundTrips[len(roundTrips)/2] + farthest
}

// reachesFewerSitesThan ignores a site that other has only just regained, because r may be about to regain it too.
// That cannot be the cause if r has just lost one.
func (r Reach) reachesFewerSitesThan(other Reach) bool {
	if r.HasLostSite {
		return r.SiteCount < other.SiteCount
	}
	return r.SiteCount < other.StableSiteCount
}

// isFartherThan reports whether other is the better site for a leader, by preference and then by distance.
func (r Reach) isFartherThan(other Reach) bool {
	if r.IsPreferred != other.IsPreferred {
		return other.IsPreferred
	}
	return r.Distance > other.Distance+other.Distance/32+minDistanceGain
}
