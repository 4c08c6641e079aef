package coordinator

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
)

// isObsolete reports whether the status omits r: it is disconnected, the placement has taken its shard from its host, and
// another replica serves that. One whose heldGeneration is above newestHead is not obsolete, because it may fail the head check.
func (p *publisher) isObsolete(r *replica) bool {
	placed := p.placement.GetHosts()[r.identity.Node]
	return !r.isConnected && placed.GetStore() == r.identity.Store && !slices.Contains(placed.Shards, r.identity.Shard) &&
		r.shard.slowest != nil && r.heldGeneration <= p.newestHead
}

// listAbsentReplicas returns the replicas that the placement, or else config, calls for, and of whose hosts this leader has no record.
func (p *publisher) listAbsentReplicas(config *cluster.Config, now time.Duration) []*genpinv1.ReplicaStatus {
	var statuses []*genpinv1.ReplicaStatus
	hosts := p.describePlacement(config).hosts
	for _, store := range slices.Sorted(maps.Keys(hosts)) {
		for _, expected := range hosts[store] {
			if p.hosts[expected.Name] != nil {
				continue
			}
			for _, shard := range expected.Shards {
				identity := &genpinv1.ReplicaIdentity{Node: expected.Name, Store: store, Shard: shard, SplitCount: p.stores[store].splitCount}
				statuses = append(statuses, &genpinv1.ReplicaStatus{
					Report:    &genpinv1.ReplicaReport{Identity: identity},
					ReportAge: durationpb.New(now - p.startTime),
				})
			}
		}
	}
	return statuses
}

// listErasureHolders returns CoordinatorStatus.erasure_holders, by name. A host whose shards were moved while it was down still
// has their data. Only a drain says that it will not return.
func (p *publisher) listErasureHolders(config *cluster.Config) (holders []*genpinv1.ErasureHolder) {
	for _, storeHosts := range p.describePlacement(config).hosts {
		for _, known := range storeHosts {
			var cause string
			if h := p.hosts[known.Name]; h != nil && h.isConnected {
				cause = h.erasureObstacle
			} else if !known.IsDrained {
				cause = "it does not report; start it, or wipe its disk and run `genpin shards drain " + known.Name + "`"
			}
			if cause != "" {
				holders = append(holders, &genpinv1.ErasureHolder{Name: known.Name, Cause: cause})
			}
		}
	}
	slices.SortFunc(holders, func(a, b *genpinv1.ErasureHolder) int { return cmp.Compare(a.Name, b.Name) })
	return holders
}
