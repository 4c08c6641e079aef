package capture

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// roleSettingSources lists the values of pg_settings.source for a setting of the role or the connection string, which hides the server's.
const roleSettingSources = "('user', 'database user', 'client')"

// writability is what capture knows of a server's default_transaction_read_only.
type writability string

const (
	writableServer     writability = "writable"
	readOnlyServer     writability = "read-only"
	unknownWritability writability = "default_transaction_read_only hidden by a setting of the role or the connection string"
)

const writabilityExpression = `(SELECT CASE WHEN source IN ` + roleSettingSources + ` THEN '` + string(unknownWritability) + `'
	WHEN setting = 'on' THEN '` + string(readOnlyServer) + `' ELSE '` + string(writableServer) + `' END
	FROM pg_settings WHERE name = 'default_transaction_read_only')`

func hasSingleServer(config sourceConfig) bool {
	return !slices.ContainsFunc(config.Fallbacks, func(other *pgconn.FallbackConfig) bool { return other.Host != config.Host || other.Port != config.Port })
}

// checkServerWritable refuses a server or database that is read-only for all roles, as a fenced former primary is.
// Unlike target_session_attrs=read-write, it accepts a read-only role.
func checkServerWritable(ctx context.Context, connection *pgconn.PgConn) error {
	results, err := connection.Exec(ctx, "SELECT "+writabilityExpression).ReadAll()
	if err == nil && writability(results[0].Rows[0][0]) == readOnlyServer {
		return pgconn.ErrReadOnlyConnection
	}
	return err
}

// resolveHosts returns a copy of config with the IP addresses in place of each host name that has, or has had, several of one family.
// One IPv4 and one IPv6 address count as one server. Each address keeps the TLS settings, and so the server name, of its host.
// If the result has several servers, a connection with it skips the fenced ones.
func resolveHosts(ctx context.Context, config sourceConfig) sourceConfig {
	var resolved []*pgconn.FallbackConfig
	lookUp, lookupErrors := config.LookupFunc, map[string]error{}
	for hosts := listHosts(config.ConnConfig); len(hosts) > 0; {
		var serverHosts []*pgconn.FallbackConfig
		serverHosts, hosts = splitFirstServer(hosts)
		name, port := serverHosts[0].Host, serverHosts[0].Port
		var addresses []string
		if network, _ := pgconn.NetworkAddress(name, port); network == "tcp" {
			addresses, lookupErrors[name] = lookUp(ctx, name)
		}
		if !isOneServer(addresses) {
			addresses = removeUnroutableFamily(ctx, config.DialFunc, addresses, port)
		}
		if !isOneServer(addresses) {
			config.multiServerNames[name] = true
		} else if config.multiServerNames[name] {
			config.hasMissingServers = true
		}
		// A name that has had several servers does not identify one, because its next lookup can return another.
		if !config.multiServerNames[name] || len(addresses) == 0 {
			addresses = []string{name}
		}
		for _, address := range addresses {
			for _, host := range serverHosts {
				resolved = append(resolved, &pgconn.FallbackConfig{Host: address, Port: host.Port, TLSConfig: host.TLSConfig})
			}
		}
	}
	config.ConnConfig = replaceHosts(config.ConnConfig, resolved)
	// If a repeated lookup succeeded, the connection would treat all addresses of the name as one server.
	config.LookupFunc = func(ctx context.Context, name string) ([]string, error) {
		if err := lookupErrors[name]; err != nil {
			return nil, err
		}
		return lookUp(ctx, name)
	}
	if config.checkWritable == nil && !hasSingleServer(config) {
		config.checkWritable = checkServerWritable
	}
	return config
}

func isIPv6(address string) bool { return strings.Contains(address, ":") }

// isOneServer reports whether addresses has at most one distinct address of each family.
func isOneServer(addresses []string) bool {
	distinct := slices.Compact(slices.Sorted(slices.Values(addresses)))
	return len(distinct) < 2 || len(distinct) == 2 && isIPv6(distinct[0]) != isIPv6(distinct[1])
}

