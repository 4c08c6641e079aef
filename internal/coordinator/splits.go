package coordinator

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/cluster"
)

// This file keeps a leader's view of each store at one split count: the highest in the placement or in any host's report.
// That number never decreases, and a leader that has lost it learns it again from the hosts.
//
// A shard that a host has not divided yet counts as a replica of each shard that it contains. So publication, moves and
// backups know nothing of splits, and a split takes effect here at once, without a moment in which a shard has no replica.

// storeShards is the number of shards of one store.
type storeShards struct {
	initialCount int
	splitCount   uint32
}

func (s storeShards) getShardCount() int { return s.initialCount << s.splitCount }

// listStoreShards returns CoordinatorStatus.store_shards.
func (p *progress) listStoreShards() (stores []*genpinv1.StoreShards) {
	for _, store := range slices.Sorted(maps.Keys(p.stores)) {
		shards := p.stores[store]
		stores = append(stores, &genpinv1.StoreShards{Store: store, ShardCount: uint32(shards.getShardCount()), SplitCount: shards.splitCount})
	}
	return stores
}

// splitInitialShards returns the shards of store into which those of a cluster file are divided by now.
func (p *progress) splitInitialShards(store genpinv1.Store, indexes []uint32) []uint32 {
	return cluster.SplitShards(indexes, p.stores[store].splitCount)
}

// adoptPlacement sets p.placement from committed, which may be nil.
func (p *progress) adoptPlacement(committed *genpinv1.Placement, now time.Duration) {
	if committed == p.committedPlacement {
		return
	}
	p.committedPlacement = committed
	for store, splitCount := range committed.GetSplitCounts() {
		p.raiseSplitCount(genpinv1.Store(store), splitCount, now)
	}
	p.placement = p.splitPlacement(committed)
}

// splitPlacement returns placement, which may be nil, at the split counts of p. It does not change its argument.
func (p *progress) splitPlacement(placement *genpinv1.Placement) *genpinv1.Placement {
	for store, shards := range p.stores {
		if shards.splitCount > placement.GetSplitCounts()[int32(store)] {
			version := placement.GetVersion()
			placement = newSplitPlacement(placement, store, shards.splitCount)
			placement.Version = version
		}
	}
	return placement
}

// newSplitPlacement returns the successor of placement, which may be nil, in which store has the higher splitCount.
func newSplitPlacement(placement *genpinv1.Placement, store genpinv1.Store, splitCount uint32) *genpinv1.Placement {
	next := newNextPlacement(placement)
	for name, placed := range next.Hosts {
		if placed.Store == store {
			shards := cluster.SplitShards(placed.Shards, splitCount-next.SplitCounts[int32(store)])
			next.Hosts[name] = &genpinv1.HostPlacement{Store: store, Shards: shards, IsDrained: placed.IsDrained}
		}
	}
	next.SplitCounts[int32(store)] = splitCount
	return next
}

// raiseSplitCount splits store until it has at least splitCount.
func (p *progress) raiseSplitCount(store genpinv1.Store, splitCount uint32, now time.Duration) {
	for p.stores[store].splitCount < splitCount {
		p.splitStore(store, now)
	}
}

// splitStore replaces each shard of store by its halves, and each replica by one of each half in the same state.
func (p *progress) splitStore(store genpinv1.Store, now time.Duration) {
	p.stores[store] = storeShards{initialCount: p.stores[store].initialCount, splitCount: p.stores[store].splitCount + 1}
	p.placement = p.splitPlacement(p.placement)
	p.routesVersion++
	halvesByReplica := map[*replica][]*replica{}
	var shards []*shard
	for _, s := range p.shards {
		if s.store != store {
			shards = append(shards, s)
			continue
		}
		for _, id := range s.getID().GetHalves() {
			half := &shard{store: store, index: int(id.Index), splitCount: id.SplitCount, writerInSyncTime: s.writerInSyncTime}
			for _, r := range s.replicas {
				copied := new(*r)
				copied.shard = half
				copied.identity = proto.CloneOf(r.identity)
				copied.identity.Shard = id.Index
				copied.identity.SplitCount = id.SplitCount
				copied.report = divideReport(r.report, 2, id.Index%2)
				copied.load = loadAverage{}
				half.replicas = append(half.replicas, copied)
				halvesByReplica[r] = append(halvesByReplica[r], copied)
				if s.backupWriter == r {
					half.backupWriter = copied
				}
			}
			shards = append(shards, half)
		}
	}
	p.shards = shards
	for _, h := range p.hosts {
		if h.identity.Store != store {
			continue
		}
		h.configuredShards = p.splitInitialShards(store, h.initialShards)
		var replicas []*replica
		for _, r := range h.replicas {
			replicas = append(replicas, halvesByReplica[r]...)
		}
		h.replicas = replicas
	}
	for _, s := range p.shards {
		p.updateShard(s, now)
	}
}

