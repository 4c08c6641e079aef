package fanout

import (
	"slices"
	"time"
)

// One CheckHosts probes up to maxProbeCount working hosts, and as many that may have failed. Without failures,
// and after idleDelay without a query, it probes idleProbeCount. So a gateway's probes do not grow with the hosts.
const (
	maxProbeCount  = 6
	idleProbeCount = 1
	idleDelay      = 3 * time.Second
)

// CheckHosts probes hosts that have not answered since the previous call, which was at previousAt.
// Probes tell a busy host from a paused one, and keep the latency of an unused one current.
func (r *Router[T]) CheckHosts(previousAt time.Duration) {
	r.removeExpiredRoutes()
	isIdle := func(h *host[T]) bool { return h.answeredAt < (previousAt+r.now)/2 }
	isSuspect := func(h *host[T]) bool { return h.unansweredCount > 0 || h.failure != nil }
	probeCount := idleProbeCount
	if r.now-r.queriedAt < idleDelay || slices.ContainsFunc(r.hosts, isSuspect) {
		probeCount = maxProbeCount
	}
	r.suspectTurn = r.probeHosts(r.suspectTurn, maxProbeCount, func(h *host[T]) bool { return isIdle(h) && isSuspect(h) })
	r.probeTurn = r.probeHosts(r.probeTurn, probeCount, func(h *host[T]) bool { return isIdle(h) && !isSuspect(h) })
}

// probeHosts probes the next probeCount hosts that isSelected, from the index turn on, and returns the index at which to continue.
func (r *Router[T]) probeHosts(turn, probeCount int, isSelected func(*host[T]) bool) int {
	for range r.hosts {
		turn %= len(r.hosts)
		h := r.hosts[turn]
		turn++
		if !isSelected(h) {
			continue
		}
		r.sendBatch(r.newBatch(h))
		if probeCount--; probeCount == 0 {
			break
		}
	}
	return turn
}

// FindUnreachableShard returns a shard that the coordinator hears from, but whose hosts have all left this gateway
// without an answer since the given time. Other gateways may then serve it.
func (r *Router[T]) FindUnreachableShard(since time.Duration) (source Source, exists bool) {
	isListed := func(p replica[T]) bool { return p.listing != unlisted }
	isReachable := func(p replica[T]) bool { return !p.host.isAsked || p.host.askedAt > since }
	for index := range r.stores {
		for _, g := range r.stores[index].groups {
			if slices.ContainsFunc(g.replicas, isListed) && !slices.ContainsFunc(g.replicas, isReachable) {
				return Source{Store: g.store, Shard: int(g.shards[0])}, true
			}
		}
	}
	return Source{}, false
}
