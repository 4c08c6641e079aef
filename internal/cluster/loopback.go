package cluster

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"strings"
)

// Shape is the number of nodes of each role in a generated cluster. A zero count means 1, except
// PartitionCount, where it means the default. Every outbox set gets at least one partition.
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
	// The most shards of each store in one process. The shards are divided evenly among as few hosts as that allows.
	FeatureShardsPerHost  int `yaml:"feature_shards_per_host" json:"feature_shards_per_host"`
	GraphShardsPerHost    int `yaml:"graph_shards_per_host" json:"graph_shards_per_host"`
	DocumentShardsPerHost int `yaml:"document_shards_per_host" json:"document_shards_per_host"`
	// SiteCount distributes the nodes of each role and the replicas of each shard over that many sites. With 0, the
	// nodes have no site.
	SiteCount int `yaml:"site_count" json:"site_count,omitempty"`
}

// DefaultShape is the cluster that `genpin up` starts. Shard counts are fixed, and 12 divide evenly among 1, 2, 3, 4, 6 or
// 12 groups of hosts.
var DefaultShape = Shape{
	OutboxNodeCount: 3, PartitionCount: 1, CoordinatorCount: 3, GatewayCount: 2,
	FeatureShardCount: 12, GraphShardCount: 12, DocumentShardCount: 12, ReplicaCount: 2,
	FeatureShardsPerHost: 12, GraphShardsPerHost: 12, DocumentShardsPerHost: 12,
}

// NewLoopback generates a cluster on free loopback ports with a random cluster id and its data under
// dataDirectory. Nodes are named outbox-0, coordinator-0, gateway-0 and graph-<group>-<replica>,
// where the hosts of a group hold the same range of shards.
// No other call, in any process, returns the same ports until ReleasePorts is called or the Config is unreachable.
func NewLoopback(shape Shape, dataDirectory string) (*Config, error) {
	return Generate(shape, dataDirectory, func(config *Config) error { return config.AssignPorts(config.ListNodes()) })
}

// Generate is NewLoopback with the addresses that assignAddresses sets.
func Generate(shape Shape, dataDirectory string, assignAddresses func(*Config) error) (*Config, error) {
	config := newDefaultConfig()
	config.ClusterID = "local-" + strings.ToLower(rand.Text()[:10])
	config.DataDirectory = dataDirectory
	config.Outbox.PartitionCount = max(cmp.Or(shape.PartitionCount, config.Outbox.PartitionCount), shape.OutboxSetCount)
	nodesPerSet := max(shape.OutboxNodeCount, 1)
	for set := range max(shape.OutboxSetCount, 1) {
		config.Outbox.Sets = append(config.Outbox.Sets, OutboxSet{Nodes: newNodes("outbox", set*nodesPerSet, nodesPerSet)})
	}
	config.Coordinators = newNodes("coordinator", 0, shape.CoordinatorCount)
	config.Gateways = newNodes("gateway", 0, shape.GatewayCount)
	config.addStoreHosts(StoreFeature, shape.FeatureShardCount, shape.FeatureShardsPerHost, shape.ReplicaCount)
	config.addStoreHosts(StoreGraph, shape.GraphShardCount, shape.GraphShardsPerHost, shape.ReplicaCount)
	config.addStoreHosts(StoreDocument, shape.DocumentShardCount, shape.DocumentShardsPerHost, shape.ReplicaCount)
	if shape.SiteCount > 0 {
		config.assignSites(shape.SiteCount)
	}
	err := assignAddresses(config)
	if err == nil {
		err = config.complete(".")
	}
	if err != nil {
		config.ReleasePorts()
		return nil, err
	}
	return config, nil
}

// addStoreHosts divides the shards of a store into ranges of at most shardsPerHost, and adds replicaCount hosts for each.
func (c *Config) addStoreHosts(kind StoreKind, shardCount, shardsPerHost, replicaCount int) {
	store := c.GetStore(kind)
	store.ShardCount = max(shardCount, 1)
	shardsPerHost = max(shardsPerHost, 1)
	groupCount := (store.ShardCount + shardsPerHost - 1) / shardsPerHost
	for group := range groupCount {
		firstShard := group * store.ShardCount / groupCount
		endShard := (group + 1) * store.ShardCount / groupCount
		for _, host := range newNodes(fmt.Sprintf("%s-%d", kind, group), 0, replicaCount) {
			for shard := firstShard; shard < endShard; shard++ {
				host.Shards = append(host.Shards, shard)
			}
			if len(host.Shards) == 1 {
				host.Shard = firstShard
			}
			store.Replicas = append(store.Replicas, host)
		}
	}
}

func newNodes(prefix string, firstIndex, count int) []*Node {
	nodes := make([]*Node, max(count, 1))
	for index := range nodes {
		nodes[index] = &Node{Name: fmt.Sprintf("%s-%d", prefix, firstIndex+index)}
	}
	return nodes
}
