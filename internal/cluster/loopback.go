package cluster

import (
	"cmp"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"net"
	"os"
	"strconv"
	"strings"
)

// Generated ports lie below the default ephemeral ranges of Linux (32768) and macOS (49152), so no outgoing connection
// can take the port of a node that is down.
const (
	firstGeneratedPort = 10240
	portBlockSize      = 16
	portBlockCount     = (32768 - firstGeneratedPort) / portBlockSize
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

// AssignPorts sets the addresses of nodes to free loopback ports. It reserves a block of ports by listening on
// the block's first port, which the kernel grants to one process only and releases when that process exits.
func (c *Config) AssignPorts(nodes []*Node) error {
	var addresses []string
	for _, firstPort := range listPortBlocks(readEphemeralPorts()) {
		if len(addresses) >= 2*len(nodes) {
			break
		}
		reservation, err := net.Listen("tcp", FormatLoopbackAddress(firstPort))
		if err != nil {
			continue
		}
		c.portReservations = append(c.portReservations, reservation)
		for port := firstPort + 1; port < firstPort+portBlockSize; port++ {
			if address := FormatLoopbackAddress(port); IsAddressFree(address) {
				addresses = append(addresses, address)
			}
		}
	}
	if len(addresses) < 2*len(nodes) {
		return fmt.Errorf("%d nodes need %d loopback ports, but only %d are free", len(nodes), 2*len(nodes), len(addresses))
	}
	for index, node := range nodes {
		node.Address, node.HTTPAddress = addresses[2*index], addresses[2*index+1]
	}
	return nil
}

// readEphemeralPorts returns the range from which Linux takes the ports of outgoing connections, or zeros.
func readEphemeralPorts() (lowest, highest int) {
	content, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	_, _ = fmt.Sscan(string(content), &lowest, &highest)
	return lowest, highest
}

// listPortBlocks returns the first port of every block in random order, those with an ephemeral port last.
func listPortBlocks(lowestEphemeral, highestEphemeral int) []int {
	var preferred, ephemeral []int
	for _, block := range mathrand.Perm(portBlockCount) {
		if firstPort := firstGeneratedPort + block*portBlockSize; firstPort+portBlockSize <= lowestEphemeral || firstPort > highestEphemeral {
			preferred = append(preferred, firstPort)
		} else {
			ephemeral = append(ephemeral, firstPort)
		}
	}
	return append(preferred, ephemeral...)
}

// ReleasePorts lets other generated clusters use the ports of this one.
func (c *Config) ReleasePorts() {
	for _, reservation := range c.portReservations {
		reservation.Close()
	}
	c.portReservations = nil
}

// FormatLoopbackAddress returns the host:port address of a loopback port.
func FormatLoopbackAddress(port int) string {
	return "127.0.0.1:" + strconv.Itoa(port)
}

// IsAddressFree reports whether a process could listen on address.
func IsAddressFree(address string) bool {
	listener, err := net.Listen("tcp", address)
	return err == nil && listener.Close() == nil
}
