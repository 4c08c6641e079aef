package capture

import (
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
