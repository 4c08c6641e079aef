package faults

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/bilmora/genpin/internal/cluster"
)

// selectReplica selects one random shard of one random host. The name then stands for a host with only that shard, in
// the actions that concern shards.
func (e *execution) selectReplica(_ context.Context, a arguments) error {
	replica, err := e.drawReplica(a.nodes[0])
	if err == nil {
		e.bindVariable(a.words[0], replica)
	}
	return err
}

// drawReplica returns a copy of a random one of hosts, with a random one of its shards.
func (e *execution) drawReplica(hosts []*cluster.Node) (*cluster.Node, error) {
	replica := *hosts[e.random.IntN(len(hosts))]
	if len(replica.Shards) == 0 {
		return nil, fmt.Errorf("node %s has no shard: expected a store host", replica.Name)
	}
	replica.Shards = []int{replica.Shards[e.random.IntN(len(replica.Shards))]}
	return &replica, nil
}

// changeShardDirectories calls change with the subdirectory of each shard of the hosts.
func changeShardDirectories(hosts []*cluster.Node, change func(name, subdirectory string) error) error {
	for _, key := range listReplicaKeys(hosts) {
		if err := change(key.node, filepath.Join("state", fmt.Sprintf("shard-%d", key.shard))); err != nil {
			return err
		}
	}
	return nil
}

func (e *execution) corruptShards(_ context.Context, a arguments) error {
	return changeShardDirectories(a.nodes[0], func(name, subdirectory string) error { return e.corruptFiles(name, subdirectory, 1) })
}

func (e *execution) restoreShards(_ context.Context, a arguments) error {
	return changeShardDirectories(a.nodes[0], e.injector.RestoreDisk)
}

// awaitOtherShards waits until every other shard of the replicas' hosts is in sync, while the replicas are not.
func (e *execution) awaitOtherShards(ctx context.Context, a arguments) error {
	excludedKeys := listReplicaKeys(a.nodes[0])
	var hosts []*cluster.Node
	for _, replica := range a.nodes[0] {
		hosts = append(hosts, e.Config.FindNode(replica.Name))
	}
	return waitUntil(ctx, func() error {
		replicas, err := e.listReplicaStatuses(ctx)
		for _, key := range listReplicaKeys(hosts) {
			if isInSync := replicas[key].GetIsInSync(); err == nil && isInSync == slices.Contains(excludedKeys, key) {
				return fmt.Errorf("replica %v has is_in_sync %v: expected %v", key, isInSync, !isInSync)
			}
		}
		return err
	})
}
