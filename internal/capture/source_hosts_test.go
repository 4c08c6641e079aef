package capture

import (
	"context"
	"net"
	"net/url"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/postgrestest"
)

func TestFurtherConnectionsSkipAnUnavailableHost(t *testing.T) {
	const unavailableAddress = "127.0.0.1:1"
	sourceURL, err := url.Parse(postgrestest.Start(t).URL)
	require.NoError(t, err)
	sourceURL.Host = unavailableAddress + ",second-host:" + sourceURL.Port()
	config, err := parseSourceURL(sourceURL.String())
	require.NoError(t, err)
	config.LookupFunc = func(context.Context, string) ([]string, error) { return []string{"127.0.0.1"}, nil }
	failureCount, dial := 0, config.DialFunc
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == unavailableAddress {
			failureCount++
			return nil, syscall.ETIMEDOUT
		}
		return dial(ctx, network, address)
	}
	a := &attempt{}
	a.source, err = connectSource(t.Context(), config)
	require.NoError(t, err)
	defer a.source.connection.Close(t.Context())
	require.Positive(t, failureCount)

	failureCount = 0
	other, err := a.connectSameServer(t.Context())
	require.NoError(t, err)
	defer other.connection.Close(t.Context())
	replication, _, err := a.source.connectReplication(t.Context())
	require.NoError(t, err)
	defer replication.Close(t.Context())
	require.Zero(t, failureCount)
}

func TestHostIsFoundByAnyTextFormOfItsIPv6Address(t *testing.T) {
	for _, host := range []string{"fd00::2", "fd00:0:0:0:0:0:0:2", "FD00::0002", "fd00::2%eth0"} {
		config, err := pgx.ParseConfig("host=fd00::3," + host + " port=5432")
		require.NoError(t, err)
		addressesByHost := map[string][]string{"fd00::3": {"fd00::3"}, host: {host}}
		require.Equal(t, host, moveHostToFront(config, &net.TCPAddr{IP: net.ParseIP("fd00::2"), Port: 5432}, addressesByHost).Host)
	}
}

func TestReadOnlyServersAreRefused(t *testing.T) {
	server := postgrestest.Start(t, "default_transaction_read_only=on")
	requireResult := func(expectedErr error, hasTwoHosts bool, targetSessionAttributes string) {
		t.Helper()
		sourceURL, err := url.Parse(server.URL)
		require.NoError(t, err)
		if hasTwoHosts {
			sourceURL.Host += ",second-host:" + sourceURL.Port()
		}
		query := sourceURL.Query()
		query.Set("target_session_attrs", targetSessionAttributes)
		sourceURL.RawQuery = query.Encode()
		config, err := parseSourceURL(sourceURL.String())
		require.NoError(t, err)
		config.LookupFunc = func(context.Context, string) ([]string, error) { return []string{"127.0.0.1"}, nil }
		s, err := connectSource(t.Context(), resolveHosts(t.Context(), config))
		require.ErrorIs(t, err, expectedErr)
		if err == nil {
			require.NoError(t, s.connection.Close(t.Context()))
		} else {
			require.True(t, isTransient(err))
		}
	}
	requireResult(nil, false, "any")
	requireResult(nil, false, "prefer-standby")
	requireResult(nil, true, "primary")
	requireResult(pgconn.ErrReadOnlyConnection, true, "any")
	requireResult(pgconn.ErrReadOnlyConnection, false, "read-write")

	connection, err := pgx.Connect(t.Context(), server.URL)
	require.NoError(t, err)
	defer connection.Close(t.Context())
	_, err = connection.Exec(t.Context(), "BEGIN READ WRITE; ALTER ROLE CURRENT_USER SET default_transaction_read_only = on; COMMIT")
	require.NoError(t, err)
	requireResult(nil, true, "any")
}

func TestOtherPrimariesAreFoundAfterARefusedOrRepeatedServer(t *testing.T) {
	parseURL := func(server *postgrestest.Server) *url.URL {
		parsed, err := url.Parse(server.URL)
		require.NoError(t, err)
		return parsed
	}
	primary := postgrestest.Start(t)
	// Each result of Start has its own password, so the second host refuses the login.
	sourceURL, refusingURL, promotedURL := parseURL(primary), parseURL(postgrestest.Start(t)), parseURL(primary.StartStandby())
	connection, err := pgx.Connect(t.Context(), promotedURL.String())
	require.NoError(t, err)
	defer connection.Close(t.Context())
	_, err = connection.Exec(t.Context(), "SELECT pg_promote()")
	require.NoError(t, err)

	sourceURL.Host = strings.Join([]string{sourceURL.Host, refusingURL.Host, promotedURL.Host, sourceURL.Host}, ",")
	config, err := parseSourceURL(sourceURL.String())
	require.NoError(t, err)
	first, err := connectSource(t.Context(), config)
	require.NoError(t, err)
	defer first.connection.Close(t.Context())
	others := connectOtherPrimaries(t.Context(), config, first)
	require.Len(t, others, 1)
	defer others[0].connection.Close(t.Context())
	require.Equal(t, promotedURL.Host, others[0].config.checkedAddress)
}
