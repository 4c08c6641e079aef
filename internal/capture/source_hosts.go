package capture

import (
	"context"
	"net"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

func hasSingleServer(config sourceConfig) bool {
	return !slices.ContainsFunc(config.Fallbacks, func(other *pgconn.FallbackConfig) bool { return other.Host != config.Host || other.Port != config.Port })
}

// checkServerWritable refuses a server or database that is read-only for all roles, as a fenced former primary is.
// Unlike target_session_attrs=read-write, it accepts a read-only role.
func checkServerWritable(ctx context.Context, connection *pgconn.PgConn) error {
	results, err := connection.Exec(ctx, `SELECT 1 FROM pg_settings
		WHERE name = 'default_transaction_read_only' AND setting = 'on' AND source NOT IN ('user', 'database user', 'client')`).ReadAll()
	if err == nil && len(results[0].Rows) > 0 {
		return pgconn.ErrReadOnlyConnection
	}
	return err
}

// recordLookups returns a map to which a connection with config adds the IP addresses of each host.
func recordLookups(config *pgconn.Config) map[string][]string {
	addressesByHost, lookUp := map[string][]string{}, config.LookupFunc
	config.LookupFunc = func(ctx context.Context, host string) ([]string, error) {
		addresses, err := lookUp(ctx, host)
		addressesByHost[host] = append(addressesByHost[host], addresses...)
		return addresses, err
	}
	return addressesByHost
}

// moveHostToFront returns a copy of config that tries the host with the TCP address first. Each host keeps its TLS settings.
func moveHostToFront(config *pgx.ConnConfig, address net.Addr, addressesByHost map[string][]string) *pgx.ConnConfig {
	tcpAddress, isTCP := address.(*net.TCPAddr)
	if !isTCP {
		return config
	}
	config = config.Copy()
	first := &pgconn.FallbackConfig{Host: config.Host, Port: config.Port, TLSConfig: config.TLSConfig}
	var matching, others []*pgconn.FallbackConfig
	for _, host := range slices.Insert(config.Fallbacks, 0, first) {
		if int(host.Port) == tcpAddress.Port && slices.Contains(addressesByHost[host.Host], tcpAddress.IP.String()) {
			matching = append(matching, host)
		} else {
			others = append(others, host)
		}
	}
	hosts := slices.Concat(matching, others)
	config.Host, config.Port, config.TLSConfig, config.Fallbacks = hosts[0].Host, hosts[0].Port, hosts[0].TLSConfig, hosts[1:]
	return config
}
