package postgres

import (
	"context"
	"net"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/postgrestest"
)

// lossyConnection discards what is written to it while isSilent is true.
type lossyConnection struct {
	net.Conn
	isSilent *atomic.Bool
}

func (c lossyConnection) Write(data []byte) (int, error) {
	if c.isSilent.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestSilentConnectionFailsAndLongStatementDoesNot(t *testing.T) {
	config, err := parseSourceURL(postgrestest.Start(t, "fsync=off").URL)
	require.NoError(t, err)
	config.silenceTimeout = 2 * time.Second
	var isSilent, hasDialed atomic.Bool
	dial := config.DialFunc
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err == nil && !hasDialed.Swap(true) {
			connection = lossyConnection{connection, &isSilent}
		}
		return connection, err
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	s, err := connectSource(ctx, config)
	require.NoError(t, err)
	defer s.connection.Close(ctx)

	_, err = s.connection.Exec(ctx, "SELECT pg_sleep(5)")
	require.NoError(t, err)
	isSilent.Store(true)
	_, err = s.connection.Exec(ctx, "SELECT")
	require.Error(t, err)
	assert.NoError(t, ctx.Err())
	assert.True(t, isTransient(err), err)
}

// These settings show the options of the server's socket.
func TestServerTimesOutTheConnectionsOfALostHost(t *testing.T) {
	config, err := parseSourceURL(postgrestest.Start(t, "fsync=off").URL)
	require.NoError(t, err)
	s, err := connectSource(t.Context(), config)
	require.NoError(t, err)
	defer s.connection.Close(t.Context())
	slot, err := s.connectTemporarySlot(t.Context())
	require.NoError(t, err)
	defer slot.connection.Close(t.Context())
	for _, connection := range []*pgconn.PgConn{s.connection.PgConn(), slot.connection} {
		results, err := connection.Exec(t.Context(), `SELECT current_setting('tcp_user_timeout'), current_setting('tcp_keepalives_idle')::int
			+ current_setting('tcp_keepalives_interval')::int * current_setting('tcp_keepalives_count')::int`).ReadAll()
		require.NoError(t, err)
		assert.Equal(t, [][]byte{[]byte("120000"), []byte("120")}, results[0].Rows[0])
	}
}

func TestLockWaitSurvivesWithoutAccessToTheActivityView(t *testing.T) {
	sourceURL := parseServerURL(t, postgrestest.Start(t))
	config, err := parseSourceURL(sourceURL.String())
	require.NoError(t, err)
	ctx := t.Context()
	holder, err := connectSource(ctx, config)
	require.NoError(t, err)
	defer holder.connection.Close(ctx)
	_, err = holder.connection.Exec(ctx, "REVOKE SELECT ON pg_stat_activity FROM PUBLIC; CREATE USER reader PASSWORD 'secret'; SELECT pg_advisory_lock(1)")
	require.NoError(t, err)
	sourceURL.User = url.UserPassword("reader", "secret")
	config, err = parseSourceURL(sourceURL.String())
	require.NoError(t, err)
	s, err := connectSource(ctx, config)
	require.NoError(t, err)
	defer s.connection.Close(ctx)
	isBackendWorking := s.newBackendCheck(s.processID)
	assert.False(t, isBackendWorking(ctx))

	results := s.connection.PgConn().Exec(ctx, "SELECT pg_advisory_lock(1)")
	require.NoError(t, pollUntil(nil, func() (isWaiting bool, err error) {
		err = holder.connection.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_locks WHERE pid = $1 AND NOT granted)", s.processID).Scan(&isWaiting)
		return isWaiting, err
	}))
	assert.True(t, isBackendWorking(ctx))
	require.NoError(t, holder.connection.Close(ctx))
	require.NoError(t, results.Close())
}
