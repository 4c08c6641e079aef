package cluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"syscall"
)

// Generated ports lie below the default ephemeral ranges of Linux (32768) and macOS (49152), so no outgoing connection
// can take the port of a node that is down.
const (
	firstGeneratedPort = 10240
	portBlockSize      = 16
	portBlockCount     = (32768 - firstGeneratedPort) / portBlockSize
)

// AssignPorts sets the addresses of nodes to free loopback ports, which it reserves until ReleasePorts.
func (c *Config) AssignPorts(nodes []*Node) error {
	var addresses []string
	for _, firstPort := range listPortBlocks(readEphemeralPorts()) {
		if len(addresses) >= 2*len(nodes) {
			break
		}
		if !c.reserveBlock(firstPort) {
			continue
		}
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

// ReservePorts reserves the generated ports that nodes already have. It returns false if another cluster has reserved
// one of them, or if one of their addresses is in use.
func (c *Config) ReservePorts(nodes []*Node) bool {
	var addresses []string
	for _, node := range nodes {
		addresses = append(addresses, node.Address, node.HTTPAddress)
	}
	isReserved := map[int]bool{}
	for _, address := range addresses {
		parsed, _ := netip.ParseAddrPort(address)
		firstPort := int(parsed.Port()) / portBlockSize * portBlockSize
		isGenerated := firstPort >= firstGeneratedPort && firstPort < firstGeneratedPort+portBlockCount*portBlockSize
		// In an edited cluster file, a node may listen on a block's first port itself.
		if isGenerated && !isReserved[firstPort] && !slices.Contains(addresses, FormatLoopbackAddress(firstPort)) {
			if !c.reserveBlock(firstPort) {
				return false
			}
			isReserved[firstPort] = true
		}
		if !IsAddressFree(address) {
			return false
		}
	}
	return true
}

// reserveBlock listens on the first port of a block, which the kernel grants to one process only and releases when
// that process exits.
func (c *Config) reserveBlock(firstPort int) bool {
	reservation, err := net.Listen("tcp", FormatLoopbackAddress(firstPort))
	if err == nil {
		c.portReservations = append(c.portReservations, reservation)
	}
	return err == nil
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
	for _, block := range rand.Perm(portBlockCount) {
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

// IsAddressFree reports whether a process could listen on address. It binds without listening, so on Linux it cannot
// make a concurrent Listen on address fail.
func IsAddressFree(address string) bool {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return false
	}
	family, socketAddress := syscall.AF_INET6, syscall.Sockaddr(&syscall.SockaddrInet6{Port: resolved.Port, Addr: resolved.AddrPort().Addr().As16()})
	if ip := resolved.IP.To4(); ip != nil {
		family, socketAddress = syscall.AF_INET, &syscall.SockaddrInet4{Port: resolved.Port, Addr: [4]byte(ip)}
	}
	// A child that is forked meanwhile would hold a copy of the socket.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	socket, err := syscall.Socket(family, syscall.SOCK_STREAM, 0)
	if err != nil {
		return false
	}
	defer syscall.Close(socket)
	return syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1) == nil && syscall.Bind(socket, socketAddress) == nil
}
