package node

import (
	"context"
	"net"
)

// Network creates the TCP sockets of one process.
type Network interface {
	Listen(address string) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// SystemNetwork is the Network of the operating system.
type SystemNetwork struct{}

// Listen implements Network.
func (SystemNetwork) Listen(address string) (net.Listener, error) { return net.Listen("tcp", address) }

// Dial implements Network.
func (SystemNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}
