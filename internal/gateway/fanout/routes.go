package fanout

import (
	"cmp"
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/gateway/latency"
)

// StoreCount is the number of stores.
const StoreCount = 3

const (
	// unlistedRetention keeps a route as a last resort after it left the route table, which is incomplete after a failover.
	unlistedRetention = 30 * time.Second
	// During the first recoveryPeriod of a group's failure its queries may be retried. Later ones fail at once, until
	// failureMemory has passed without a failure.
	recoveryPeriod = 250 * time.Millisecond
	failureMemory  = time.Second
	// A host that is overdue gets a probe, which it answers within stalledAfter even if its processors are busy.
	stalledAfter = 30 * time.Millisecond
	// laggingPenalty is how long a replica is avoided after it was behind a requested generation.
	laggingPenalty = 250 * time.Millisecond
)

// listing is what the coordinator says about a route.
type listing uint8

const (
	unlisted listing = iota
	listed
	// awaited means that publication waits for the replica, so it has every published generation.
	awaited
)

// route says that a host holds a shard.
type route[T Tag] struct {
	host    *host[T]
	listing listing
	// expiresAt is when an unlisted route is removed, or 0 for never.
	expiresAt time.Duration
	// splitCount is that of the shard from which the host serves this one.
	splitCount uint32
}

// replica is a route of all shards of a group.
type replica[T Tag] struct {
	host         *host[T]
	listing      listing
	laggingUntil time.Duration
}

// group is a set of shards with equal routes, so one query can cover all of them on any replica.
type group[T Tag] struct {
	store       genpinv1.Store
	shards      []uint32
	replicas    []replica[T]
	canRunWalks bool
	// parts is set in a merged group, and merged in each of its parts.
	parts  []*group[T]
	merged *group[T]
	// isObsolete is set once the routes have changed.
	isObsolete bool
	// Queries have been failing on all replicas from failingSince to lastFailureAt.
	failingSince  time.Duration
	lastFailureAt time.Duration
}

// store holds the routes of one store. routes and groupByShard are indexed by shard.
type store[T Tag] struct {
	id           genpinv1.Store
	canRunWalks  bool
	splitCount   uint32
	routes       [][]route[T]
	groups       []*group[T]
	groupByShard []*group[T]
	// coveringGroups is groups, with each merged group instead of its parts.
	coveringGroups []*group[T]
	// queueDelay is the excess of the round trips over each host's shortest one.
	queueDelay latency.Estimate
	outages    outageTable
}

func (r *Router[T]) getStore(id genpinv1.Store) *store[T] { return &r.stores[id-1] }

func (s *store[T]) locateKey(key []byte) (g *group[T], shard int) {
	shard = cluster.GetKeyBytesShard(key, len(s.groupByShard))
	return s.groupByShard[shard], shard
}

// ApplyRoutes adopts a route table. A shard that it does not mention keeps its routes, unlisted.
func (r *Router[T]) ApplyRoutes(table *genpinv1.RouteTable) {
	for index := range r.stores {
		s := &r.stores[index]
		entries := s.listEntries(table)
		for shard := range s.routes {
			s.routes[shard] = r.mergeRoutes(s.routes[shard], entries[shard])
		}
		s.buildGroups()
	}
}

// mergeRoutes returns the routes of one shard after a route table with entries for it.
func (r *Router[T]) mergeRoutes(previous []route[T], entries []*genpinv1.ReplicaRoute) []route[T] {
	var routes []route[T]
	for _, entry := range entries {
		added := route[T]{host: r.findOrAddHost(entry.Store, entry.Node, entry.Address, entry.Site), listing: listed, splitCount: entry.SplitCount}
		if entry.IsAwaited {
			added.listing = awaited
		}
		routes = append(routes, added)
	}
	for _, old := range previous {
		if slices.ContainsFunc(routes, func(other route[T]) bool { return other.host == old.host }) {
			continue
		}
		kept := route[T]{host: old.host, listing: unlisted}
		if len(entries) > 0 {
			kept.expiresAt = cmp.Or(old.expiresAt, r.now+unlistedRetention)
		}
		routes = append(routes, kept)
	}
	return routes
}

// removeExpiredRoutes also closes the hosts that are left without a route.
func (r *Router[T]) removeExpiredRoutes() {
	isExpired := func(candidate route[T]) bool { return candidate.expiresAt != 0 && r.now > candidate.expiresAt }
	hasRoute := map[*host[T]]bool{}
	for index := range r.stores {
		s := &r.stores[index]
		hasChanged := false
		for shard, routes := range s.routes {
			s.routes[shard] = slices.DeleteFunc(routes, isExpired)
			hasChanged = hasChanged || len(s.routes[shard]) < len(routes)
			for _, remaining := range s.routes[shard] {
				hasRoute[remaining.host] = true
			}
		}
		if hasChanged {
			s.buildGroups()
		}
	}
	for _, h := range slices.Clone(r.hosts) {
		if !hasRoute[h] {
			r.removeHost(h)
		}
	}
}

