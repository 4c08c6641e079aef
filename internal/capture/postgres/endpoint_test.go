package postgres

import (
	"context"
	"net"
	"net/url"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/postgrestest"
)

func TestListOfHostsIsRefused(t *testing.T) {
	for _, sourceURL := range []string{
		"postgres://user:secret@first,second/shop",
		"postgres://user:secret@first:5432,first:5433/shop",
		"host=/first,/second password=secret",
	} {
		_, err := NewSource(sourceURL)
		require.ErrorIs(t, err, errHostList, sourceURL)
	}
	t.Setenv("PGHOST", "first,second")
	_, err := NewSource("dbname=shop")
	require.ErrorIs(t, err, errHostList)
	_, err = NewSource("postgres://first/shop?sslmode=prefer&target_session_attrs=read-write")
	require.NoError(t, err)
}

// Addresses of a fakeEndpoint. No connection is made to any of them.
const (
	firstAddress      = "127.0.0.2"
	firstAliasAddress = "127.0.0.3"
	secondAddress     = "127.0.0.4"
	refusingAddress   = "127.0.0.5"
	silentAddress     = "127.0.0.6"
)

// fakeEndpoint is a host name whose addresses a test sets.
type fakeEndpoint struct {
	config    sourceConfig
	mutex     sync.Mutex
	addresses []string
}

func (e *fakeEndpoint) setAddresses(addresses ...string) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.addresses = addresses
}

func parseServerURL(t *testing.T, server *postgrestest.Server) *url.URL {
	parsed, err := url.Parse(server.URL)
	require.NoError(t, err)
	return parsed
}

func newFakeEndpoint(t *testing.T, first, second *postgrestest.Server) *fakeEndpoint {
	sourceURL := parseServerURL(t, first)
	targets := map[string]string{
		firstAddress: sourceURL.Host, firstAliasAddress: sourceURL.Host, secondAddress: parseServerURL(t, second).Host,
	}
	sourceURL.Host = "database.test:5432"
	config, err := parseSourceURL(sourceURL.String())
	require.NoError(t, err)
	e := &fakeEndpoint{config: config}
	config.LookupFunc = func(context.Context, string) ([]string, error) {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		return e.addresses, nil
	}
	dial := config.DialFunc
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		switch host := strings.TrimSuffix(address, ":5432"); {
		case host == silentAddress:
			<-ctx.Done()
			return nil, ctx.Err()
		case targets[host] == "":
			return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
		default:
			return dial(ctx, network, targets[host])
		}
	}
	return e
}

func executeStatement(t *testing.T, server *postgrestest.Server, statement string) {
	connection, err := pgx.Connect(t.Context(), server.URL)
	require.NoError(t, err)
	defer connection.Close(t.Context())
	_, err = connection.Exec(t.Context(), statement)
	require.NoError(t, err)
}

func (e *fakeEndpoint) connect(t *testing.T) *source {
	s, err := connectEndpoint(t.Context(), e.config)
	require.NoError(t, err)
	t.Cleanup(func() { s.connection.Close(context.Background()) })
	return s
}

func TestEndpointIsFollowedOnlyWhileItsAddressesAgree(t *testing.T) {
	t.Parallel()
	first := postgrestest.Start(t)
	second := first.StartStandby()
	endpoint := newFakeEndpoint(t, first, second)
	checkServer := func(s *source, addresses ...string) error {
		endpoint.setAddresses(addresses...)
		return endpoint.config.checkServer(t.Context(), s.serverStart)
	}
	endpoint.setAddresses(secondAddress)
	_, err := connectEndpoint(t.Context(), endpoint.config)
	require.ErrorIs(t, err, pgconn.ErrStandbyConnection)

	endpoint.setAddresses(silentAddress, refusingAddress, firstAddress)
	s := endpoint.connect(t)
	require.NoError(t, checkServer(s, firstAliasAddress, firstAddress))
	require.ErrorIs(t, checkServer(s, secondAddress), errServerChanged, "a standby counts as another server")
	err = checkServer(s, refusingAddress)
	require.True(t, isTransient(err), "no address has answered: %v", err)

	// Further connections of an attempt keep their address.
	other, err := connectServer(t.Context(), s.config, s.serverStart)
	require.NoError(t, err)
	require.NoError(t, other.connection.Close(t.Context()))

	executeStatement(t, second, "SELECT pg_promote()")
	require.ErrorIs(t, checkServer(s, firstAddress, secondAddress), errSeveralServers)
	_, err = connectEndpoint(t.Context(), endpoint.config)
	require.ErrorContains(t, err, "at 127.0.0.2 and 127.0.0.4; capture continues when database.test leads only to the primary")
	require.True(t, isTransient(err))

	endpoint.setAddresses(secondAddress)
	require.NotEqual(t, s.serverStart, endpoint.connect(t).serverStart)
}

func TestReadOnlyServerBehindTwoAddressesIsFollowed(t *testing.T) {
	t.Parallel()
	server := postgrestest.Start(t, "default_transaction_read_only=on")
	endpoint := newFakeEndpoint(t, server, server)
	endpoint.setAddresses(firstAddress, secondAddress)
	endpoint.connect(t)
}
