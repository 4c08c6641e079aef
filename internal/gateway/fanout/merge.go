package fanout

import (
	"cmp"
	"slices"
	"time"
)

// A host that is receiving its shards has only some of them, which divides the groups. Two searches cost a host much more
// than one search of the same shards, and a walk needs a host with most shards. So if the preferred hosts of a group, to
// which every search goes anyway, also hold other groups, a merged group covers them all. It lacks the hosts that hold only
// some of its parts, so its failure is never final: the read starts again with the parts.

// mergeGroups derives coveringGroups from groups.
func (s *store[T]) mergeGroups(shardCounts map[*host[T]]int) {
	preferredByGroup := make(map[*group[T]][]replica[T], len(s.groups))
	for _, g := range s.groups {
		g.merged = nil
		preferredByGroup[g] = g.listPreferredReplicas()
	}
	// The fewer hosts a group prefers, the more groups they all hold.
	remaining := slices.SortedStableFunc(slices.Values(s.groups), func(a, b *group[T]) int {
		return cmp.Compare(len(preferredByGroup[a]), len(preferredByGroup[b]))
	})
	s.coveringGroups = nil
	for len(remaining) > 0 {
		covering := remaining[0]
		preferred := preferredByGroup[covering]
		parts := []*group[T]{covering}
		remaining = slices.DeleteFunc(remaining[1:], func(g *group[T]) bool {
			isHeld := len(preferred) > 0 && g.isHeldByAll(preferred)
			if isHeld {
				parts = append(parts, g)
			}
			return isHeld
		})
		if len(parts) > 1 {
			covering = newMergedGroup(parts)
			covering.canRunWalks = s.canRunWalksOn(covering.replicas, shardCounts)
		}
		s.coveringGroups = append(s.coveringGroups, covering)
	}
}

func newMergedGroup[T Tag](parts []*group[T]) *group[T] {
	merged := &group[T]{store: parts[0].store, parts: parts, lastFailureAt: -failureMemory}
	for _, part := range parts {
		part.merged = merged
		merged.shards = append(merged.shards, part.shards...)
	}
	slices.Sort(merged.shards)
	for _, candidate := range parts[0].replicas {
		common := replica[T]{host: candidate.host, listing: awaited}
		holdsAll := true
		for _, part := range parts {
			listing, isHeld := part.findListing(candidate.host)
			common.listing, holdsAll = min(common.listing, listing), holdsAll && isHeld
		}
		if holdsAll {
			merged.replicas = append(merged.replicas, common)
		}
	}
	return merged
}

// listPreferredReplicas returns the replicas that get the group's queries while all listed ones answer.
func (g *group[T]) listPreferredReplicas() (preferred []replica[T]) {
	bestRank := rankCount
	for _, p := range g.replicas {
		rank := int(awaited - p.listing)
		if p.host.proximity == ownSite && p.listing != unlisted {
			rank -= rankCount
		}
		if rank < bestRank {
			bestRank, preferred = rank, preferred[:0]
		}
		if rank == bestRank {
			preferred = append(preferred, p)
		}
	}
	return preferred
}

// isHeldByAll reports whether the hosts of another group's replicas all hold g, with at least the same listing.
func (g *group[T]) isHeldByAll(replicas []replica[T]) bool {
	return !slices.ContainsFunc(replicas, func(p replica[T]) bool {
		listing, isHeld := g.findListing(p.host)
		return !isHeld || listing < p.listing
	})
}

func (g *group[T]) findListing(h *host[T]) (found listing, exists bool) {
	for _, p := range g.replicas {
		if p.host == h {
			return p.listing, true
		}
	}
	return unlisted, false
}

// isBypassed reports whether g is a merged group whose queries go to its parts at present.
func (g *group[T]) isBypassed(now time.Duration) bool {
	return g.parts != nil && (now-g.lastFailureAt < failureMemory || g.isStalled(now))
}

// findWalkGroup returns the group whose hosts run a walk from a node in g, or nil.
func (g *group[T]) findWalkGroup(now time.Duration) *group[T] {
	switch {
	case g.canRunWalks:
		return g
	case g.merged != nil && g.merged.canRunWalks && !g.merged.isBypassed(now):
		return g.merged
	}
	return nil
}

// canReroute reports whether the shards of g have routes that g lacks.
func (g *group[T]) canReroute() bool { return g.isObsolete || g.parts != nil }

// rerouteQuery makes the read of q start again with the other routes of its shards.
func (r *Router[T]) rerouteQuery(q *query[T]) {
	q.group.lastFailureAt = r.now
	r.handler.HandleRouteChange(q.tag)
}
