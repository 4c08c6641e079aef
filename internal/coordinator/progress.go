package coordinator

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// A disconnected replica stays in the status for disconnectedReplicaRetention, and for as long as its heldGeneration is above newestHead.
// See isObsolete for the exception.
const disconnectedReplicaRetention = 10 * time.Minute

// maxLogHoldTime is how long the outbox keeps its logs for a replica that is not in sync, which afterwards reads the archive.
const maxLogHoldTime = time.Minute

// replica is what one leader knows about one shard from one progress call.
type replica struct {
	identity    *genpinv1.ReplicaIdentity
	shard       *shard
	site        *site
	report      *genpinv1.ReplicaReport
	reportTime  time.Duration
	isConnected bool
	isReadable  bool
	// heldGeneration is that of the replica's data. It outlasts calls, and reports that are sent while the data is being loaded.
	heldGeneration uint64
	// isInSync compares the replica with its newest sibling at any site, under its site's syncLimits.
	isInSync bool
	syncLag  lagTracker
	// holdsLog is set for maxLogHoldTime from logHoldTime, when the replica last connected, began a restore or was in sync.
	holdsLog    bool
	logHoldTime time.Duration
	// isAwaited compares an in-sync replica with the median one at its site, under publicationLimits. Publication waits only
	// for awaited replicas, and gateways prefer them.
	isAwaited      bool
	publicationLag lagTracker
	// isRetired is set from retireTime on for a replica that others have replaced. It is then not readable.
	isRetired  bool
	retireTime time.Duration
	load       loadAverage
	// heldSplitCount is that of the shard from which the host serves this one.
	heldSplitCount uint32
}

type shard struct {
	store        genpinv1.Store
	index        int
	splitCount   uint32
	replicas     []*replica // ordered by name
	backupWriter *replica
	// writerInSyncTime is when backupWriter was last seen in sync.
	writerInSyncTime time.Duration
	// slowest is the awaited replica with the lowest durable generation; nil if no replica is readable.
	slowest *replica
}

func (s *shard) getDurableGeneration() uint64 {
	if s.slowest == nil {
		return 0
	}
	return s.slowest.report.DurableGeneration
}

// progress tracks the store replicas for one term of leadership. It is a pure state machine.
type progress struct {
	shards []*shard
	stores map[genpinv1.Store]storeShards
	// committedPlacement is that of the latest advanceMoves, or nil. placement is the same at the split counts of stores.
	committedPlacement *genpinv1.Placement
	placement          *genpinv1.Placement
	// hosts holds the latest call of each node.
	hosts     map[string]*host
	sites     map[string]*site
	historyID uint64 // reports of another history do not count
	// routesVersion increases whenever listRoutes would return something else.
	routesVersion uint64
	// newestDurable is the highest durable generation in any report. See recordHeldGeneration for the exception.
	newestDurable uint64
	// newestHead is the highest head that this leader has read.
	newestHead uint64
	// inSyncGenerations is a buffer of findMedianGeneration.
	inSyncGenerations []uint64
}

func newProgress(shardCounts map[genpinv1.Store]int) *progress {
	p := &progress{routesVersion: 1, hosts: map[string]*host{}, sites: map[string]*site{}}
	p.stores = map[genpinv1.Store]storeShards{}
	for store := genpinv1.Store_STORE_FEATURE; store <= genpinv1.Store_STORE_DOCUMENT; store++ {
		p.stores[store] = storeShards{initialCount: shardCounts[store]}
		for index := range shardCounts[store] {
			p.shards = append(p.shards, &shard{store: store, index: index})
		}
	}
	return p
}

// findShard returns nil if the cluster has no such shard.
func (p *progress) findShard(store genpinv1.Store, index uint32) *shard {
	position := slices.IndexFunc(p.shards, func(s *shard) bool { return s.store == store && s.index == int(index) })
	if position < 0 {
		return nil
	}
	return p.shards[position]
}

