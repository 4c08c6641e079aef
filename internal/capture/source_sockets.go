package capture

import (
	"context"
	"net"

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
