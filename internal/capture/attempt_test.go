package capture

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"net/url"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/postgrestest"
)

// emptyStreamOutbox has a stream without a checkpoint.
type emptyStreamOutbox struct {
	genpinv1.UnimplementedAppendServiceServer
	isFailing atomic.Bool
}

func (o *emptyStreamOutbox) OpenStream(_ context.Context, request *genpinv1.OpenStreamRequest) (*genpinv1.StreamState, error) {
	return &genpinv1.StreamState{Stream: request.Stream, Epoch: 1, NextSequence: 1, FollowsSource: true}, nil
}

func (o *emptyStreamOutbox) GetStream(context.Context, *genpinv1.GetStreamRequest) (*genpinv1.StreamState, error) {
	if o.isFailing.Load() {
		return nil, status.Error(codes.DeadlineExceeded, "the request is delayed")
	}
	return &genpinv1.StreamState{}, nil
}

func newTestCapture(t *testing.T, sourceURL *url.URL, outbox *emptyStreamOutbox) *capture {
	config, err := parseSourceURL(sourceURL.String())
	require.NoError(t, err)
	options := Options{Client: openTestWriter(t, outbox).client, Mapping: &mapping.File{Name: "genpin"}, CallTimeout: time.Minute}
	return &capture{Options: options, sourceConfig: config, refusedPrimaries: map[string][]*source{}}
}

func parseServerURL(t *testing.T, server *postgrestest.Server) *url.URL {
	parsed, err := url.Parse(server.URL)
	require.NoError(t, err)
	return parsed
}

func executeStatement(t *testing.T, server *postgrestest.Server, statement string) {
	connection, err := pgx.Connect(t.Context(), server.URL)
	require.NoError(t, err)
	defer connection.Close(t.Context())
	_, err = connection.Exec(t.Context(), statement)
	require.NoError(t, err)
}

func startTwoPrimaries(t *testing.T) (former, promoted *postgrestest.Server) {
	t.Parallel()
	former = postgrestest.Start(t)
	promoted = former.StartStandby()
	executeStatement(t, promoted, "SELECT pg_promote()")
	return former, promoted
}

func TestRefusalOfPrimariesIsRecordedWhileTheOutboxFails(t *testing.T) {
	former, promoted := startTwoPrimaries(t)
	sourceURL := parseServerURL(t, former)
	sourceURL.Host += "," + parseServerURL(t, promoted).Host
	sourceURL.RawQuery += "&default_transaction_read_only=on"
	outbox := &emptyStreamOutbox{}
	c := newTestCapture(t, sourceURL, outbox)
	outbox.isFailing.Store(true)
	_, err := c.connectPrimary(t.Context())
	require.ErrorContains(t, err, "connect to the genpin cluster")

	outbox.isFailing.Store(false)
	promoted.Crash()
	_, err = c.connectPrimary(t.Context())
	require.ErrorContains(t, err, "may be a fenced one")
}

// forwardedConnection reports the address that was dialed as its remote address.
type forwardedConnection struct {
	net.Conn
	remoteAddress net.Addr
}

func (c forwardedConnection) RemoteAddr() net.Addr { return c.remoteAddress }

// newHostNameCapture returns a capture of one host name, which resolves to *addresses. 127.0.0.2 and 127.0.0.4 lead to first,
// and 127.0.0.3 and 127.0.0.5 to second.
func newHostNameCapture(t *testing.T, first, second *postgrestest.Server) (c *capture, addresses *[]string) {
	sourceURL, secondHost := parseServerURL(t, first), parseServerURL(t, second).Host
	targets := map[string]string{"127.0.0.2:5432": sourceURL.Host, "127.0.0.3:5432": secondHost, "127.0.0.4:5432": sourceURL.Host, "127.0.0.5:5432": secondHost}
	sourceURL.Host = "database.test:5432"
	c, addresses = newTestCapture(t, sourceURL, &emptyStreamOutbox{}), &[]string{"127.0.0.2", "127.0.0.3"}
	c.sourceConfig.LookupFunc = func(_ context.Context, host string) ([]string, error) {
		if host == "database.test" {
			return *addresses, nil
		}
		return []string{host}, nil
	}
	dial := c.sourceConfig.DialFunc
	c.sourceConfig.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, targets[address])
		return forwardedConnection{connection, net.TCPAddrFromAddrPort(netip.MustParseAddrPort(address))}, err
	}
	return c, addresses
}