// buildGroups derives the groups from the routes. A group that has not changed keeps its state.
func (s *store[T]) buildGroups() {
	shardCounts := map[*host[T]]int{}
	var groups []*group[T]
	for shard, routes := range s.listGroupedRoutes() {
		var replicas []replica[T]
		for _, candidate := range routes {
			shardCounts[candidate.host]++
			replicas = append(replicas, replica[T]{host: candidate.host, listing: candidate.listing})
		}
		slices.SortFunc(replicas, func(a, b replica[T]) int { return cmp.Compare(a.host.name, b.host.name) })
		index := slices.IndexFunc(groups, func(g *group[T]) bool { return g.hasReplicas(replicas) })
		if index < 0 {
			index = len(groups)
			groups = append(groups, &group[T]{store: s.id, replicas: replicas, lastFailureAt: -failureMemory})
		}
		groups[index].shards = append(groups[index].shards, uint32(shard))
	}
	for _, old := range s.groups {
		index := slices.IndexFunc(groups, func(g *group[T]) bool { return g.hasReplicas(old.replicas) && slices.Equal(g.shards, old.shards) })
		if index < 0 {
			old.isObsolete = true
		} else {
			groups[index] = old
		}
	}
	s.groups = groups
	s.groupByShard = make([]*group[T], len(s.routes))
	for _, g := range groups {
		g.canRunWalks = s.canRunWalksOn(g.replicas, shardCounts)
		for _, shard := range g.shards {
			s.groupByShard[shard] = g
		}
	}
	s.mergeGroups(shardCounts)
}

// canRunWalksOn requires that every host holds several shards, which no store adapter does, and more than half of all.
// With fewer, a walk leaves the host so early that lookups cost less.
func (s *store[T]) canRunWalksOn(replicas []replica[T], shardCounts map[*host[T]]int) bool {
	return s.canRunWalks && !slices.ContainsFunc(replicas, func(p replica[T]) bool { return shardCounts[p.host] <= max(len(s.routes)/2, 1) })
}

func (g *group[T]) hasReplicas(replicas []replica[T]) bool {
	return slices.EqualFunc(g.replicas, replicas, func(a, b replica[T]) bool { return a.host == b.host && a.listing == b.listing })
}

// recordFailure notes that a query has failed on every replica, and reports whether such failures are still recent.
func (g *group[T]) recordFailure(now time.Duration) (mayRecover bool) {
	if now-g.lastFailureAt >= failureMemory {
		g.failingSince = now
	}
	g.lastFailureAt = now
	return now-g.failingSince < recoveryPeriod
}

// isStalled reports whether every replica has failed, lags, or is silent and not just slow.
func (g *group[T]) isStalled(now time.Duration) bool {
	return !slices.ContainsFunc(g.replicas, func(p replica[T]) bool {
		return now >= p.laggingUntil && !p.host.isStalled(now)
	})
}

// isStalled reports whether h has failed, or is silent and not just slow.
func (h *host[T]) isStalled(now time.Duration) bool {
	return h.failure != nil || h.getSilence(now) > h.latency.GetTimeout()+stalledAfter
}

// HasShardPassed implements selection.ShardProgressFunc. It does not count a host that has failed since.
func (r *Router[T]) HasShardPassed(id genpinv1.Store, shard int, generation uint64) bool {
	if id < 1 || id > StoreCount || shard >= len(r.getStore(id).routes) {
		return false
	}
	return slices.ContainsFunc(r.getStore(id).routes[shard], func(candidate route[T]) bool {
		return candidate.host.failure == nil && candidate.host.durable > generation
	})
}

// CountStalledShards returns the number of a store's shards that no replica is working for.
func (r *Router[T]) CountStalledShards(id genpinv1.Store) (shardCount int) {
	for _, g := range r.getStore(id).groups {
		if g.isStalled(r.checkedAt) {
			shardCount += len(g.shards)
		}
	}
	return shardCount
}

// GetDistance returns the longest of the shards' round trips without load, each to its nearest replica that answers.
func (r *Router[T]) GetDistance() (distance time.Duration) {
	for index := range r.stores {
		for _, g := range r.stores[index].groups {
			var nearest time.Duration
			for _, p := range g.replicas {
				roundTrip := p.host.minRoundTrip
				if p.host.failure == nil && roundTrip > 0 && (nearest == 0 || roundTrip < nearest) {
					nearest = roundTrip
				}
			}
			distance = max(distance, nearest)
		}
	}
	return distance
}

// GetQueueDelay returns the median of the stores' queueing delays, which one slow store does not raise.
func (r *Router[T]) GetQueueDelay() time.Duration {
	var delays [StoreCount]time.Duration
	for index := range r.stores {
		delays[index] = r.stores[index].queueDelay.Mean
	}
	slices.Sort(delays[:])
	return delays[StoreCount/2]
}

// CountFewestHosts returns the number of working hosts of the store that has the fewest.
func (r *Router[T]) CountFewestHosts() int {
	var counts [StoreCount]int
	for _, h := range r.hosts {
		if h.failure == nil {
			counts[h.store-1]++
		}
	}
	return slices.Min(counts[:])
}
