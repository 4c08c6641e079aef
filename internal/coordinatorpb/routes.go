package coordinatorpb

import genpinv1 "github.com/bilmora/genpin/api/genpin/v1"

// MergeRoutes returns current, and the earlier routes of each shard that has none in it, as after a failover.
func MergeRoutes(earlier, current *genpinv1.RouteTable) *genpinv1.RouteTable {
	type shardKey struct {
		store genpinv1.Store
		index uint32
	}
	merged := &genpinv1.RouteTable{}
	isRouted := map[shardKey]bool{}
	for _, route := range current.GetReplicas() {
		isRouted[shardKey{route.Store, route.Shard}] = true
		merged.Replicas = append(merged.Replicas, route)
	}
	for _, route := range earlier.GetReplicas() {
		if !isRouted[shardKey{route.Store, route.Shard}] {
			merged.Replicas = append(merged.Replicas, route)
		}
	}
	return merged
}
