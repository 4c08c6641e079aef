package capture

import (
	"context"
	"net"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgconn"
)

// unixConnection has the dialed path as its remote address. The kernel reports the path that the server has bound, which is
// in the server's file system: it may not exist in capture's, or may be equal for two servers.
type unixConnection struct {
	net.Conn
	path string
}

func (c *unixConnection) RemoteAddr() net.Addr { return &net.UnixAddr{Net: "unix", Name: c.path} }

// wrapUnixDialer returns dial with each connection to a Unix socket wrapped in a unixConnection.
func wrapUnixDialer(dial pgconn.DialFunc) pgconn.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil || network != "unix" {
			return connection, err
		}
		return &unixConnection{Conn: connection, path: address}, nil
	}
}

// redirectCancelRequests makes config, which serves for one connection, dial only the address that is passed to setRemoteAddress
// from then on. pgconn sends the cancel request of a Unix connection to the first listed host, which may be another server.
func redirectCancelRequests(config *pgconn.Config) (setRemoteAddress func(net.Addr)) {
	var remoteAddress atomic.Pointer[net.Addr]
	dial := config.DialFunc
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		if remote := remoteAddress.Load(); remote != nil {
			network, address = (*remote).Network(), (*remote).String()
		}
		return dial(ctx, network, address)
	}
	return func(address net.Addr) { remoteAddress.Store(&address) }
}