// connectAttempt returns an attempt on the server that c selects.
func connectAttempt(t *testing.T, c *capture) *attempt {
	t.Helper()
	s, err := c.connectPrimary(t.Context())
	require.NoError(t, err)
	t.Cleanup(func() { s.connection.Close(context.Background()) })
	return &attempt{capture: c, source: s}
}

func TestAddressesOfOneHostNameAreComparedAsServers(t *testing.T) {
	former, promoted := startTwoPrimaries(t)
	c, _ := newHostNameCapture(t, former, promoted)
	_, err := c.connectPrimary(t.Context())
	require.ErrorContains(t, err, "several servers are primaries")

	executeStatement(t, former, "ALTER SYSTEM SET default_transaction_read_only = on")
	former.Restart()
	a := connectAttempt(t, c)
	require.Equal(t, "127.0.0.3:5432", a.source.config.checkedAddress)
	other, err := a.connectSameServer(t.Context())
	require.NoError(t, err)
	require.NoError(t, other.connection.Close(t.Context()))

	promoted.Crash()
	require.ErrorIs(t, c.runAttempt(t.Context()), pgconn.ErrReadOnlyConnection)
}

func TestHostNameIsResolvedAndCheckedAtEachReconnection(t *testing.T) {
	t.Parallel()
	former := postgrestest.Start(t)
	standby := former.StartStandby()
	c, addresses := newHostNameCapture(t, former, standby)
	*addresses = []string{"127.0.0.3", "127.0.0.5"}
	_, err := c.connectPrimary(t.Context())
	require.ErrorIs(t, err, pgconn.ErrStandbyConnection)
	require.True(t, isTransient(c.runAttempt(t.Context())), "capture waits for a promotion")

	*addresses = []string{"127.0.0.3", "127.0.0.2"}
	require.Equal(t, "127.0.0.2:5432", connectAttempt(t, c).source.config.checkedAddress)
	executeStatement(t, former, "ALTER DATABASE postgres SET default_transaction_read_only = on")
	_, err = c.connectPrimary(t.Context())
	require.ErrorIs(t, err, pgconn.ErrReadOnlyConnection)

	executeStatement(t, former, "BEGIN READ WRITE; ALTER DATABASE postgres RESET ALL; COMMIT")
	connectAttempt(t, c)
	executeStatement(t, standby, "SELECT pg_promote()")
	executeStatement(t, standby, "BEGIN READ WRITE; ALTER DATABASE postgres RESET ALL; COMMIT")
	*addresses = []string{"127.0.0.3", "127.0.0.5"}
	require.Equal(t, "127.0.0.3:5432", connectAttempt(t, c).source.config.checkedAddress)
}

func TestHostNameThatIsDownToOneAddressKeepsTheChecksOfAList(t *testing.T) {
	former, promoted := startTwoPrimaries(t)
	former.Stop()
	c, addresses := newHostNameCapture(t, former, promoted)
	connectAttempt(t, c)

	*addresses = []string{"127.0.0.2"}
	former.Restart()
	a := connectAttempt(t, c)
	require.NotNil(t, a.selection)
	require.NoError(t, a.compareServers(t.Context()))
	require.NotNil(t, a.selection, "the missing address counts as an unreachable server")

	executeStatement(t, former, "ALTER DATABASE postgres SET default_transaction_read_only = on")
	_, err := c.connectPrimary(t.Context())
	require.ErrorIs(t, err, pgconn.ErrReadOnlyConnection)
}

