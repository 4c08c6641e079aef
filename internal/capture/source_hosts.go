package capture

import (
	"context"
	"fmt"
	"net"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// roleSettingSources lists the values of pg_settings.source for a setting of the role or the connection string, which hides the server's.
const roleSettingSources = "('user', 'database user', 'client')"

func hasSingleServer(config sourceConfig) bool {
	return !slices.ContainsFunc(config.Fallbacks, func(other *pgconn.FallbackConfig) bool { return other.Host != config.Host || other.Port != config.Port })
}

// checkServerWritable refuses a server or database that is read-only for all roles, as a fenced former primary is.
// Unlike target_session_attrs=read-write, it accepts a read-only role.
func checkServerWritable(ctx context.Context, connection *pgconn.PgConn) error {
	results, err := connection.Exec(ctx, `SELECT 1 FROM pg_settings
		WHERE name = 'default_transaction_read_only' AND setting = 'on' AND source NOT IN `+roleSettingSources).ReadAll()
	if err == nil && len(results[0].Rows) > 0 {
		return pgconn.ErrReadOnlyConnection
	}
	return err
}

// connectHighestTimeline returns the first server with the highest timeline among first and the reachable primaries
// that follow it in config, and closes the other connections.
func connectHighestTimeline(ctx context.Context, config sourceConfig, first *source) *source {
	highest := first
	for current := first; ; {
		later := listHosts(config.ConnConfig)
		for index, host := range slices.Backward(later) {
			if host.Host == current.config.Host && host.Port == current.config.Port {
				later = later[index+1:]
				break
			}
		}
		if len(later) == 0 {
			return highest
		}
		config.ConnConfig = replaceHosts(config.ConnConfig, later)
		var err error
		if current, err = connectSource(ctx, config); err != nil {
			return highest
		}
		unused := current
		if current.database.SystemID == highest.database.SystemID && current.timeline > highest.timeline {
			highest, unused = current, highest
		}
		unused.connection.Close(ctx)
	}
}

// checkTimeline refuses a server on a lower timeline than that of saved, unless it is known to accept writes.
func (s *source) checkTimeline(saved checkpoint) error {
	if !s.mayBeFenced || s.database.SystemID != saved.Database.SystemID || s.timeline >= saved.timeline {
		return nil
	}
	return fmt.Errorf("%w: the server %s is on timeline %d, before the saved timeline %d, and may be a fenced former primary; "+
		"if it is the primary, list only this server in the connection string", errTransient, s.connection.PgConn().Conn().RemoteAddr(), s.timeline, saved.timeline)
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
	var matching, others []*pgconn.FallbackConfig
	for _, host := range listHosts(config) {
		if int(host.Port) == tcpAddress.Port && slices.Contains(addressesByHost[host.Host], tcpAddress.IP.String()) {
			matching = append(matching, host)
		} else {
			others = append(others, host)
		}
	}
	return replaceHosts(config, slices.Concat(matching, others))
}

// listHosts has an entry for each host of config and each of its TLS settings.
func listHosts(config *pgx.ConnConfig) []*pgconn.FallbackConfig {
	return append([]*pgconn.FallbackConfig{{Host: config.Host, Port: config.Port, TLSConfig: config.TLSConfig}}, config.Fallbacks...)
}

// replaceHosts returns a copy of config with hosts, which must not be empty.
func replaceHosts(config *pgx.ConnConfig, hosts []*pgconn.FallbackConfig) *pgx.ConnConfig {
	config = config.Copy()
	config.Host, config.Port, config.TLSConfig, config.Fallbacks = hosts[0].Host, hosts[0].Port, hosts[0].TLSConfig, hosts[1:]
	return config
}
