package coordinator

import (
	"context"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/wait"
)

// recordAddedHosts commits what only the hosts' reports tell this leader, so that its successors know a host that is lost meanwhile.
func (c *coordinator) recordAddedHosts(ctx context.Context, l *leadership) {
	for wait.Receive(ctx, l.hostConnected) == nil {
		c.mutex.Lock()
		next := l.publisher.planAddedHosts(c.stateMachine.getPlacement(), c.node.Config)
		c.mutex.Unlock()
		if next != nil && c.commitPlacement(ctx, l, next) != nil && wait.Sleep(ctx, heartbeatInterval) == nil {
			wait.Notify(l.hostConnected)
		}
	}
}

// planAddedHosts returns the successor of committed that has the reported shards which neither it nor config has, or nil if there are none.
func (p *publisher) planAddedHosts(committed *genpinv1.Placement, config *cluster.Config) *genpinv1.Placement {
	known := listConfiguredHosts(committed, config)
	added := map[string]*genpinv1.HostPlacement{}
	for name, h := range p.hosts {
		reported := &genpinv1.HostPlacement{Store: h.identity.Store, Shards: h.initialShards}
		isUnused := known[name] == nil && len(reported.Shards) == 0
		if !isUnused && committed.GetHosts()[name] == nil && !proto.Equal(known[name], reported) {
			added[name] = reported
		}
	}
	if len(added) == 0 {
		return nil
	}
	next := newNextPlacement(committed)
	maps.Copy(next.AddedHosts, added)
	return next
}

// listConfiguredHosts returns the shards that each host's cluster file is known to assign to it.
func listConfiguredHosts(committed *genpinv1.Placement, config *cluster.Config) map[string]*genpinv1.HostPlacement {
	hosts := map[string]*genpinv1.HostPlacement{}
	for index, kind := range cluster.StoreKinds {
		for _, spec := range config.GetStore(kind).Replicas {
			configured := &genpinv1.HostPlacement{Store: genpinv1.Store_STORE_FEATURE + genpinv1.Store(index)}
			for _, shard := range spec.Shards {
				configured.Shards = append(configured.Shards, uint32(shard))
			}
			slices.Sort(configured.Shards)
			hosts[spec.Name] = configured
		}
	}
	maps.Copy(hosts, committed.GetAddedHosts())
	return hosts
}