// removeUnroutableFamily returns addresses without those of one family, if this machine has routes only to addresses of the other.
func removeUnroutableFamily(ctx context.Context, dial pgconn.DialFunc, addresses []string, port uint16) []string {
	hasRouteByFamily := map[bool]bool{}
	for _, address := range addresses {
		// Connecting a UDP socket looks up the route and sends no packet.
		if socket, err := dial(ctx, "udp", net.JoinHostPort(address, fmt.Sprint(port))); err == nil {
			socket.Close()
			hasRouteByFamily[isIPv6(address)] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(addresses), func(address string) bool {
		return !hasRouteByFamily[isIPv6(address)] && hasRouteByFamily[!isIPv6(address)]
	})
}

// connectOtherPrimaries connects to each reachable primary that follows first in config.
func connectOtherPrimaries(ctx context.Context, config sourceConfig, first *source) []*source {
	hosts := listHosts(config.ConnConfig)
	others, _ := connectPrimaries(ctx, config, hosts[slices.IndexFunc(hosts, first.hasHost):], first)
	return others
}

func (s *source) hasHost(host *pgconn.FallbackConfig) bool {
	return host.Host == s.config.Host && host.Port == s.config.Port
}

// connectSameHost connects with config to the host of s and to no other. It returns errTransient if config lacks that host,
// or if the server that answers there is not the running server of s.
func (s *source) connectSameHost(ctx context.Context, config sourceConfig) (*source, error) {
	hosts := slices.DeleteFunc(listHosts(config.ConnConfig), func(host *pgconn.FallbackConfig) bool { return !s.hasHost(host) })
	if len(hosts) == 0 {
		return nil, fmt.Errorf("%w: the host %s is no longer listed", errTransient, s.config.Host)
	}
	config.ConnConfig = replaceHosts(config.ConnConfig, hosts)
	return s.connectSameServer(ctx, config)
}

// connectSameServer connects with config, and refuses any server but the running server of s.
func (s *source) connectSameServer(ctx context.Context, config sourceConfig) (*source, error) {
	other, err := connectSource(ctx, config)
	if err == nil && other.serverStart != s.serverStart {
		other.connection.Close(ctx)
		return nil, fmt.Errorf("%w: the source has restarted or failed over", errTransient)
	}
	return other, err
}

// connectPrimaries connects to each reachable primary of hosts other than excluded. It skips a server that is listed again.
// haveAllAnswered is true if each remaining server is a standby or fenced.
func connectPrimaries(ctx context.Context, config sourceConfig, hosts []*pgconn.FallbackConfig, excluded *source) (others []*source, haveAllAnswered bool) {
	hosts = slices.DeleteFunc(slices.Clone(hosts), excluded.hasHost)
	seenStarts := map[int64]bool{excluded.serverStart: true}
	haveAllAnswered = true
	for len(hosts) > 0 {
		var serverHosts []*pgconn.FallbackConfig
		serverHosts, hosts = splitFirstServer(hosts)
		config.ConnConfig = replaceHosts(config.ConnConfig, serverHosts)
		other, err := connectSource(ctx, config)
		switch {
		case errors.Is(err, pgconn.ErrStandbyConnection) || errors.Is(err, pgconn.ErrReadOnlyConnection):
		case err != nil:
			haveAllAnswered = false
		case seenStarts[other.serverStart]:
			other.connection.Close(ctx)
		default:
			seenStarts[other.serverStart] = true
			others = append(others, other)
		}
	}
	return others, haveAllAnswered
}

// splitFirstServer separates the entries that have the host and port of hosts[0] from the others.
func splitFirstServer(hosts []*pgconn.FallbackConfig) (matching, others []*pgconn.FallbackConfig) {
	for _, host := range hosts {
		if host.Host == hosts[0].Host && host.Port == hosts[0].Port {
			matching = append(matching, host)
		} else {
			others = append(others, host)
		}
	}
	return matching, others
}

// selectPrimary returns the only element of primaries, or the only one that is not known to be fenced.
func selectPrimary(primaries []*source) (*source, error) {
	if len(primaries) == 1 {
		return primaries[0], nil
	}
	if unfenced := slices.DeleteFunc(slices.Clone(primaries), func(s *source) bool { return s.writability == readOnlyServer }); len(unfenced) == 1 {
		return unfenced[0], nil
	}
	var descriptions []string
	for _, s := range primaries {
		descriptions = append(descriptions, s.describeServer())
	}
	return nil, fmt.Errorf("%w: several servers are primaries, and capture cannot tell which one the application writes to: %s; "+
		"stop the others, or list only that one in the connection string", errTransient, strings.Join(descriptions, ", "))
}

func (s *source) describeServer() string {
	return fmt.Sprintf("%s (timeline %d, %s)", s.config.checkedAddress, s.timeline, s.writability)
}

// checkTimeline refuses a server on a lower timeline than that of saved, unless it is known to accept writes.
func (s *source) checkTimeline(saved checkpoint) error {
	if s.writability == writableServer || s.database.SystemID != saved.Database.SystemID || s.timeline >= saved.timeline {
		return nil
	}
	return fmt.Errorf("%w: the server %s is on timeline %d, before the saved timeline %d, and may be a fenced former primary; "+
		"if it is the primary, list only this server in the connection string", errTransient, s.config.checkedAddress, s.timeline, saved.timeline)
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

// hasAddress reports whether a connection to host can have the remote address.
func hasAddress(host *pgconn.FallbackConfig, address net.Addr, addressesByHost map[string][]string) bool {
	if tcpAddress, isTCP := address.(*net.TCPAddr); isTCP {
		return int(host.Port) == tcpAddress.Port && slices.ContainsFunc(addressesByHost[host.Host], func(text string) bool {
			// An IPv6 address has several text forms, and can have a zone.
			text, _, _ = strings.Cut(text, "%")
			return tcpAddress.IP.Equal(net.ParseIP(text))
		})
	}
	// See unixConnection.
	_, socketPath := pgconn.NetworkAddress(host.Host, host.Port)
	return socketPath == address.String()
}

// moveHostToFront returns a copy of config that tries the host with the remote address first. Each host keeps its TLS settings.
func moveHostToFront(config *pgx.ConnConfig, address net.Addr, addressesByHost map[string][]string) *pgx.ConnConfig {
	var matching, others []*pgconn.FallbackConfig
	for _, host := range listHosts(config) {
		if hasAddress(host, address, addressesByHost) {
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

// replaceHosts returns a shallow copy of config with hosts, which must not be empty. pgconn finds a client certificate by the
// pointer to a host's TLS settings, and config.Copy would keep the certificates only for its clones of those.
func replaceHosts(config *pgx.ConnConfig, hosts []*pgconn.FallbackConfig) *pgx.ConnConfig {
	replaced := *config
	replaced.Host, replaced.Port, replaced.TLSConfig, replaced.Fallbacks = hosts[0].Host, hosts[0].Port, hosts[0].TLSConfig, hosts[1:]
	return &replaced
}