// connectReplica starts the record of a replica of an existing shard anew, so that nothing an earlier call or
// incarnation reported counts.
func (p *progress) connectReplica(identity *genpinv1.ReplicaIdentity, now time.Duration) *replica {
	s := p.findShard(identity.Store, identity.Shard)
	connected := &replica{identity: identity, shard: s, report: &genpinv1.ReplicaReport{}, reportTime: now, isConnected: true}
	connected.holdsLog, connected.logHoldTime = true, now
	connected.site = p.findOrAddSite(identity.Site)
	index, exists := slices.BinarySearchFunc(s.replicas, identity.Node, func(r *replica, name string) int { return cmp.Compare(r.identity.Node, name) })
	if exists {
		p.disconnectReplica(s.replicas[index], now)
		connected.heldGeneration = s.replicas[index].heldGeneration
		s.replicas[index] = connected
	} else {
		s.replicas = slices.Insert(s.replicas, index, connected)
	}
	return connected
}

func (p *progress) disconnectReplica(r *replica, now time.Duration) {
	r.isConnected = false
	p.updateShard(r.shard, now)
}

// removeReplica forgets a replica whose host no longer holds the shard.
func (p *progress) removeReplica(r *replica, now time.Duration) {
	p.disconnectReplica(r, now)
	p.recordHeldGeneration(r, 0)
	r.shard.replicas = slices.DeleteFunc(r.shard.replicas, func(other *replica) bool { return other == r })
}

func (p *progress) recordReport(r *replica, report *genpinv1.ReplicaReport, now time.Duration) {
	if report.RestoreGeneration > r.report.RestoreGeneration {
		r.logHoldTime = now
	}
	r.report = report
	r.reportTime = now
	r.load.observeCount(report.QueryCount+report.AppliedMutationCount, now)
	p.updateShard(r.shard, now)
}

// advanceTime applies the timeouts, and a changed historyID.
func (p *progress) advanceTime(now time.Duration) {
	maps.DeleteFunc(p.hosts, func(_ string, h *host) bool { return !h.isConnected && now-h.reportTime > disconnectedReplicaRetention })
	p.updateSites(now)
	for _, s := range p.shards {
		s.replicas = slices.DeleteFunc(s.replicas, func(r *replica) bool {
			return !r.isConnected && now-r.reportTime > disconnectedReplicaRetention && r.heldGeneration <= p.newestHead
		})
		p.updateShard(s, now)
	}
}

func (p *progress) hasCurrentHistory(r *replica) bool {
	return r.isConnected && p.historyID != 0 && r.report.HistoryId == p.historyID
}

// recordHeldGeneration updates newestDurable. That decreases only if a replica has replaced generations which no head has shown
// to exist. They may be those of its old disk, and would otherwise fail the head check at every cold start.
func (p *progress) recordHeldGeneration(r *replica, generation uint64) {
	hasDecreased := generation < r.heldGeneration
	r.heldGeneration = generation
	if !hasDecreased {
		p.newestDurable = max(p.newestDurable, generation)
		return
	}
	p.newestDurable = min(p.newestDurable, p.newestHead)
	for _, s := range p.shards {
		for _, other := range s.replicas {
			p.newestDurable = max(p.newestDurable, other.heldGeneration)
		}
	}
}