func TestServerBehindTheRemainingAddressIsIdentifiedByThatAddress(t *testing.T) {
	former, promoted := startTwoPrimaries(t)
	former.Stop()
	c, addresses := newHostNameCapture(t, former, promoted)
	resolveHosts(t.Context(), c.sourceConfig)
	c.hasSeenSeveralServers = true
	*addresses = []string{"127.0.0.3"}
	a := connectAttempt(t, c)
	former.Restart()

	*addresses = []string{"127.0.0.2"}
	config := resolveHosts(t.Context(), c.sourceConfig)
	others, _ := connectPrimaries(t.Context(), config, listHosts(config.ConnConfig), a.source)
	require.Len(t, others, 1, "the next single address is compared with the selected server")
	require.NoError(t, others[0].connection.Close(t.Context()))

	*addresses = []string{"127.0.0.2", "127.0.0.3"}
	require.NotNil(t, a.selection)
	require.NoError(t, a.compareServers(t.Context()))
	require.Equal(t, "127.0.0.3:5432", connectAttempt(t, c).source.config.checkedAddress)
}

// This test is expected to fail, and is skipped if it does. See journal/bugs/bug-K443-one-server-behind-several-addresses.md.
func TestReadOnlyServerBehindTwoAddressesIsFollowed(t *testing.T) {
	t.Parallel()
	server := postgrestest.Start(t)
	executeStatement(t, server, "ALTER DATABASE postgres SET default_transaction_read_only = on")
	c, _ := newHostNameCapture(t, server, server)
	s, err := c.connectPrimary(t.Context())
	if errors.Is(err, pgconn.ErrReadOnlyConnection) {
		t.Skip("expected failure: capture skips the only server as a fenced one")
	}
	require.NoError(t, err)
	require.NoError(t, s.connection.Close(t.Context()))
}

// This test is expected to fail, and is skipped if it does. See journal/bugs/bug-K444-refusal-outlasts-removal-from-dns.md.
func TestReadOnlyRoleContinuesWhenDNSRemovesTheFormerPrimary(t *testing.T) {
	former, promoted := startTwoPrimaries(t)
	c, addresses := newHostNameCapture(t, former, promoted)
	c.sourceConfig.RuntimeParams["default_transaction_read_only"] = "on"
	_, err := c.connectPrimary(t.Context())
	require.ErrorContains(t, err, "several servers are primaries")

	former.Stop()
	*addresses = []string{"127.0.0.3"}
	s, err := c.connectPrimary(t.Context())
	if err != nil {
		require.ErrorContains(t, err, "may be a fenced one")
		t.Skip("expected failure: capture refuses the remaining primary until it restarts")
	}
	require.NoError(t, s.connection.Close(t.Context()))
}

func TestFailedLookupIsNotRepeatedByTheConnection(t *testing.T) {
	config, err := parseSourceURL("postgres://database.test/postgres")
	require.NoError(t, err)
	lookupCount, lookupErr := 0, &net.DNSError{IsTimeout: true}
	config.LookupFunc = func(context.Context, string) ([]string, error) {
		lookupCount++
		return nil, lookupErr
	}
	_, err = connectSource(t.Context(), resolveHosts(t.Context(), config))
	require.ErrorIs(t, err, lookupErr)
	require.Equal(t, 1, lookupCount)
}

func TestAddressFamilyWithoutARouteIsIgnored(t *testing.T) {
	config, err := parseSourceURL("postgres://database.test/postgres")
	require.NoError(t, err)
	config.LookupFunc = func(context.Context, string) ([]string, error) {
		return []string{"127.0.0.1", "fd00::4", "fd00::5"}, nil
	}
	for unroutablePrefix, isSingleServer := range map[string]bool{"[fd00:": true, "[fd00::4]": false, "127.": false, "": false} {
		config.DialFunc = func(_ context.Context, _, address string) (net.Conn, error) {
			if strings.HasPrefix(address, unroutablePrefix) {
				return nil, syscall.ENETUNREACH
			}
			socket, _ := net.Pipe()
			return socket, nil
		}
		require.Equal(t, isSingleServer, hasSingleServer(resolveHosts(t.Context(), config)), unroutablePrefix)
	}
}

func TestHostNameWithOneAddressOfEachFamilyIsOneServer(t *testing.T) {
	config, err := parseSourceURL("postgres://database.test/postgres")
	require.NoError(t, err)
	config.LookupFunc = func(context.Context, string) ([]string, error) { return []string{"127.0.0.1", "::1", "127.0.0.1"}, nil }
	require.Equal(t, listHosts(config.ConnConfig), listHosts(resolveHosts(t.Context(), config).ConnConfig))
}
