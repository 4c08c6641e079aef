package fanout

import (
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
)

// A router counts the shards of a store at the highest split count that any route has had. Answers do not depend on that: a
// host finds the shard of a key itself, and a search names the split count of its shards.

// listEntries raises the split count of s to those of table, and returns the entries that contain each shard, one for each host.
func (s *store[T]) listEntries(table *genpinv1.RouteTable) [][]*genpinv1.ReplicaRoute {
	initialCount := len(s.routes) >> s.splitCount
	isOwn := func(entry *genpinv1.ReplicaRoute) bool {
		return entry.Store == s.id && cluster.GetShardID(entry).IsValid(initialCount)
	}
	for _, entry := range table.Replicas {
		for isOwn(entry) && s.splitCount < entry.SplitCount {
			s.splitShards()
		}
	}
	entries := make([][]*genpinv1.ReplicaRoute, len(s.routes))
	for _, entry := range table.Replicas {
		if !isOwn(entry) {
			continue
		}
		first, end := cluster.GetShardID(entry).GetRange(s.splitCount)
		for shard := first; shard < end; shard++ {
			// An undivided shard is listed once for each shard that it serves.
			index := slices.IndexFunc(entries[shard], func(other *genpinv1.ReplicaRoute) bool { return other.Node == entry.Node })
			if index < 0 {
				entries[shard] = append(entries[shard], entry)
			} else if entry.IsAwaited {
				entries[shard][index] = entry
			}
		}
	}
	return entries
}

// splitShards gives both halves of each shard its routes. buildGroups must follow.
func (s *store[T]) splitShards() {
	routes := make([][]route[T], 2*len(s.routes))
	for shard := range routes {
		routes[shard] = slices.Clone(s.routes[shard/2])
	}
	s.routes = routes
	s.splitCount++
	s.outages.byShard = nil
}

// listGroupedRoutes returns the routes by which the shards are grouped.
//
// A host cannot search a part of a shard that it has not divided. So while publication waits for such a replica, the
// document shards in it get equal routes, to the hosts that hold them all, and one query covers them. Otherwise each of
// them has an awaited replica that is divided.
func (s *store[T]) listGroupedRoutes() [][]route[T] {
	if s.id != genpinv1.Store_STORE_DOCUMENT {
		return s.routes
	}
	grouped := slices.Clone(s.routes)
	// The largest undivided shard is listed on its first shard too, so each step begins at the start of a range.
	for first := 0; first < len(grouped); {
		shardCount := 1
		for _, candidate := range grouped[first] {
			if candidate.listing == awaited {
				shardCount = max(shardCount, 1<<(s.splitCount-candidate.splitCount))
			}
		}
		end := min(first+shardCount, len(grouped))
		common := intersectRoutes(s.routes[first:end])
		for ; first < end; first++ {
			grouped[first] = common
		}
	}
	return grouped
}

// intersectRoutes returns the routes to the hosts that hold all of some shards, each with its lowest listing.
func intersectRoutes[T Tag](routesByShard [][]route[T]) (common []route[T]) {
	for _, candidate := range routesByShard[0] {
		holdsAll := true
		for _, routes := range routesByShard[1:] {
			index := slices.IndexFunc(routes, func(other route[T]) bool { return other.host == candidate.host })
			if holdsAll = holdsAll && index >= 0; holdsAll {
				candidate.listing = min(candidate.listing, routes[index].listing)
			}
		}
		if holdsAll {
			common = append(common, candidate)
		}
	}
	return common
}
