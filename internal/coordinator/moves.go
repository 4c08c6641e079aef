package coordinator

import (
	"cmp"
	"maps"
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// releaseDelay lets the gateways learn that a replica has no route, and their reads end, before its host deletes it.
const releaseDelay = time.Second

// releaseTimeout ends the wait for a host that deletes none of its retired replicas, as with a hung disk. It then counts
// like one that is down, and only erasure waits for it.
const releaseTimeout = 20 * time.Second

// This file carries the placement out. It keeps no state that a new leader would need: a host adds the shards that it
// is to hold, and keeps any other until every host that is to hold that one can serve every leased generation.

// getTargetShards returns the shards that h is to hold.
func (p *publisher) getTargetShards(h *host) []uint32 {
	placed := p.placement.GetHosts()[h.identity.Node]
	if placed.GetStore() == h.identity.Store {
		return placed.Shards
	}
	return h.configuredShards
}

// listTargetNodes returns the hosts that are to hold s: those in the placement, and the connected ones that their
// cluster file assigns it to.
func (p *publisher) listTargetNodes(s *shard) []string {
	var nodes []string
	for name, placed := range p.placement.GetHosts() {
		if placed.Store == s.store && slices.Contains(placed.Shards, uint32(s.index)) {
			nodes = append(nodes, name)
		}
	}
	for name, h := range p.hosts {
		if h.isConnected && h.identity.Store == s.store && slices.Contains(p.getTargetShards(h), uint32(s.index)) {
			nodes = append(nodes, name)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// findReplica returns nil unless the named host is connected and holds s.
func (s *shard) findReplica(node string) *replica {
	for _, r := range s.replicas {
		if r.isConnected && r.identity.Node == node {
			return r
		}
	}
	return nil
}

// holdsLeasedGenerations reports whether r can serve from the floor on.
func (p *publisher) holdsLeasedGenerations(r *replica) bool {
	return r.isReadable && (p.announced.published == 0 || r.report.Floor <= p.announced.floor)
}

// keepsLeasedGenerations reports whether r, which may be nil, holds the leased generations and will go on to. A host that
// has not carried out this placement may still be about to delete the shard for an earlier one.
func (p *publisher) keepsLeasedGenerations(r *replica) bool {
	if r == nil || !p.holdsLeasedGenerations(r) {
		return false
	}
	h := p.hosts[r.identity.Node]
	return !h.isMovable || h.placementVersion == p.placement.GetVersion()
}

// canTakeOver reports whether r, which may be nil, can also serve the newest generations.
func (p *publisher) canTakeOver(r *replica) bool {
	return p.keepsLeasedGenerations(r) && r.isInSync && r.report.DurableGeneration >= p.announced.published &&
		r.report.Phase == genpinv1.ReplicaPhase_REPLICA_PHASE_SERVING
}

// listAwaitedNodes returns the target hosts that keep r from being retired. isReplaced is true if there are target
// hosts and none does. A retired replica does not return merely because a target trails for a moment.
func (p *publisher) listAwaitedNodes(r *replica) (awaited []string, isReplaced bool) {
	targets := p.listTargetNodes(r.shard)
	for _, node := range targets {
		target := r.shard.findReplica(node)
		if isReady := p.canTakeOver(target) || r.isRetired && p.keepsLeasedGenerations(target); !isReady {
			awaited = append(awaited, node)
		}
	}
	return awaited, len(targets) > 0 && len(awaited) == 0
}

// advanceMoves adopts the committed placement, and retires the replicas that others have replaced.
func (p *publisher) advanceMoves(placement *genpinv1.Placement, now time.Duration) {
	p.adoptPlacement(placement, now)
	for _, h := range p.hosts {
		if !h.isConnected {
			continue
		}
		targetShards := p.getTargetShards(h)
		for _, r := range h.replicas {
			isRetired := false
			if _, isTarget := slices.BinarySearch(targetShards, r.identity.Shard); !isTarget {
				_, isRetired = p.listAwaitedNodes(r)
			}
			if isRetired != r.isRetired {
				r.isRetired = isRetired
				r.retireTime = now
				p.updateShard(r.shard, now)
			}
		}
	}
}

func (p *publisher) describeHostDirective(h *host, now time.Duration) *genpinv1.HostDirective {
	directive := &genpinv1.HostDirective{PlacementVersion: p.placement.GetVersion(), SplitCount: p.stores[h.identity.Store].splitCount}
	for _, r := range h.replicas {
		directive.Shards = append(directive.Shards, &genpinv1.ShardDirective{
			Shard: r.identity.Shard, Directive: p.describeDirective(r), IsReleased: r.isRetired && now-r.retireTime >= releaseDelay,
		})
	}
	if !h.isMovable {
		return directive
	}
	for _, index := range p.getTargetShards(h) {
		_, isHeld := slices.BinarySearchFunc(h.replicas, index, func(r *replica, index uint32) int { return cmp.Compare(r.identity.Shard, index) })
		if !isHeld {
			directive.Shards = append(directive.Shards, &genpinv1.ShardDirective{Shard: index})
		}
	}
	return directive
}

// listMoves returns the replicas that are yet to be divided or given up, and those of placed hosts that have not caught up.
func (p *publisher) listMoves(now time.Duration) []*genpinv1.ShardMove {
	moves := p.listSplitMoves()
	for _, h := range p.hosts {
		for _, r := range h.replicas {
			if !h.isConnected || slices.Contains(p.getTargetShards(h), r.identity.Shard) {
				continue
			}
			move := &genpinv1.ShardMove{Store: r.identity.Store, Shard: r.identity.Shard, Node: r.identity.Node}
			switch {
			case !r.isRetired:
				move.Phase = genpinv1.ShardMovePhase_SHARD_MOVE_PHASE_KEEPING
				move.AwaitedNodes, _ = p.listAwaitedNodes(r)
			case h.isMovable && now-max(r.retireTime, h.removalTime) < releaseTimeout || now-r.retireTime < releaseDelay:
				move.Phase = genpinv1.ShardMovePhase_SHARD_MOVE_PHASE_RELEASING
			default:
				continue // It cannot delete the shard, but it may be stopped.
			}
			moves = append(moves, move)
		}
	}
	for name, placed := range p.placement.GetHosts() {
		for _, index := range placed.Shards {
			if move := p.describeArrival(name, p.findShard(placed.Store, index)); move != nil {
				moves = append(moves, move)
			}
		}
	}
	slices.SortFunc(moves, func(a, b *genpinv1.ShardMove) int {
		return cmp.Or(cmp.Compare(a.Store, b.Store), cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Node, b.Node))
	})
	return moves
}

// describeArrival returns nil if the named host serves s.
func (p *publisher) describeArrival(node string, s *shard) *genpinv1.ShardMove {
	move := &genpinv1.ShardMove{Store: s.store, Shard: uint32(s.index), Node: node}
	switch h, r := p.hosts[node], s.findReplica(node); {
	case h == nil || !h.isConnected:
		move.Phase = genpinv1.ShardMovePhase_SHARD_MOVE_PHASE_UNREACHABLE
	case r == nil || !r.isReadable:
		move.Phase = genpinv1.ShardMovePhase_SHARD_MOVE_PHASE_COPYING
		move.TotalBytes = s.getUsage().ByteCount
		if r != nil {
			move.CopiedBytes = r.report.RestoredBytes
		}
	case !p.holdsLeasedGenerations(r) || !r.isInSync:
		move.Phase = genpinv1.ShardMovePhase_SHARD_MOVE_PHASE_CATCHING_UP
	default:
		return nil
	}
	return move
}

// listHosts describes the connected hosts, by name.
func (p *publisher) listHosts() []*genpinv1.HostStatus {
	var statuses []*genpinv1.HostStatus
	for _, name := range slices.Sorted(maps.Keys(p.hosts)) {
		h := p.hosts[name]
		if !h.isConnected {
			continue
		}
		status := &genpinv1.HostStatus{
			Node: name, Store: h.identity.Store, Shards: p.getTargetShards(h), IsDrained: p.placement.GetHosts()[name].GetIsDrained(),
		}
		for _, r := range h.replicas {
			status.ByteCount += r.report.LiveBytes + r.report.HistoryBytes
			status.OperationsPerSecond += r.load.perSecond
		}
		statuses = append(statuses, status)
	}
	return statuses
}
