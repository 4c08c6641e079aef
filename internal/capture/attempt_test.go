package capture

import (
	"context"
	"net"
	"net/netip"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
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

func TestAddressesOfOneHostNameAreComparedAsServers(t *testing.T) {
	former, promoted := startTwoPrimaries(t)
	sourceURL := parseServerURL(t, former)
	targets := map[string]string{"127.0.0.2:5432": sourceURL.Host, "127.0.0.3:5432": parseServerURL(t, promoted).Host}
	sourceURL.Host = "database.test:5432"
	c := newTestCapture(t, sourceURL, &emptyStreamOutbox{})
	c.sourceConfig.LookupFunc = func(_ context.Context, host string) ([]string, error) {
		if host == "database.test" {
			return []string{"127.0.0.2", "127.0.0.3"}, nil
		}
		return []string{host}, nil
	}
	dial := c.sourceConfig.DialFunc
	c.sourceConfig.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, targets[address])
		return forwardedConnection{connection, net.TCPAddrFromAddrPort(netip.MustParseAddrPort(address))}, err
	}
	_, err := c.connectPrimary(t.Context())
	require.ErrorContains(t, err, "several servers are primaries")

	executeStatement(t, former, "ALTER SYSTEM SET default_transaction_read_only = on")
	former.Restart()
	a := &attempt{capture: c}
	a.source, err = c.connectPrimary(t.Context())
	require.NoError(t, err)
	defer a.source.connection.Close(t.Context())
	require.Equal(t, "127.0.0.3:5432", a.source.config.checkedAddress)
	other, err := a.connectSameServer(t.Context())
	require.NoError(t, err)
	require.NoError(t, other.connection.Close(t.Context()))

	promoted.Crash()
	require.ErrorContains(t, c.runAttempt(t.Context()), "the server 127.0.0.2:5432 is read-only")
}

func TestHostNameWithOneAddressOfEachFamilyIsOneServer(t *testing.T) {
	config, err := parseSourceURL("postgres://database.test/postgres")
	require.NoError(t, err)
	config.LookupFunc = func(context.Context, string) ([]string, error) { return []string{"127.0.0.1", "::1", "127.0.0.1"}, nil }
	require.Equal(t, listHosts(config.ConnConfig), listHosts(resolveHosts(t.Context(), config).ConnConfig))
}