func (p *progress) updateShard(s *shard, now time.Duration) {
	var newest uint64
	for _, r := range s.replicas {
		isServing := p.hasCurrentHistory(r) && !r.isRetired && r.report.Phase > genpinv1.ReplicaPhase_REPLICA_PHASE_RESTORING
		p.setRouteFlag(&r.isReadable, isServing)
		if isServing {
			newest = max(newest, r.report.DurableGeneration)
			p.recordHeldGeneration(r, r.report.DurableGeneration)
		} else if r.isConnected && r.report.HistoryId == 0 && r.report.RestoreGeneration != 0 {
			p.recordHeldGeneration(r, 0)
		}
	}
	hasAwaitedSite := false
	for _, r := range s.replicas {
		r.isInSync = r.syncLag.observeProgress(r.isReadable, r.report.DurableGeneration, newest, now, r.site.getSyncLimits())
		if r.isInSync {
			r.logHoldTime = now
		}
		r.holdsLog = now-r.logHoldTime < maxLogHoldTime
		hasAwaitedSite = hasAwaitedSite || r.isInSync && r.site.isAwaited(now)
	}
	s.slowest = nil
	for _, r := range s.replicas {
		isEligible := r.isInSync && (r.site.isAwaited(now) || !hasAwaitedSite)
		median := p.findMedianGeneration(s, r.site)
		isAwaited := r.publicationLag.observeProgress(isEligible, r.report.DurableGeneration, median, now, publicationLimits)
		p.setRouteFlag(&r.isAwaited, isAwaited)
		if r.isAwaited && (s.slowest == nil || r.report.DurableGeneration < s.getDurableGeneration()) {
			s.slowest = r
		}
	}
	if s.backupWriter == nil || !s.backupWriter.canWriteBackups() || now-s.writerInSyncTime > maxBackupWriterLag && !s.backupWriter.isInSync {
		s.backupWriter = s.chooseBackupWriter()
	}
	if s.backupWriter != nil && s.needsDividedWriter() {
		s.backupWriter = s.chooseBackupWriter()
	}
	if s.backupWriter != nil && s.backupWriter.isInSync {
		s.writerInSyncTime = now
	}
}

// maxBackupWriterLag is how long a backup writer may be out of sync. It keeps the role through a short delay, because a
// change of the writer causes an additional backup.
const maxBackupWriterLag = 5 * time.Second

// chooseBackupWriter spreads the backups of consecutive shards over their hosts, and prefers a replica that is not
// undivided. It returns nil if no replica qualifies.
func (s *shard) chooseBackupWriter() (chosen *replica) {
	for offset := range s.replicas {
		r := s.replicas[(s.index+offset)%len(s.replicas)]
		if r.isInSync && r.canWriteBackups() && (chosen == nil || r.heldSplitCount > chosen.heldSplitCount) {
			chosen = r
		}
	}
	return chosen
}

func (p *progress) setRouteFlag(flag *bool, value bool) {
	if *flag != value {
		*flag = value
		p.routesVersion++
	}
}

func (r *replica) canWriteBackups() bool {
	return r.isReadable && r.report.Phase != genpinv1.ReplicaPhase_REPLICA_PHASE_DISK_FULL
}

// findSlowestShard returns the shard whose durable generation is the watermark.
func (p *progress) findSlowestShard() *shard {
	return slices.MinFunc(p.shards, func(a, b *shard) int { return cmp.Compare(a.getDurableGeneration(), b.getDurableGeneration()) })
}

// findConsumedGeneration returns the newest generation that no shard needs from the outbox, nor any connected replica or
// restore for which isCounted holds. A replica with a full disk does not count, unless publication awaits it.
func (p *progress) findConsumedGeneration(isCounted func(*replica) bool) uint64 {
	generation := p.findSlowestShard().getDurableGeneration()
	for _, s := range p.shards {
		for _, r := range s.replicas {
			if !isCounted(r) {
				continue
			}
			if r.isConnected && r.report.RestoreGeneration != 0 {
				generation = min(generation, r.report.RestoreGeneration)
			}
			if r.canWriteBackups() {
				generation = min(generation, r.report.DurableGeneration)
			}
		}
	}
	return generation
}

// computeDeliveredGeneration returns the generation through which the outbox's logs may lose what the archive has.
func (p *progress) computeDeliveredGeneration() uint64 {
	return p.findConsumedGeneration(func(r *replica) bool { return r.holdsLog })
}

