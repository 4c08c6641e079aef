package postgres

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/bilmora/genpin/internal/capture"
	"github.com/bilmora/genpin/internal/pgcredentials"
)

// PostgreSQL does not record which of several primaries the application writes to, and two of them can have the same
// system identifier and timeline. So the source is whichever server a new connection to the application's one write
// endpoint reaches now. A server is identified by the time at which it started.

const (
	// lateAnswerTimeout is how long the other addresses of an endpoint are awaited after one has answered.
	lateAnswerTimeout = time.Second
	// dialTimeout bounds the TCP handshake, so that an address that drops packets does not delay the next lookup.
	dialTimeout = 2 * time.Second
)

var (
	errHostList = errors.New("the connection string lists several hosts, but capture cannot tell which of them the " +
		"application writes to; give the one endpoint through which the application writes: " +
		"a proxy, a virtual address or a DNS name that follows the primary")
	errSeveralServers = fmt.Errorf("%w: the endpoint leads to several servers", capture.ErrTransient)
	errServerChanged  = fmt.Errorf("%w: the source has restarted or failed over", capture.ErrTransient)

	// postgresEpoch is the origin of a timestamp in binary format.
	postgresEpoch = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)
)

// checkSingleHost refuses a list of hosts. A single host has fallbacks too, for its other TLS settings.
func checkSingleHost(config *pgconn.Config) error {
	isOtherHost := func(fallback *pgconn.FallbackConfig) bool {
		return fallback.Host != config.Host || fallback.Port != config.Port
	}
	if slices.ContainsFunc(config.Fallbacks, isOtherHost) {
		return errHostList
	}
	return nil
}

// endpointAnswer is the result of one connection to an address of the endpoint.
type endpointAnswer struct {
	// address is an IP address, or the directory of a Unix socket.
	address string
	// serverStart is the value of serverStartExpression.
	serverStart int64
	err         error
}

// connectEndpoint connects to the endpoint's server. Connections with the result's config use the same address.
func connectEndpoint(ctx context.Context, config sourceConfig) (*source, error) {
	answer, err := config.findServer(ctx)
	if err != nil {
		return nil, err
	}
	return connectServer(ctx, config.pinAddress(answer.address), answer.serverStart)
}

// checkServer returns nil if the endpoint now leads to the server that started at serverStart, and to no other.
func (c sourceConfig) checkServer(ctx context.Context, serverStart int64) error {
	answer, err := c.findServer(ctx)
	if err == nil && answer.serverStart != serverStart {
		return errServerChanged
	}
	return err
}

// findServer looks the endpoint up, connects anew to each of its addresses, and returns the first answer. It returns
// errSeveralServers if another answer differs. An address that fails or is late has no server, as for the application.
func (c sourceConfig) findServer(ctx context.Context) (endpointAnswer, error) {
	ctx, cancel := context.WithTimeout(ctx, c.ConnectTimeout)
	defer cancel()
	addresses, err := c.listAddresses(ctx)
	if err != nil {
		return endpointAnswer{}, err
	}
	answers := make(chan endpointAnswer, len(addresses))
	for _, address := range addresses {
		go func() {
			serverStart, err := c.pinAddress(address).readServerStart(ctx)
			answers <- endpointAnswer{address: address, serverStart: serverStart, err: err}
		}()
	}
	var first *endpointAnswer
	var failures []error
	for range addresses {
		switch answer := <-answers; {
		case answer.err != nil:
			failures = append(failures, answer.err)
		case first == nil:
			first = &answer
			defer time.AfterFunc(lateAnswerTimeout, cancel).Stop()
		case answer.serverStart != first.serverStart:
			return endpointAnswer{}, fmt.Errorf("%w, at %s and %s; capture continues when %s leads only to the primary",
				errSeveralServers, min(first.address, answer.address), max(first.address, answer.address), c.Host)
		}
	}
	if first == nil {
		return endpointAnswer{}, errors.Join(failures...)
	}
	return *first, nil
}

// listAddresses returns at least one address, or an error.
func (c sourceConfig) listAddresses(ctx context.Context) ([]string, error) {
	if network, _ := pgconn.NetworkAddress(c.Host, c.Port); network == "unix" {
		return []string{c.Host}, nil
	}
	return c.LookupFunc(ctx, c.Host)
}

// pinAddress returns a copy of c that connects only to address. TLS still verifies the endpoint's name.
func (c sourceConfig) pinAddress(address string) sourceConfig {
	c.ConnConfig = c.Copy()
	c.LookupFunc = func(context.Context, string) ([]string, error) { return []string{address}, nil }
	return c
}

// readServerStart opens a connection for one query. It changes no setting and depends on none, because the address
// may lead to a standby or a transaction pooler.
func (c sourceConfig) readServerStart(ctx context.Context) (int64, error) {
	config := c.Config.Copy()
	pgcredentials.Reload(config, c.ConnString())
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		return c.DialFunc(ctx, network, address)
	}
	connection, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return 0, err
	}
	defer connection.Close(ctx)
	const query = "SELECT pg_catalog.pg_postmaster_start_time()"
	result := connection.ExecParams(ctx, query, nil, nil, nil, []int16{pgx.BinaryFormatCode}).Read()
	if result.Err != nil {
		return 0, result.Err
	}
	return postgresEpoch.UnixMicro() + int64(binary.BigEndian.Uint64(result.Rows[0][0])), nil
}
