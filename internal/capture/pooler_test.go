package capture

import (
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/postgrestest"
)

func TestTransactionPoolerIsRefusedBeforeASettingChanges(t *testing.T) {
	poolerURL := postgrestest.Start(t).StartPooler(1)
	config, err := parseSourceURL(poolerURL)
	require.NoError(t, err)
	_, err = connectSource(t.Context(), config)
	require.ErrorContains(t, err, "transaction pooler")
	require.False(t, isTransient(err))

	application, err := pgx.Connect(t.Context(), poolerURL)
	require.NoError(t, err)
	defer application.Close(t.Context())
	var changedNames []string
	require.NoError(t, application.QueryRow(t.Context(), "SELECT ARRAY(SELECT name FROM pg_settings WHERE source = 'session')").Scan(&changedNames))
	require.Empty(t, changedNames)
}

func TestBackendIsIdentifiedThroughASessionPooler(t *testing.T) {
	config, err := parseSourceURL(postgrestest.Start(t).StartPooler(2))
	require.NoError(t, err)
	s, err := connectSource(t.Context(), config)
	require.NoError(t, err)
	defer s.connection.Close(t.Context())
	var expectedID uint32
	require.NoError(t, s.connection.QueryRow(t.Context(), "SELECT pg_backend_pid()").Scan(&expectedID))
	require.Equal(t, expectedID, s.processID)
}

func TestPoolerIsCheckedAfterAnUnavailableHost(t *testing.T) {
	server := postgrestest.Start(t)
	firstHost, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer firstHost.Close()
	var connectionCount atomic.Int32
	go func() {
		for connection, err := firstHost.Accept(); err == nil; connection, err = firstHost.Accept() {
			connectionCount.Add(1)
			connection.Close()
		}
	}()
	for backendCount, expectedErr := range map[int]error{1: errTransactionPooler, 2: nil} {
		config, err := parseSourceURL(strings.Replace(server.StartPooler(backendCount), "@", "@"+firstHost.Addr().String()+",", 1))
		require.NoError(t, err)
		s, err := connectSource(t.Context(), config)
		require.ErrorIs(t, err, expectedErr)
		if err == nil {
			require.NoError(t, s.connection.Close(t.Context()))
		}
		require.EqualValues(t, 1, connectionCount.Swap(0), "the probe dialed the first host, which could exhaust the connect timeout")
	}
}

func TestMonitorNeedsOneBackendOfASessionPool(t *testing.T) {
	poolerURL := postgrestest.Start(t).StartPooler(3)
	config, err := parseSourceURL(poolerURL)
	require.NoError(t, err)
	a := &attempt{capture: &capture{sourceConfig: config}}
	a.source, err = connectSource(t.Context(), config)
	require.NoError(t, err)
	defer a.source.connection.Close(t.Context())
	monitor, err := a.connectSameServer(t.Context())
	require.NoError(t, err)
	defer monitor.connection.Close(t.Context())

	// The pooler assigns its 3 backends in turn.
	next, err := pgx.Connect(t.Context(), poolerURL)
	require.NoError(t, err)
	defer next.Close(t.Context())
	processID, err := readProcessID(t.Context(), next.PgConn())
	require.NoError(t, err)
	require.Equal(t, a.source.processID, processID, "expected 3 earlier connections: the source, its probe and the monitor")
}