// adoptReportedSplitCount raises the split count of the store of h to that of report. It changes nothing if it returns an error.
func (p *progress) adoptReportedSplitCount(h *host, report *genpinv1.HostReport, now time.Duration) error {
	store := h.identity.Store
	shards := p.stores[store]
	isOtherHistory := func(entry *genpinv1.ShardReport) bool {
		return entry.Report.HistoryId != 0 && entry.Report.HistoryId != p.historyID
	}
	switch {
	case !h.canSplit && max(shards.splitCount, report.SplitCount) > 0:
		return apierror.New(apierror.CapabilityMissing, "the %s store has been split, and %s runs a store adapter, which cannot hold such shards",
			apierror.GetStoreName(store), h.identity.Node)
	case !cluster.IsValidSplitCount(shards.initialCount, report.SplitCount):
		return apierror.NewInvalidField("split_count", report.SplitCount, "expected at most %d shards", cluster.SlotCount)
	case report.SplitCount > shards.splitCount && slices.ContainsFunc(report.Shards, isOtherHistory):
		return apierror.New(apierror.CoordinatorUnavailable, "%s has split the %s store, but its data is not of history %016x",
			h.identity.Node, apierror.GetStoreName(store), p.historyID)
	}
	p.raiseSplitCount(store, report.SplitCount, now)
	return nil
}

// divideReports returns one report for each shard of store that one of reports contains. Its SplitCount is still that of
// the shard which the host holds.
func (p *progress) divideReports(store genpinv1.Store, reports []*genpinv1.ShardReport) ([]*genpinv1.ShardReport, error) {
	shards := p.stores[store]
	if !slices.ContainsFunc(reports, func(entry *genpinv1.ShardReport) bool { return entry.SplitCount != shards.splitCount }) {
		return reports, nil
	}
	var divided []*genpinv1.ShardReport
	for _, entry := range reports {
		id := cluster.GetShardID(entry)
		if id.SplitCount > shards.splitCount || !id.IsValid(shards.initialCount) {
			return nil, apierror.NewInvalidField("shard", id, "the %s store has no such shard", apierror.GetStoreName(store))
		}
		first, end := id.GetRange(shards.splitCount)
		for index := first; index < end; index++ {
			report := divideReport(entry.Report, end-first, index-first)
			divided = append(divided, &genpinv1.ShardReport{Shard: index, SplitCount: id.SplitCount, Report: report})
		}
	}
	return divided, nil
}

// divideReport returns the report of one of partCount parts of a shard, so that the sums over all parts stay the same.
// history_bytes is compared with the budget, and so is that of the whole.
func divideReport(report *genpinv1.ReplicaReport, partCount, partIndex uint32) *genpinv1.ReplicaReport {
	if partCount == 1 {
		return report
	}
	getShare := func(total uint64) uint64 { return (total + uint64(partIndex)) / uint64(partCount) }
	part := proto.CloneOf(report)
	// The host checks only the backups of the whole, and the parts may have their own.
	part.BackupsErasedGeneration = 0
	part.LiveBytes = getShare(report.LiveBytes)
	part.QueryCount = getShare(report.QueryCount)
	part.AppliedMutationCount = getShare(report.AppliedMutationCount)
	if report.InvalidItemCount != nil {
		part.InvalidItemCount = new(getShare(*report.InvalidItemCount))
	}
	return part
}

func (s *shard) getID() cluster.ShardID {
	return cluster.ShardID{Index: uint32(s.index), SplitCount: s.splitCount}
}

// isUndivided reports whether the host of r serves it from a larger shard.
func (r *replica) isUndivided() bool { return r.heldSplitCount < r.shard.splitCount }

// needsDividedWriter reports whether an in-sync replica could write the backups of s itself, but its writer cannot.
func (s *shard) needsDividedWriter() bool {
	return s.backupWriter.isUndivided() && slices.ContainsFunc(s.replicas, func(r *replica) bool {
		return r.isInSync && r.canWriteBackups() && !r.isUndivided()
	})
}

// listSplitMoves returns a move for each undivided replica of a connected host.
func (p *progress) listSplitMoves() (moves []*genpinv1.ShardMove) {
	for _, h := range p.hosts {
		for _, r := range h.replicas {
			if h.isConnected && r.isUndivided() {
				moves = append(moves, &genpinv1.ShardMove{
					Store: r.identity.Store, Shard: r.identity.Shard, Node: r.identity.Node,
					Phase: genpinv1.ShardMovePhase_SHARD_MOVE_PHASE_SPLITTING, Obstacle: h.splitObstacle,
				})
			}
		}
	}
	return moves
}
