package capture

import (
	"crypto/tls"
	"net"
	"net/netip"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// partitionHostsByServerName separates the TLS hosts of config that send the server name (SNI) of connection, because one address
// can route to several poolers by it. If connection has no TLS, or no host sends its name, all hosts match.
func partitionHostsByServerName(config *pgx.ConnConfig, connection net.Conn) (matching, others []*pgconn.FallbackConfig) {
	tlsConnection, isTLS := connection.(*tls.Conn)
	for _, host := range listHosts(config) {
		if isTLS && host.TLSConfig != nil && getSentServerName(host.TLSConfig) == tlsConnection.ConnectionState().ServerName {
			matching = append(matching, host)
		} else {
			others = append(others, host)
		}
	}
	if len(matching) == 0 {
		return others, nil
	}
	return matching, others
}

// getSentServerName returns the SNI value that crypto/tls sends for config: none for an IP address, and no trailing dot.
func getSentServerName(config *tls.Config) string {
	if _, err := netip.ParseAddr(config.ServerName); err == nil {
		return ""
	}
	return strings.TrimRight(config.ServerName, ".")
}
