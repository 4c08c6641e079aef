package coordinator

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
)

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
				statuses = append(statuses, &genpinv1.ReplicaStatus{
					Report:    &genpinv1.ReplicaReport{Identity: &genpinv1.ReplicaIdentity{Node: expected.Name, Store: store, Shard: shard}},
					ReportAge: durationpb.New(now - p.startTime),
				})
			}
		}
	}
	return statuses
}
