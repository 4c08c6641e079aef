package fanout

import (
	"cmp"
	"slices"
	"time"
)

// The ranks of replicas, from the most to the least preferred. Between them is the listing.
const (
	rankSilent = int(awaited) + 1 + iota
	rankLagging
	rankFailed
	rankCount
)

// getRank puts a replica at the gateway's site before all others for as long as it answers. Even if it lags, it may have
// the query's generation, and its refusal takes less time than an answer from another site.
func (p *replica[T]) getRank(now time.Duration) int {
	rank := int(awaited - p.listing)
	switch {
	case p.host.failure != nil:
		return rankFailed
	case now < p.laggingUntil:
		rank = rankLagging
	case p.host.getSilence(now) > p.host.latency.GetTimeout():
		rank = rankSilent
	}
	if p.host.proximity == ownSite && !p.host.isStalled(now) {
		rank -= rankCount
	}
	return rank
}

// proximity is the position of a host relative to the gateway.
type proximity uint8

const (
	// noSite is that of every host in a cluster without sites.
	noSite proximity = iota
	ownSite
	otherSite
)

// SetSite names the gateway's site. It precedes the first ApplyRoutes.
func (r *Router[T]) SetSite(site string) {
	r.site = site
	for _, h := range r.hosts {
		h.proximity = r.findProximity(h.name, "")
	}
}

// findProximity takes the site of the cluster file for a route that names none.
func (r *Router[T]) findProximity(name, site string) proximity {
	if r.site == "" {
		return noSite
	}
	if cmp.Or(site, r.configuredSites[name]) == r.site {
		return ownSite
	}
	return otherSite
}

// chooseHost returns the best host of q's group that neither has q nor has refused it, or nil. While another host has
// had q for pendingTime, one at another site qualifies only if its round trip is shorter than that.
func (q *query[T]) chooseHost(now, pendingTime time.Duration) *host[T] {
	var best *host[T]
	var bestRank int
	for i := range q.group.replicas {
		candidate := &q.group.replicas[i]
		h := candidate.host
		if h.isExcluded || slices.Contains(q.pendingHosts, h) || slices.Contains(q.failedHosts, h) {
			continue
		}
		if h.proximity == otherSite && len(q.pendingHosts) > 0 && pendingTime < h.minRoundTrip {
			continue
		}
		rank := candidate.getRank(now)
		if best == nil || rank < bestRank || rank == bestRank && h.getCost() < best.getCost() {
			best = h
			bestRank = rank
		}
	}
	return best
}

// getCost orders hosts of one rank, lowest first. It is the expected time to an answer, or 0 if a message to the host
// is leaving anyway. A host on the gateway's machine wins until it is as much busier as it is nearer. The messages to
// another site spend most of their time in transit, where they do not delay each other.
func (h *host[T]) getCost() time.Duration {
	var transitTime time.Duration
	if h.proximity == otherSite {
		transitTime = h.minRoundTrip
	}
	if h.open != nil {
		return transitTime
	}
	return transitTime + time.Duration(h.unansweredCount+1)*max(h.latency.Mean-transitTime, 0)
}
