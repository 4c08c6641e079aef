package cluster

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
)

// ShardList is a list of shard indexes.
type ShardList []int

// IsZero makes the YAML encoder omit a nil list only, because an absent key means shard 0.
func (l ShardList) IsZero() bool {
	return l == nil
}

// MarshalYAML writes a single shard in its short form.
func (n *Node) MarshalYAML() (any, error) {
	type plainNode Node
	encoded := plainNode(*n)
	if len(n.Shards) == 1 {
		encoded.Shard = n.Shards[0]
		encoded.Shards = nil
	}
	return encoded, nil
}

// completeShards fills and sorts Shards.
func (n *Node) completeShards() error {
	if n.Shards == nil {
		n.Shards = ShardList{n.Shard}
	} else if n.Shard != 0 && !slices.Equal(n.Shards, ShardList{n.Shard}) {
		return fmt.Errorf("node %q: set either shard or shards, not both", n.Name)
	}
	slices.Sort(n.Shards)
	return nil
}

// GetNodeDirectory returns the data directory of node.
func (c *Config) GetNodeDirectory(node *Node) string {
	return cmp.Or(node.DataDirectory, filepath.Join(c.DataDirectory, node.Name))
}

// GetListenAddresses returns the addresses that the node binds for gRPC and for HTTP.
func (n *Node) GetListenAddresses() (grpcAddress, httpAddress string) {
	return cmp.Or(n.ListenAddress, n.Address), cmp.Or(n.HTTPListenAddress, n.HTTPAddress)
}

// IsLoopback reports whether the host of a host:port address is localhost or a loopback IP address.
func IsLoopback(address string) bool {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return false
	}
	ip, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && ip.IsLoopback()
}