// computeTrimGeneration returns the newest generation that no replica or backup needs from the archive.
func (p *progress) computeTrimGeneration() uint64 {
	trim := p.findConsumedGeneration(func(*replica) bool { return true })
	for _, s := range p.shards {
		var backup uint64
		for _, r := range s.replicas {
			if p.hasCurrentHistory(r) {
				backup = max(backup, r.report.BackupGeneration)
			}
		}
		trim = min(trim, backup)
	}
	return trim
}

// listHistoryUsages returns SyncHeadRequest.history_usages.
func (p *progress) listHistoryUsages() []*genpinv1.HistoryUsage {
	var usages []*genpinv1.HistoryUsage
	for _, s := range p.shards {
		for _, r := range s.replicas {
			if !r.isInSync || r.report.HistoryBudgetBytes == 0 {
				continue
			}
			if len(usages) == 0 || usages[len(usages)-1].Store != s.store {
				usages = append(usages, &genpinv1.HistoryUsage{Store: s.store})
			}
			usage := usages[len(usages)-1]
			if usage.BudgetBytes == 0 || r.report.HistoryBytes+usage.BudgetBytes > usage.HistoryBytes+r.report.HistoryBudgetBytes {
				usage.HistoryBytes, usage.BudgetBytes = r.report.HistoryBytes, r.report.HistoryBudgetBytes
			}
		}
	}
	return usages
}

// getAwaitedOutboxSet returns the outbox set for which the shard's slowest replica waits, or nil.
func (s *shard) getAwaitedOutboxSet() *uint32 {
	if s.slowest == nil {
		return nil
	}
	return s.slowest.report.AwaitedOutboxSet
}

// findAwaitedOutboxSet returns the outbox set for which every shard lacks generation, or nil.
func (p *progress) findAwaitedOutboxSet(generation uint64) (set *uint32) {
	for _, s := range p.shards {
		awaited := s.getAwaitedOutboxSet()
		if awaited == nil || s.getDurableGeneration() >= generation || set != nil && *set != *awaited {
			return nil
		}
		set = awaited
	}
	return set
}

func (s *shard) describeBlocker() *genpinv1.PublicationBlocker {
	blocker := &genpinv1.PublicationBlocker{Store: s.store, Shard: uint32(s.index), DurableGeneration: s.getDurableGeneration()}
	switch {
	case s.slowest == nil && slices.ContainsFunc(s.replicas, func(r *replica) bool { return r.isConnected }):
		blocker.Cause = "no replica has finished restoring"
	case s.slowest == nil:
		blocker.Cause = "no replica is reporting"
	case s.slowest.report.Phase == genpinv1.ReplicaPhase_REPLICA_PHASE_HISTORY_FULL:
		blocker.Cause = "history budget reached on " + s.slowest.identity.Node
	case s.slowest.report.Phase == genpinv1.ReplicaPhase_REPLICA_PHASE_DISK_FULL:
		blocker.Cause = "disk full on " + s.slowest.identity.Node
	case s.slowest.report.AwaitedOutboxSet != nil:
		blocker.Cause = fmt.Sprintf("%s waits for outbox set %d", s.slowest.identity.Node, *s.slowest.report.AwaitedOutboxSet)
	default:
		blocker.Cause = s.slowest.identity.Node + " is still applying"
	}
	return blocker
}

// listRoutes returns the readable replicas of shards, except excluded. An undivided one has the route of the shard that its host holds.
func listRoutes(shards []*shard, excluded *replica) []*genpinv1.ReplicaRoute {
	var routes []*genpinv1.ReplicaRoute
	for _, s := range shards {
		for _, r := range s.replicas {
			if r.isReadable && r != excluded {
				held := s.getID().GetAncestor(r.heldSplitCount)
				routes = append(routes, &genpinv1.ReplicaRoute{
					Node: r.identity.Node, Address: r.identity.Address, Store: s.store, Shard: held.Index, IsAwaited: r.isAwaited,
					Site: r.identity.Site, SplitCount: held.SplitCount,
				})
			}
		}
	}
	return routes
}
