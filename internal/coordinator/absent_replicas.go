package coordinator

import (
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
