package cluster

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"strings"
)

// Shape is the number of nodes of each role in a generated cluster. A zero count means 1, except
// PartitionCount, where it means the default.
type Shape struct {
	OutboxSetCount     int `yaml:"outbox_set_count" json:"outbox_set_count"`
	OutboxNodeCount    int `yaml:"outbox_node_count" json:"outbox_node_count"` // in each set
	PartitionCount     int `yaml:"partition_count" json:"partition_count"`
	CoordinatorCount   int `yaml:"coordinator_count" json:"coordinator_count"`
	GatewayCount       int `yaml:"gateway_count" json:"gateway_count"`
	FeatureShardCount  int `yaml:"feature_shard_count" json:"feature_shard_count"`
	GraphShardCount    int `yaml:"graph_shard_count" json:"graph_shard_count"`
	DocumentShardCount int `yaml:"document_shard_count" json:"document_shard_count"`
	ReplicaCount       int `yaml:"replica_count" json:"replica_count"` // of each shard
}

// DefaultShape is the cluster that `genpin up` starts.
var DefaultShape = Shape{
	OutboxNodeCount: 3, CoordinatorCount: 3, GatewayCount: 2,
	FeatureShardCount: 2, GraphShardCount: 12, DocumentShardCount: 2, ReplicaCount: 2,
}

// NewLoopback generates a cluster on free loopback ports with a random cluster id and its data under
// dataDirectory. Nodes are named outbox-0, coordinator-0, gateway-0 and graph-<shard>-<replica>.
// No other call, in any process, returns the same ports until ReleasePorts is called or the Config is unreachable.
func NewLoopback(shape Shape, dataDirectory string) (*Config, error) {
	config := newDefaultConfig()
	config.ClusterID = "local-" + strings.ToLower(rand.Text()[:10])
	config.DataDirectory = dataDirectory
	config.Outbox.PartitionCount = cmp.Or(shape.PartitionCount, config.Outbox.PartitionCount)
	nodesPerSet := max(shape.OutboxNodeCount, 1)
	for set := range max(shape.OutboxSetCount, 1) {
		config.Outbox.Sets = append(config.Outbox.Sets, OutboxSet{Nodes: newNodes("outbox", set*nodesPerSet, nodesPerSet)})
	}
	config.Coordinators = newNodes("coordinator", 0, shape.CoordinatorCount)
	config.Gateways = newNodes("gateway", 0, shape.GatewayCount)
	for index, shardCount := range []int{shape.FeatureShardCount, shape.GraphShardCount, shape.DocumentShardCount} {
		kind := StoreKinds[index]
		store := config.GetStore(kind)
		store.ShardCount = max(shardCount, 1)
		for shard := range store.ShardCount {
			for _, replica := range newNodes(fmt.Sprintf("%s-%d", kind, shard), 0, shape.ReplicaCount) {
				replica.Shard = shard
				store.Replicas = append(store.Replicas, replica)
			}
		}
	}
	err := config.AssignPorts(config.ListNodes())
	if err == nil {
		err = config.complete(".")
	}
	if err != nil {
		config.ReleasePorts()
		return nil, err
	}
	return config, nil
}

func newNodes(prefix string, firstIndex, count int) []*Node {
	nodes := make([]*Node, max(count, 1))
	for index := range nodes {
		nodes[index] = &Node{Name: fmt.Sprintf("%s-%d", prefix, firstIndex+index)}
	}
	return nodes
}
