package cluster

import (
	"cmp"
	"net"
	"net/netip"
	"path/filepath"
)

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
