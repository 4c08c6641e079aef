package coordinator

import (
	"slices"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
)

// host is what one leader knows from one progress call.
type host struct {
	identity *genpinv1.ReplicaIdentity
	// isMovable is false for a replica that cannot be given or relieved of shards.
	isMovable       bool
	canSplit        bool
	splitObstacle   string
	erasureObstacle string
	// initialShards are those of the host's cluster file, and configuredShards the same at the store's split count.
	initialShards    []uint32
	configuredShards []uint32
	placementVersion uint64
	// replicas are the shards of the latest report, ascending.
	replicas   []*replica
	reportTime time.Duration
	// removalTime is when a shard last left the reports.
	removalTime time.Duration
	isConnected bool
}

// connectHost starts a host's record anew with the first report of a call, so that nothing an earlier call reported counts.
func (p *progress) connectHost(report *genpinv1.HostReport, isMovable bool, now time.Duration) (*host, error) {
	identity := report.Identity
	if identity.GetNode() == "" || p.findShard(identity.GetStore(), 0) == nil {
		return nil, apierror.NewInvalidField("identity", identity, "expected a node and a store")
	}
	if err := checkShards(identity.Store, report.ConfiguredShards, p.stores[identity.Store].initialCount); err != nil {
		return nil, err
	}
	if previous := p.hosts[identity.Node]; previous != nil {
		p.disconnectHost(previous, now)
	}
	h := &host{identity: identity, isMovable: isMovable, canSplit: report.CanSplit, initialShards: report.ConfiguredShards, isConnected: true}
	if err := p.recordHostReport(h, report, now); err != nil {
		return nil, err
	}
	h.configuredShards = p.splitInitialShards(identity.Store, h.initialShards)
	p.hosts[identity.Node] = h
	return h, nil
}

func checkShards(store genpinv1.Store, indexes []uint32, shardCount int) error {
	for position, index := range indexes {
		if int(index) >= shardCount {
			return apierror.NewInvalidField("shard", index, "the %s store has no such shard", apierror.GetStoreName(store))
		}
		if position > 0 && index <= indexes[position-1] {
			return apierror.NewInvalidField("shard", index, "expected ascending shards")
		}
	}
	return nil
}

func (p *progress) disconnectHost(h *host, now time.Duration) {
	if !h.isConnected {
		return
	}
	h.isConnected = false
	for _, r := range h.replicas {
		p.disconnectReplica(r, now)
	}
}

// recordHostReport changes no replica if report is invalid, or if a newer call has replaced that of h.
func (p *progress) recordHostReport(h *host, report *genpinv1.HostReport, now time.Duration) error {
	if !h.isConnected {
		return nil
	}
	if slices.ContainsFunc(report.Shards, func(entry *genpinv1.ShardReport) bool { return entry.Report == nil }) {
		return apierror.New(apierror.InvalidArgument, "a shard of host %s has no report", h.identity.Node)
	}
	if err := p.adoptReportedSplitCount(h, report, now); err != nil {
		return err
	}
	entries, err := p.divideReports(h.identity.Store, report.Shards)
	if err != nil {
		return err
	}
	hasSameShards := slices.EqualFunc(h.replicas, entries, func(r *replica, entry *genpinv1.ShardReport) bool {
		return r.identity.Shard == entry.Shard
	})
	if !hasSameShards {
		if err := p.replaceReplicas(h, entries, now); err != nil {
			return err
		}
	}
	h.placementVersion = report.PlacementVersion
	h.reportTime = now
	h.splitObstacle = report.SplitObstacle
	h.erasureObstacle = report.ErasureObstacle
	for index, entry := range entries {
		r := h.replicas[index]
		if r.heldSplitCount != entry.SplitCount {
			r.heldSplitCount = entry.SplitCount
			p.routesVersion++
		}
		p.recordReport(r, entry.Report, now)
	}
	return nil
}

// replaceReplicas gives h one replica for each of reports.
func (p *progress) replaceReplicas(h *host, reports []*genpinv1.ShardReport, now time.Duration) error {
	var indexes []uint32
	for _, entry := range reports {
		indexes = append(indexes, entry.Shard)
	}
	if err := checkShards(h.identity.Store, indexes, p.stores[h.identity.Store].getShardCount()); err != nil {
		return err
	}
	replicas := make([]*replica, len(indexes))
	for _, r := range h.replicas {
		position, isKept := slices.BinarySearch(indexes, r.identity.Shard)
		if isKept {
			replicas[position] = r
		} else {
			p.removeReplica(r, now)
			h.removalTime = now
		}
	}
	for position, index := range indexes {
		if replicas[position] == nil {
			identity := &genpinv1.ReplicaIdentity{
				Node: h.identity.Node, Address: h.identity.Address, Store: h.identity.Store, Shard: index, Incarnation: h.identity.Incarnation,
				Site: h.identity.Site, SplitCount: p.stores[h.identity.Store].splitCount,
			}
			replicas[position] = p.connectReplica(identity, now)
		}
	}
	h.replicas = replicas
	return nil
}
